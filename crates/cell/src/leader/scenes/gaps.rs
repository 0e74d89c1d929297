//! Letters wait in long queues, and some are lost.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Logic, Value};

use super::{lead, mail_of};
use crate::Event;
use crate::leader::testing::{A, B, Bench, x};
use crate::state::books::LetterNo;

#[test]
fn a_gap_is_filled_once_however_long_the_mail_that_shows_it_keeps_coming() {
    const LETTERS: u64 = 100;
    let game: Arc<dyn Logic> = Arc::new(unzoned_api::Handlers::new());
    let mut readers = Bench::new(B);
    lead(&mut Bench::new(A), &game, 1, |owner| {
        lead(&mut readers, &game, 1, |reader| {
            let mut queue = VecDeque::new();
            // A letter is sent every 10 ms, and each mail takes a second.
            for step in 0..5 * LETTERS {
                let (cell, key) = (&mut owner.0, Key::new("x", &format!("~0.{step}")));
                cell.cx.now.time = cell.cx.now.time + Duration::from_millis(10);
                if step < LETTERS {
                    cell.objects.write(cell.cx.now.time, key.clone(), Some(Value::new("value".into())));
                    cell.objects.copy(cell.cx, &key, B);
                }
                let sent = mail_of(owner, &mut Vec::new()).into_iter().filter(|_| step > 0);
                queue.extend(sent.map(|mail| (step + LETTERS, mail)));
                while let Some((_, mail)) = queue.pop_front_if(|(due, _)| *due <= step) {
                    reader.handle_mail(mail);
                }
                mail_of(reader, &mut Vec::new()).into_iter().for_each(|mail| owner.handle_mail(mail));
            }
        })
    });
    assert_eq!(readers.objects.draft.books().taken_from(A), LetterNo(LETTERS));
    assert_eq!(readers.cx.counters.get(Event::LettersRepeated), 0);
}

#[test]
fn a_large_letter_is_not_sent_again_for_being_late_but_is_if_it_was_lost() {
    for is_lost in [false, true] {
        let game: Arc<dyn Logic> = Arc::new(unzoned_api::Handlers::new());
        let (mut owners, mut readers) = (Bench::new(A), Bench::new(B));
        owners.objects.write(owners.cx.now.time, x(), Some(Value::new(vec![7; 1 << 20].into())));
        owners.objects.copy(&mut owners.cx, &x(), B);
        owners.commit();
        let mut link = Vec::from_iter(owners.sent().into_iter().filter(|_| !is_lost));
        for _ in 0..10 {
            owners.pass(100);
            link.extend(owners.sent());
        }
        lead(&mut owners, &game, 1, |owner| {
            lead(&mut readers, &game, 1, |reader| {
                link.into_iter().for_each(|(_, mail)| reader.handle_mail(mail));
                mail_of(reader, &mut Vec::new()).into_iter().for_each(|mail| owner.handle_mail(mail));
                mail_of(owner, &mut Vec::new()).into_iter().for_each(|mail| reader.handle_mail(mail));
            })
        });
        assert_eq!(readers.objects.draft.books().taken_from(A), LetterNo(1));
        assert_eq!(owners.cx.counters.get(Event::LettersResent), u64::from(is_lost));
    }
}
