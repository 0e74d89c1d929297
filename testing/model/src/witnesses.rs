//! Three replicas, one of which goes back to a snapshot of its machine, with its memory and its Raft id.
//!
//! A message and its answer are one step, and the answer may be lost. An append brings the leader's whole log. A replica
//! that is refuted takes no further part: [`restart`](crate::restart) has what becomes of it.

use std::fmt;

use clap::value_parser;
use stateright::{Model, Property};
use tinyvec::ArrayVec;

use crate::rules::{Rule, Rules};

pub const NOT_LOST: &str = "every acknowledged entry is on a disk, and in every later leader's log";
pub const NOT_MIXED: &str = "no log has an entry after another than its author had";

const NODES: [usize; 3] = [0, 1, 2];

/// How many of each an execution may have.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(..=4))]
    pub tasks: u8,
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=3))]
    pub elections: u8,
    #[arg(long, default_value_t = 1)]
    pub restarts: u8,
    /// A replica may know nothing of what the machine forgets. No rule is enough for that.
    #[arg(long)]
    pub unwitnessed: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Witnesses {
    pub size: Size,
    pub rules: Rules,
}

/// Entries are numbered as they are made, so a number stands for a digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    index: u8,
    number: u8,
    follows: u8,
}

type Log = ArrayVec<[Entry; 8]>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_refuted: bool,
    term: u8,
    log: Log,
    led_in: u8,

    // A restart loses the rest.
    leads: bool,
    commit: u8,
    matched: [u8; 3],
    /// How far it has heard that each had got.
    heard: [u8; 3],
    hearsay: Entry,
}

impl Node {
    fn last(&self) -> Entry {
        self.log[self.log.len() - 1]
    }

    fn at(&self, index: u8) -> Option<Entry> {
        self.log.get(usize::from(index)).copied()
    }

    fn is_in_office(&self) -> bool {
        self.leads && self.at(self.commit).is_some_and(|it| it.term == self.term)
    }

    fn reach(&self) -> u8 {
        if self.is_in_office() { self.commit } else { self.last().index }
    }

    fn matches(&self, other: &Node, index: u8) -> bool {
        self.at(index).map(|it| it.term) == other.at(index).map(|it| it.term)
    }

    fn contradicts(&self, mark: Entry) -> bool {
        self.at(mark.index).is_some_and(|own| own.term == mark.term && own != mark)
    }

    fn follow(&mut self, term: u8) {
        (self.term, self.leads, self.matched) = (term, false, [0; 3]);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    nodes: [Node; 3],
    snapshot: Option<(usize, Node)>,
    has_gone_back: bool,
    /// These know of what was forgotten only by hearsay, and so must not be restarted.
    hearers: [bool; 3],
    tasks: u8,
    elections: u8,
    restarts: u8,

    acknowledged: Log,
    is_lost: bool,
    has_met_a_fork: bool,
}

impl World {
    fn append(&mut self, leader: usize) {
        let node = &mut self.nodes[leader];
        let (last, number) = (node.last(), self.tasks + self.elections);
        node.log.push(Entry { term: node.term, index: last.index + 1, number, follows: last.number });
        node.matched[leader] = last.index + 1;
    }

    fn refute(&mut self, id: usize) {
        let node = &self.nodes[id];
        self.nodes[id] = Node { is_refuted: true, log: node.log, ..Node::default() };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Run(usize),
    Append { from: usize, to: usize, is_answered: bool },
    Heartbeat { from: usize, to: usize },
    Ask { from: usize, to: usize },
    Restart(usize),
    Snapshot(usize),
    GoBack(usize),
}

impl Witnesses {
    /// Whether `to` is refuted by what `from` tells it.
    fn tell(&self, world: &mut World, from: usize, to: usize) -> bool {
        let is_refuted =
            self.rules.has(Rule::Testify) && world.nodes[from].heard[to] > world.nodes[to].reach();
        if is_refuted {
            world.refute(to);
        }
        is_refuted
    }

    fn refuses(&self, world: &World, from: usize, to: usize, reach: u8) -> bool {
        self.rules.has(Rule::RefuseTheForgetful) && reach < world.nodes[to].heard[from]
    }

