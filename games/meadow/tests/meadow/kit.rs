//! The game's rules, in the test kit.

use meadow::sheep::{TICK, TICKS_TO_GROW_WOOL, breed, shear};
use meadow::shepherds::{arrive, depart, hide, step};
use meadow::{Look, MEADOW};
use unzoned::testing::{Options, Player, World};

/// Far from the first flock.
const X: i32 = 5000;

fn shepherd(world: &World, name: &str, y: i32) -> Player {
    let player = world.player(name);
    player.call(arrive(X, y)).unwrap();
    player
}

fn seen_at(player: &Player, y: i32) -> Option<Look> {
    player.near(MEADOW).unwrap().into_iter().find(|it| it.at == (X, y)).map(|it| it.look)
}

#[test]
fn a_shepherd_comes_into_sight_across_the_edge_of_a_tile_and_leaves_it() {
    let world = World::new(meadow::game());
    let (ann, bob) = (shepherd(&world, "ann", 500), shepherd(&world, "bob", -1));
    assert_eq!(seen_at(&ann, -1), None);
    bob.call(step(0, 1)).unwrap();
    assert_eq!(seen_at(&ann, 0), Some(Look::Shepherd { name: "bob".into(), hiding: false }));
    assert_eq!(bob.call(step(0, i32::MIN)).unwrap_err().message, "a step is 20 at most");
    bob.call(depart()).unwrap();
    assert_eq!((seen_at(&ann, 0), bob.near(MEADOW).unwrap()), (None, vec![]));
}

#[test]
fn a_shepherd_who_hides_looks_different_to_each_watcher() {
    let world = World::new(meadow::game());
    let players = [("ann", 0), ("bob", 80), ("cat", 81)].map(|(name, y)| shepherd(&world, name, y));
    players[0].call(hide(true)).unwrap();
    let own = Look::Shepherd { name: "ann".into(), hiding: true };
    assert_eq!(players.map(|it| seen_at(&it, 0)), [Some(own), Some(Look::Rustle), None]);
}

#[test]
fn a_sheep_wanders_and_gives_wool_once_until_that_has_grown_again() {
    let world = World::with_options(meadow::game(), Options { rehearse: false, ..Options::default() });
    world.operator("farmer").call(breed(1, X, 10, 0)).unwrap();
    let ann = shepherd(&world, "ann", 0);
    let Some(Look::Sheep { name, woolly: true }) = seen_at(&ann, 10) else { panic!("no sheep is in sight") };
    assert_eq!(ann.call(shear(name.clone())), Ok(1));
    assert_eq!(ann.call(shear(name.clone())).unwrap_err().message, "that sheep has been shorn");
    world.advance(TICK * TICKS_TO_GROW_WOOL);
    let woolly = Look::Sheep { name, woolly: true };
    assert!(ann.near(MEADOW).unwrap().iter().any(|it| it.look == woolly && it.at != (X, 10)));
}
