//! Reading, writing, creating and deleting.

use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::json;
use unzoned_api::Handlers;
use unzoned_api::host::Access;
use unzoned_api::prelude::*;

use crate::world::{Player, World, assert_rejected, pay, player};

#[test]
fn a_task_changes_several_objects_and_replies() {
    let mut world = World::new();
    let reply = world.send(&Handlers::new().task(pay), "pay", json!({"to": 2, "gold": 30}));
    assert_eq!(reply, Ok(json!(70)));
    assert_eq!((world.gold(1), world.gold(2)), (Some(70), Some(130)));
}

#[test]
fn a_rejected_task_leaves_even_the_cached_objects_alone() {
    let (mut world, game) = (World::new(), Handlers::new().task(pay));
    assert_rejected(world.send(&game, "pay", json!({"to": 2, "gold": 101})), "rejected", "not enough gold");
    assert_rejected(world.send(&game, "pay", json!({"to": 3, "gold": 9})), "not_found", "player/3");
    assert_eq!(world.send(&game, "pay", json!({"to": 2, "gold": 1})), Ok(json!(99)));
}

#[test]
fn an_object_is_in_use_while_its_write_guard_is_held() {
    let outcome = World::new().send(&Handlers::new().task(pay), "pay", json!({"to": 1, "gold": 1}));
    assert_rejected(outcome, "in_use", "player/1");
    let outcome = World::new().run(|tx| {
        let _held = tx.write(player(1))?;
        assert_eq!(tx.read(player(1)).unwrap_err().code(), "in_use");
        assert_eq!(tx.delete(player(1)).unwrap_err().code(), "in_use");
        assert!(tx.exists(player(1))?);
        tx.create(player(1), Player { gold: 0 })
    });
    assert_rejected(outcome, "already_exists", "player/1");
}

#[test]
fn a_leaked_guard_rejects_the_task_rather_than_lose_its_write() {
    let outcome = World::new().run(|tx| tx.write(player(1)).map(std::mem::forget));
    assert_rejected(outcome, "in_use", "player/1");
}

#[test]
fn a_read_sees_earlier_writes_but_not_later_ones() {
    let mut world = World::new();
    let outcome = world.run(|tx| {
        let first = tx.read(player(1))?;
        tx.write(player(1))?.gold += 1;
        let second = tx.read(player(1))?;
        tx.write(player(1))?.gold += 1;
        assert_eq!((first.gold, second.gold, tx.write(player(1))?.gold), (100, 101, 102));
        Ok(())
    });
    outcome.unwrap();
    assert_eq!(world.gold(1), Some(102));
    assert_eq!(world.asked, [("player/1".into(), Access::Read), ("player/1".into(), Access::Write)]);
}

#[test]
fn a_guard_that_is_only_looked_through_writes_nothing() {
    let outcome = World::new().run(|tx| tx.write(player(1)).map(|me| assert_eq!(me.gold, 100)));
    assert!(outcome.unwrap().writes.is_empty());
}

#[test]
fn an_absent_object_can_be_asked_about_but_not_used() {
    let outcome = World::new().run(|tx| {
        assert!(!tx.exists(player(3))?);
        assert!(tx.try_read(player(3))?.is_none() && tx.try_write(player(3))?.is_none());
        assert_eq!(tx.read(player(3)).unwrap_err().code(), "not_found");
        assert_eq!(tx.write(player(3)).unwrap_err().code(), "not_found");
        tx.delete(player(3))
    });
    assert_rejected(outcome, "not_found", "player/3 does not exist");
}

#[test]
fn a_deleted_name_can_be_created_again_in_the_same_task() {
    let mut world = World::new();
    let outcome = world.run(|tx| {
        tx.delete(player(1))?;
        tx.delete(player(2))?;
        assert!(!tx.exists(player(1))? && tx.try_read(player(1))?.is_none());
        tx.create(player(1), Player { gold: 5 })?;
        tx.write(player(1))?.gold += 1;
        Ok(())
    });
    outcome.unwrap();
    assert_eq!((world.gold(1), world.gold(2)), (Some(6), None));
}