    /// The finder tells the other, so either may give way.
    fn handle_fork(&self, world: &mut World, pair: [usize; 2], mark: Entry) {
        world.has_met_a_fork = true;
        for id in pair {
            let node = &mut world.nodes[id];
            let is_author = node.led_in == mark.term || !self.rules.has(Rule::OnlyTheAuthorGivesWay);
            if is_author && node.last().term == mark.term && mark.index > node.commit {
                let commit = node.commit;
                node.log.retain(|it| it.term != mark.term || it.index <= commit);
                return world.refute(id);
            }
        }
    }

    fn replicate(&self, world: &mut World, from: usize, to: usize, is_answered: bool) {
        let (leader, follower) = (world.nodes[from], world.nodes[to]);
        if self.tell(world, from, to) {
            return;
        }
        let fork = leader.log.iter().find(|&&it| follower.contradicts(it));
        if let Some(&mark) = fork.filter(|_| self.rules.has(Rule::MarkAppends)) {
            return self.handle_fork(world, [to, from], mark);
        }
        // Raft never sends again what has been acknowledged.
        if self.refuses(world, from, to, leader.reach()) || !follower.matches(&leader, leader.matched[to]) {
            return;
        }
        let node = &mut world.nodes[to];
        node.follow(leader.term);
        // Raft compares only terms.
        if let Some(new) =
            leader.log.iter().position(|it| node.at(it.index).map(|it| it.term) != Some(it.term))
        {
            node.log.truncate(new);
            node.log.extend_from_slice(&leader.log[new..]);
        }
        if is_answered && !self.tell(world, to, from) {
            let node = &mut world.nodes[from];
            (node.matched[to], node.commit) = (leader.last().index, leader.last().index);
            if leader.log.starts_with(&world.acknowledged) {
                world.acknowledged = leader.log;
            } else {
                world.is_lost |= !world.acknowledged.starts_with(&leader.log);
            }
        }
    }

    fn heartbeat(&self, world: &mut World, from: usize, to: usize) {
        let leader = world.nodes[from];
        let progress = leader.matched.map(|it| it.min(leader.commit));
        for id in [from, to] {
            let heard = &mut world.nodes[id].heard;
            *heard = NODES.map(|of| heard[of].max(progress[of]));
        }
        let (node, commit) = (&mut world.nodes[to], leader.log[usize::from(leader.commit)]);
        if self.rules.has(Rule::Testify) && !node.matches(&leader, progress[to]) {
            return world.refute(to);
        }
        node.follow(leader.term);
        if (commit.term, commit.index) > (node.hearsay.term, node.hearsay.index) {
            node.hearsay = commit;
        }
    }

    fn elect(&self, world: &mut World, from: usize, to: usize) {
        let (candidate, voter) = (world.nodes[from], world.nodes[to]);
        let rank = |node: &Node| (node.last().term, node.last().index);
        if self.tell(world, from, to)
            || self.refuses(world, from, to, candidate.last().index)
            || rank(&candidate) < rank(&voter)
            || self.rules.has(Rule::HearsayIsAFloor)
                && [candidate, voter].iter().any(|it| rank(&candidate) < (it.hearsay.term, it.hearsay.index))
        {
            return;
        }
        for (rule, mark) in [(Rule::MarkVotes, voter.last()), (Rule::MarkHearsay, voter.hearsay)] {
            if self.rules.has(rule) && candidate.contradicts(mark) {
                return self.handle_fork(world, [from, to], mark);
            }
        }
        let term = candidate.term.max(voter.term) + 1;
        [from, to].into_iter().for_each(|id| world.nodes[id].follow(term));
        (world.nodes[from].leads, world.nodes[from].led_in) = (true, term);
        world.elections += 1;
        world.is_lost |= !candidate.log.starts_with(&world.acknowledged);
        world.append(from);
    }

