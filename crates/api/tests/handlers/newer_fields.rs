//! An older build cannot take a newer field along when it moves or copies a value, so it does neither.

use std::mem::{swap, take};

use serde_json::{Value as Json, json};
use unzoned_api::Handlers;
use unzoned_api::prelude::*;

use crate::world::{World, assert_rejected, player};

#[derive(Object, Serialize, Deserialize, Clone, Default, Debug, PartialEq)]
struct Pack {
    slots: u8,
}

#[derive(Object, Serialize, Deserialize, Clone)]
#[object(kind = "pack")]
struct NewPack {
    slots: u8,
    gems: u64,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Chest(Vec<Pack>);

#[task]
fn deliver(tx: &mut Tx, pack: Pack) -> Result<()> {
    tx.insert(pack).map(drop)
}

fn pack(name: u8) -> Ref<Pack> {
    Ref::named(name)
}

fn swap_packs(tx: &mut Tx) -> Result<()> {
    swap(&mut *tx.write(pack(1))?, &mut *tx.write(pack(2))?);
    Ok(())
}

fn shelf<V>() -> Map<u8, V> {
    Map::named("shelf")
}

fn belt<V>() -> Queue<V> {
    Queue::named("belt")
}

/// Packs 1 and 2 look alike to the older build, as objects and on the shelf. So do those on the belt.
fn rolled_back() -> World {
    let mut world = World::new();
    let stock = |tx: &Tx| {
        for (name, gems) in [(1, 1), (2, 1000)] {
            tx.create(Ref::named(name), NewPack { slots: 4, gems })?;
            shelf().insert(tx, &name, NewPack { slots: 4, gems })?;
            belt().push(tx, NewPack { slots: 4, gems })?;
        }
        Ok(())
    };
    world.use_build("newer").eval(stock).unwrap();
    world.use_build("older");
    world
}

#[track_caller]
fn assert_outdated(deeds: &[fn(&mut Tx) -> Result<()>]) {
    let mut world = rolled_back();
    // The second time, the objects are cached.
    for deed in [deeds, deeds].concat() {
        assert_rejected(world.run_in(Handlers::new().scheduled(deliver), deed), "outdated", "`gems`");
    }
}

#[test]
fn an_object_is_not_swapped_taken_or_replaced() {
    assert_outdated(&[
        swap_packs,
        |tx| tx.write(pack(1)).map(|mut it| *it = Pack::default()),
        |tx| tx.insert(take(&mut *tx.write(pack(2))?)).map(drop),
        |tx| tx.write(pack(1)).map(|mut it| it.slots += 1),
    ]);
}

#[test]
fn an_object_is_not_copied_to_another_a_collection_or_a_timer() {
    fn copy(tx: &Tx) -> Result<Pack> {
        Ok(Pack::clone(&*tx.read(pack(2))?))
    }
    assert_outdated(&[
        |tx| tx.create(pack(3), copy(tx)?),
        |tx| tx.insert(Chest(vec![copy(tx)?])).map(drop),
        |tx| shelf().insert(tx, &3, copy(tx)?).map(drop),
        |tx| belt().push(tx, copy(tx)?),
        |tx| tx.schedule(deliver(copy(tx)?)).map(drop),
    ]);
}

#[test]
fn a_value_is_not_moved_within_or_out_of_a_collection() {
    assert_outdated(&[
        |tx| shelf::<Pack>().update(tx, &1, |one| shelf().update(tx, &2, |other| swap(one, other)))?,
        |tx| shelf().insert(tx, &1, Pack::default()).map(drop),
        |tx| {
            tx.insert::<Pack>(shelf().get(tx, &2)?.unwrap())?;
            shelf::<Pack>().discard(tx, &2).map(drop)
        },
        |tx| {
            tx.insert::<Pack>(belt().peek(tx)?.unwrap())?;
            belt::<Pack>().discard(tx).map(drop)
        },
        |tx| {
            tx.insert(Chest(shelf().page(tx, None, 9)?.entries.into_iter().map(|it| it.1).collect()))?;
            shelf::<Pack>().clear(tx).map(drop)
        },
    ]);
}

#[test]
fn a_task_may_read_such_values_if_it_changes_nothing_or_delete_them_unread() {
    let mut world = rolled_back();
    let seen = world.eval(|tx| Ok((tx.write(pack(1))?.clone(), shelf().get(tx, &2)?, belt().peek(tx)?)));
    assert_eq!(seen, Ok((Pack { slots: 4 }, Some(Pack { slots: 4 }), Some(Pack { slots: 4 }))));
    let unread = world.run(|tx| {
        assert!(tx.exists(pack(1))? && shelf::<Pack>().contains_key(tx, &1)?);
        tx.write(player(1))?.gold += 1;
        tx.delete(pack(2)).and(shelf::<Pack>().discard(tx, &2)).and(belt::<Pack>().discard(tx)).map(drop)
    });
    assert_eq!(unread.map(|effects| effects.writes.len()), Ok(5));
}

#[test]
fn a_field_that_is_dropped_holds_nothing_up() {
    let mut world = rolled_back();
    world.run_in(Handlers::new().drop_field("pack.gems"), swap_packs).unwrap();
    assert_eq!(world.eval(|tx| Ok(tx.read(Ref::<NewPack>::named(2))?.gems)), Ok(0));
}

#[derive(Object, Serialize, Deserialize, Clone)]
#[object(keep_unknown_fields)]
struct Knight {
    gold: u8,
    pack: Pack,
}

fn knights(knight: impl Fn(u64) -> Json) -> World {
    let mut world = World::new();
    world.put("knight/1", knight(1));
    world.put("knight/2", knight(1000));
    world
}

fn knight(name: u8) -> Ref<Knight> {
    Ref::named(name)
}

#[test]
fn a_type_that_opts_in_keeps_its_own_newer_fields_as_an_object_and_as_an_entry() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(kind = "knight")]
    struct Newer {
        gold: u8,
        pack: Pack,
        title: u64,
    }
    let mut world = knights(|title| json!({"gold": 5, "pack": {"slots": 4}, "title": title}));
    world.eval(|tx| shelf().insert(tx, &2, Newer::clone(&*tx.read(Ref::<Newer>::named(2))?))).unwrap();
    let earn = |tx: &mut Tx| {
        tx.write(knight(2))?.gold += 1;
        shelf::<Knight>().update(tx, &2, |it| it.as_mut().unwrap().gold += 1)
    };
    world.use_build("older").run(earn).unwrap();
    let both = world.eval(|tx| Ok([Newer::clone(&*tx.read(Ref::named(2))?), shelf().get(tx, &2)?.unwrap()]));
    assert_eq!(both.unwrap().map(|it| (it.gold, it.title)), [(6, 1000); 2]);
}

