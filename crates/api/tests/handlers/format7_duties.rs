//! Events, messages, a call and an erasure, as format 7 stored them.
//!
//! `annabel` and `robert` have each emitted an event and sent a message. The reader `retired` has read hers. A node has
//! claimed a call of his, and her erasure is searching the topic.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::json;
use unzoned_api::Handlers;
use unzoned_api::host::{Call, Host, Logic, Origin, Timer, Value};
use unzoned_api::outside::Service;
use unzoned_api::prelude::*;

use crate::world::{NOW_MS, World, call, pack};

const HOUR_MS: u64 = 3_600_000;

#[task]
fn speak(tx: &mut Tx) -> Result<()> {
    tx.send("inn", &format!("later word of {}", tx.caller()))
}

fn game() -> Handlers {
    let service = Service::at("http://pay.invalid").give_up_after(Duration::from_secs(60));
    let game = Handlers::new().track_accounts().task(speak).built_as(Some(2));
    game.topic("sales", &["warehouse"]).service("pay", service)
}

fn world() -> World {
    let stored: BTreeMap<String, Bytes> =
        rmp_serde::from_slice(include_bytes!("format7_duties.msgpack")).unwrap();
    let mut world = World::default();
    world.objects.extend(stored.into_iter().map(|(key, bytes)| (key.as_str().into(), Value::new(bytes))));
    // Past the names that are taken.
    (0..100).for_each(|_| drop(world.mint("")));
    world
}

/// An hour later, fires this task's timers, and those that they set, up to `most`.
fn fire(world: &mut World, game: &Handlers, task: &str, most: usize) {
    for _ in 0..most {
        let mut timers =
            world.objects.iter().filter_map(|(key, it)| Some((key.clone(), Timer::from_value(it)?)));
        let Some((key, Timer { args, caller, .. })) = timers.find(|it| it.1.name == task) else { return };
        let (origin, now_ms) = (Origin::Timer, NOW_MS + HOUR_MS);
        world.attempt(game, Call { origin, caller: &caller, now_ms, ..call(task, &args) }).unwrap();
        world.objects.remove(&key);
    }
}

fn has(world: &World, text: &str) -> bool {
    let mut objects = world.objects.iter();
    objects.any(|(key, it)| key.name().contains(text) || String::from_utf8_lossy(it.bytes()).contains(text))
}

#[test]
fn an_erasure_that_format_7_began_ends_and_takes_only_its_own_events_and_messages() {
    let world = &mut world();
    world.attempt(&game(), Call { caller: "robert", ..call("speak", &[0x80]) }).unwrap();
    fire(world, &game(), "$erase_account", 100);
    let texts = ["annabel", "sale of robert", "\u{fffd}word of robert", "later word of robert"];
    assert_eq!(texts.map(|text| has(world, text)), [false, true, true, true]);
}

#[test]
fn a_topic_that_was_removed_in_format_7_is_searched_once_it_has_been_mended() {
    for is_mended in [false, true] {
        let (world, game) = (&mut world(), Handlers::new().track_accounts());
        let keys = pack(&json!({"keys": Vec::from_iter(is_mended.then_some("@topic/4/sales"))}));
        world.attempt(&game, Call { origin: Origin::Operator, ..call("$mend", &keys) }).unwrap();
        let game = || Handlers::new().erase_events_after(Duration::ZERO);
        world.run_in(game(), |tx| tx.erase_account("robert")).unwrap();
        fire(world, &game(), "$erase_account", 100);
        assert_eq!(has(world, "sale of robert"), !is_mended);
    }
}

#[test]
fn a_reader_that_was_removed_in_format_7_keeps_no_events_by_its_cursor() {
    let world = &mut world();
    let read = pack(&json!({"topic": "sales", "reader": "warehouse", "part": 4, "done": 2}));
    world.attempt(&game(), Call { origin: Origin::Operator, ..call("$read_events", &read) }).unwrap();
    assert!(!has(world, "sale of"));
}

#[test]
fn a_call_that_was_being_tried_in_format_7_falls_due_again() {
    let (game, (hint, hints)) = (game(), std::sync::mpsc::channel());
    game.services().unwrap().on_due.get_or_init(|| Box::new(move |it| _ = hint.send(it.tried.request.path)));
    fire(&mut world(), &game, "$call_due", 1);
    assert_eq!(hints.try_recv().unwrap(), ["charge"]);
}
