//! Gets each packet to its replica or gateway, on this node or another. It never blocks: at a full
//! queue the packet is dropped, which every sender is built to survive.

use std::sync::Arc;

use parking_lot::RwLock;
use unzoned_api::host::SaltedMap;
use unzoned_cell::packet::{Body, Packet};
use unzoned_cell::{CellId, NodeId};

use crate::board::Board;
use crate::peers::{Links, Sender};
use crate::players::Mailbox;
use crate::replicas::Inbox;

pub struct Router {
    pub id: NodeId,
    pub links: Links,
    pub gateways: Vec<Arc<Mailbox>>,
    pub replicas: RwLock<SaltedMap<CellId, Arc<Inbox>>>,
    pub board: Arc<Board>,
}

impl Router {
    /// Sends and removes all of `packets`.
    pub fn send(&self, packets: &mut Vec<Packet>, sender: Sender) {
        self.send_merging(packets, sender, || None);
    }

    /// The same, but after each write it asks for `more`. Those share the writes that are left, and replication goes ahead.
    pub fn send_merging(
        &self,
        packets: &mut Vec<Packet>,
        sender: Sender,
        more: impl Fn() -> Option<Vec<Packet>>,
    ) {
        let mut writes = self.links.writes(sender);
        loop {
            let mut has_dropped = false;
            for packet in packets.drain(..) {
                if packet.to == self.id {
                    let bytes = packet.size();
                    self.deliver(packet, bytes);
                } else {
                    has_dropped |= !writes.add(&packet);
                }
            }
            if has_dropped {
                self.board.count("packets_dropped_outbound");
            }
            if !writes.make_next() {
                return;
            }
            packets.extend(more().into_iter().flatten());
        }
    }

    /// A node has closed its connection, so its process has probably ended.
    pub fn suspect(&self, node: NodeId) {
        self.replicas.read().values().for_each(|inbox| inbox.push_suspicion(node));
    }

    /// Queues a packet for this node. `bytes` is about its encoded size, which the queues are bounded by.
    pub fn deliver(&self, packet: Packet, bytes: usize) {
        let fitted = match packet.body {
            Body::Cell { cell, message } => {
                // Not under the lock, since this thread may take the replica's turn.
                let inbox = self.replicas.read().get(&cell).cloned();
                inbox.is_none_or(|inbox| inbox.push_message(packet.from, message, bytes))
            }
            Body::Gateway { shard, responses } => {
                let mailbox = self.gateways.get(usize::from(shard));
                mailbox.is_none_or(|mailbox| mailbox.push_responses(responses, bytes))
            }
            Body::News(news) => {
                self.replicas.read().values().for_each(|inbox| inbox.push_news(news));
                self.gateways.iter().for_each(|mailbox| mailbox.push_news(news));
                true
            }
        };
        if !fitted {
            self.board.count("packets_dropped_inbound");
        }
    }
}
