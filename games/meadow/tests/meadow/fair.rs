//! Buying, selling, bans and erasure, in the test kit.

use std::time::Duration;

use meadow::fair::{BALE, SPINNING, buy, collect, sell, spin};
use meadow::shepherds::arrive;
use meadow::wardens::{ban, forget_me};
use unzoned::Ref;
use unzoned::outside::Response;
use unzoned::testing::World;

const MOMENT: Duration = Duration::from_millis(200);

#[test]
fn a_shepherd_buys_wool_sells_it_for_a_place_and_is_forgotten() {
    let world = World::new(meadow::game());
    world.serve("payments", |tried| (tried.number > 1).then(|| Response::new(200, "")));
    let shepherds = ["annabel", "bob"].map(|name| world.player(name));
    for (place, shepherd) in (1..).zip(&shepherds) {
        shepherd.call(arrive(0, 0)).unwrap();
        shepherd.call(buy(Ref::named(place))).unwrap();
        world.advance(MOMENT);
        assert_eq!([(); 2].map(|()| shepherd.call(collect(Ref::named(place))).ok()), [Some(BALE), None]);
        assert_eq!(shepherd.call(sell()), Ok((place, place)));
    }
    shepherds[0].call(forget_me()).unwrap();
    world.advance(MOMENT);
    assert_eq!(world.read_events::<u64>("sales", "warehouse").len(), 2);
    world.advance(MOMENT);
    assert_eq!(world.traces_of("annabel"), [""; 0]);
}

#[test]
fn wool_on_the_wheel_comes_back_to_its_shepherd_and_not_to_the_next_owner_of_an_erased_name() {
    let world = World::new(meadow::game());
    world.serve("payments", |_| Some(Response::new(200, "")));
    for (receipt, shepherd) in (1..).zip(["ann", "bob"].map(|name| world.player(name))) {
        shepherd.call(arrive(0, 0)).and(shepherd.call(buy(Ref::named(receipt)))).unwrap();
        world.settle();
        shepherd.call(collect(Ref::named(receipt))).and(shepherd.call(spin())).unwrap();
    }
    world.player("ann").call(forget_me()).unwrap();
    world.advance(MOMENT);
    world.player("ann").call(arrive(0, 0)).unwrap();
    world.advance(SPINNING);
    assert_eq!(["ann", "bob"].map(|name| world.player(name).call(sell()).is_ok()), [false, true]);
}

#[test]
fn a_banned_shepherd_is_thrown_out_and_stays_out() {
    let world = World::new(meadow::game());
    let ann = world.player("ann");
    world.operator("warden").call(ban("ann".into())).unwrap();
    let refusal = ann.call(arrive(0, 0)).unwrap_err();
    world.settle();
    assert_eq!(world.try_player("ann").unwrap_err(), refusal);
    assert_eq!(ann.ended_because(), Some(refusal.message));
}
