//! Tells players to move to the node that leads their session's cell, which saves each task two hops, or away from a machine that keeps stalling.
//!
//! It is only advice, and it is given only with an answer, so an idle player is never moved. A response names
//! the cell that owns the session, wherever the task ran, so a mere visit to another cell does not show here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::host::SaltedMap;
use unzoned_protocol::ServerMessage;
use unzoned_wire::{CellId, NodeId, Time};

use crate::context::Context;
use crate::{ConnectionId, Event, Pace, Rate};

pub(crate) const NO_ROOM: &str = "this node is too busy to take more players; stay where you are";
/// A small crowd need not be spread out.
const MIN_HINTS_PER_S: u32 = 20;
/// A client that has not followed is told again after [`MovePolicy::rest`], doubled up to this often.
const MAX_DOUBLINGS: u32 = 8;
/// With fewer nodes, the others have too little room for the players of one that has taken over a cell.
const MANY_NODES: usize = 8;

/// Where players reach the nodes that they may be sent to, as `host:port`.
pub type Addresses = Arc<BTreeMap<NodeId, SmolStr>>;

/// When a move is worth its handshake.
#[derive(Clone, Copy, Debug)]
pub struct MovePolicy {
    /// The session's answers have named the same other node for this long.
    pub after: Duration,
    /// The connection is this old, which bounds how often one player moves.
    pub rest: Duration,
    /// The cell has had its leader for this long, so that a failover is over.
    pub calm: Duration,
    /// It takes at least this long to send all of a gateway's players away.
    pub spread: Duration,
}

impl Default for MovePolicy {
    fn default() -> MovePolicy {
        MovePolicy {
            after: Duration::from_millis(100),
            rest: Duration::from_secs(1),
            calm: Duration::from_secs(3),
            spread: Duration::from_secs(4),
        }
    }
}

pub(crate) struct Moves {
    node: NodeId,
    /// While any other node is better than this one: how many players it had at first. The last leave as fast as the first.
    pub evacuees: Option<usize>,
    addresses: Addresses,
    /// The connections whose clients have asked for hints.
    movers: SaltedMap<ConnectionId, Mover>,
    elected_at: SaltedMap<CellId, Time>,
    pace: Pace,
}

#[derive(Default)]
struct Mover {
    /// It has come because of a hint.
    is_arriving: bool,
    /// The other node that has led the session's cell at every answer since this time.
    away: Option<(NodeId, Time)>,
    not_before: Time,
    hints: u32,
}

impl Moves {
    pub fn new(node: NodeId) -> Moves {
        let (addresses, movers, elected_at, pace) = Default::default();
        Moves { node, evacuees: None, addresses, movers, elected_at, pace }
    }

    pub fn set_addresses(&mut self, addresses: Addresses, context: &Context) {
        self.addresses = addresses;
        self.elected_at.retain(|&cell, _| !context.cells.layout().is_gone(cell));
    }

    pub fn handle_new_term(&mut self, now: Time, cell: CellId) {
        self.elected_at.insert(cell, now);
    }

    /// A client that asks for hints is logging in. False if it is to stay at the node that it has, which it can
    /// afford better than a player who has none.
    pub fn admit(&mut self, id: ConnectionId, is_arriving: bool, context: &mut Context) -> bool {
        let is_nearly_full = context.load.sessions >= context.config.max_connections / 4 * 3;
        // The limiter learns only from answers, so one that has no tasks may be out of date.
        let is_overloaded = context.limiter.is_overloaded() && context.load.tasks > 0;
        if is_arriving && (is_nearly_full || is_overloaded) {
            context.counters.count(Event::MovesRefused);
            return false;
        }
        self.movers.insert(id, Mover { is_arriving, ..Mover::default() });
        true
    }

    /// A game with hooks would take a move for a drop and a resume, so its players stay where they are.
    pub fn handle_opened(&mut self, now: Time, id: ConnectionId, has_hooks: bool, context: &mut Context) {
        let Some(mover) = self.movers.get_mut(&id) else { return };
        context.counters.add(Event::MovesMade, std::mem::take(&mut mover.is_arriving).into());
        match context.config.moves {
            Some(policy) if !has_hooks => mover.not_before = mover.not_before.max(now + policy.rest),
            _ => self.handle_closed(id),
        }
    }

