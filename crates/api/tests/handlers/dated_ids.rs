//! The expiry of ids, from the list that format 7 kept.

use std::time::Duration;

use unzoned_api::Handlers;
use unzoned_api::host::{Call, Origin, Timer, Value};

use crate::world::{World, call};

const ID: &str = "$id/3:ann:monday";
const HOUR_MS: u64 = 3_600_000;

/// As 298533c1 stored them but for the timer's name, after it had listed one id twice.
const STORED: [(&str, &[u8]); 4] = [
    (ID, b"\xc0"),
    ("$timer/~5.a", b"\x85\xa4name\xab$expire_ids\xa4args\xc4\x04\xa3ann\xa6caller\xa0\xa6due_ms\xce\x00=\xd08\xa9period_ms\xc0"),
    ("@account/ann", b"\x92\xd7s\x00\x01\x00\x00\x00\x00\x00\x01\x83\xa8sessions\x90\xa9id_expiry\xa4~5.a\xafis_being_erased\xc2"),
    (
        "@ids/ann",
        b"\x92\xd7s\x00\x01\x00\x00\x00\x00\x00\x01\x85\xa6height\x00\xa4keys\x92\x92\xcd\x03\xe8\xb0$id/3:ann:monday\
          \x92\xce\x00\x1e\x84\x80\xb0$id/3:ann:monday\xa6values\x92\xc4\x0c\x92\xd7s\x00\x01\x00\x00\x00\x00\x00\x01\xc0\
          \xc4\x0c\x92\xd7s\x00\x01\x00\x00\x00\x00\x00\x01\xc0\xa8children\x90\xa6counts\x90",
    ),
];

fn game() -> Handlers {
    Handlers::new().expire_ids_after(Duration::from_millis(HOUR_MS)).built_as(Some(2))
}

fn world() -> World {
    let mut world = World::default();
    world.objects.extend(STORED.map(|(key, bytes)| (key.into(), Value::new(bytes.into()))));
    world
}

/// Fires the earliest timer, and returns its time.
fn fire(world: &mut World) -> Option<u64> {
    let timers =
        world.objects.iter().filter_map(|(key, value)| Some((key.clone(), Timer::from_value(value)?)));
    let (key, Timer { name, args, due_ms, .. }) = timers.min_by_key(|it| it.1.due_ms)?;
    world
        .attempt(&game(), Call { origin: Origin::Timer, caller: "", now_ms: due_ms, ..call(&name, &args) })
        .unwrap();
    world.objects.remove(&key);
    Some(due_ms)
}

#[test]
fn an_id_that_format_7_has_listed_twice_is_kept_for_one_more_period_and_then_leaves_nothing() {
    let mut world = world();
    let (first_ms, mut last_ms) = (fire(&mut world).unwrap(), 0);
    while world.objects.contains_key(&ID.into()) {
        last_ms = fire(&mut world).unwrap();
    }
    assert_eq!((last_ms - first_ms, world.objects.len()), (HOUR_MS + 3 * HOUR_MS / 32, 0));
}

#[test]
fn an_erasure_finds_the_ids_that_format_7_has_listed() {
    let mut world = world();
    world.run_in(game(), |tx| tx.erase_account("ann")).unwrap();
    assert!(std::iter::from_fn(|| fire(&mut world)).all(|due_ms| due_ms < HOUR_MS));
    assert_eq!(world.objects.keys().find(|key| key.name().contains("ann")), None);
}

#[test]
fn nodes_whose_clocks_differ_set_no_second_timer_unless_the_first_has_gone() {
    let (mut world, keys) = (world(), crate::world::pack(&serde_json::json!({"keys": [ID]})));
    let now_ms = fire(&mut world).unwrap();
    for _ in 0..2 {
        for now_ms in [now_ms - HOUR_MS / 12, now_ms].repeat(40) {
            let track = Call { origin: Origin::Operator, now_ms, ..call("$track_ids", &keys) };
            world.attempt(&game(), track).unwrap();
        }
        assert_eq!(world.objects.extract_if(.., |key, _| key.kind() == "$timer").count(), 1);
    }
}

#[test]
fn a_new_id_does_not_wait_for_the_timer_that_format_7_has_set() {
    let (mut world, new) = (world(), "$id/3:ann:tuesday");
    world.objects.insert(new.into(), Value::new(vec![0xc0].into()));
    let keys = crate::world::pack(&serde_json::json!({"keys": [new]}));
    world.attempt(&game(), Call { origin: Origin::Operator, ..call("$track_ids", &keys) }).unwrap();
    while world.objects.contains_key(&new.into()) {
        assert!(fire(&mut world).unwrap() <= crate::world::NOW_MS + HOUR_MS + HOUR_MS / 8);
    }
}
