//! Cells whose leaders run ahead of the commit, fail, are deposed without knowing it, and write letters.
//!
//! Raft is reduced to what it promises: committed entries stay, a new leader has them all, and a deposed
//! leader's tail can still commit until a successor commits anything. A new leader that inherits part of
//! a tail is, here, that part committing just before the election.

mod mail;
mod protocol;
mod world;

use std::fmt;
use std::sync::Arc;

pub use mail::{CellId, Envelope, MAX_CELLS, Mail, Seq};
pub use protocol::{Protocol, Turn, View};
use stateright::{Model, Property};
use world::Entry;
pub use world::{Cell, Leader, Logged, World};

use crate::rules::{Rule, Rules};

/// The number of crashes and elections is not limited.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub cells: u8,
    /// Uncommitted entries at any one time, over all cells. With 0, each entry commits as it is made and each
    /// receipt comes at once, which leaves room for longer executions.
    pub ahead: usize,
    pub deposed: Deposed,
}

/// How long a deposed leader runs on. There is at most one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Deposed {
    /// Leaders only crash.
    Never,
    /// Until its successor commits. After that it matters only if something leaves it early.
    WhileElectable,
    Forever,
}

#[derive(Clone, Debug)]
pub struct Cells<P> {
    pub protocol: P,
    pub size: Size,
    pub rules: Rules,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action<P: Protocol> {
    /// A leader makes one entry.
    Append {
        cell: CellId,
        deposed: bool,
        work: Work<P>,
    },
    Commit(CellId),
    Crash(CellId),
    Depose(CellId),
    Reelect(CellId),
    Retire(CellId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Work<P: Protocol> {
    Step(P::Step),
    Take(Envelope<P::Letter>),
    Acknowledged(Envelope<P::Letter>),
}

impl<P: Protocol> Cells<P> {
    fn work(&self, world: &World<P>, me: CellId, leader: &Leader<P>) -> Vec<Work<P>> {
        let view = || View { me, leader, world, rules: self.rules };
        let mut work: Vec<_> = self.protocol.steps(view()).into_iter().map(Work::Step).collect();
        let mail = &leader.logged.mail;
        for &envelope in &world.network.letters {
            if envelope.to == me && mail.accepts(&envelope, self.rules) {
                work.push(Work::Take(envelope));
                work.extend(
                    P::variant(envelope.letter).map(|letter| Work::Take(Envelope { letter, ..envelope })),
                );
            }
        }
        work.extend(world.network.acknowledged(mail, self.rules).map(Work::Acknowledged));
        work.retain(|work| P::allows(&view(), work));
        work
    }

    fn append(&self, world: &mut World<P>, me: CellId, deposed: bool, work: Work<P>) {
        let cell = &mut world.cells[me.index()];
        let leader = cell.deposed.as_mut().filter(|_| deposed).unwrap_or(&mut cell.leader);
        let Logged { books, mail } = Arc::make_mut(&mut leader.logged);
        let (memory, witness) = (&mut leader.memory, &mut world.witness);
        let mut turn = Turn { me, rules: self.rules, books, memory, mail, witness, fact: None };
        match work {
            Work::Step(step) => self.protocol.run(&mut turn, step),
            Work::Take(envelope) => {
                turn.mail.take(&envelope);
                self.protocol.take(&mut turn, envelope);
            }
            Work::Acknowledged(envelope) => {
                turn.mail.outbox.retain(|other| *other != envelope);
                self.protocol.acknowledged(&mut turn, envelope);
            }
        }
        let fact = turn.fact;
        if !leader.doomed {
            leader.tail.push(Entry { after: leader.logged.clone(), fact });
        }
        if !self.rules.has(Rule::LettersAfterCommit) {
            world.network.send_letters(&leader.logged.mail);
        }
        if !self.rules.has(Rule::AcksAfterCommit) {
            world.network.send_acks(me, &leader.logged.mail);
        }
    }

    fn commit(&self, world: &mut World<P>, id: CellId) {
        let cell = &mut world.cells[id.index()];
        let entry = cell.leader.tail.remove(0);
        cell.committed = entry.after;
        cell.deposed.take_if(|_| self.size.deposed != Deposed::Forever);
        if let Some(deposed) = &mut cell.deposed {
            deposed.doomed = true;
            deposed.tail.clear();
        }
        world.network.send_letters(&cell.committed.mail);
        world.network.send_acks(id, &cell.committed.mail);
        if let Some(fact) = entry.fact {
            P::learn(&mut world.witness, fact);
        }
    }

    /// Commits the entry that has just been made, and brings its receipt to the letter's sender.
    fn hurry(&self, world: &mut World<P>, id: CellId) {
        self.commit(world, id);
        for sender in world.cell_ids() {
            let receipt = world.network.acknowledged(&world.cell(sender).committed.mail, self.rules).next();
            let view = View { me: sender, leader: &world.cell(sender).leader, world, rules: self.rules };
            if let Some(work) = receipt.map(Work::Acknowledged).filter(|work| P::allows(&view, work)) {
                self.append(world, sender, false, work);
                self.commit(world, sender);
            }
        }
    }
}

impl<P: Protocol> Model for Cells<P> {
    type State = World<P>;
    type Action = Action<P>;

    fn init_states(&self) -> Vec<World<P>> {
        vec![World::new(&self.protocol, self.size.cells)]
    }

    fn actions(&self, world: &World<P>, actions: &mut Vec<Action<P>>) {
        let ahead: usize = world.leaders().map(|(_, leader)| leader.tail.len()).sum();
        let room = ahead < self.size.ahead.max(1);
        let may_depose = self.size.deposed != Deposed::Never
            && self.size.ahead > 0
            && world.cells.iter().all(|cell| cell.deposed.is_none());
        for (id, cell) in world.cell_ids().zip(&world.cells) {
            if !cell.leader.tail.is_empty() {
                actions.push(Action::Commit(id));
            }
            for (leader, deposed) in cell.leaders().zip([false, true]) {
                if room || leader.doomed {
                    for work in self.work(world, id, leader) {
                        actions.push(Action::Append { cell: id, deposed, work });
                    }
                }
            }
            if cell.leader != Leader::new(&cell.committed) {
                actions.push(Action::Crash(id));
            }
            match &cell.deposed {
                None if may_depose => actions.push(Action::Depose(id)),
                None => {}
                Some(deposed) if deposed.doomed => actions.push(Action::Retire(id)),
                Some(_) => actions.extend([Action::Reelect(id), Action::Retire(id)]),
            }
        }
    }

    fn next_state(&self, world: &World<P>, action: Action<P>) -> Option<World<P>> {
        let mut world = world.clone();
        match action {
            Action::Append { cell, deposed, work } => {
                self.append(&mut world, cell, deposed, work);
                if self.size.ahead == 0 {
                    self.hurry(&mut world, cell);
                }
            }
            Action::Commit(id) => self.commit(&mut world, id),
            Action::Crash(id) => world.cells[id.index()].leader = Leader::new(&world.cell(id).committed),
            Action::Depose(id) => {
                let cell = &mut world.cells[id.index()];
                cell.deposed = Some(std::mem::replace(&mut cell.leader, Leader::new(&cell.committed)));
            }
            Action::Reelect(id) => {
                let cell = &mut world.cells[id.index()];
                std::mem::swap(&mut cell.leader, cell.deposed.as_mut()?);
                cell.leader.memory = P::Memory::default();
            }
            Action::Retire(id) => world.cells[id.index()].deposed = None,
        }
        if self.rules.has(Rule::DropRepeats) {
            world.forget_repeats();
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        P::properties(self)
    }
}

impl<P: Protocol> fmt::Display for Action<P> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Action::Append { cell, deposed: false, work } => write!(f, "{cell} {work}"),
            Action::Append { cell, deposed: true, work } => write!(f, "{cell}'s old leader {work}"),
            Action::Commit(cell) => write!(f, "{cell} commits"),
            Action::Crash(cell) => write!(f, "{cell}'s leader crashes, and what it ran ahead is lost"),
            Action::Depose(cell) => write!(f, "{cell} elects a new leader, and the old one runs on"),
            Action::Reelect(cell) => write!(f, "{cell} elects its old leader again"),
            Action::Retire(cell) => write!(f, "{cell}'s old leader steps down"),
        }
    }
}

impl<P: Protocol> fmt::Display for Work<P> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Work::Step(step) => write!(f, "{step}"),
            Work::Take(envelope) => {
                write!(f, "takes {}'s {}", envelope.from, envelope.letter)
            }
            Work::Acknowledged(envelope) => {
                write!(f, "hears that {} has its {}", envelope.to, envelope.letter)
            }
        }
    }
}
