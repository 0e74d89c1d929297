//! The names that a task is given, from one attempt to the next.

use std::sync::Arc;

use parking_lot::Mutex;
use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic};

use super::{lead, mail_of, send};
use crate::leader::testing::{A, Bench, Game};
use crate::request::Outcome;

/// A known bug: `journal/bugs/snapshot-run-mints-other-names.md`.
#[test]
#[should_panic(expected = "it has other names")]
fn known_bug_a_task_that_is_refused_after_an_attempt_gets_the_same_minted_names_when_it_is_sent_again() {
    let names = Arc::new(Mutex::new(Vec::new()));
    let noted = names.clone();
    let game: Arc<dyn Logic> = Arc::new(Game(move |_: &Call, host: &mut dyn Host| {
        noted.lock().push(host.mint("room"));
        _ = host.get(&Key::new("boss", "~2000.1"), Access::Write);
        Ok(Effects::default())
    }));
    let mut outcomes: Vec<Outcome> = Vec::new();
    lead(&mut Bench::new(A), &game, 1, |leader| {
        for _ in 0..2 {
            send(leader, (1, 1, "found", b""));
            mail_of(leader, &mut outcomes);
            // As a cell does that has no room for a waiting task.
            let (id, _) = leader.0.jobs.waiting.iter().next().expect("the task waits");
            let job = leader.0.jobs.waiting.take(leader.0.cx.now.time, id);
            leader.0.refuse(&job.errand);
        }
    });
    let names = names.lock();
    assert_eq!(names.len(), 2, "the task has not been tried twice");
    assert!(names[0] == names[1], "it has other names");
}
