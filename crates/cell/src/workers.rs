//! The threads that a driver lends a busy leader.

use unzoned_api::host::Logic;

pub trait Workers: Send {
    /// With the replica's own.
    fn threads(&self) -> usize;

    /// Calls `work` on so many threads at once, each with the game as that thread must run it, and returns when all have.
    /// Any one call does all that the others leave, so a single call is as good. If `more_follows` at once, the threads had better not sleep.
    fn run(&self, threads: usize, more_follows: bool, work: &(dyn Fn(&dyn Logic) + Sync));
}
