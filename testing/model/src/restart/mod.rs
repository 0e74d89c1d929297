//! The restart rule: one cell whose replicas move from node to node, and whose disks may be old or empty.
//!
//! etcd keeps a roll of the nodes whose word the cell may count. A node goes on it before it is counted, and
//! comes off only after the cell has committed that it no longer counts it. A muster hears everybody on the
//! roll, and goes ahead only if the roll is still the same when they have all stopped.

mod action;
mod eras;
mod faults;
mod guess;
mod holders;
mod logs;
mod muster;
mod nodes;
mod objections;
mod planner;
mod raft;
mod restores;
mod roster;
mod trust;
mod vigil;
mod world;

use action::Action;
use clap::value_parser;
pub use guess::Guess;
use logs::MAX_ENTRIES;
use nodes::{MAX_NODES, Nodes};
use stateright::{Model, Property};
use world::{MAX_MUSTERS, Muster, Role, World};

use crate::rules::{Rule, Rules};

pub const NOT_LOST: &str = "every acknowledged entry is on a disk, and in every later leader's log";
/// A leader makes one entry at each index, so no two entries have the same term and index.
pub const ONE_LEADER: &str = "no term has two leaders";
pub const NO_FALSE_ALARM: &str = "a cell stops for its empty disks only if half of them have been lost";
pub const NO_IDLE_LEADER: &str = "no replica that may commit nothing keeps the lead from a majority that may";
pub const NO_SILENT_WAIT: &str =
    "if a voter waits for an edition that etcd has lost, some replica tells etcd";

/// How many of each an execution may have.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(3..=MAX_NODES as i64))]
    pub replicas: u8,
    /// At least as many as there are replicas.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(3..=MAX_NODES as i64))]
    pub nodes: u8,
    /// New leaders. Each begins with an entry, which is as good as a task. In every state one more election is
    /// tried, to see whether it breaks anything.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=MAX_ENTRIES as i64 / 2))]
    pub elections: u8,
    /// Tasks and changes of membership.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=MAX_ENTRIES as i64 / 2))]
    pub proposals: u8,
    /// Seats that the planner moves.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=2))]
    pub moves: u8,
    /// A node that loses its seat stays enrolled for a while. Otherwise the planner lets it go at once.
    #[arg(long)]
    pub leaving: bool,
    /// Leases that lapse. Each may be followed by an enrolment.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=2))]
    pub lapses: u8,
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=MAX_MUSTERS as i64))]
    pub musters: u8,
    /// Musters go step by step, and may overlap or be cut short. Most of their rules matter only then.
    #[arg(long)]
    pub slow_musters: bool,
    /// Damaged disks on the roll.
    #[arg(long, default_value_t = 1)]
    pub disk_faults: u8,
    /// A damaged disk may be old, and not only empty.
    #[arg(long)]
    pub old_disks: bool,
    /// Any number of damaged disks off the roll.
    #[arg(long)]
    pub strays: bool,
    /// Any number of starts with a sound disk and no proof of that.
    #[arg(long)]
    pub reboots: bool,
    /// Any id may take entries as a learner. Otherwise only voters do, and damaged nodes to catch up.
    #[arg(long)]
    pub learners: bool,
    /// Nodes obey orders to erase their replicas, of any age.
    #[arg(long)]
    pub erasures: bool,
    /// Hellos of any age reach a muster. Only a guess takes notice of them.
    #[arg(long)]
    pub late_hellos: bool,
    /// Musters guess who must be heard, as they once did, and do not read the roll.
    #[arg(long, requires = "slow_musters")]
    pub guess: Option<Guess>,
}

