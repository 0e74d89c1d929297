//! Sweeps, as `docs/game/sweeps.md` specifies them.

use unzoned::prelude::*;
use unzoned::sweeps::{Progress, Run, SWEEP, Step};
use unzoned::testing::{Rejection, World};

#[derive(Object, Codec, Clone)]
struct Purse {
    gold: u8,
}

fn world(purses: [(&str, u8); 3]) -> World {
    let world = World::new(
        Game::new().sweep("gift", |tx, purse: Ref<Purse>| tx.write(purse).map(|mut it| it.gold += 1)),
    );
    purses.into_iter().for_each(|(name, gold)| world.plant(Ref::named(name), Purse { gold }));
    world
}

fn gold(world: &World) -> Vec<u8> {
    world.all::<Purse>().iter().map(|it| world.read(it).gold).collect()
}

fn take(world: &World, step: Step) -> Result<Run, Rejection> {
    world.operator("root").call_by_name(SWEEP, &step).map(|[it]: [Progress; 1]| it.run.unwrap())
}

#[test]
fn a_sweep_stops_at_an_object_that_fails_and_goes_on_from_there() {
    let world = world([("", 1), ("b", u8::MAX), ("c", 3)]);
    assert_eq!(world.sweep("gift").unwrap_err().code, "panicked");
    assert_eq!(gold(&world), [2, u8::MAX, 3]);
    world.plant(Ref::named("b"), Purse { gold: 2 });
    assert_eq!((world.sweep("gift"), world.sweep("gift")), (Ok(3), Ok(3)));
    assert_eq!(gold(&world), [2, 3, 4]);
    assert!(world.sweep("gifts").unwrap_err().message.ends_with("It has: gift"));
}

#[test]
fn only_the_next_keys_of_the_run_that_is_under_way_are_visited() {
    let world = world([("a", 0), ("b", 0), ("c", 0)]);
    let begin = |again| take(&world, Step::Begin { name: "gift".into(), again }).unwrap();
    let visit = |from: &Run, keys: &[&str]| {
        let keys = keys.iter().map(|&key| key.into()).collect();
        take(&world, Step::Visit { name: "gift".into(), from: from.clone(), keys, is_last: false })
    };
    let (abandoned, first) = (begin(false), begin(true));
    assert!(visit(&abandoned, &["purse/a"]).is_err());
    let second = visit(&first, &["purse/a", "purse/absent"]).unwrap();
    assert_eq!(begin(false), second);
    assert!(visit(&first, &["purse/b"]).is_err());
    for keys in [&["purse/a"][..], &["purse/c", "purse/b"], &["purse/b", "purse/b"], &["ship/b"]] {
        assert_eq!(visit(&second, keys).unwrap_err().code, "bad_arguments");
    }
    assert_eq!(world.player("eve").call_by_name::<()>(SWEEP, &Step::Look {}).unwrap_err().code, "forbidden");
    assert_eq!(gold(&world), [1, 0, 0]);
}
