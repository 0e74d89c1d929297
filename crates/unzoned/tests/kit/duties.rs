//! The runtime's own timers, which nothing may strand.

use std::time::Duration;

use serde_json::json;
use unzoned::Handlers;
use unzoned::outside::Service;
use unzoned::prelude::*;
use unzoned::testing::{Rejection, World};
use unzoned_shop::accounts::{erase, note, quit, say};
use unzoned_shop::purchases::{Purchase, buy, report};

const SECOND: Duration = Duration::from_secs(1);

fn shop() -> Handlers {
    let shop = unzoned_shop::game(Service::at("https://payments.invalid"));
    shop.expire_ids_after(32 * SECOND).keep_empty_channels(30 * SECOND)
}

fn timers_of(world: &World, task: &str) -> Vec<String> {
    let timers = world.traces_of(task);
    assert!(!timers.is_empty(), "no `{task}` is pending");
    timers
}

fn cancel(world: &World, timer: &str) -> Result<bool, Rejection> {
    world.operator("op").call_by_name("$cancel", &json!({"timer": timer.strip_prefix("$timer/")}))
}

/// As `cancel` could in format 7.
fn lose(world: &World, task: &str) {
    timers_of(world, task).iter().for_each(|timer| world.plant_raw(timer, &()));
}

/// An id, a listed key with an event in its outbox, and an empty channel.
fn leave_chores(world: &World) {
    let ann = world.player("ann");
    ann.call_with_id("monday", note("".into())).unwrap();
    ann.call(report("market".into(), 1, 1, true)).unwrap();
    ann.call(say("inn".into(), "hello".into())).unwrap();
    world.run(|tx| tx.leave("inn", "ann")).unwrap();
}

fn assert_that_the_chores_get_done(world: &World) {
    world.advance(60 * SECOND);
    assert_eq!(["warehouse", "audit"].map(|reader| world.read_events::<i64>("sales", reader).len()), [1, 1]);
    assert_eq!(["monday", "market", "hello"].map(|text| world.traces_of(text)).concat(), [""; 0]);
}

const CHORES: [&str; 4] = ["$expire_ids", "$forward_events", "$unlist_key", "$sweep_channel"];

