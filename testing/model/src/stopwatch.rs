//! etcd is restored from a snapshot to the very term that its map names, so only the ages of two leases show it.
//!
//! [`restart`](crate::restart) takes it that each restore is followed by a doubt before a node acts on a roll. This checks
//! that. Any planner or reader may be paused between any two calls, and every guard of a write may be in the snapshot.

use std::fmt;

use stateright::{Model, Property};

use crate::rules::{Rule, Rules};

pub const NOTICED: &str = "no node believes a map that a restore has brought back";

/// One unit is the gap between the two leases.
type Time = u8;
/// Counts from 0, and is never given out twice.
type Lease = usize;
type Pair = [Lease; 2];

#[derive(Clone, Copy, Debug)]
pub struct Stopwatch {
    pub planners: usize,
    /// How often a planner may take a first lease.
    pub doubts: u8,
    pub restores: u8,
    pub waits: u8,
    pub rules: Rules,
}

/// With a pair, it stands for any plan that follows. Without, all of its rolls are doubted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    doubt: u8,
    pair: Option<Pair>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Etcd {
    map: Map,
    /// When each was last given its full life.
    leases: Vec<Option<Time>>,
    /// It has been restored since the last doubt. Nobody can see this.
    is_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Planner {
    #[default]
    Idle,
    HasFirst(Lease, Time),
    HasDoubted(Lease, Time, Map),
    HasSecond(Pair, Time, Map),
    HasChecked(Pair, Map),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Reader {
    #[default]
    Idle,
    HasMap {
        pair: Pair,
        is_stale: bool,
    },
    HasFirstAge {
        second: Lease,
        is_stale: bool,
        age: Time,
        at: Time,
    },
    Believes {
        is_stale: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    now: Time,
    etcd: Etcd,
    snapshot: Etcd,
    planners: Vec<Planner>,
    reader: Reader,
    leases: usize,
    doubts: u8,
    restores: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    TakeFirst(usize),
    Doubt(usize),
    AdoptDoubt(usize),
    TakeSecond(usize),
    CheckFirst(usize),
    WritePair(usize),
    ReadMap,
    ReadFirstAge,
    ReadSecondAge,
    Wait,
    Snapshot,
    Restore,
}

impl World {
    fn grant(&mut self) -> Lease {
        self.etcd.leases.resize(self.leases, None);
        self.etcd.leases.push(Some(self.now));
        self.leases += 1;
        self.leases - 1
    }

    fn age(&self, lease: Lease) -> Option<Time> {
        Some(self.now - (*self.etcd.leases.get(lease)?)?)
    }
}

impl Stopwatch {
    fn plan(&self, world: &mut World, planner: Planner, action: Action) -> Option<Planner> {
        let map = world.etcd.map;
        Some(match (action, planner) {
            (Action::TakeFirst(_), Planner::Idle) if world.doubts < self.doubts => {
                world.doubts += 1;
                Planner::HasFirst(world.grant(), world.now)
            }
            (Action::Doubt(_), Planner::HasFirst(first, at)) => {
                (world.etcd.map, world.etcd.is_stale) = (Map { doubt: first as u8 + 1, pair: None }, false);
                Planner::HasDoubted(first, at, world.etcd.map)
            }
            (Action::AdoptDoubt(_), Planner::HasFirst(first, at))
                if map.pair.is_none() && !self.rules.has(Rule::EndOwnDoubt) =>
            {
                Planner::HasDoubted(first, at, map)
            }
            (Action::TakeSecond(_), Planner::HasDoubted(first, at, doubt)) if world.now > at => {
                Planner::HasSecond([first, world.grant()], at, doubt)
            }
            (Action::CheckFirst(_), Planner::HasSecond(pair, at, doubt)) => {
                let has_aged = world.age(pair[0]) == Some(world.now - at);
                match has_aged || !self.rules.has(Rule::FirstLeaseHasAged) {
                    true => Planner::HasChecked(pair, doubt),
                    false => Planner::Idle,
                }
            }
            (Action::WritePair(_), Planner::HasChecked(pair, doubt)) => {
                if map == doubt {
                    world.etcd.map.pair = Some(pair);
                }
                Planner::Idle
            }
            _ => return None,
        })
    }

    fn read(&self, world: &World, action: Action) -> Option<Reader> {
        Some(match (action, world.reader) {
            (Action::ReadMap, Reader::Idle) => {
                Reader::HasMap { pair: world.etcd.map.pair?, is_stale: world.etcd.is_stale }
            }
            (Action::ReadFirstAge, Reader::HasMap { pair, is_stale }) => {
                let [first, second] =
                    if self.rules.has(Rule::PairInTheMap) { pair } else { world.etcd.map.pair? };
                Reader::HasFirstAge { second, is_stale, age: world.age(first)?, at: world.now }
            }
            (Action::ReadSecondAge, Reader::HasFirstAge { second, is_stale, age, at }) => {
                let second = world.age(second)?;
                let has_aged = second >= world.now - at || !self.rules.has(Rule::SecondLeaseHasAged);
                let differ = second < age || !self.rules.has(Rule::CompareTheLeases);
                (has_aged && differ).then_some(Reader::Believes { is_stale })?
            }
            _ => return None,
        })
    }
}

impl Model for Stopwatch {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { planners: vec![Planner::Idle; self.planners], ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        for planner in 0..self.planners {
            actions.extend(
                [TakeFirst, Doubt, AdoptDoubt, TakeSecond, CheckFirst, WritePair].map(|it| it(planner)),
            );
        }
        actions.extend([ReadMap, ReadFirstAge, ReadSecondAge]);
        actions.extend((world.now - world.restores < self.waits).then_some(Wait));
        actions.extend([Snapshot, Restore].into_iter().filter(|_| world.restores < self.restores));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        use Action::*;
        let mut world = world.clone();
        match action {
            TakeFirst(at) | Doubt(at) | AdoptDoubt(at) | TakeSecond(at) | CheckFirst(at) | WritePair(at) => {
                let planner = world.planners[at];
                world.planners[at] = self.plan(&mut world, planner, action)?;
            }
            ReadMap | ReadFirstAge | ReadSecondAge => world.reader = self.read(&world, action)?,
            Wait => world.now += 1,
            Snapshot => world.snapshot = world.etcd.clone(),
            Restore => {
                (world.now, world.restores) = (world.now + 1, world.restores + 1);
                world.etcd = Etcd { is_stale: true, ..world.snapshot.clone() };
                world.etcd.leases.iter_mut().flatten().for_each(|began| *began = world.now);
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTICED, |_, world: &World| world.reader != Reader::Believes { is_stale: true }),
            Property::sometimes("a doubt that followed a restore has ended", |_, world: &World| {
                world.reader == Reader::Believes { is_stale: false }
                    && world.restores > 0
                    && !world.etcd.is_stale
            }),
        ]
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Action::TakeFirst(at) => write!(f, "p{at} takes a first lease"),
            Action::Doubt(at) => write!(f, "p{at} doubts the map"),
            Action::AdoptDoubt(at) => write!(f, "p{at} finds the map doubted"),
            Action::TakeSecond(at) => write!(f, "p{at} takes a second lease"),
            Action::CheckFirst(at) => write!(f, "p{at} asks for the first one's age"),
            Action::WritePair(at) => write!(f, "p{at} writes the pair"),
            Action::ReadMap => write!(f, "a node reads the map"),
            Action::ReadFirstAge => write!(f, "it asks for the first lease's age"),
            Action::ReadSecondAge => write!(f, "it asks for the second's, and believes the map"),
            Action::Wait => write!(f, "time passes"),
            Action::Snapshot => write!(f, "a snapshot is taken"),
            Action::Restore => write!(f, "etcd is restored"),
        }
    }
}
