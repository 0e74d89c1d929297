//! What the store takes of the disk, and what it may take for its upkeep.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// The last that the node has said of its disk. Until it does, that has no limit.
pub(crate) struct Leeway {
    is_tight: AtomicBool,
    scratch_bytes: AtomicU64,
}

impl Default for Leeway {
    fn default() -> Leeway {
        Leeway { is_tight: false.into(), scratch_bytes: u64::MAX.into() }
    }
}

impl Leeway {
    pub(crate) fn set(&self, is_tight: bool, scratch_bytes: u64) {
        self.is_tight.store(is_tight, Relaxed);
        self.scratch_bytes.store(scratch_bytes, Relaxed);
    }

    /// Space is worth more than the writes that it takes to free it.
    pub(crate) fn is_tight(&self) -> bool {
        self.is_tight.load(Relaxed)
    }

    /// What upkeep may write before it frees anything.
    pub(crate) fn scratch_bytes(&self) -> u64 {
        self.scratch_bytes.load(Relaxed)
    }
}

/// What one cell's objects and checkpoint take.
#[derive(Clone, Copy, Debug, Default)]
pub struct ObjectBytes {
    pub files: u64,
    /// Without the garbage.
    pub live: u64,
    /// What a merge of all its heads would write, less what one that is under way has written.
    pub merge: u64,
    /// About the most that a recent checkpoint wrote beyond its log. A small change has all of its object's head written again.
    pub rewritten: u64,
}
