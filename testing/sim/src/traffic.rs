//! Counts what passes between nodes, and between them and etcd.

use std::ops::Sub;

use unzoned_cell::packet::{Body, Packet};

#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    pub count: u64,
    pub bytes: u64,
}

impl Flow {
    pub fn add(&mut self, bytes: usize) {
        *self = Flow { count: self.count + 1, bytes: self.bytes + bytes as u64 };
    }
}

impl Sub for Flow {
    type Output = Flow;

    fn sub(self, earlier: Flow) -> Flow {
        Flow { count: self.count - earlier.count, bytes: self.bytes - earlier.bytes }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Between the replicas of one cell.
    pub replication: Flow,
    /// Of leaders.
    pub news: Flow,
    /// Requests, responses, and mail between cells.
    pub dealings: Flow,
    /// Handed to nodes. These and the reports are counted only in a [`Society`](crate::society::Society).
    pub maps: Flow,
    /// Those that differ from the node's last, which are all that a real node writes.
    pub reports: Flow,
}

impl Traffic {
    pub fn add(&mut self, packet: &Packet, bytes: usize) {
        let flow = match &packet.body {
            Body::Cell { message, .. } if message.is_replication() => &mut self.replication,
            Body::News(_) => &mut self.news,
            _ => &mut self.dealings,
        };
        flow.add(bytes);
    }

    pub fn between_nodes(&self) -> Flow {
        let flows = [self.replication, self.news, self.dealings];
        Flow { count: flows.iter().map(|it| it.count).sum(), bytes: flows.iter().map(|it| it.bytes).sum() }
    }
}

impl Sub for Traffic {
    type Output = Traffic;

    fn sub(self, earlier: Traffic) -> Traffic {
        Traffic {
            replication: self.replication - earlier.replication,
            news: self.news - earlier.news,
            dealings: self.dealings - earlier.dealings,
            maps: self.maps - earlier.maps,
            reports: self.reports - earlier.reports,
        }
    }
}

/// As etcd stores it.
pub fn json_bytes(value: &impl serde::Serialize) -> usize {
    serde_json::to_vec(value).expect("the control plane's values are plain data").len()
}
