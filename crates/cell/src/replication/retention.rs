//! How much log a leader keeps for a replica that is catching up.
//!
//! A snapshot is of use only if the entries after it are still there when it has arrived. So the allowance grows
//! with the snapshot, and doubles whenever one has been in vain.

use std::collections::BTreeMap;

use crate::{Config, NodeId};

/// Doubling stops here. A replica that needs more is too slow to follow the cell at all.
const MAX_DOUBLED_BYTES: usize = 1 << 30;

#[derive(Debug, Default)]
pub(super) struct Retention {
    laggards: BTreeMap<NodeId, Laggard>,
}

/// A node that has pulled a snapshot, and not reached the log since.
#[derive(Debug, Default)]
struct Laggard {
    /// How many snapshots it pulled to their end before this one.
    in_vain: u32,
    sent_bytes: usize,
    has_all: bool,
}

impl Retention {
    pub fn note_first_pull(&mut self, node: NodeId) {
        let laggard = self.laggards.entry(node).or_default();
        *laggard = Laggard { in_vain: laggard.in_vain + u32::from(laggard.has_all), ..Laggard::default() };
    }

    /// A chunk of no bytes is the last.
    pub fn note_chunk(&mut self, node: NodeId, bytes: usize) {
        let laggard = self.laggards.entry(node).or_default();
        laggard.sent_bytes += bytes;
        laggard.has_all = bytes == 0;
    }

    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.laggards.contains_key(&node)
    }

    /// Forgets all but these, and returns the most log that may be kept for their sake.
    pub fn allowance_bytes(&mut self, config: &Config, behind: &[NodeId]) -> usize {
        self.laggards.retain(|node, _| behind.contains(node));
        let usual = 4 * (config.checkpoint_bytes + config.retained_log_bytes);
        let allowances = self.laggards.values().map(|laggard| {
            let doubled = usual.saturating_mul(2_usize.saturating_pow(laggard.in_vain));
            doubled.min(MAX_DOUBLED_BYTES).max(usual) + laggard.sent_bytes
        });
        allowances.max().unwrap_or(usual)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allowance_grows_with_each_vain_snapshot_up_to_a_limit_and_ends_with_the_need() {
        let config = Config { checkpoint_bytes: 200, retained_log_bytes: 50, ..Config::default() };
        let (mut retention, node) = (Retention::default(), NodeId(2));
        let allowances: Vec<_> = (0..100)
            .map(|_| {
                retention.note_first_pull(node);
                [7, 0].into_iter().for_each(|bytes| retention.note_chunk(node, bytes));
                retention.allowance_bytes(&config, &[node])
            })
            .collect();
        assert_eq!(allowances[..3], [1007, 2007, 4007]);
        assert_eq!(allowances[99], MAX_DOUBLED_BYTES + 7);
        assert_eq!(retention.allowance_bytes(&config, &[]), 1000);
    }
}
