//! How much log a leader keeps for a replica that is catching up.
//!
//! A snapshot is of use only if the entries after it are still there when it has arrived. So the allowance grows
//! with the snapshot, and whenever one has been in vain, by twice the log that it fell short of. If the next is larger,
//! that grows in proportion: the books hold a mark for each entry, so each snapshot may take twice as long as the last.
//!
//! One that is in vain goes on for as long as the log grows faster, to find out how much that is.
//!
//! All this is room on the disk. See [`spill`](super::spill).

use std::collections::BTreeMap;

use crate::{Config, NodeId};

/// That growth stops here. A replica that needs more is too slow to follow the cell at all.
const MAX_GROWN_BYTES: usize = 1 << 30;

#[derive(Debug, Default)]
pub(super) struct Retention {
    laggards: BTreeMap<NodeId, Laggard>,
}

/// A node that has pulled a snapshot, and not reached the log since.
#[derive(Debug, Default)]
struct Laggard {
    /// Earned by the snapshots that it pulled in vain before this one.
    extra_bytes: usize,
    /// The size of the last of those.
    earlier_bytes: usize,
    /// The log that has been dropped since this one began, in spite of it.
    dropped_bytes: usize,
    sent_bytes: usize,
    /// It was pulled to its end, or cut short.
    is_over: bool,
}

impl Laggard {
    fn allowance_bytes(&self, config: &Config) -> usize {
        let usual = usual_bytes(config);
        (usual + self.scaled_extra_bytes()).min(MAX_GROWN_BYTES).max(usual) + self.sent_bytes
    }

    fn scaled_extra_bytes(&self) -> usize {
        let growth = self.sent_bytes as f64 / self.earlier_bytes.max(1) as f64;
        ((self.extra_bytes as f64 * growth.max(1.0)) as usize).min(MAX_GROWN_BYTES)
    }
}

impl Retention {
    pub fn note_first_pull(&mut self, config: &Config, node: NodeId) {
        let laggard = self.laggards.entry(node).or_default();
        let grown = 2 * (laggard.scaled_extra_bytes() + laggard.dropped_bytes) + usual_bytes(config);
        let (extra_bytes, earlier_bytes) = match laggard.is_over {
            true => (grown.min(MAX_GROWN_BYTES), laggard.sent_bytes.max(laggard.earlier_bytes)),
            false => (laggard.extra_bytes, laggard.earlier_bytes),
        };
        *laggard = Laggard { extra_bytes, earlier_bytes, ..Laggard::default() };
    }

    pub fn note_dropped(&mut self, bytes: usize) {
        self.laggards.values_mut().for_each(|laggard| laggard.dropped_bytes += bytes);
    }

    /// A chunk of no bytes is the last.
    pub fn note_chunk(&mut self, node: NodeId, bytes: usize) {
        let laggard = self.laggards.entry(node).or_default();
        laggard.sent_bytes += bytes;
        laggard.is_over |= bytes == 0;
    }

    /// Whether to end a snapshot that is in vain. The log filled its allowance when the snapshot lost its entries. If there
    /// is room again, the pull has been the faster since, and a new one will do.
    pub fn cut_short(&mut self, config: &Config, node: NodeId, log_bytes: usize) -> bool {
        let has_room = |it: &&mut Laggard| log_bytes + usual_bytes(config) < it.allowance_bytes(config);
        self.laggards.get_mut(&node).filter(has_room).map(|laggard| laggard.is_over = true).is_some()
    }

    /// The most that snapshots in vain have earned.
    pub fn extra_bytes(&self) -> usize {
        self.laggards.values().map(Laggard::scaled_extra_bytes).max().unwrap_or(0)
    }

    pub fn is_catching_up(&self, node: NodeId) -> bool {
        self.laggards.contains_key(&node)
    }

    /// Forgets all but these, and returns the most log that may be kept for their sake.
    pub fn allowance_bytes(&mut self, config: &Config, behind: &[NodeId]) -> usize {
        self.laggards.retain(|node, _| behind.contains(node));
        self.laggards.values().map(|it| it.allowance_bytes(config)).max().unwrap_or(usual_bytes(config))
    }
}

pub(super) fn usual_bytes(config: &Config) -> usize {
    4 * (config.checkpoint_bytes + config.retained_log_bytes)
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
                retention.note_first_pull(&config, node);
                [7, 0].into_iter().for_each(|bytes| retention.note_chunk(node, bytes));
                retention.allowance_bytes(&config, &[node])
            })
            .collect();
        assert_eq!(allowances[..3], [1007, 2007, 4007]);
        assert_eq!(allowances[99], MAX_GROWN_BYTES + 7);
        assert_eq!(retention.allowance_bytes(&config, &[]), 1000);
    }

    #[test]
    fn a_snapshot_that_is_three_times_as_large_as_the_vain_one_gets_three_times_the_log() {
        let config = Config { checkpoint_bytes: 200, retained_log_bytes: 50, ..Config::default() };
        let (mut retention, node) = (Retention::default(), NodeId(2));
        retention.note_first_pull(&config, node);
        retention.note_dropped(500_000);
        [100, 0].into_iter().for_each(|bytes| retention.note_chunk(node, bytes));
        retention.note_first_pull(&config, node);
        retention.note_chunk(node, 300);
        assert_eq!(retention.allowance_bytes(&config, &[node]), 1000 + 3 * 1_001_000 + 300);
    }

    #[test]
    fn after_one_vain_snapshot_the_allowance_covers_all_that_it_fell_short_of() {
        let config = Config { checkpoint_bytes: 200, retained_log_bytes: 50, ..Config::default() };
        let (mut retention, node) = (Retention::default(), NodeId(2));
        retention.note_first_pull(&config, node);
        retention.note_dropped(500_000);
        retention.note_chunk(node, 0);
        retention.note_first_pull(&config, node);
        assert!(retention.allowance_bytes(&config, &[node]) > 1_000_000);
    }
}
