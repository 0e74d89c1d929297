//! The cells as one gateway sees them: where each is led, which have gone silent, and what is about to be
//! sent to each. All of it is hints.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;
use unzoned_wire::request::{Request, Requests};
use unzoned_wire::{CellId, GatewayId, Layout, LeaderNews, NodeId, Routes, Stage, Time, ToCell};

/// Fewer timeouts than this may be lost packets.
const SILENT_TIMEOUTS: u32 = 3;
/// A cell that was heard within this time is at work.
const LIVELY: Duration = Duration::from_millis(100);
/// How often an unreachable cell is tried again.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Cells {
    node: NodeId,
    routes: Routes,
    unreachable_after: Duration,
    health: SaltedMap<CellId, Health>,
    batches: BTreeMap<CellId, Vec<Requests>>,
    /// The open cells that have a seat on this node, so that a login need not look through all.
    seated: Vec<CellId>,
    /// Deals new sessions to cells in turn.
    turn: usize,
}

#[derive(Default)]
struct Health {
    heard_at: Time,
    /// When the youngest request that it has answered was sent.
    answered_up_to: Time,
    /// When the first request was sent that has timed out with nothing heard since.
    silent_since: Time,
    timeouts: u32,
    probed_at: Time,
    /// When it last answered something other than tasks, which says nothing of its queue.
    reached_at: Time,
    /// When the gateway last changed the name on its postmarks.
    renamed_at: Time,
}

impl Cells {
    pub fn new(node: NodeId, layout: Arc<Layout>, unreachable_after: Duration, seed: u64) -> Cells {
        let (health, batches) = Default::default();
        Cells {
            node,
            seated: seated(&layout, node),
            routes: Routes::new(layout, seed),
            unreachable_after,
            health,
            batches,
            turn: seed as usize,
        }
    }