#[test]
fn an_object_made_and_deleted_in_one_task_leaves_no_trace() {
    let outcome = World::new().run(|tx| {
        tx.create(player(3), Player { gold: 0 })?;
        tx.delete(player(3))?;
        tx.delete(tx.insert(Player { gold: 0 })?)
    });
    assert!(outcome.unwrap().writes.is_empty());
}

#[test]
fn an_inserted_object_needs_nothing_fetched_and_can_be_named_by_clients() {
    #[task]
    fn recruit(tx: &mut Tx) -> Result<Ref<Player>> {
        let recruit = tx.insert(Player { gold: 0 })?;
        tx.write(&recruit)?.gold = 1;
        Ok(recruit)
    }
    let (mut world, game) = (World::new(), Handlers::new().task(recruit).task(pay));
    let name = world.send(&game, "recruit", json!({})).unwrap();
    assert!(world.asked.is_empty());
    assert_eq!(world.send(&game, "pay", json!({"to": name, "gold": 1})), Ok(json!(99)));
}

#[test]
fn names_that_are_too_long_or_look_minted_are_refused() {
    let minted = World::new().run(|tx| tx.create(Ref::named("~5.0"), Player { gold: 0 }));
    assert_rejected(minted, "bad_name", "start with `~`");
    World::new().run(|tx| tx.create(Ref::named("x".repeat(256)), Player { gold: 0 })).unwrap();
    let long = World::new().run(|tx| tx.exists(Ref::<Player>::named("x".repeat(257))).map(drop));
    assert_rejected(long, "bad_name", "at most 256 bytes");
}

#[test]
fn stored_bytes_that_do_not_fit_the_type_are_a_wrong_type() {
    let mut world = World::new();
    world.put("player/1", json!({"silver": 1}));
    assert_rejected(world.run(|tx| tx.read(player(1)).map(drop)), "wrong_type", "missing field `gold`");
    world.run(|tx| tx.delete(player(1))).expect("deleting needs no decoding");
}

#[test]
fn two_types_of_one_kind_never_pass_for_each_other() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(kind = "player")]
    struct Twin {
        gold: u64,
    }
    let outcome = World::new().run(|tx| {
        assert_eq!(tx.read(player(1))?.gold, tx.read(player(1).sibling::<Twin>())?.gold);
        tx.write(player(1))?.gold = 1;
        tx.read(player(1).sibling::<Twin>()).map(drop)
    });
    assert_rejected(outcome, "wrong_type", "one type for a kind");
}

#[test]
fn an_object_is_decoded_once_however_many_tasks_read_it() {
    static DECODES: AtomicUsize = AtomicUsize::new(0);
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[serde(from = "u8")]
    struct House(u8);
    impl From<u8> for House {
        fn from(fee: u8) -> House {
            DECODES.fetch_add(1, Ordering::Relaxed);
            House(fee)
        }
    }
    let mut world = World::new();
    world.put("house", json!(5));
    for _ in 0..3 {
        world.run(|tx| tx.read(Ref::<House>::singleton()).map(drop)).unwrap();
    }
    assert_eq!(DECODES.load(Ordering::Relaxed), 1);
}

#[test]
fn objects_are_stored_with_named_fields_and_bytes_as_bin() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Map {
        ink: Bytes,
    }
    let effects =
        World::new().run(|tx| tx.create(Ref::named(1), Map { ink: vec![200, 201].into() })).unwrap();
    let stored = effects.writes[0].1.as_ref().unwrap();
    assert_eq!(stored.bytes().as_ref(), b"\x92\xd7s\0\x01\0\0\0\0\0\x01\x81\xa3ink\xc4\x02\xc8\xc9");
    assert!(stored.is_decoded());
}

#[test]
fn what_a_failover_would_lose_is_lost_at_once() {
    #[derive(Serialize, Deserialize, Clone)]
    struct Scratch {
        #[serde(skip)]
        notes: u8,
    }
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Desk(Scratch);

    let mut world = World::new();
    world.run(|tx| tx.create(Ref::singleton(), Desk(Scratch { notes: 9 }))).unwrap();
    world.run(|tx| tx.read(Ref::<Desk>::singleton()).map(|desk| assert_eq!(desk.0.notes, 0))).unwrap();
}
