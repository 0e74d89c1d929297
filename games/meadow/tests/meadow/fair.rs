//! Buying, selling, bans and erasure, in the test kit.

use std::time::Duration;

use meadow::fair::{BALE, buy, collect, sell};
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
    assert_eq!(world.traces_of("annabel"), [""; 0]);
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
