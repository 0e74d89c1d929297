//! What a task is told when its deadline passes.

use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic};

use super::{lead, mail_of, send};
use crate::leader::testing::{A, B, Bench, Game};
use crate::request::Outcome;

/// A task waits for an object of [`B`] that never comes.
fn is_told_busy(others_get_theirs: bool, owner_answers: bool) -> bool {
    let game: Arc<dyn Logic> = Arc::new(Game(|_: &Call, host: &mut dyn Host| {
        _ = host.get(&Key::new("zone", "~2000.1"), Access::Write);
        Ok(Effects::default())
    }));
    let (mut owner, mut outcomes) = (Bench::new(B), Vec::new());
    owner.peers.send_receipt(A);
    let (_, mail) = owner.sent().remove(0);
    lead(&mut Bench::new(A), &game, 1, |leader| {
        send(leader, (1, 1, "enter", b""));
        for _ in 0..60 {
            let now = leader.0.cx.now.time + Duration::from_millis(100);
            leader.0.cx.now.time = now;
            leader.0.jobs.unstalled_at = others_get_theirs.then_some(now);
            if owner_answers {
                leader.0.peers.note_mail(now, &mail);
            }
            leader.0.sweep();
            mail_of(leader, &mut outcomes);
        }
    });
    match outcomes.last() {
        Some(Outcome::Busy { .. }) => true,
        Some(Outcome::Finished { answer: Err(_), .. }) => false,
        other => panic!("it was told {other:?}"),
    }
}

/// See journal/bugs/overload-is-called-unavailable.md.
#[test]
fn a_late_task_is_told_busy_if_it_waits_in_a_queue_that_moves_and_is_otherwise_rejected() {
    assert!(is_told_busy(true, true));
    assert!(!is_told_busy(false, true) && !is_told_busy(true, false));
}
