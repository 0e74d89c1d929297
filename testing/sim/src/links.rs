//! Links with a bandwidth. As in a real node, replication has a queue of its own, which heartbeats overtake.
//! Signs of life overtake the other.

use std::collections::BTreeMap;

use unzoned_cell::NodeId;
use unzoned_cell::packet::{Body, Packet};

use crate::env::{Micros, SECOND};

/// A queue that holds this much drops packets.
const REPLICATION_BYTES: u64 = 64 << 20;
const ORDINARY_BYTES: u64 = 32 << 20;
/// A heartbeat waits for no more than this.
const CHUNK_BYTES: u64 = 256 << 10;

pub(crate) struct Links {
    /// Of each queue.
    bytes_per_s: u64,
    /// When each will be empty: by sender, receiver, and whether it is replication's.
    busy_until: BTreeMap<(NodeId, NodeId, bool), Micros>,
}

impl Links {
    pub fn new(bytes_per_s: u64) -> Links {
        Links { bytes_per_s, busy_until: BTreeMap::new() }
    }

    /// What is sent in the place of a heartbeat that would overtake a backlog.
    pub fn overtaking(&self, now: Micros, packet: &Packet) -> Option<Packet> {
        let Body::Cell { cell, message } = &packet.body else { return None };
        (message.is_heartbeat() && self.has_backlog(now, packet, true)).then(|| Packet {
            body: Body::Cell { cell: *cell, message: message.for_overtaking() },
            ..*packet
        })
    }

    /// What is sent ahead of mail that will wait behind a backlog.
    pub fn sign_of_life(&self, now: Micros, packet: &Packet) -> Option<Packet> {
        let Body::Cell { cell, message } = &packet.body else { return None };
        let message = message.sign_of_life().filter(|_| self.has_backlog(now, packet, false))?;
        Some(Packet { body: Body::Cell { cell: *cell, message }, ..*packet })
    }

    fn has_backlog(&self, now: Micros, packet: &Packet, of_replication: bool) -> bool {
        let busy_until = self.busy_until.get(&(packet.from, packet.to, of_replication));
        busy_until.is_some_and(|it| it.saturating_sub(now) > CHUNK_BYTES * SECOND / self.bytes_per_s)
    }

    /// How long it is until the packet's last byte has left. `None` if it is dropped.
    pub fn queue(&mut self, now: Micros, packet: &Packet, bytes: usize, is_sign: bool) -> Option<Micros> {
        let (is_replication, is_heartbeat) = match &packet.body {
            Body::Cell { message, .. } => (message.is_replication(), message.is_heartbeat()),
            _ => (false, false),
        };
        let time_for = |bytes: u64| bytes * SECOND / self.bytes_per_s;
        let busy_until = self.busy_until.entry((packet.from, packet.to, is_replication)).or_default();
        let backlog = busy_until.saturating_sub(now);
        if is_heartbeat || is_sign {
            return Some(backlog.min(time_for(CHUNK_BYTES)));
        }
        (backlog < time_for(if is_replication { REPLICATION_BYTES } else { ORDINARY_BYTES })).then(|| {
            *busy_until = now + backlog + time_for(bytes as u64);
            *busy_until - now
        })
    }
}
