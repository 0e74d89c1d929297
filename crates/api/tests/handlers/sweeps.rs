//! A task that takes an object's write guard, and changes nothing, brings what is stored up to date.

use std::collections::HashMap;

use serde_json::json;
use unzoned_api::Handlers;
use unzoned_api::host::{Rejection, Stored};
use unzoned_api::prelude::*;

use crate::heroes::*;
use crate::world::{World, assert_rejected};

heroes! {
    struct First { gold: u32 }

    #[object(version = 2, upgrade = double)]
    struct Second { gold: u32 }
}

fn double(old: First) -> Second {
    Second { gold: 2 * old.gold }
}

/// How many objects the task has written.
fn sweep<T: Object>(world: &mut World) -> Result<usize, Rejection> {
    world.run(|tx| tx.write(Ref::<T>::singleton()).map(drop)).map(|effects| effects.writes.len())
}

#[test]
fn a_guard_that_is_only_taken_stores_an_upgrade_once() {
    for mut world in [world_with(json!({"gold": 5})), written(First { gold: 5 })] {
        assert_eq!(read(&mut world), Ok(Second { gold: 10 }));
        assert_eq!([(); 2].map(|()| sweep::<Second>(&mut world)), [Ok(1), Ok(0)]);
        assert_eq!((Stored::of(&bytes(&world)).version, stored(&world)), (2, json!({"gold": 10})));
    }
}

#[test]
fn a_guard_that_is_only_taken_stores_the_upgrade_of_a_type_with_a_codec() {
    #[derive(Object, Codec, Clone)]
    #[object(kind = "hero")]
    struct Old(u32);
    #[derive(Object, Codec, Clone)]
    #[object(kind = "hero", version = 2, upgrade = keep)]
    struct New(u32);
    fn keep(old: Old) -> New {
        New(old.0)
    }
    let mut world = World::default();
    world.run(|tx| tx.create(Ref::singleton(), Old(5))).unwrap();
    assert_eq!([(); 2].map(|()| sweep::<New>(&mut world)), [Ok(1), Ok(0)]);
    assert_eq!(Stored::of(&bytes(&world)).version, 2);
}

#[test]
fn a_guard_that_is_only_taken_stores_an_added_a_renamed_and_a_dropped_field() {
    heroes! {
        struct Wider { gold: u32, gems: u32 }
        struct Renamed { #[serde(alias = "gold")] coins: u32 }
    }
    let mut world = world_with(json!({"gold": 5}));
    sweep::<Wider>(&mut world).unwrap();
    assert_eq!(stored(&world), json!({"gold": 5, "gems": 0}));
    let dropping = Handlers::new().drop_field("hero.gems");
    world.run_in(dropping, |tx| tx.write(Ref::<First>::singleton()).map(drop)).unwrap();
    assert_eq!(stored(&world), json!({"gold": 5}));
    let mut world = revised(json!({"gold": 5}));
    sweep::<Renamed>(&mut world).unwrap();
    assert_eq!(stored(&world), json!({"coins": 5}));
}

#[test]
fn a_guard_that_is_only_taken_writes_nothing_that_is_up_to_date_or_newer() {
    heroes! { struct Guild(HashMap<u8, u8>); }
    assert_eq!(sweep::<First>(&mut world_with(json!({"gold": 5}))), Ok(0));
    assert_eq!(sweep::<First>(&mut world_with(json!({"gold": 5, "gems": 1}))), Ok(0));
    let mut world = World::default();
    world.run(|tx| tx.create(Ref::singleton(), Guild((0..50).map(|n| (n, n)).collect()))).unwrap();
    assert_eq!(sweep::<Guild>(&mut world), Ok(0));
}

#[test]
fn a_sweep_fails_if_the_upgrade_cannot_be_stored() {
    heroes! { #[object(version = 2, upgrade = inflate)] struct Huge(String); }
    fn inflate(_: First) -> Huge {
        Huge("a".repeat(2 << 20))
    }
    assert_rejected(sweep::<Huge>(&mut world_with(json!({"gold": 5}))), "too_large", "hero");
}

#[test]
fn an_update_that_changes_nothing_stores_the_upgrade_of_an_entry() {
    let mut world = World::default();
    world.eval(|tx| Map::named("heroes").insert(tx, &1, First { gold: 5 })).unwrap();
    world.eval(|tx| Map::<u8, Second>::named("heroes").update(tx, &1, |_| ())).unwrap();
    assert_rejected(world.eval(|tx| Map::<u8, First>::named("heroes").get(tx, &1)), "outdated", "version 2");
}
