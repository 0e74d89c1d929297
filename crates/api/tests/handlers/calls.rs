//! The tries of an outside call need no object but the call and its timer, so no other cell can hold them up.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::json;
use unzoned_api::host::{Call, Host, Logic, Origin, Timer, Value};
use unzoned_api::outside::calls::{CALLER, CLAIM, DUE, REPORT, Report};
use unzoned_api::outside::{Request, Service};
use unzoned_api::prelude::*;
use unzoned_api::{Handlers, Key};

use crate::world::{World, call, pack};

#[task]
fn confide(tx: &mut Tx) -> Result<()> {
    tx.call(Request::get("friend", "/").segment(format!("secret of {}", &tx.caller()[..3])), brood())
}

#[task]
fn brood(_: &mut Tx) -> Result<()> {
    Ok(())
}

fn untracked() -> Handlers {
    Handlers::new().task(confide).scheduled(brood).service("friend", Service::at("http://friend.invalid"))
}

fn tracked() -> Handlers {
    untracked().track_accounts()
}

fn confide_as(world: &mut World, game: &Handlers, caller: &str) {
    world.attempt(game, Call { caller, ..call("confide", &[0x80]) }).unwrap();
}

fn timers(world: &World, task: &str) -> Vec<(Key, Timer)> {
    let all = world.objects.iter().filter_map(|(key, it)| Some((key.clone(), Timer::from_value(it)?)));
    all.filter(|(_, timer)| timer.name == task).collect()
}

fn fire(world: &mut World, game: &Handlers, (key, Timer { name, args, caller, .. }): (Key, Timer)) {
    world.attempt(game, Call { origin: Origin::Timer, caller: &caller, ..call(&name, &args) }).unwrap();
    world.objects.remove(&key);
}

/// Takes each call through a try that fails. Returns the kinds of all that this has needed.
fn try_all(world: &mut World, game: Handlers) -> BTreeSet<String> {
    let ((hint, hints), mut kinds) = (std::sync::mpsc::channel(), BTreeSet::new());
    game.services().unwrap().on_due.get_or_init(|| Box::new(move |it| _ = hint.send(it)));
    let mut note = |world: &World| kinds.extend(world.asked.iter().map(|(key, _)| key.kind().to_owned()));
    for timer in timers(world, DUE) {
        fire(world, &game, timer);
        note(world);
        let hint = hints.try_recv().unwrap();
        let (number, result) = (hint.tried.number + 1, Err(String::from("it is down").into()));
        let claim = rmp_serde::to_vec_named(&hint.claim(number.into())).unwrap();
        let report = rmp_serde::to_vec_named(&Report { call: hint.call, number, result }).unwrap();
        for (name, args) in [(CLAIM, claim), (REPORT, report)] {
            let step = Call { origin: Origin::Operator, caller: CALLER, ..call(name, &args) };
            assert!(!world.attempt(&game, step).unwrap().writes.is_empty());
            note(world);
        }
    }
    kinds
}

fn only_its_own() -> BTreeSet<String> {
    ["@call".into(), "$timer".into()].into()
}

fn erase(world: &mut World, game: fn() -> Handlers, account: &'static str, most_steps: usize) {
    let begin = game().on_new_world(move |tx| tx.erase_account(account));
    world.attempt(&begin, Call { origin: Origin::NewWorld, ..call("", &[]) }).unwrap();
    for _ in 0..most_steps {
        let Some(step) = timers(world, "$erase_account").pop() else { return };
        fire(world, &game(), step);
    }
}

fn has(world: &World, text: &str) -> bool {
    let mut objects = world.objects.iter();
    objects.any(|(key, it)| key.name().contains(text) || String::from_utf8_lossy(it.bytes()).contains(text))
}

#[test]
fn a_try_needs_no_list_whether_or_not_the_game_tracks_accounts() {
    for game in [untracked, tracked] {
        let world = &mut World::default();
        confide_as(world, &game(), "annabel");
        assert_eq!(try_all(world, game()), only_its_own());
    }
}