    /// Each of the others must have all that it had, or else have heard of it beyond the snapshot.
    fn go_back(&self, world: &mut World) -> Option<()> {
        let (id, earlier) = world.snapshot.take()?;
        for other in NODES.into_iter().filter(|&other| other != id && !self.size.unwitnessed) {
            let (node, had) = (&world.nodes[other], &world.nodes[id]);
            world.hearers[other] = !node.log.starts_with(&had.log) || node.term < had.term;
            (!world.hearers[other] || node.heard[id] > earlier.last().index).then_some(())?;
        }
        (world.nodes[id], world.has_gone_back) = (earlier, true);
        Some(())
    }
}

impl Model for Witnesses {
    type State = World;
    type Action = Action;

    /// n1 leads, and all have its first entry.
    fn init_states(&self) -> Vec<World> {
        let log = Log::from_iter([Entry { term: 1, ..Entry::default() }]);
        let mut nodes = [Node { term: 1, log, ..Node::default() }; 3];
        (nodes[0].leads, nodes[0].led_in) = (true, 1);
        vec![World { nodes, acknowledged: log, ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let members = || NODES.into_iter().filter(|&id| !world.nodes[id].is_refuted);
        for from in members() {
            let node = &world.nodes[from];
            actions
                .extend((node.is_in_office() && world.tasks < self.size.tasks).then_some(Action::Run(from)));
            for to in members().filter(|&to| to != from) {
                if node.leads && node.term >= world.nodes[to].term {
                    actions.extend([true, false].map(|is_answered| Action::Append { from, to, is_answered }));
                    actions.push(Action::Heartbeat { from, to });
                }
                actions.extend((world.elections < self.size.elections).then_some(Action::Ask { from, to }));
            }
            if world.restarts < self.size.restarts && !world.hearers[from] {
                actions.push(Action::Restart(from));
            }
            match world.snapshot {
                None if !world.has_gone_back => actions.push(Action::Snapshot(from)),
                Some((id, _)) if id == from => actions.push(Action::GoBack(id)),
                _ => {}
            }
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = *before;
        match action {
            Action::Run(leader) => {
                world.tasks += 1;
                world.append(leader);
            }
            Action::Append { from, to, is_answered } => self.replicate(&mut world, from, to, is_answered),
            Action::Heartbeat { from, to } => self.heartbeat(&mut world, from, to),
            Action::Ask { from, to } => self.elect(&mut world, from, to),
            Action::Restart(id) => {
                let Node { term, log, led_in, .. } = world.nodes[id];
                world.nodes[id] = Node { term, log, led_in, ..Node::default() };
                world.restarts += 1;
            }
            Action::Snapshot(id) => world.snapshot = Some((id, world.nodes[id])),
            Action::GoBack(_) => self.go_back(&mut world)?,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_LOST, |_, world: &World| {
                !world.is_lost && world.nodes.iter().any(|it| it.log.starts_with(&world.acknowledged))
            }),
            Property::always(NOT_MIXED, |_, world: &World| {
                world.nodes.iter().all(|it| it.log.windows(2).all(|pair| pair[1].follows == pair[0].number))
            }),
            Property::always("only the machine that has gone back is refuted", |_, world: &World| {
                world.nodes.iter().filter(|it| it.is_refuted).count() <= world.has_gone_back.into()
            }),
            Property::sometimes("the cell commits under a new leader after a fork", |_, world: &World| {
                world.has_met_a_fork && world.acknowledged.last().is_some_and(|it| it.term > 1)
            }),
        ]
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Action::Run(id) => write!(f, "n{} runs a task", id + 1),
            Action::Append { from, to, is_answered } => {
                let lost = if is_answered { "" } else { ", and hears no answer" };
                write!(f, "n{} sends its log to n{}{lost}", from + 1, to + 1)
            }
            Action::Heartbeat { from, to } => write!(f, "n{} sends a heartbeat to n{}", from + 1, to + 1),
            Action::Ask { from, to } => write!(f, "n{} asks n{} for its vote", from + 1, to + 1),
            Action::Restart(id) => write!(f, "n{} restarts", id + 1),
            Action::Snapshot(id) => write!(f, "a snapshot is taken of n{}", id + 1),
            Action::GoBack(id) => write!(f, "n{} goes back to it", id + 1),
        }
    }
}