#[test]
fn neither_an_operator_nor_a_task_can_cancel_the_runtimes_own_work() {
    let world = World::new(shop());
    leave_chores(&world);
    world.player("annabel").call(quit()).unwrap();
    for task in CHORES.into_iter().chain(["$end_session", "$erase_account"]) {
        for timer in timers_of(&world, task) {
            let refusal = cancel(&world, &timer).unwrap_err();
            assert!(refusal.code == "forbidden" && refusal.message.contains(task), "{refusal}");
            let handle: TimerHandle = serde_json::from_value(json!(timer.strip_prefix("$timer/"))).unwrap();
            assert_eq!(world.run(|tx| tx.cancel(&handle)), Ok(false));
        }
    }
    assert_that_the_chores_get_done(&world);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn a_call_that_an_operator_cancels_ends_as_unknown_and_leaves_nothing() {
    let world = World::new(shop());
    world.player("annabel").call(buy(Ref::named(1))).unwrap();
    let timer = timers_of(&world, "$call_due").remove(0);
    assert_eq!([(); 2].map(|()| cancel(&world, &timer)), [Ok(true), Ok(false)]);
    world.settle();
    assert!(matches!(world.read(Ref::named(1)), Purchase::Unknown(why) if why.contains("cancelled")));
    world.player("annabel").call(quit()).unwrap();
    world.advance(SECOND);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn a_timer_that_has_just_been_rejected_is_not_pending() {
    #[task]
    fn set(tx: &mut Tx) -> Result<TimerHandle> {
        tx.schedule(refuse())
    }
    #[task]
    fn refuse(_tx: &mut Tx) -> Result<()> {
        Err(reject!("as asked"))
    }
    let world = World::new(Game::new().track_accounts().task(set).scheduled(refuse));
    let timer = world.player("ann").call(set()).unwrap();
    world.settle();
    assert_eq!((world.take_unheard().len(), world.run(|tx| tx.cancel(&timer))), (1, Ok(false)));
    assert_eq!(cancel(&world, &timers_of(&world, "$unlist_timer")[0]), Ok(false));
    world.advance(SECOND);
    assert!(!world.traces_of("ann").contains(&"@timers/ann".into()));
}

#[test]
fn an_outbox_that_has_lost_its_timer_is_emptied_after_its_next_event() {
    let world = World::new(shop());
    let ann = world.player("ann");
    ann.call(report("ann".into(), 1, 1, true)).unwrap();
    lose(&world, "$forward_events");
    world.advance(60 * SECOND);
    ann.call(report("ann".into(), 2, 1, true)).unwrap();
    world.advance(SECOND);
    assert!(world.read_events::<i64>("sales", "audit").iter().map(|event| event.body).eq([1, 2]));
}

/// Leaves the account as format 7 stored it.
fn strand_an_erasure(world: &World) {
    world.player("annabel").log_out();
    world.plant_raw("@account/annabel", &json!({"sessions": [], "id_expiry": null, "is_being_erased": true}));
    assert!(world.try_player("annabel").is_err());
}

#[test]
fn an_erasure_that_has_lost_its_timer_goes_on_when_it_is_asked_for_again() {
    let world = World::new(shop());
    strand_an_erasure(&world);
    world.operator("op").call(erase("annabel".into())).unwrap();
    world.advance(SECOND);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn mending_takes_up_all_work_that_has_lost_its_timer_and_harms_no_other() {
    let world = World::new(shop());
    leave_chores(&world);
    world.player("bob").call(buy(Ref::named("cancelled"))).unwrap();
    CHORES.into_iter().chain(["$call_due"]).for_each(|task| lose(&world, task));
    world.player("bob").call(buy(Ref::named("pending"))).unwrap();
    strand_an_erasure(&world);
    let mend = |keys: &[String]| world.operator("op").call_by_name::<()>("$mend", &json!({"keys": keys}));
    let mut keys = world.traces_of("");
    assert_eq!(mend(&keys).unwrap_err().code, "bad_arguments");
    let kinds = ["@account/", "@call/", "@channel/", "@emitted/", "@outbox/"];
    keys.retain(|key| kinds.iter().any(|kind| key.starts_with(kind)));
    assert_eq!([mend(&keys), mend(&keys)], [Ok(()), Ok(())]);
    assert_that_the_chores_get_done(&world);
    assert_eq!(mend(&keys), Ok(()));
    world.advance(SECOND);
    assert_eq!((world.traces_of("annabel").len(), world.traces_of("charge").len()), (0, 1));
}

#[test]
fn mending_clears_the_erased_names_that_an_earlier_release_left_as_bounds_in_a_list_of_places() {
    let world = World::new(shop());
    let children = Vec::from_iter((0..40).map(|leaf| format!("~1.{leaf}")));
    let bounds = Vec::from_iter((1..40).map(|leaf| format!("@inbox/{leaf:02} erased")));
    world.plant_raw("@sent/ann", &json!({"height": 1, "keys": bounds, "values": [], "children": children}));
    for (leaf, name) in children.iter().enumerate() {
        let keys = Vec::from_iter((0..50).map(|place| format!("@inbox/{leaf:02} kept {place:02}")));
        let node = json!({"height": 0, "keys": keys, "values": vec![[0xc0]; 50], "children": []});
        world.plant_raw(&format!("@node/{name}"), &node);
    }
    assert_eq!(world.traces_of(" erased"), ["@sent/ann"]);
    world.operator("op").call_by_name::<()>("$mend", &json!({"keys": ["@sent/ann"]})).unwrap();
    world.advance(SECOND);
    // Each leaf's least key is now its bound in the root.
    assert_eq!([" erased", " kept 00", " kept 49"].map(|text| world.traces_of(text).len()), [0, 41, 40]);
}
