//! The map in etcd as a whole one and its changes, while etcd goes back to earlier copies of itself.
//!
//! [`restart`](crate::restart) takes it that a node reads the map that etcd has, and that a write replaces the map that
//! its writer has read. This checks both. A map is just a number here, which is its digest too.

use std::fmt;

use stateright::{Model, Property};

use crate::rules::{Rule, Rules};

pub const TRUE_READS: &str = "a read gives the map that etcd has";
pub const READABLE: &str = "etcd's changes lead to the map that was last written";

type Map = u8;
type Revision = u8;
/// What a change makes of another map than it was made from.
const GARBAGE: Map = Map::MAX;
const NODES: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct Changes {
    pub writes: u8,
    pub rules: Rules,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Etcd {
    whole: (Map, Revision),
    /// Each from one map to the next, and written one revision after it.
    changes: Vec<(Map, Map)>,
    digest: Map,
}

/// What a node has from its last read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Known {
    map: Map,
    whole_written: Revision,
    changes: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    etcd: Etcd,
    copy: Etcd,
    nodes: [Known; NODES],
    writes: u8,
    has_misread: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Read(usize),
    Write { node: usize, is_whole: bool },
    Copy,
    GoBack,
}

impl Etcd {
    fn read_whole(&self) -> Known {
        self.read_after(Known { map: self.whole.0, whole_written: self.whole.1, changes: 0 })
    }

    fn read_after(&self, mut known: Known) -> Known {
        for &(from, to) in self.changes.iter().skip(known.changes) {
            known.map = if known.map == from { to } else { GARBAGE };
            known.changes += 1;
        }
        known
    }
}

impl Changes {
    fn read(&self, etcd: &Etcd, known: Known) -> Known {
        let news = etcd.read_after(known);
        let is_sound = news.map == etcd.digest || !self.rules.has(Rule::DigestChecksReads);
        if known.whole_written == etcd.whole.1 && is_sound { news } else { etcd.read_whole() }
    }

    /// Without the rule, it goes by revisions, as is usual with etcd.
    fn may_write(&self, etcd: &Etcd, known: Known) -> bool {
        let is_latest = match self.rules.has(Rule::DigestGuardsWrites) {
            true => known.map == etcd.digest,
            false => known.changes == etcd.changes.len(),
        };
        known.whole_written == etcd.whole.1 && is_latest
    }
}

impl Model for Changes {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for node in 0..NODES {
            actions.push(Action::Read(node));
            if world.writes < self.writes && self.may_write(&world.etcd, world.nodes[node]) {
                actions.extend([false, true].map(|is_whole| Action::Write { node, is_whole }));
            }
        }
        actions.extend([Action::Copy, Action::GoBack]);
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        let World { etcd, copy, nodes, writes, has_misread } = &mut world;
        match action {
            Action::Read(node) => {
                nodes[node] = self.read(etcd, nodes[node]);
                *has_misread |= nodes[node].map != etcd.digest;
            }
            Action::Write { node, is_whole } => {
                *writes += 1;
                etcd.digest = *writes;
                etcd.changes.push((nodes[node].map, *writes));
                if is_whole {
                    etcd.whole =
                        (*writes, etcd.whole.1 + std::mem::take(&mut etcd.changes).len() as Revision);
                }
            }
            Action::Copy => copy.clone_from(etcd),
            Action::GoBack => etcd.clone_from(copy),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_READS, |_, world: &World| !world.has_misread),
            Property::always(READABLE, |_, world: &World| world.etcd.read_whole().map == world.etcd.digest),
            Property::sometimes("two nodes have different maps of one revision", |_, world: &World| {
                let [one, other] = world.nodes;
                one.map != other.map && one == Known { map: one.map, ..other }
            }),
        ]
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Action::Read(node) => write!(f, "n{node} reads"),
            Action::Write { node, is_whole: true } => write!(f, "n{node} writes a whole map"),
            Action::Write { node, is_whole: false } => write!(f, "n{node} writes a change"),
            Action::Copy => write!(f, "etcd is copied"),
            Action::GoBack => write!(f, "etcd goes back to its copy"),
        }
    }
}