    /// A task has been answered, and its session is in `cell`. If the world `is_packed` into a few nodes, players stay spread over all.
    pub fn handle_answer(
        &mut self,
        now: Time,
        id: ConnectionId,
        (cell, is_packed): (CellId, bool),
        context: &mut Context,
    ) {
        let other = context.cells.leader(cell).filter(|&leader| leader != self.node);
        context.counters.count(if other.is_some() { Event::AnswersFromAfar } else { Event::AnswersBeside });
        if is_packed && self.evacuees.is_none() {
            return;
        }
        let (Some(policy), Some(mover)) = (context.config.moves, self.movers.get_mut(&id)) else { return };
        // This node stands for any other.
        mover.away = other
            .or(self.evacuees.map(|_| self.node))
            .map(|other| mover.away.filter(|&(node, _)| node == other).unwrap_or((other, now)));
        let Some((mut node, since)) = mover.away else { return };
        let is_due = now - since >= policy.after && now >= mover.not_before;
        // Answers that are merely slow are no reason to stay, since forwarding is much of that. See journal/531-what-a-move-costs.md.
        // But a node whose own are late may have all the players that its link can carry, which the mean does not show.
        let is_calm = context.limiter.latency().max(context.cells.lag(cell)) < context.config.target_latency
            && !context.limiter.is_overloaded()
            && now >= context.moves_from
            && self.elected_at.get(&cell).is_none_or(|&at| now - at >= policy.calm);
        // A machine that stalls is never calm.
        if !is_due || !is_calm && self.evacuees.is_none() {
            return;
        }
        if node == self.node || !is_among_its_share(id, node, context) {
            let turn = id.0.wrapping_add(mover.hints.into());
            let refuge = self.evacuees.and_then(|_| refuge(turn, self.node, &self.addresses, context));
            let Some(elsewhere) = refuge else { return mover.not_before = now + policy.rest };
            node = elsewhere;
        }
        // Behind a load balancer, all nodes may give its address as theirs.
        let address = self.addresses.get(&node).filter(|&it| Some(it) != self.addresses.get(&self.node));
        let Some(address) = address else { return };
        let players = context.load.sessions.max(self.evacuees.unwrap_or(0));
        let per_s = MIN_HINTS_PER_S.max((players as f32 / policy.spread.as_secs_f32()) as u32);
        if self.pace.admit(now, Rate { per_s, burst: per_s / 10 }) {
            mover.hints = MAX_DOUBLINGS.min(mover.hints + 1);
            mover.not_before = now + policy.rest * (1 << mover.hints);
            context.counters.count(Event::MovesAdvised);
            context.say(id, ServerMessage::Move { address: address.clone(), cell: cell.0 });
        }
    }

    pub fn handle_closed(&mut self, id: ConnectionId) {
        self.movers.remove(&id);
    }
}

/// Another node than `here`. One that has lost a lead which the layout gives it may be dead or sick, so those come last.
fn refuge(turn: u64, here: NodeId, addresses: &Addresses, Context { cells, .. }: &Context) -> Option<NodeId> {
    let ousted = |cell| cells.layout().replicas(cell).first().filter(|&&it| cells.leader(cell) != Some(it));
    let ousted = BTreeSet::from_iter(cells.layout().cell_ids().filter_map(ousted));
    let (doubtful, sound): (Vec<_>, Vec<_>) =
        addresses.keys().filter(|&&it| it != here).partition(|it| ousted.contains(it));
    let choice = if sound.is_empty() { doubtful } else { sound };
    choice.get((turn as usize).checked_rem(choice.len())?).copied()
}

/// A node that leads twice its share of the cells is sent half of their players. Their packets would fill its link long
/// before their tasks filled its cores, and forwarded tasks share packets. See journal/bugs/players-crowd-an-heir.md.
fn is_among_its_share(id: ConnectionId, node: NodeId, Context { cells, .. }: &Context) -> bool {
    let layout = cells.layout();
    if layout.nodes.len() < MANY_NODES {
        return true;
    }
    let leads = layout.cell_ids().filter(|&cell| cells.leader(cell) == Some(node)).count();
    id.0 as usize % leads.max(1) < layout.cells.len().div_ceil(layout.nodes.len())
}
