//! How `--memory` is divided.
//!
//! | share | for |
//! |---|---|
//! | 3/8 | the caches of the cells that this node leads |
//! | 1/8 | the objects in use in the cells that it follows, in case it must take over |
//! | 3/8 | every replica's log and overlay |
//! | 1/8 | room for the store's indexes. The operating system caches its files, in memory that is free |

use std::sync::LazyLock;

use sysinfo::System;

use crate::cgroups::Limits;

/// A replica's share holds five parts of this size. Log and overlay each hold what is being checkpointed
/// and what has come since, and the log also holds what is retained from before.
const LOG_PARTS: u64 = 5;
/// Rarer checkpoints would save little, and make restarts and a new leader's loads slower.
const MAX_CHECKPOINT_BYTES: u64 = 96 << 20;
const MAX_RETAINED_BYTES: u64 = 96 << 20;
const LEAST_DEFAULT_BYTES: u64 = 32 << 20;
/// Enough for 30,000 watches of small objects that are all different, so that a small budget does not shut players out.
const LEAST_WATCH_BYTES: u64 = 64 << 20;
/// Huge pages are faster, but those that are partly used add some hundreds of megabytes to a node.
const HUGE_PAGES_FROM_BYTES: u64 = 2 << 30;

/// A node's memory, in bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget(pub u64);

/// What each replica may keep of its log.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LogShare {
    pub checkpoint_bytes: u64,
    pub retained_bytes: u64,
}

impl Budget {
    /// Half of the machine, or of what a control group allows, divided among the nodes on it.
    pub fn of_machine(nodes: usize) -> Budget {
        static MACHINE_BYTES: LazyLock<u64> = LazyLock::new(|| {
            let mut system = System::new();
            system.refresh_memory();
            system.total_memory().min(Limits::of_process().memory_bytes.unwrap_or(u64::MAX))
        });
        Budget((*MACHINE_BYTES / 2 / nodes.max(1) as u64).max(LEAST_DEFAULT_BYTES))
    }

    pub fn has_huge_pages(self) -> bool {
        self.0 >= HUGE_PAGES_FROM_BYTES
    }

    /// Call it before any threads start.
    pub fn choose_page_size(self) {
        #[cfg(target_os = "linux")]
        if !self.has_huge_pages() {
            // A kernel that refuses costs only memory.
            let _ = rustix::thread::disable_transparent_huge_pages(true);
        }
    }

    pub fn cell_caches(self) -> u64 {
        self.0 / 8 * 3
    }

    pub fn warm_objects(self) -> u64 {
        self.0 / 8
    }

    pub fn log_share(self, replicas: usize) -> LogShare {
        let share = self.0 / 8 * 3 / replicas.max(1) as u64;
        let checkpoint_bytes = (share / LOG_PARTS).min(MAX_CHECKPOINT_BYTES);
        let retained_bytes = (share - (LOG_PARTS - 1) * checkpoint_bytes).min(MAX_RETAINED_BYTES);
        LogShare { checkpoint_bytes, retained_bytes }
    }

    /// What following backups may have the node remember. It comes on top of the budget.
    pub fn written_keys(self) -> u64 {
        (self.0 / 8).max(32 << 20)
    }

    /// These come on top of the budget. The least is what one player may leave unread.
    pub fn gateway_buffers(self, gateways: usize) -> u64 {
        (self.0 / 8 / gateways as u64).clamp(16 << 20, 256 << 20)
    }

    /// So do these, which all gateways share.
    pub fn watches(self) -> u64 {
        (self.0 / 4).max(LEAST_WATCH_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_never_add_up_to_more_than_the_whole() {
        for (budget, replicas) in (20..40).flat_map(|bits| [1, 12, 50].map(|n| (Budget(1 << bits), n))) {
            let log = budget.log_share(replicas);
            let logs = replicas as u64 * (4 * log.checkpoint_bytes + log.retained_bytes);
            assert!(budget.cell_caches() + budget.warm_objects() + logs + budget.0 / 8 <= budget.0);
            assert!(log.checkpoint_bytes > 0);
        }
    }
}
