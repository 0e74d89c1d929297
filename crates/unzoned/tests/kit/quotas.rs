//! What one account may leave behind. See `journal/bugs/kit-lacks-two-limits.md`.

use std::time::Duration;

use unzoned::prelude::*;
use unzoned::testing::World;

#[task]
fn remind(_: &mut Tx, text: String) -> Result<usize> {
    Ok(text.len())
}

/// Each of these timers counts as 101, for its size.
#[task]
fn remind_later(tx: &mut Tx) -> Result<()> {
    (0..10).try_for_each(|_| {
        tx.schedule_after(Duration::from_secs(3600), remind("x".repeat(100 << 10))).map(drop)
    })
}

#[test]
#[should_panic = "the kit counts no quotas"]
fn known_bug_an_account_has_its_quota_of_timers() {
    let ann = World::new(Game::new().task(remind_later).scheduled(remind)).player("ann");
    let refusal = (0..110).find_map(|_| ann.call(remind_later()).err());
    assert_eq!(refusal.expect("the kit counts no quotas").code, "over_quota");
}
