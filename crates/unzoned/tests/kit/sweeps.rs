//! Sweeps, as `docs/game/sweeps.md` specifies them.

use unzoned::Key;
use unzoned::prelude::*;
use unzoned::sweeps::{Place, Progress, Run, SWEEP, Step};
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

/// These names of purses, as a sweep takes them.
fn in_order<const N: usize>(mut names: [&str; N]) -> [&str; N] {
    names.sort_by_key(|name| Place::of(&Key::new(Purse::KIND, name)));
    names
}

/// In that order.
fn gold(world: &World) -> Vec<u8> {
    let mut all = world.all::<Purse>();
    all.sort_by_key(|it| Place::of(it.key()));
    all.iter().map(|it| world.read(it).gold).collect()
}

fn take(world: &World, step: Step) -> Result<Run, Rejection> {
    world.operator("root").call_by_name(SWEEP, &step).map(|[it]: [Progress; 1]| it.run.unwrap())
}

#[test]
fn a_sweep_stops_at_an_object_that_fails_and_goes_on_from_there() {
    let [a, b, c] = in_order(["", "ann", "bob"]);
    let world = world([(a, 1), (b, u8::MAX), (c, 3)]);
    assert_eq!(world.sweep("gift").unwrap_err().code, "panicked");
    assert_eq!(gold(&world), [2, u8::MAX, 3]);
    world.plant(Ref::named(b), Purse { gold: 2 });
    assert_eq!((world.sweep("gift"), world.sweep("gift")), (Ok(3), Ok(3)));
    assert_eq!(gold(&world), [2, 3, 4]);
    assert!(world.sweep("gifts").unwrap_err().message.ends_with("It has: gift"));
}

#[test]
fn only_the_next_keys_of_the_run_that_is_under_way_are_visited() {
    let [a, absent, b, c] = in_order(["ann", "bob", "cid", "dan"]);
    let world = world([(a, 0), (b, 0), (c, 0)]);
    let [a, absent, b, c] = [a, absent, b, c].map(|name| Key::new(Purse::KIND, name));
    let begin = |again| take(&world, Step::Begin { name: "gift".into(), again }).unwrap();
    let visit = |from: &Run, keys: &[&Key], next: Option<&Key>| {
        let keys = keys.iter().map(|&key| key.clone()).collect();
        take(&world, Step::Visit { name: "gift".into(), from: from.clone(), keys, next: next.cloned() })
    };
    let (abandoned, first) = (begin(false), begin(true));
    assert!(visit(&abandoned, &[&a], Some(&b)).is_err());
    let second = visit(&first, &[&a, &absent], Some(&b)).unwrap();
    assert_eq!(begin(false), second);
    assert!(Place::of(&absent) < second.reached && second.reached < Place::of(&b));
    assert!(visit(&first, &[&b], Some(&c)).is_err());
    for keys in [&[&a][..], &[&absent], &[&c, &b], &[&b, &b], &[&"ship/b".into()]] {
        assert_eq!(visit(&second, keys, None).unwrap_err().code, "bad_arguments");
    }
    for next in [&b, &c, &"ship/b".into()] {
        assert_eq!(visit(&second, &[&c], Some(next)).unwrap_err().code, "bad_arguments");
    }
    assert_eq!(world.player("eve").call_by_name::<()>(SWEEP, &Step::Look {}).unwrap_err().code, "forbidden");
    assert_eq!(gold(&world), [1, 0, 0]);
}

#[test]
fn a_sweep_that_has_stopped_keeps_no_name_of_an_account_that_is_then_erased() {
    let accounts = ["annabel", "cynthia", "robert"];
    for failing in accounts {
        let game = Game::new()
            .sweep("gift", |tx, purse: Ref<Purse>| tx.write(purse).map(|mut it| it.gold += 1))
            .on_erase(|tx, account| tx.delete(Ref::<Purse>::named(account)).map(|()| true));
        let world = World::new(game);
        for account in accounts {
            world.plant(Ref::named(account), Purse { gold: if account == failing { u8::MAX } else { 0 } });
        }
        assert_eq!(world.sweep("gift").unwrap_err().code, "panicked");
        accounts.into_iter().for_each(|account| world.run(|tx| tx.erase_account(account)).unwrap());
        world.advance(std::time::Duration::from_hours(1));
        assert_eq!(accounts.map(|account| world.traces_of(account)).concat(), [""; 0]);
    }
}
