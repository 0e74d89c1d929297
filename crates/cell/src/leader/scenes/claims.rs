//! A node claims an outside call through a session in another cell, and one of the two cells dies.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic, Origin, TIMER_KIND, Timer, Value};
use unzoned_api::outside::calls::CLAIM;

use super::{lead, mail_of, send};
use crate::leader::testing::{A, B, Bench, Game};
use crate::state::books::Alarm;
use crate::wire::errand::Errand;
use crate::wire::mail::Unnumbered;

/// Its home is [`B`].
fn pending_call() -> Key {
    Key::new("@call", "~2000.1")
}

const ERASE: &str = "erase";
const MEND: &str = "mend";

/// [`A`] dies with a task under way. Returns whether the call's timer, in [`B`], is given the call within a minute.
fn is_tried_again(task: &'static str, hears_the_task: bool) -> bool {
    let is_tried = Arc::new(AtomicBool::new(false));
    let noted = is_tried.clone();
    let game: Arc<dyn Logic> = Arc::new(Game(move |call: &Call, host: &mut dyn Host| {
        if let Some((_, kind)) = [(ERASE, "@timers"), (MEND, "@call")].iter().find(|it| it.0 == call.name) {
            (0..8).for_each(|n| _ = host.get(&Key::new(kind, &format!("~0.{n}")), Access::Write));
        }
        let has_call = host.get(&pending_call(), Access::Write).is_ok();
        noted.fetch_or(has_call && call.origin == Origin::Timer, Ordering::Relaxed);
        Ok(Effects::default())
    }));
    let (mut living, key, due_ms) = (Bench::new(B), Key::new(TIMER_KIND, "~2000.2"), 1);
    let (name, args, caller, unrun) = Default::default();
    let timer = Timer { name, args, caller, due_ms, period_ms: None, skips: false, unrun };
    living.objects.write(living.cx.now.time, pending_call(), Some(Value::new("pending".into())));
    living.objects.write(living.cx.now.time, key.clone(), Some(timer.to_value()));
    living.commit();
    lead(&mut living, &game, 1, |owner| {
        lead(&mut Bench::new(A), &game, 1, |dying| {
            send(dying, (1, 1, task, b""));
            let last_words = mail_of(dying, &mut Vec::new());
            last_words.into_iter().filter(|_| hears_the_task).for_each(|mail| owner.handle_mail(mail));
        });
        mail_of(owner, &mut Vec::new());
        owner.0.enqueue(Errand::Alarm { alarm: Alarm { due_ms, key }, set_by: B, is_early: false }, 0);
        for _ in 0..600 {
            mail_of(owner, &mut Vec::new());
            owner.0.cx.now.time = owner.0.cx.now.time + Duration::from_millis(100);
            owner.0.peers.sweep(owner.0.cx, owner.0.objects);
            owner.0.sweep();
        }
    });
    is_tried.load(Ordering::Relaxed)
}

#[test]
fn a_call_is_tried_again_though_the_cell_of_the_session_that_claims_it_dies() {
    assert!(is_tried_again(CLAIM, false), "the timer does not run even without a claim");
    assert!(is_tried_again(CLAIM, true), "the call waits for the dead cell");
}

/// Like an erasure, the task has other objects, and then the call.
#[test]
fn a_call_is_tried_again_though_the_cell_of_an_erasure_that_needs_it_dies() {
    assert!(is_tried_again(ERASE, false), "the timer does not run even without an erasure");
    assert!(is_tried_again(ERASE, true), "the call waits for the dead cell");
}

/// A known bug: `journal/bugs/dead-cell-stops-others-calls.md`. Like an operator's `mend`, the task has several calls.
#[test]
#[should_panic(expected = "the call waits for the dead cell")]
fn known_bug_a_call_is_tried_again_though_a_cell_dies_that_has_borrowed_it_with_others_for_an_operator() {
    assert!(is_tried_again(MEND, false), "the timer does not run even without that task");
    assert!(is_tried_again(MEND, true), "the call waits for the dead cell");
}

#[test]
fn a_session_stays_free_for_other_calls_when_it_claims_one_whose_cell_is_dead() {
    let game: Arc<dyn Logic> = Arc::new(Game(|_: &Call, host: &mut dyn Host| {
        _ = host.get(&pending_call(), Access::Write);
        Ok(Effects::default())
    }));
    lead(&mut Bench::new(A), &game, 1, |living| {
        send(living, (1, 1, CLAIM, b""));
        let sent = mail_of(living, &mut Vec::new()).into_iter().flat_map(|mail| mail.unnumbered);
        assert_eq!(sent.filter(|it| matches!(it, Unnumbered::Visit(_))).count(), 1);
        assert!(living.0.objects.get(&"$s/~0.1".into(), Access::Write).is_some());
    });
}
