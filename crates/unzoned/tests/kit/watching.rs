//! Who sees what of an object.

use unzoned::prelude::*;
use unzoned::testing::World;
use unzoned::watch::{anyone, operators, owner};

#[derive(Object, Serialize, Deserialize, Clone)]
struct Ship {
    fleet: u64,
    gold: u64,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Diary;

#[task]
fn launch(tx: &mut Tx, fleet: u64) -> Result<()> {
    tx.create(Ref::named(tx.caller()), Ship { fleet, gold: 100 })
}

fn same_fleet(tx: &Tx, ship: &Ref<Ship>) -> Result<bool> {
    Ok(tx.read(ship)?.fleet == tx.read(Ref::<Ship>::named(tx.caller()))?.fleet)
}

#[test]
fn a_watcher_gets_the_first_view_whose_rule_says_yes_and_by_default_none() {
    let game = Game::new().task(launch).watch(owner, |ship: &Ship| ship.gold);
    let world = World::new(game.watch(operators, |_: &Ship| 0).watch(same_fleet, |ship| ship.fleet));
    let [ann, bob, eve] = ["ann", "bob", "eve"].map(|name| world.player(name));
    let ship = Ref::<Ship>::named("ann");
    assert_eq!(ann.watch::<u64>(&ship), Ok(None));
    for (player, fleet) in [(&ann, 1), (&bob, 1), (&eve, 2)] {
        player.call(launch(fleet)).unwrap();
    }
    assert_eq!(
        [&ann, &bob, &world.operator("op")].map(|it| it.watch(&ship)),
        [100, 1, 0].map(|it| Ok(Some(it)))
    );
    assert_eq!(eve.watch::<u64>(&ship).unwrap_err().code, "forbidden");
    assert_eq!(ann.watch::<()>(&Ref::<Diary>::named("ann")).unwrap_err().code, "forbidden");
}

#[test]
fn a_rule_that_writes_and_a_view_that_panics_each_end_the_watch() {
    let scribbles = |tx: &Tx, diary: &Ref<Diary>| tx.create(diary, Diary).map(|()| true);
    let game = Game::new().task(launch).watch(scribbles, Diary::clone);
    let world = World::new(game.watch(anyone, |ship: &Ship| ship.gold / ship.fleet));
    let ann = world.player("ann");
    ann.call(launch(0)).unwrap();
    assert!(ann.watch::<()>(&Ref::<Diary>::named("ann")).unwrap_err().message.contains("may only read"));
    assert_eq!(ann.watch::<u64>(&Ref::<Ship>::named("ann")).unwrap_err().code, "panicked");
}