#[test]
fn parts_that_look_alike_are_not_traded_by_a_type_that_opts_in_for_its_own_fields() {
    let mut world = knights(|gems| json!({"gold": 5, "pack": {"slots": 4, "gems": gems}}));
    let trade = world.run(|tx| {
        swap(&mut tx.write(knight(1))?.pack, &mut tx.write(knight(2))?.pack);
        Ok(())
    });
    assert_rejected(trade, "outdated", "`gems`");
    world
        .run(|tx| {
            tx.write(player(1))?.gold += u64::from(tx.read(knight(1))?.gold);
            Ok(())
        })
        .unwrap();
}

/// As `expire` does with what an index has found.
fn read_and_delete_a_knight(stored: Json) -> Result<(), String> {
    let retired = knights(|_| stored.clone()).run(|tx| {
        let gold = tx.read(knight(1))?.gold;
        tx.write(player(1))?.gold += u64::from(gold);
        tx.delete(knight(1))
    });
    retired.map(drop).map_err(|rejection| format!("{rejection:?}"))
}

/// A known bug: `journal/bugs/kept-field-stops-the-auction-house.md`.
#[test]
#[should_panic(expected = "a kept field stops the deletion")]
fn known_bug_a_type_that_keeps_newer_fields_is_deleted_after_it_has_been_read() {
    read_and_delete_a_knight(json!({"gold": 5, "pack": {"slots": 4}})).unwrap();
    let newer = read_and_delete_a_knight(json!({"gold": 5, "pack": {"slots": 4}, "title": 1}));
    assert!(!newer.as_ref().is_err_and(|it| it.contains("`title`")), "a kept field stops the deletion");
    newer.unwrap();
}