/// What else an execution may have.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Extras {
    /// A voter that a muster does without keeps its id. Otherwise it has lost that, as by a reboot.
    #[arg(long)]
    pub kept_ids: bool,
    /// A voter and a learner may change places in one step, by joint consensus.
    #[arg(long)]
    pub swaps: bool,
    /// etcd may lose its data once, and any earlier wish is put back.
    #[arg(long, conflicts_with = "slow_musters")]
    pub wipe: bool,
    /// A muster may do without a minority of the roll, if etcd trusts the disks of all the others.
    #[arg(long, requires = "kept_ids")]
    pub stand_ins: bool,
    /// Word of a founding may come after a node has given up waiting, and has said hello under another id.
    #[arg(long, requires = "stand_ins")]
    pub late_founds: bool,
    /// Only the learners that a membership names catch up. A muster gives its votes as the runtime does, and one node may
    /// miss the outcome.
    #[arg(long, requires = "kept_ids", conflicts_with_all = ["slow_musters", "learners", "switches"])]
    pub newcomers: bool,
    /// Times that one node changes machines. The second has any earlier log, and the one that it leaves keeps its id.
    #[arg(long, default_value_t = 0)]
    pub switches: u8,
    /// etcd lists who has had data. A majority of the disks may be damaged if all of those are empty, and the cell must
    /// then stop or lose nothing.
    #[arg(long, requires = "newcomers")]
    pub holders: bool,
    /// Replicas keep the vigil. A damaged folder may go back with its note, so that etcd still trusts it.
    #[arg(long, requires_all = ["stand_ins", "holders"])]
    pub vigil: bool,
    /// Elections in etcd. Each may hide a restore to any earlier wish.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=2), conflicts_with_all = ["wipe", "slow_musters"])]
    pub restores: u8,
    /// An operator may run `recover` once, with any survivors. That counts as a muster.
    #[arg(long, requires = "holders", conflicts_with_all = ["old_disks", "erasures", "vigil"])]
    pub recover: bool,
}

#[derive(Clone, Debug)]
pub struct Restart {
    size: Size,
    extras: Extras,
    rules: Rules,
    start: World,
}

impl Restart {
    pub fn new(size: Size, rules: Rules) -> Restart {
        let size = Size { nodes: size.nodes.max(size.replicas), ..size };
        Restart { size, extras: Extras::default(), rules, start: World::new(size.replicas, size.nodes) }
    }

    pub fn with(self, extras: Extras) -> Restart {
        let mut model = Restart { extras, ..self };
        model.start.trusted = if extras.stand_ins { Nodes::first(model.size.replicas) } else { Nodes::NONE };
        model.start.wishes[0].holders = if extras.holders { model.start.wish().seats } else { Nodes::NONE };
        vigil::keep(&model.clone(), &mut model.start);
        model
    }

    /// Only the executions that begin with these steps, one a line. They count towards the size.
    pub fn after(mut self, opening: &str) -> Result<Restart, String> {
        for line in opening.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let mut steps = self.next_steps(&self.start).into_iter();
            let step = steps.find(|(action, _)| action.to_string() == line);
            (_, self.start) = step.ok_or_else(|| format!("this step cannot be taken: {line}"))?;
        }
        Ok(self)
    }

    fn has(&self, rule: Rule) -> bool {
        self.rules.has(rule)
    }

    /// The fence only withholds steps, so what holds without it holds with it. It is put up where ids outlive a muster.
    fn is_fenced(&self) -> bool {
        self.has(Rule::Fence) && (self.extras.stand_ins || self.extras.switches > 0 || self.extras.recover)
    }

    /// Whether any rule asks under which lineage a member has joined.
    fn knows_lineages(&self) -> bool {
        self.may_doubt() || self.extras.vigil
    }

    fn may_doubt(&self) -> bool {
        self.extras.wipe || self.extras.restores > 0
    }

    fn nodes(&self) -> Nodes {
        Nodes::first(self.size.nodes)
    }
}

