//! Ranked maps, against a plain set.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;
use unzoned::prelude::*;
use unzoned::testing::World;

fn ranked() -> RankedMap<u64, ()> {
    RankedMap::named("map").with_tiny_objects()
}

fn plain() -> SortedMap<u64, ()> {
    SortedMap::named("map").with_tiny_objects()
}

/// Adds or removes a few keys.
fn churn(
    world: &World,
    map: &SortedMap<u64, ()>,
    model: &mut BTreeSet<u64>,
    rng: &mut SmallRng,
    growth: f64,
) {
    for _ in 0..10 {
        let (key, adds) = (rng.random_range(0..600), rng.random_bool(growth));
        world.run(|tx| map.update(tx, &key, |slot| *slot = adds.then_some(()))).unwrap();
        _ = if adds { model.insert(key) } else { model.remove(&key) };
    }
}

#[track_caller]
fn check(world: &World, model: &BTreeSet<u64>) {
    let compare = |tx: &mut Tx| {
        assert_eq!(ranked().len(tx)?, model.len() as u64);
        for key in (0..610).step_by(7) {
            assert_eq!(ranked().rank(tx, &key)?, model.range(..key).count() as u64);
            assert_eq!(ranked().key_at(tx, key)?, model.iter().nth(key as usize).copied());
        }
        Ok(())
    };
    world.run(compare).unwrap();
}

#[test]
fn ranks_stay_right_as_a_map_grows_shrinks_and_is_cleared() {
    let (world, model, rng) =
        (&World::new(Game::new()), &mut BTreeSet::new(), &mut SmallRng::seed_from_u64(1));
    for growth in [0.9, 0.0, 0.8] {
        for _ in 0..400 {
            churn(world, &ranked(), model, rng, growth);
            check(world, model);
        }
    }
    churn(world, &plain(), model, rng, 0.5);
    while !world.run(|tx| ranked().clear(tx)).unwrap() {
        model.retain(|key| world.run(|tx| plain().contains_key(tx, key)).unwrap());
        check(world, model);
    }
}

#[test]
fn a_sorted_map_gets_its_ranks_in_steps_while_it_is_in_use() {
    for seed in 0..20 {
        let (world, model) = (&World::new(Game::new()), &mut BTreeSet::new());
        let rng = &mut SmallRng::seed_from_u64(seed);
        (0..100).for_each(|_| churn(world, &plain(), model, rng, 0.7));
        assert!(world.run(|tx| ranked().rank(tx, &0)).unwrap_err().message.contains("count_entries"));
        while !world.run(|tx| ranked().count_entries(tx)).unwrap() {
            (0..3).for_each(|_| churn(world, &ranked(), model, rng, seed as f64 / 20.0));
        }
        check(world, model);
    }
}

#[test]
fn a_map_that_format_6_stored_opens_and_can_be_ranked() {
    let world = World::new(Game::new());
    let leaf = |keys: [u64; 2]| {
        let values = vec![rmpv::Value::Binary(vec![0xc0]); 2];
        let lists = [("keys", keys.map(Into::into).to_vec()), ("values", values), ("children", vec![])];
        let lists = lists.map(|(name, list)| (name.into(), list.into()));
        rmpv::Value::Map([("height".into(), 0.into())].into_iter().chain(lists).collect())
    };
    world.plant_raw(
        "@sorted/map",
        &json!({"height": 1, "keys": [30], "values": [], "children": ["~1.a", "~1.b"]}),
    );
    world.plant_raw("@node/~1.a", &leaf([10, 20]));
    world.plant_raw("@node/~1.b", &leaf([30, 40]));
    assert_eq!(world.run(|tx| plain().contains_key(tx, &40)), Ok(true));
    assert_eq!(world.run(|tx| ranked().count_entries(tx)), Ok(true));
    check(&world, &[10, 20, 30, 40].into());
}

#[test]
fn a_timer_that_needs_ranks_waits_until_they_are_counted_whatever_it_does_with_the_error() {
    #[task]
    fn crown(tx: &mut Tx) -> Result<()> {
        let best = ranked().key_at(tx, 0).map_err(|_| reject!("no ranks"))?;
        Queue::named("crowned").push(tx, best)
    }
    let world = World::new(Game::new().scheduled(crown));
    world.run(|tx| (5..25).try_for_each(|key| plain().insert(tx, &key, ()).map(drop))).unwrap();
    world.run(|tx| tx.schedule(crown())).unwrap();
    world.settle();
    while !world.run(|tx| ranked().count_entries(tx)).unwrap() {}
    world.settle();
    assert_eq!(world.run(|tx| Queue::named("crowned").pop(tx)), Ok(Some(Some(5u64))));
    assert_eq!(world.take_unheard()[0].rejection.code, "wrong_type");
}
