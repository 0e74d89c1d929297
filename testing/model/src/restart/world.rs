//! The state of one cell: its nodes, etcd's wish for it, and its musters.

use std::ops::{Index, IndexMut};

use tinyvec::ArrayVec;

use super::eras;
use super::logs::{Edition, Log, Logs, Membership, Term};
use super::nodes::{MAX_NODES, NodeId, Nodes};

pub const MAX_MUSTERS: usize = 3;
pub const MAX_WISHES: usize = 18;

/// Musters are numbered in the order in which they are called.
pub type Nonce = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Leader,
    /// It has reported to this muster, and takes no part in Raft.
    Pledged(Nonce),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub role: Role,
    pub term: Term,
    pub log: Log,
    /// The last muster whose roster it adopted.
    pub roster: Option<Nonce>,
    /// It votes for no worse log than this.
    pub floor: Log,
    /// The edition of the membership that last made it a voter. A real replica has that on its disk by then,
    /// from its time as a learner.
    pub admitted: Edition,
    /// Only with `--holders`: it came to its last muster as a holder that etcd cannot have dropped.
    pub was_sure_holder: bool,
}

/// One value of etcd's record of the cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wish {
    pub edition: Edition,
    pub seats: Nodes,
    /// They have lost their seats, and may still vote.
    pub leaving: Nodes,
    pub away: Nodes,
    pub roll: Nodes,
    /// Off the roll and no members, and so told to erase their replicas.
    pub dismissed: Nodes,
    /// Once it has been put back, the edition of the membership under which they are told.
    pub dismissed_under: Option<Edition>,
    /// It has been put back, and no leader has confirmed its roll.
    pub doubted: bool,
    /// The edition that granted the last muster, if there is a fence.
    pub mustered: Edition,
    /// The node that has two machines was enrolled on this one.
    pub machine: Option<Machine>,
    /// Only with `--holders`: the nodes that have been seen to have data.
    pub holders: Nodes,
    /// etcd has heard of the era that `recover` began.
    pub is_recovered: bool,
    /// For the old guesses only: the membership that the seats were planned from.
    pub since: Log,
}

impl Wish {
    pub fn enrolled(&self) -> Nodes {
        (self.seats | self.leaving) - self.away
    }

    /// The nodes that are to run a replica.
    pub fn needs(&self) -> Nodes {
        self.seats | self.leaving | self.roll
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Muster {
    Called(Round),
    Founded {
        roster: Membership,
        term: Term,
    },
    #[default]
    Failed,
}

/// What a caller has heard. It stays here whatever becomes of the senders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Round {
    /// That of the caller's copy of the wish.
    pub edition: Edition,
    pub called: Nodes,
    /// Those that have not reported, and still would.
    pub awaited: Nodes,
    /// The log that each of those had at the call.
    pub logs: [Log; MAX_NODES],
    pub reported: Nodes,
    /// Those of them that were trusted.
    pub trusted: Nodes,
    pub term: Term,
    pub best: Log,
    /// Nodes from which only an old hello has come.
    pub hellos: Nodes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Machine {
    First,
    Second,
}

/// A node with two machines, and what is on the one that it is not running on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Twin {
    pub id: NodeId,
    pub runs_on: Machine,
    pub left: Node,
    pub was_trusted: bool,
    /// etcd has seen the node here, and so knows that the other machine's proof is false.
    pub has_been_seen: bool,
    pub is_refuted: bool,
}

/// How much of the size an execution has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Spent {
    pub elections: u8,
    pub proposals: u8,
    pub moves: u8,
    pub lapses: u8,
    pub disk_faults: u8,
    pub wiped: bool,
    pub restores: u8,
    pub recovered: bool,
    pub switches: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; MAX_NODES],
    pub logs: Logs,
    /// Every value that the wish has had. Any node may take any of them for its copy, at each step anew.
    pub wishes: ArrayVec<[Wish; MAX_WISHES]>,
    pub musters: ArrayVec<[Muster; MAX_MUSTERS]>,
    /// The nodes that lost data while on the roll, are still on it, and have not caught up.
    pub damaged: Nodes,
    /// The nodes whose disks have the lineage that etcd trusts.
    pub trusted: Nodes,
    /// The nodes whose vigil is unbroken.
    pub vouchers: Nodes,
    pub twin: Option<Twin>,
    pub spent: Spent,

    /// All that has committed.
    pub acknowledged: Log,
    pub led_without_acknowledged: bool,
    pub reused_a_term: bool,
    pub has_lost_a_majority: bool,
}