impl Model for Restart {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![self.start]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        planner::offer(self, world, &mut |step| actions.push(Action::Planner(step)));
        raft::offer(self, world, &mut |step| actions.push(Action::Raft(step)));
        for node in self.nodes().iter() {
            faults::offer(self, world, node, &mut |fault| actions.push(Action::Fault(node, fault)));
        }
        muster::offer(self, world, &mut |step| actions.push(Action::Muster(step)));
        eras::offer(self, world, &mut |step| actions.push(Action::Muster(step)));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = *world;
        match action {
            Action::Raft(step) => raft::take(self, &mut next, step),
            Action::Planner(step) => planner::take(self, &mut next, step),
            Action::Muster(step) => muster::take(self, &mut next, step),
            Action::Fault(node, fault) => faults::take(self, &mut next, node, fault),
        }
        let is_broken = next.led_without_acknowledged || next.reused_a_term;
        if next.spent.elections > self.size.elections && !is_broken {
            return None;
        }
        raft::commit(self, &mut next);
        muster::tidy(self, &mut next);
        faults::heal(&mut next);
        trust::vouch(self, &mut next);
        vigil::keep(self, &mut next);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NOT_LOST, |_, world: &World| {
                let is_on_a_disk = !world.holders(world.acknowledged).is_empty();
                !world.led_without_acknowledged && (is_on_a_disk || world.has_lost_a_majority)
            }),
            Property::always(ONE_LEADER, |_, world: &World| !world.reused_a_term),
        ];
        if self.extras.holders {
            properties.push(Property::always(NO_IDLE_LEADER, |model, world| {
                !objections::is_idle_leader(model, world)
            }));
        }
        if self.extras.restores > 0 {
            properties.push(Property::always(NO_SILENT_WAIT, |model, world| {
                !objections::is_silent_wait(model, world)
            }));
        }
        // A stray is no fault, but may be a holder. So may a disk that an operator has given up.
        if self.extras.holders && !self.size.strays && !self.extras.recover {
            properties.push(Property::always(NO_FALSE_ALARM, |model, world| {
                !holders::is_false_alarm(model, world)
            }));
        }
        // What an opening has used up cannot be expected of the rest.
        let (Size { musters, disk_faults, .. }, spent) = (self.size, self.start.spent);
        let (elections, proposals) =
            (self.size.elections.saturating_sub(spent.elections), self.size.proposals - spent.proposals);
        let (moves, lapses) = (self.size.moves - spent.moves, self.size.lapses - spent.lapses);
        let mut reachable = |when: bool, name, condition: fn(&Self, &World) -> bool| {
            properties.extend(when.then(|| Property::sometimes(name, condition)));
        };
        reachable(
            disk_faults > 0 && proposals > 0,
            "an acknowledged entry is on one disk only",
            |_, world| world.holders(world.acknowledged).len() == 1,
        );
        reachable(
            moves > 0 && proposals > 1,
            "a replica moves, and its old node is struck",
            |model, world| {
                let wish = world.wish();
                let voters = world.logs.changes(world.acknowledged).next().map(|(_, it)| it.voters);
                wish.seats != Nodes::first(model.size.replicas)
                    && voters == Some(wish.seats)
                    && wish.roll == wish.seats
            },
        );
        reachable(lapses > 0 && proposals > 0, "a node is struck, and enrolled again", |_, world| {
            world.wishes.windows(2).any(|pair| !(pair[1].roll & (pair[0].away - pair[0].roll)).is_empty())
        });
        reachable(musters > 0 && elections > 0, "the last muster's group commits", |model, world| {
            let last = world.musters.get(usize::from(model.size.musters - 1));
            matches!(last, Some(&Muster::Founded { term, .. }) if world.logs[world.acknowledged].term > term)
        });
        reachable(musters > 1 && self.size.slow_musters, "two musters are under way", |_, world| {
            world.musters.iter().filter(|it| matches!(it, Muster::Called(_))).count() > 1
        });
        let Extras { kept_ids, swaps, wipe, stand_ins, .. } = self.extras;
        reachable(
            kept_ids && !stand_ins && !self.extras.holders && elections > 0,
            "a voter that a muster did without is elected",
            |_, world| {
                let leads = |node| world[node].role == Role::Leader && world.has_committed(world[node].log);
                let kept = |it: &Muster| match *it {
                    Muster::Founded { roster, term } => {
                        (roster.alive - roster.roll).iter().any(|node| leads(node) && world[node].term > term)
                    }
                    _ => false,
                };
                world.musters.iter().any(kept)
            },
        );
        reachable(
            self.extras.late_founds,
            "a leader removes an id that is yet to be taken up",
            |model, world| {
                let last = world.logs.changes(world.acknowledged).next().unwrap_or_default().1;
                !((muster::may_be_late(model, world) & world.wish().seats) - last.voters).is_empty()
            },
        );
        reachable(swaps, "a joint membership commits", |_, world| {
            world.logs.changes(world.acknowledged).any(|(_, it)| !it.outgoing.is_empty())
        });
        reachable(wipe && musters > 0, "a muster is held on a wish that was put back", |_, world| {
            world.wish().doubted && world.musters.iter().any(|it| matches!(it, Muster::Founded { roster, .. } if roster.edition == world.wish().edition))
        });
        reachable(
            self.extras.holders && disk_faults > 1,
            "a cell stops for its empty disks",
            |model, world| holders::are_emptied(model, world, world.wish().roll),
        );
        reachable(stand_ins, "a muster does without a node on the roll", |_, world| {
            let does_without = |roster: &logs::Membership, nonce| {
                (roster.alive & roster.roll).iter().any(|node| world[node].roster < Some(nonce))
            };
            let mut musters = world.musters.iter().zip(0..);
            musters.any(
                |(it, nonce)| matches!(it, Muster::Founded { roster, .. } if does_without(roster, nonce)),
            )
        });
        properties
    }
}
