//! Runs many seeds, each on one of several threads.

use std::ops::ControlFlow;
use std::sync::{Mutex, mpsc};
use std::thread;

use unzoned_cell::planted::Bug;

use crate::{Outcome, Seed, Setup, run};

/// Hands `report` each outcome as it comes, until it breaks or the seeds run out.
///
/// A planted bug needs a build with debug assertions.
pub fn sweep(
    seeds: impl Iterator<Item = Seed> + Send,
    threads: usize,
    bug: Option<Bug>,
    mut report: impl FnMut(Seed, Outcome) -> ControlFlow<()>,
) {
    assert!(bug.is_none() || cfg!(debug_assertions), "bugs cannot be planted in a release build");
    let seeds = Mutex::new(seeds);
    let next = || seeds.lock().expect("taking a seed does not panic").next();
    thread::scope(|scope| {
        let (sender, outcomes) = mpsc::channel();
        for sender in vec![sender; threads] {
            scope.spawn(move || {
                #[cfg(debug_assertions)]
                unzoned_cell::planted::plant(bug);
                while let Some(seed) = next()
                    && sender.send((seed, run(Setup::draw(seed)))).is_ok()
                {}
            });
        }
        let _ = outcomes.into_iter().try_for_each(|(seed, outcome)| report(seed, outcome));
    });
}

/// At most one seed in 180 catches these planted bugs, and none some of them. Each has a scenario instead.
pub const LEFT_TO_SCENARIOS: &[Bug] = &[
    Bug::CountOffRoll,
    Bug::ForgetVote,
    Bug::TrustOldRoll,
    Bug::GrantOldPetition,
    Bug::HeedOldWish,
    Bug::StrikeOnOldReport,
    Bug::ReadRemotelyWithoutConfirming,
    Bug::CutBeforeWrites,
    Bug::IgnorePostmarks,
];