#[test]
fn a_try_needs_no_list_during_its_callers_erasure_or_after_it() {
    for steps in [1, 100] {
        let world = &mut World::default();
        confide_as(world, &tracked(), "annabel");
        erase(world, tracked, "annabel", steps);
        assert_eq!(timers(world, DUE)[0].1.caller, unzoned_api::ERASED);
        assert_eq!(try_all(world, tracked()), only_its_own());
    }
}

/// A task that needs one call goes to that call's cell. With more, it would have to borrow them.
#[test]
fn no_step_of_an_erasure_needs_two_calls() {
    let world = &mut World::default();
    (0..5).for_each(|_| confide_as(world, &tracked(), "annabel"));
    erase(world, tracked, "annabel", 0);
    while let Some(step) = timers(world, "$erase_account").pop() {
        fire(world, &tracked(), step);
        let calls = BTreeSet::from_iter(world.asked.iter().map(|it| &it.0).filter(|it| it.kind() == "@call"));
        assert!(calls.len() <= 1, "a step needs {calls:?}");
    }
    assert_eq!((timers(world, DUE).len(), has(world, "annabel")), (5, false));
}

#[test]
fn the_end_of_a_call_needs_no_list_in_a_game_that_has_never_tracked_accounts() {
    let world = &mut World::default();
    confide_as(world, &untracked(), "annabel");
    let cancel = pack(&json!({"timer": timers(world, DUE)[0].0.name()}));
    world.attempt(&untracked(), Call { origin: Origin::Operator, ..call("$cancel", &cancel) }).unwrap();
    assert_eq!(timers(world, "brood").len(), 1);
    assert_eq!(BTreeSet::from_iter(world.asked.iter().map(|it| it.0.kind().to_owned())), only_its_own());
}

/// As format 8 stored them: `annabel` called with tracking, and `robert` without. The erasure of `cynthia` has spared hers.
fn of_format_8() -> World {
    let stored: BTreeMap<String, Bytes> =
        rmp_serde::from_slice(include_bytes!("format8_calls.msgpack")).unwrap();
    let mut world = World::default();
    world.objects.extend(stored.into_iter().map(|(key, bytes)| (key.as_str().into(), Value::new(bytes))));
    // Past the names that are taken.
    (0..100).for_each(|_| drop(world.mint("")));
    world
}

#[test]
fn a_call_of_format_8_needs_its_list_for_one_step_and_an_erasure_finds_it_before_and_after() {
    for is_tried in [false, true] {
        let world = &mut of_format_8();
        if is_tried {
            assert!(try_all(world, untracked()).contains("@timers"));
            assert_eq!(try_all(world, untracked()), only_its_own());
        }
        for account in ["cynthia", "annabel"] {
            erase(world, || tracked().cancel_on_erase(brood), account, 100);
        }
        let texts = ["annabel", "secret of ann", "cynthia", "secret of cyn", "secret of rob"];
        assert_eq!(texts.map(|text| has(world, text)), [false, false, false, false, true]);
    }
}

#[test]
fn a_call_from_before_tracking_is_listed_by_its_next_try_or_by_track_ids() {
    for (is_of_format_8, is_tried) in [(false, false), (false, true), (true, false), (true, true)] {
        let world = &mut if is_of_format_8 { of_format_8() } else { World::default() };
        confide_as(world, &untracked(), "robert");
        if is_tried {
            try_all(world, tracked());
        } else {
            let keys = pack(&json!({"keys": Vec::from_iter(timers(world, DUE).into_iter().map(|it| it.0))}));
            world
                .attempt(&tracked(), Call { origin: Origin::Operator, ..call("$track_ids", &keys) })
                .unwrap();
        }
        assert_eq!(try_all(world, untracked()), only_its_own());
        erase(world, || tracked().cancel_on_erase(brood), "robert", 100);
        assert_eq!(["robert", "secret of rob"].map(|text| has(world, text)), [false; 2]);
    }
}
