//! What a node has done counts for more than what it says of its disk.
//!
//! A node that has turned a replica down, or has been filled by one, may still report room for it, and would be given it straight
//! back. So the room that it reported then is doubted for a while, and for twice as long each time that this happens again.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_wire::{NodeId, Time};

const FIRST_PAUSE: Duration = Duration::from_secs(600);
/// A node that has not been in doubt for this long begins afresh.
const LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug, Default)]
pub(super) struct Doubts {
    nodes: BTreeMap<NodeId, Doubt>,
    now: Time,
}

#[derive(Debug)]
struct Doubt {
    /// When the node last lacked room, and what it reported then.
    at: Time,
    room_bytes: u64,
    pause: Duration,
}

impl Doubts {
    /// `lacking` has the nodes that lack room for a replica now, each with the room that it reports.
    pub fn learn(&mut self, now: Time, lacking: impl Iterator<Item = (NodeId, u64)>) {
        self.now = now;
        self.nodes.retain(|_, it| now - it.at < it.pause + LONGEST_PAUSE);
        for (id, room_bytes) in lacking {
            let pause = match self.nodes.get(&id) {
                None => FIRST_PAUSE,
                Some(it) if now - it.at < it.pause => it.pause,
                Some(it) => LONGEST_PAUSE.min(2 * it.pause),
            };
            self.nodes.insert(id, Doubt { at: now, room_bytes, pause });
        }
    }

    /// How much of the room that a node reports may be filled. In doubt, that is half of what it has gained, since the loss of the
    /// replica itself frees some.
    pub fn believed(&self, id: NodeId, room_bytes: u64) -> u64 {
        let doubt = self.nodes.get(&id).filter(|it| self.now - it.at < it.pause);
        doubt.map_or(room_bytes, |it| room_bytes.saturating_sub(it.room_bytes) / 2)
    }
}
