//! The threads that a driver lends a busy leader.

use unzoned_api::host::Logic;

pub trait Workers: Send {
    /// With the replica's own.
    fn threads(&self) -> usize;

    /// Calls `work` on so many threads at once, each with the game as that thread must run it, and returns when all have.
    /// Any one call does all that the others leave, so a single call is as good.
    /// If the cell `is_alone` at work, all players wait for it, and its threads should come before any others.
    fn run(&self, threads: usize, is_alone: bool, work: &(dyn Fn(&dyn Logic) + Sync));

    /// A simulator's threads take turns on one real thread, so none of them may block. This is what a lane then calls
    /// before and after its turn, and for as long as another has the turn.
    fn gives_way(&self) -> Option<fn()> {
        None
    }
}
