//! Handlers that would work on one machine and go wrong in a cluster.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use unzoned::outside::{Request, Service};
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

#[derive(Object, Serialize, Deserialize, Clone)]
struct Stall {
    prices: HashMap<String, u64>,
}

const TOWN: Space<Stall> = Space::new("town", 10);
const PLACES: [&str; 8] = ["map", "queue", "timer", "channel", "inbox", "event", "look", "call"];

#[task]
fn close(_tx: &mut Tx, _stall: Stall) -> Result<()> {
    Ok(())
}

/// Puts two stalls in a place that keeps them as bytes.
#[task]
fn put(tx: &mut Tx, place: String, is_sound: bool) -> Result<()> {
    let price = if is_sound { 5 } else { STARTS.replace(STARTS.get() + 1) };
    tx.join("market", "ann")?;
    (0..2).try_for_each(|key: u8| {
        let stall = Stall { prices: (0..12).map(|ware| (format!("ware {ware}"), price)).collect() };
        match &*place {
            "map" => Map::named("stalls").insert(tx, &key, stall).map(drop),
            "queue" => Queue::named("stalls").push(tx, stall),
            "timer" => tx.schedule(close(stall)).map(drop),
            "channel" => tx.send("market", &stall),
            "inbox" => tx.send_to("ann", &stall),
            "event" => tx.emit("stalls", "ann", &stall),
            "look" => TOWN.enter(tx, (0, 0), stall).map(drop),
            _ => tx.call(Request::post("mall", "/").json(&stall)?, close(stall)),
        }
    })
}

fn put_in(place: &str, is_sound: bool) {
    let game = Game::new().task(put).scheduled(close).space(TOWN).topic("stalls", &["mall"]);
    let world = World::new(game.service("mall", Service::at("https://mall.invalid")));
    world.player("ann").call(put(place.into(), is_sound)).unwrap();
}

#[test]
fn the_order_of_a_hash_map_is_no_difference_wherever_the_runtime_keeps_it() {
    PLACES.into_iter().for_each(|place| put_in(place, true));
}

#[test]
fn a_global_variable_fails_the_test_wherever_the_runtime_keeps_its_value() {
    for place in PLACES {
        let panic = std::panic::catch_unwind(|| put_in(place, false)).unwrap_err();
        assert!(panic.downcast_ref::<String>().unwrap().contains("did different things"), "{place}");
    }
}