impl World {
    /// A healthy cell on the first nodes. n1 leads, and all have its first entry.
    pub fn new(replicas: u8, nodes: u8) -> World {
        let seats = Nodes::first(replicas);
        let mut logs = Logs::default();
        let membership = Membership { voters: seats, alive: seats, roll: seats, ..Membership::default() };
        let log = logs.append(Log::EMPTY, 1, Some(membership));
        let wish = Wish { seats, roll: seats, dismissed: Nodes::first(nodes) - seats, ..Wish::default() };
        let mut world = World {
            nodes: Default::default(),
            logs,
            wishes: ArrayVec::from_iter([wish]),
            musters: ArrayVec::new(),
            damaged: Nodes::NONE,
            trusted: Nodes::NONE,
            vouchers: Nodes::NONE,
            twin: None,
            spent: Spent::default(),
            acknowledged: log,
            led_without_acknowledged: false,
            reused_a_term: false,
            has_lost_a_majority: false,
        };
        seats.iter().for_each(|node| world[node] = Node { term: 1, log, ..Node::default() });
        world[NodeId(0)].role = Role::Leader;
        world
    }

    /// What etcd has now.
    pub fn wish(&self) -> Wish {
        *self.wishes.last().expect("there is a wish from the start")
    }

    pub fn has_committed(&self, entry: Log) -> bool {
        self.logs.holds(self.acknowledged, entry)
    }

    pub fn holders(&self, entry: Log) -> Nodes {
        Nodes::first(MAX_NODES as u8).iter().filter(|&node| self.logs.holds(self[node].log, entry)).collect()
    }

    pub fn leader_of(&self, term: Term) -> Option<NodeId> {
        let leads = |&node: &NodeId| self[node].role == Role::Leader && self[node].term == term;
        Nodes::first(MAX_NODES as u8).iter().find(leads)
    }

    /// The memberships that a node would know if it had this log, newest first, each with its entry. A roster
    /// has none, and stands in for all that came before it.
    pub fn memberships(&self, node: NodeId, log: Log) -> impl Iterator<Item = (Log, Membership)> {
        let roster = self[node].roster.map(|nonce| match self.musters[usize::from(nonce)] {
            Muster::Founded { roster, term } => (roster, term),
            _ => unreachable!("only a muster that founds the cell hands out a roster"),
        });
        let is_newer = move |at: Log| roster.is_none_or(|(_, term)| self.logs[at].term > term);
        let logged = self.logs.changes(log).take_while(move |&(at, _)| is_newer(at));
        logged.chain(roster.map(|(roster, _)| (Log::EMPTY, roster)))
    }

    /// Orders the memberships of different nodes. This one is `at` that entry, or is the node's roster.
    pub fn version(&self, node: NodeId, at: Log) -> (Term, u8) {
        match self[node].roster.map(|nonce| self.musters[usize::from(nonce)]) {
            Some(Muster::Founded { term, .. }) if at == Log::EMPTY => (term, 0),
            _ => self.logs.rank(at),
        }
    }

    /// By era first, since a decree raises no edition.
    fn age(&self, node: NodeId, (at, it): (Log, Membership)) -> (bool, Edition, (Term, u8)) {
        (eras::is_new(self.version(node, at).0), it.edition, self.logs.rank(at))
    }

    /// The newest of those that it may have applied.
    pub fn committed_membership(&self, node: NodeId) -> Option<(Log, Membership)> {
        self.memberships(node, self[node].log).find(|&(at, _)| self.has_committed(at))
    }

    /// The newest that any of these nodes may have applied.
    pub fn newest_in_force(&self, nodes: Nodes) -> Option<Membership> {
        let known = nodes.iter().filter_map(|node| Some((node, self.committed_membership(node)?)));
        known.max_by_key(|&(node, it)| self.age(node, it)).map(|(_, (_, it))| it)
    }

    /// The newest that one of them must have applied: all but the last in its log.
    pub fn surely_in_force(&self, nodes: Nodes) -> Option<Membership> {
        let applied = |node| Some((node, self.memberships(node, self[node].log).take(2).last()?));
        nodes.iter().filter_map(applied).max_by_key(|&(node, it)| self.age(node, it)).map(|(_, (_, it))| it)
    }

    pub fn is_in_office(&self, leader: NodeId) -> bool {
        let Node { term, log, .. } = self[leader];
        self.logs.entries(log).any(|at| self.logs[at].term == term && self.has_committed(at))
    }

    pub fn blank(&self) -> Nodes {
        Nodes::first(MAX_NODES as u8).iter().filter(|&node| self[node].log == Log::EMPTY).collect()
    }

    /// The node's Raft id is gone for good. It has a new one, which no membership names.
    pub fn drop_identity(&mut self, node: NodeId) {
        self.all_memberships().for_each(|it| it.alive = it.alive - node);
        self[node].floor = Log::EMPTY;
    }

    pub fn all_memberships(&mut self) -> impl Iterator<Item = &mut Membership> {
        let rosters = self.musters.iter_mut().filter_map(|muster| match muster {
            Muster::Founded { roster, .. } => Some(roster),
            _ => None,
        });
        self.logs.memberships_mut().chain(rosters)
    }
}

impl Index<NodeId> for World {
    type Output = Node;
    fn index(&self, node: NodeId) -> &Node {
        &self.nodes[usize::from(node.0)]
    }
}

impl IndexMut<NodeId> for World {
    fn index_mut(&mut self, node: NodeId) -> &mut Node {
        &mut self.nodes[usize::from(node.0)]
    }
}
