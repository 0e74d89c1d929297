//! One cell's players read another cell's large objects, faster than those can be sent.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic, Value};

use super::{lead, mail_of, send_born};
use crate::Event;
use crate::leader::testing::{B, Bench, Game, x};
use crate::request::Outcome;
use crate::wire::mail::{Load, Mail, Parcel};

const LARGE_BYTES: usize = 1 << 20;

/// Its home is [`B`].
fn atlas(number: u8) -> Key {
    Key::new("atlas", &format!("~2000.{number}"))
}

struct Outcomes {
    /// The size of each letter that was sent while nothing arrived.
    delayed_bytes: Vec<usize>,
    copies: u64,
    committed: usize,
    busy: usize,
}

/// Each player reads an object of its own size, and writes one of its own cell. For 200 ms nothing that the owner sends arrives.
fn read(sizes: &[usize]) -> Outcomes {
    let game: Arc<dyn Logic> = Arc::new(Game(|call: &Call, host: &mut dyn Host| {
        drop(host.get(&x(), Access::Write));
        drop(host.get(&atlas(call.args[0]), Access::Read));
        Ok(Effects::default())
    }));
    let (mut owners, mut delayed_bytes, mut outcomes) = (Bench::new(B), Vec::new(), Vec::new());
    let (now, contents) = (owners.cx.now.time, Bytes::from(vec![7; LARGE_BYTES]));
    for (number, &bytes) in (0..).zip(sizes) {
        owners.objects.write(now, atlas(number), Some(Value::new(contents.slice(..bytes))));
        owners.objects.heat_mut(&atlas(number)).unwrap().note_copied_reads(1000);
        owners.commit();
    }
    lead(&mut owners, &game, 1, |owner| {
        lead(&mut Bench::owner("shared"), &game, 1, |reader| {
            (0..sizes.len() as u8).for_each(|it| send_born(reader, it.into(), (it.into(), 1, "look", &[it])));
            let mut delayed = Vec::new();
            for round in 0..100 {
                mail_of(reader, &mut outcomes).into_iter().for_each(|mail| owner.handle_mail(mail));
                delayed.extend(mail_of(owner, &mut outcomes));
                if round < 3 {
                    delayed_bytes = delayed.iter().flat_map(|mail| &mail.parcels).map(Parcel::size).collect();
                    reader.0.cx.now.time = reader.0.cx.now.time + Duration::from_millis(100);
                    reader.0.sweep();
                    owner.0.sweep();
                } else {
                    delayed.drain(..).for_each(|mail| reader.handle_mail(mail));
                }
            }
        })
    });
    let count = |is_it: fn(&&Outcome) -> bool| outcomes.iter().filter(is_it).count();
    Outcomes {
        delayed_bytes,
        copies: owners.cx.counters.get(Event::CopiesGranted),
        committed: count(|it| matches!(it, Outcome::Finished { answer: Ok(_), .. })),
        busy: count(|it| matches!(it, Outcome::Busy { .. })),
    }
}

#[test]
fn a_copy_that_is_asked_for_again_while_it_is_on_its_way_is_sent_once() {
    let Outcomes { copies, committed, .. } = read(&[LARGE_BYTES]);
    assert_eq!((copies, committed), (1, 1));
}

#[test]
fn only_a_few_large_copies_are_on_their_way_at_once_and_a_small_one_does_not_wait_for_the_rest() {
    let Outcomes { delayed_bytes, copies, committed, .. } = read(&[&[LARGE_BYTES; 30][..], &[10]].concat());
    assert!(delayed_bytes.iter().sum::<usize>() < 6 * LARGE_BYTES, "{delayed_bytes:?}");
    assert!(delayed_bytes.iter().any(|&bytes| bytes < 1000));
    assert_eq!((copies, committed), (31, 31));
}

#[test]
fn readers_who_would_wait_long_for_their_copies_are_told_busy() {
    let Outcomes { committed, busy, .. } = read(&[LARGE_BYTES; 100]);
    assert!(
        committed >= 64 && busy > 0 && committed + busy == 100,
        "{committed} committed, and {busy} were refused"
    );
}

/// One task asks for forty objects at once, and a letter arrives in each such interval. Returns what its gateway hears.
fn prefetch(interval_ms: u64) -> Vec<Outcome> {
    const OBJECTS: u8 = 40;
    let game: Arc<dyn Logic> = Arc::new(Game(|_: &Call, host: &mut dyn Host| {
        drop(host.get(&x(), Access::Write));
        (0..OBJECTS).for_each(|number| drop(host.get(&atlas(number), Access::Write)));
        Ok(Effects::default())
    }));
    let (mut owners, mut outcomes, mut link) = (Bench::new(B), Vec::new(), VecDeque::new());
    (0..OBJECTS)
        .for_each(|it| owners.objects.write(owners.cx.now.time, atlas(it), Some(Value::new("map".into()))));
    owners.commit();
    lead(&mut owners, &game, 1, |owner| {
        lead(&mut Bench::owner("shared"), &game, 1, |reader| {
            send_born(reader, 1, (1, 1, "survey", b""));
            for ms in (100..3 * u64::from(OBJECTS) * interval_ms).step_by(100) {
                mail_of(reader, &mut outcomes).into_iter().for_each(|mail| owner.handle_mail(mail));
                for mut mail in mail_of(owner, &mut outcomes) {
                    let parcels = std::mem::take(&mut mail.parcels).into_iter();
                    link.extend(parcels.map(|parcel| Mail { parcels: vec![parcel], ..mail.clone() }));
                }
                if ms % interval_ms == 0 {
                    // A cell that cannot commit gets no visitors, so the task has to fetch its objects.
                    let stuck = |mail: Mail| Mail { load: Load { stuck: true, ..mail.load }, ..mail };
                    link.pop_front().into_iter().for_each(|mail| {
                        reader.handle_mail(mail.clone());
                        reader.handle_mail(stuck(mail));
                    });
                }
                reader.0.cx.now.time = reader.0.cx.now.time + Duration::from_millis(100);
                reader.0.cx.now.wall_us += 100_000;
                reader.0.sweep();
            }
        })
    });
    outcomes
}

#[test]
fn a_task_whose_objects_keep_arriving_outlasts_its_deadline_and_its_gateway_is_told_so() {
    for interval_ms in [200, 900] {
        let outcomes = prefetch(interval_ms);
        assert!(
            matches!(
                &outcomes[..],
                [Outcome::Alive, Outcome::Alive, .., Outcome::Finished { answer: Ok(_), .. }]
            ),
            "{outcomes:?}"
        );
    }
}
