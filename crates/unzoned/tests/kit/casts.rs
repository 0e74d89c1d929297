//! Numbers that do not fit.

use unzoned::prelude::*;
use unzoned::testing::World;

#[task]
fn price_by_product(_: &mut Tx, count: u32) -> Result<u32> {
    Ok(count * 2)
}

#[task]
fn price_by_cast(_: &mut Tx, count: u32) -> Result<u32> {
    Ok((u64::from(count) * 2) as u32)
}

/// A known bug: `journal/bugs/cast-cuts-a-number.md`.
#[test]
#[should_panic(expected = "a number was cut short")]
fn known_bug_a_task_whose_cast_overflows_is_rejected() {
    let world = World::new(Game::new().task(price_by_product).task(price_by_cast));
    let ann = world.player("ann");
    assert_eq!(ann.call(price_by_cast(3)), Ok(6));
    assert!(ann.call(price_by_product(1 << 31)).is_err());
    assert!(ann.call(price_by_cast(1 << 31)).is_err(), "a number was cut short");
}
