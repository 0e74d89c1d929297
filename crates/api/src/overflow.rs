//! Finds out whether an overflow would reject its task. Where a sum wraps round instead, it is free gold.
//!
//! Cargo takes that setting from the game's manifest, may set it for each crate apart, and does not show it to
//! the code. So a sum is made to overflow in the crate of each task, and in this one, which stands for the
//! game's crates that have no task.

use std::hint::black_box;
use std::panic;

const FIX: &str = "Put this in the Cargo.toml at the root of your workspace, remove any setting that \
    contradicts it, and build again:

    [profile.release]
    overflow-checks = true
    panic = \"unwind\"";

/// Each task comes with a function that makes a sum overflow in its crate.
pub(crate) fn check<'a>(tasks: impl Iterator<Item = (&'a str, fn())>) -> Result<(), String> {
    if cfg!(panic = "abort") {
        return Err(format!(
            "this game was built with `panic = \"abort\"`, so a player who makes a sum overflow would stop \
             a node. {FIX}"
        ));
    }
    let probes = tasks.map(|(name, overflow)| (format!("the task `{name}`"), overflow));
    let mut probes = probes.chain([("its libraries".to_owned(), overflow_here as fn())]);

    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| {}));
    let wrapping = probes.find(|&(_, overflow)| panic::catch_unwind(overflow).is_ok());
    panic::set_hook(hook);

    let Some((place, _)) = wrapping else { return Ok(()) };
    Err(format!(
        "this game was built without overflow checks, so a sum in {place} would wrap round, and not reject \
         its task. {FIX}"
    ))
}

fn overflow_here() {
    black_box(black_box(u8::MAX) + 1);
}
