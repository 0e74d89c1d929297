//! Which node leads each cell, as far as one sender knows.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use unzoned_base::SaltedMap;

use crate::{CellId, Layout, NodeId, Postmark, Time};

/// Many requests time out together. They count as one reason to try the next replica.
const DOUBT_INTERVAL: Duration = Duration::from_millis(100);

/// A cell has a leader that is ready for work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderNews {
    pub cell: CellId,
    pub leader: NodeId,
    pub term: u64,
}

/// Hints only: a wrong route costs a forward or a resend.
#[derive(Debug)]
pub struct Routes {
    layout: Arc<Layout>,
    known: SaltedMap<CellId, Route>,
    sender: u64,
}

#[derive(Clone, Debug)]
struct Route {
    node: NodeId,
    term: u64,
    doubted_at: Time,
    packets: u64,
    /// Changes the name under which this cell knows the sender.
    alias: u64,
}

impl Route {
    fn to(node: NodeId) -> Route {
        Route { node, term: 0, doubted_at: Time(0), packets: 0, alias: 0 }
    }
}

impl Routes {
    /// `sender` must differ from every other's, and at every start.
    pub fn new(layout: Arc<Layout>, sender: u64) -> Routes {
        Routes { layout, known: SaltedMap::default(), sender }
    }

    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        self.known.retain(|&cell, _| !layout.is_gone(cell));
        self.layout = layout;
    }

    /// The best guess at the cell's leader. `None` if there is no such cell.
    pub fn leader(&self, cell: CellId) -> Option<NodeId> {
        self.known.get(&cell).map(|route| route.node).or_else(|| self.layout.replicas(cell).first().copied())
    }

    /// Whether the news only confirms a first guess. Nothing that was sent by that has gone astray.
    pub fn is_as_guessed(&self, news: LeaderNews) -> bool {
        self.known.get(&news.cell).is_none_or(|route| route.term == 0)
            && self.leader(news.cell) == Some(news.leader)
    }

    /// Where the next packet for the cell's leader should go, and its postmark.
    pub fn address(&mut self, cell: CellId) -> Option<(NodeId, Postmark)> {
        let sender = self.sender;
        let route = self.route(cell)?;
        route.packets += 1;
        Some((route.node, Postmark { term: route.term, sender: sender ^ route.alias, serial: route.packets }))
    }

    /// From now on the cell takes this sender for one that it has never heard.
    pub fn take_alias(&mut self, cell: CellId, alias: u64) {
        self.route(cell).into_iter().for_each(|route| route.alias = alias);
    }

    /// All that is known, for a new sender.
    pub fn fork(&self, sender: u64) -> Routes {
        Routes { layout: self.layout.clone(), known: self.known.clone(), sender }
    }

    /// Takes in news. True if it tells of a new term, so that what was sent earlier may have been dropped.
    pub fn learn(&mut self, news: LeaderNews) -> bool {
        if self.layout.is_gone(news.cell) {
            return false;
        }
        // The cell may be newer than our layout.
        let route = self.known.entry(news.cell).or_insert(Route::to(news.leader));
        let newer = news.term > route.term;
        if news.term >= route.term {
            (route.node, route.term) = (news.leader, news.term);
        }
        newer
    }

    /// The cell has not answered in time: try another of its replicas, which will pass the mail on.
    pub fn doubt(&mut self, now: Time, cell: CellId) {
        let layout = self.layout.clone();
        let replicas = layout.replicas(cell);
        let Some(route) = self.route(cell).filter(|_| !replicas.is_empty()) else { return };
        if now - route.doubted_at >= DOUBT_INTERVAL {
            let next = replicas.iter().position(|&node| node == route.node).map_or(0, |at| at + 1);
            (route.node, route.doubted_at) = (replicas[next % replicas.len()], now);
        }
    }

    fn route(&mut self, cell: CellId) -> Option<&mut Route> {
        let node = self.leader(cell)?;
        Some(self.known.entry(cell).or_insert(Route::to(node)))
    }
}
