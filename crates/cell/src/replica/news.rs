//! Who is told that a cell has a new leader, or none.
//!
//! In a large cluster that is only its *partners*, with which it has exchanged letters. Anybody else finds out by trying
//! another of its replicas, which answers with the news.

use std::collections::BTreeSet;

use super::Replica;
use crate::CellId;
use crate::packet::{Body, LeaderNews};

impl Replica {
    /// A partner may be changing its leader too, so all of its replicas hear, and with them their nodes' gateways.
    pub(super) fn announce(&mut self, news: LeaderNews) {
        let layout = self.cx.layout.clone();
        let nodes: BTreeSet<_> = match self.tells_all() {
            true => layout.nodes.iter().collect(),
            false => {
                let seats = self.cells_to_tell().into_iter().flat_map(|cell| layout.replicas(cell));
                seats.chain([&news.leader]).collect()
            }
        };
        nodes.into_iter().for_each(|&node| self.send(node, Body::News(news)));
    }

    /// This cell is among them.
    pub(super) fn cells_to_tell(&self) -> Vec<CellId> {
        match self.tells_all() {
            true => self.cx.layout.cell_ids().collect(),
            false => {
                self.ledger.read(|books| books.channels().map(|(cell, _)| cell).chain([self.cell]).collect())
            }
        }
    }

    fn tells_all(&self) -> bool {
        self.cx.layout.nodes.len() <= self.cx.config.all_get_news
    }
}
