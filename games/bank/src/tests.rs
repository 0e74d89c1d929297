//! The bank's rules, tested in a world in memory.

use unzoned::testing::{Player, World};

use super::*;

fn bank() -> (World, Player, Player) {
    let world = World::new(game());
    let (ann, bob) = (world.player("ann"), world.player("bob"));
    assert_eq!((ann.call(open()), bob.call(open())), (Ok(100), Ok(100)));
    (world, ann, bob)
}

#[test]
fn paying_moves_gold() {
    let (_, ann, bob) = bank();
    assert_eq!(ann.call(pay(Ref::named("bob"), 30)), Ok(70));
    assert_eq!(bob.call(balance()), Ok(130));
}

#[test]
fn an_account_is_opened_once() {
    let (_, ann, _) = bank();
    assert_eq!(ann.call(open()).unwrap_err().code, "already_exists");
}

#[test]
fn a_payment_that_fails_takes_nothing() {
    let (_, ann, _) = bank();
    let refusal = |to, gold| ann.call(pay(Ref::named(to), gold)).unwrap_err().message;
    assert_eq!(refusal("bob", 101), "not enough gold");
    assert_eq!(refusal("ann", 1), "you cannot pay yourself");
    assert_eq!(refusal("nobody", 1), "account/nobody does not exist");
    assert_eq!(ann.call(balance()), Ok(100));
}

#[test]
fn a_payment_with_an_id_is_made_once_from_any_session() {
    let (world, ann, bob) = bank();
    for session in [ann, world.player("ann")] {
        assert_eq!(session.call_with_id("rent", pay(Ref::named("bob"), 30)), Ok(70));
    }
    assert_eq!(bob.call(balance()), Ok(130));
}

#[test]
fn gold_does_not_wrap_round() {
    let (world, ann, _) = bank();
    world.plant(Ref::named("bob"), Account { gold: u64::MAX });
    assert_eq!(ann.call(pay(Ref::named("bob"), 1)).unwrap_err().code, "panicked");
    assert_eq!(world.read(Ref::<Account>::named("ann")).gold, 100);
}