    pub fn layout(&self) -> &Layout {
        self.routes.layout()
    }

    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        self.health.retain(|&cell, _| !layout.is_gone(cell));
        self.seated = seated(&layout, self.node);
        self.routes.set_layout(layout);
    }

    /// The cell that was last known to have a key, unless it is gone or there is no way to it yet.
    pub fn or_home(&self, cell: CellId, key: &Key) -> CellId {
        if self.routes.leader(cell).is_some() { cell } else { self.layout().home(key) }
    }

    /// Whether the cell may be given work that could be done anywhere. One that is being retired refuses it in the end.
    pub fn is_open(&self, cell: CellId) -> bool {
        self.layout().stage(cell) == Some(Stage::Open) && self.routes.leader(cell).is_some()
    }

    /// A player who moves says where the session is, which spares the resume the way round by its home.
    pub fn for_resume(&self, expected_at: Option<CellId>, session: &Key) -> CellId {
        expected_at.map_or_else(|| self.layout().home(session), |cell| self.or_home(cell, session))
    }

    pub fn leader(&self, cell: CellId) -> Option<NodeId> {
        self.routes.leader(cell)
    }

    /// How long the youngest request that the cell has answered had been out when it was last heard.
    pub fn lag(&self, cell: CellId) -> Duration {
        self.health.get(&cell).map_or(Duration::ZERO, |it| it.heard_at - it.answered_up_to)
    }

    /// True if the news is of a new term.
    pub fn learn(&mut self, now: Time, news: LeaderNews) -> bool {
        let is_new = self.routes.learn(news);
        if is_new {
            self.heard(now, news.cell, now);
        }
        is_new
    }

    /// The cell has answered a request that was sent at `sent_at`.
    pub fn heard(&mut self, now: Time, cell: CellId, sent_at: Time) {
        let health = self.health.entry(cell).or_default();
        (health.heard_at, health.timeouts) = (now, 0);
        health.answered_up_to = health.answered_up_to.max(sent_at);
    }

    /// Whether a request sent at `sent_at` seems to be standing in a queue: the cell is answering, but has
    /// not got that far. Sending it again would only make the queue longer.
    pub fn is_behind(&self, now: Time, cell: CellId, sent_at: Time) -> bool {
        self.health
            .get(&cell)
            .is_some_and(|health| now - health.heard_at < LIVELY && health.answered_up_to <= sent_at)
    }

    pub fn timed_out(&mut self, now: Time, cell: CellId, sent_at: Time) {
        let health = self.health.entry(cell).or_default();
        // One slow task is no reason to doubt a cell that answers others.
        if health.heard_at <= sent_at {
            if health.timeouts == 0 {
                health.silent_since = sent_at;
            }
            health.timeouts = health.timeouts.saturating_add(1);
            self.try_another_way(now, cell);
        }
    }

    /// The cell has answered something other than tasks, so the route to it is good.
    pub fn reached(&mut self, now: Time, cell: CellId) {
        self.health.entry(cell).or_default().reached_at = now;
    }

    /// Something other than tasks has gone unanswered since `sent_at`. It moves the route, and holds nobody back.
    pub fn doubt(&mut self, now: Time, cell: CellId, sent_at: Time) {
        if self.health.get(&cell).is_none_or(|health| health.heard_at.max(health.reached_at) <= sent_at) {
            self.try_another_way(now, cell);
        }
    }

    /// If this machine has gone back to a snapshot, the cell takes its packets for copies of those that it has forgotten.
    /// So a long silence brings a new name. A leader remembers each, so the next comes only when the silence has doubled.
    fn try_another_way(&mut self, now: Time, cell: CellId) {
        self.routes.doubt(now, cell);
        let health = self.health.entry(cell).or_default();
        let since = health.heard_at.max(health.reached_at);
        if now - since >= self.unreachable_after.max(2 * (health.renamed_at - since)) {
            health.renamed_at = now;
            self.routes.take_alias(cell, now.0);
        }
    }

    pub fn is_unreachable(&self, now: Time, cell: CellId) -> bool {
        self.health.get(&cell).is_some_and(|health| {
            health.timeouts >= SILENT_TIMEOUTS && now - health.silent_since >= self.unreachable_after
        })
    }

    /// Whether it is time to try an unreachable cell again. The caller must then do so.
    pub fn take_probe(&mut self, now: Time, cell: CellId) -> bool {
        let health = self.health.entry(cell).or_default();
        let is_due = now - health.probed_at >= PROBE_INTERVAL;
        if is_due {
            health.probed_at = now;
        }
        is_due
    }

    /// A cell for a new session: at first one that is led here, which saves every task a hop, and after a
    /// failure any other.
    pub fn for_new_session(&mut self, now: Time, failed: Option<CellId>) -> CellId {
        let sound = |cell: &CellId| Some(*cell) != failed && !self.is_unreachable(now, *cell);
        let is_local = |cell: &CellId| failed.is_none() && self.routes.leader(*cell) == Some(self.node);
        let mut choice: Vec<CellId> = self.seated.iter().copied().filter(is_local).filter(sound).collect();
        if choice.is_empty() {
            choice.extend(self.layout().open_cells().filter(sound));
        }
        if choice.is_empty() {
            choice.extend(self.layout().open_cells());
        }
        self.turn = self.turn.wrapping_add(1);
        choice.get(self.turn % choice.len().max(1)).copied().unwrap_or(CellId(0))
    }

    pub fn send(&mut self, cell: CellId, request: Request) {
        self.batch(cell, request.connection.gateway).push(&request);
    }

    /// Where the next request to `cell` is to be written.
    pub fn batch(&mut self, cell: CellId, gateway: GatewayId) -> &mut Requests {
        let batches = self.batches.entry(cell).or_default();
        if batches.last().is_none_or(Requests::is_full) {
            batches.push(Requests::new(gateway));
        }
        batches.last_mut().expect("there is one with room")
    }

    #[cfg(test)]
    pub fn take_requests(&mut self) -> Vec<(CellId, Request)> {
        let batches = std::mem::take(&mut self.batches).into_iter();
        batches
            .flat_map(|(cell, all)| Vec::from_iter(all.iter().flat_map(Requests::owned).map(|it| (cell, it))))
            .collect()
    }

    pub fn flush(&mut self, packets: &mut Vec<ToCell>) {
        while let Some((cell, batches)) = self.batches.pop_first() {
            for requests in batches {
                let Some((to, postmark)) = self.routes.address(cell) else { break };
                packets.push(ToCell { from: self.node, to, cell, postmark, requests });
            }
        }
    }
}

fn seated(layout: &Layout, node: NodeId) -> Vec<CellId> {
    layout.open_cells().filter(|&cell| layout.replicas(cell).contains(&node)).collect()
}
