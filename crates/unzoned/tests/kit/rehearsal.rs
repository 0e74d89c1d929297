//! Handlers that would work on one machine and go wrong in a cluster.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use unzoned::prelude::*;
use unzoned::testing::{Options, World};

thread_local! {
    static STARTS: Cell<u64> = const { Cell::new(0) };
}

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Hero {
    serial: u64,
    stats: Stats,
}

#[derive(Serialize, Deserialize, Clone, Default)]
struct Stats {
    #[serde(skip)]
    rage: u32,
}

#[task]
fn enlist(tx: &mut Tx) -> Result<()> {
    let serial = STARTS.replace(STARTS.get() + 1);
    tx.create(Ref::named(1), Hero { serial, ..Hero::default() })
}

#[task]
fn taunt(tx: &mut Tx) -> Result<u32> {
    let mut hero = tx.write(Ref::<Hero>::named(1))?;
    hero.stats.rage += 1;
    Ok(hero.stats.rage)
}

#[test]
#[should_panic(expected = "`enlist` was started twice on the same world, and did different things. \
                           They differ in the object hero/1")]
fn a_handler_that_uses_a_global_variable_fails_the_test() {
    let _ = World::new(Game::new().task(enlist)).player("ann").call(enlist());
}

#[test]
#[should_panic(expected = "from their bytes: 1\n  with objects as they were written:  2")]
fn a_handler_that_depends_on_what_serde_drops_fails_the_test() {
    let world = World::new(Game::new().task(taunt));
    world.plant(Ref::named(1), Hero::default());
    assert_eq!(world.player("ann").call(taunt()), Ok(1));
    let _ = world.player("ann").call(taunt());
}

#[test]
fn a_side_effect_happens_three_times_unless_rehearsals_are_off() {
    #[task]
    fn send_mail(tx: &mut Tx) -> Result<bool> {
        STARTS.set(STARTS.get() + 1);
        tx.exists(Ref::<Hero>::named(1))
    }
    for (rehearse, starts) in [(true, 3), (false, 1)] {
        let world =
            World::with_options(Game::new().task(send_mail), Options { rehearse, ..Options::default() });
        STARTS.set(0);
        world.player("ann").call(send_mail()).unwrap();
        assert_eq!(STARTS.get(), starts);
    }
}

#[test]
fn the_order_of_a_hash_map_is_no_difference() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Index(HashMap<u32, HashSet<u32>>);
    #[task]
    fn index(tx: &mut Tx) -> Result<()> {
        tx.create(Ref::singleton(), Index((0..50).map(|key| (key, (0..key).collect())).collect()))
    }
    World::new(Game::new().task(index)).player("ann").call(index()).unwrap();
}
