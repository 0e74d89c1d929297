//! The ids of operators' reads: they expire like any other, and nothing forgets another task's id in their place.

use std::time::Duration;

use serde_json::json;
use unzoned::Task;
use unzoned::events::{Batch, Event, PARTS, READ, Read};
use unzoned::prelude::*;
use unzoned::testing::World;
use unzoned_shop::purchases::report;

const HOUR: Duration = Duration::from_hours(1);
const KEY: &str = "$operator_id/11:operator#op:monday";

/// The kit gives ids only to tasks with a type.
macro_rules! builtin {
    ($type:ident, $name:expr, $args:ty, $reply:ty) => {
        #[derive(Serialize, Deserialize)]
        struct $type($args);

        impl Task for $type {
            const NAME: &'static str = $name;
            type Reply = $reply;

            fn run(self, _: &mut Tx<'_>) -> Result<$reply> {
                unreachable!("the runtime has the handler")
            }

            fn signature() -> unzoned_api::shape::Signature {
                unreachable!("it is never registered")
            }
        }
    };
}

builtin!(ReadEvents, READ, Read, Batch<i64>);
builtin!(Mend, "$mend", serde_json::Value, ());
builtin!(Cancel, "$cancel", serde_json::Value, bool);

/// Returns how often it has run.
#[task]
fn grant(tx: &mut Tx) -> Result<u64> {
    let paid = Queue::named("paid");
    paid.push(tx, ()).and_then(|()| paid.len(tx))
}

#[task]
fn grant_as_batch(tx: &mut Tx) -> Result<Batch<u64>> {
    let event = Event { part: 0, number: 1, key: "gift".into(), at_ms: 0, body: grant().run(tx)? };
    Ok(Batch { events: vec![event], more: 0 })
}

fn game() -> Game {
    Game::new().topic("sales", &["audit"]).task(report).task(grant).task(grant_as_batch)
}

fn read(part: u32) -> ReadEvents {
    ReadEvents(Read { topic: "sales".into(), reader: "audit".into(), part, done: 0 })
}

/// The id `monday` has a batch with an event of `annabel`. Returns that read's part.
fn after_a_read() -> (World, u32) {
    let world = World::new(game().expire_ids_after(HOUR));
    world.player("annabel").call(report("stall of annabel".into(), 0, 1, true)).unwrap();
    world.advance(HOUR / 60);
    let op = world.operator("op");
    let part = (0..PARTS).find(|&part| !op.call(read(part)).unwrap().events.is_empty()).unwrap();
    op.call_with_id("monday", read(part)).unwrap();
    (world, part)
}

fn erase(world: &World) {
    world.run(|tx| tx.erase_account("annabel")).unwrap();
    world.advance(HOUR / 60);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn the_id_of_one_of_the_runtimes_own_tasks_holds_for_its_period_and_then_leaves_no_trace() {
    let (world, _) = after_a_read();
    let op = world.operator("op");
    op.call_with_id("monday's mend", Mend(json!({"keys": []}))).unwrap();
    op.call_with_id("monday's cancel", Cancel(json!({"timer": "~none"}))).unwrap();
    world.advance(HOUR);
    assert_eq!(world.traces_of("monday").iter().filter(|key| key.starts_with(KEY)).count(), 3);
    world.advance(HOUR / 8);
    assert_eq!(world.traces_of("monday"), [""; 0]);
}

#[test]
fn an_erasure_spares_an_id_that_a_read_had_until_it_expired() {
    let (world, _) = after_a_read();
    world.operator("op").call_by_name::<()>("$track_ids", &json!({"keys": [KEY]})).unwrap();
    world.advance(2 * HOUR);
    assert_eq!(world.operator("op").call_with_id("monday", grant()), Ok(1));
    erase(&world);
    assert_eq!(world.operator("op").call_with_id("monday", grant()), Ok(1));
}

#[test]
fn an_erasure_spares_an_id_that_an_earlier_release_has_left_listed_as_a_reads() {
    let (world, _) = after_a_read();
    world.plant_raw(KEY, &7);
    erase(&world);
    assert_eq!(world.operator("op").call_with_id("monday", grant()), Ok(7));
}

#[test]
fn an_erasure_forgets_a_reads_id_together_with_its_period() {
    let (world, part) = after_a_read();
    erase(&world);
    assert_eq!(world.traces_of("monday"), [""; 0]);
    assert_eq!(world.operator("op").call_with_id("monday", read(part)).unwrap().events, []);
}

fn mend(world: &World, read_as: &[&str]) -> Result<(), String> {
    let mend = Mend(json!({"keys": [KEY], "read_as": read_as}));
    world.operator("op").call(mend).map_err(|rejection| rejection.code.into())
}

#[test]
fn a_task_whose_reply_looks_like_a_batch_keeps_that_reply_after_a_mend_that_does_not_name_its_operator() {
    let world = World::new(game());
    let op = world.operator("op");
    let first = op.call_with_id("monday", grant_as_batch()).unwrap();
    for (read_as, outcome) in [(&[][..], Err("bad_arguments".into())), (&["clerk"], Ok(()))] {
        let mended = mend(&world, read_as);
        assert_eq!(
            op.call_with_id("monday", grant_as_batch()).unwrap(),
            first,
            "the repeat has another reply"
        );
        assert_eq!(mended, outcome);
    }
}

#[test]
fn a_task_whose_reply_mend_has_withdrawn_gets_no_other_and_does_not_run_again() {
    let world = World::new(game());
    let op = world.operator("op");
    op.call_with_id("monday", grant_as_batch()).unwrap();
    for _ in 0..2 {
        mend(&world, &["clerk", "op"]).unwrap();
        assert_eq!(op.call_with_id("monday", grant_as_batch()).unwrap_err().code, "withdrawn");
        op.call_with_id("monday", read(0)).unwrap();
    }
    assert_eq!(world.traces_of("gift"), [""; 0]);
    assert_eq!(op.call(grant()), Ok(2));
}

#[test]
fn a_read_whose_batch_mend_has_withdrawn_reads_afresh() {
    let (world, part) = after_a_read();
    let batch = world.operator("op").call(read(part)).unwrap();
    let old = Event { key: "old stall".into(), ..batch.events[0].clone() };
    world.plant_raw(KEY, &Batch { events: vec![old], more: 0 });
    mend(&world, &["op"]).unwrap();
    assert_eq!(world.traces_of("old stall"), [""; 0]);
    assert_eq!(world.operator("op").call_with_id("monday", read(part)), Ok(batch));
    erase(&world);
}

#[test]
fn an_erasure_finds_a_batch_that_was_read_in_a_build_without_tracking() {
    let world = World::new(game());
    world.player("annabel").call(report("her stall".into(), 0, 1, true)).unwrap();
    world.advance(HOUR);
    let reader = world.operator("op");
    let has_events = |&part: &u32| !reader.call(read(part)).unwrap().events.is_empty();
    let part = (0..PARTS).find(has_events).unwrap();
    assert_eq!(reader.call_with_id("monday", read(part)).unwrap().events.len(), 1);
    assert!(world.traces_of("her stall").contains(&KEY.into()));

    world.deploy(game().track_accounts());
    world.track_accounts(unzoned::Unsigned::Forget);
    world.run(|tx| tx.erase_account("annabel")).unwrap();
    world.advance(HOUR);
    assert_eq!(world.traces_of("her stall"), [""; 0]);
}

#[test]
fn an_erasure_finds_a_batch_with_an_event_that_format_8_stored_without_tracking() {
    for is_read_before_tracking in [true, false] {
        let world = World::new(game());
        world.player("annabel").call(report("her stall".into(), 0, 1, true)).unwrap();
        world.advance(HOUR);
        let stored = world.traces_of("her stall").pop().unwrap();
        let unsigned = rmp_serde::to_vec(&("her stall", 0, Bytes::from_static(&[7]), ())).unwrap();
        world.plant_raw(&stored, &json!({"height": 0, "keys": [1], "values": [unsigned], "children": []}));
        if !is_read_before_tracking {
            world.deploy(game().track_accounts());
        }
        let reader = world.operator("op");
        let part = (0..PARTS).find(|&part| !reader.call(read(part)).unwrap().events.is_empty()).unwrap();
        assert_eq!(reader.call_with_id("monday", read(part)).unwrap().events.len(), 1);
        reader.call(ReadEvents(Read { done: 1, ..read(part).0 })).unwrap();
        assert!(world.traces_of("her stall").contains(&KEY.into()));

        world.deploy(game().track_accounts());
        world.track_accounts(unzoned::Unsigned::Forget);
        world.run(|tx| tx.erase_account("annabel")).unwrap();
        world.advance(HOUR);
        assert_eq!(world.run(|tx| tx.is_being_erased("annabel")), Ok(false));
        assert_eq!(world.traces_of("her stall"), [""; 0]);
    }
}

#[test]
fn an_erasure_spares_a_batch_that_is_known_to_have_only_others_events() {
    let (world, _) = after_a_read();
    world.track_accounts(unzoned::Unsigned::Forget);
    world.run(|tx| tx.erase_account("robert")).unwrap();
    world.advance(HOUR / 60);
    assert!(world.traces_of("stall of annabel").contains(&KEY.into()));
}

/// A known bug: `journal/bugs/erased-read-gets-another-reply.md`.
#[test]
#[should_panic(expected = "the repeat has another reply")]
fn known_bug_a_repeated_read_gets_its_first_batch_or_is_told_that_it_was_withdrawn() {
    let (world, part) = after_a_read();
    let repeat = || world.operator("op").call_with_id("monday", read(part));
    let first = repeat().unwrap();
    assert_eq!(first.events.len(), 1);
    assert_eq!(repeat().unwrap(), first);
    erase(&world);
    match repeat() {
        Ok(batch) => assert!(batch == first, "the repeat has another reply"),
        Err(rejection) => assert_eq!(rejection.code, "withdrawn"),
    }
}
