//! One slot that moves between cells, and one caller's id in it, which a client retries everywhere.
//!
//! The id's record is an object, so all that goes with the slot is its title. A cell that has either runs no task.
//! [`objects`](crate::objects) has the titles themselves.

use std::fmt;

use stateright::Property;

use crate::cells::{CellId, Cells, Envelope, Protocol, Turn, View, World};
use crate::rules::Rule;

pub const AT_MOST_ONCE: &str = "a caller's id commits at most once";
pub const ONE_HOLDER: &str = "at most one cell holds the slot";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Slots {
    pub moves: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Books {
    holds_slot: bool,
    has_record: bool,
    moves_made: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handover {
    has_record: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    RunTask,
    HandOver(CellId),
    BelieveMap,
}

impl Protocol for Slots {
    type Books = Books;
    type Memory = ();
    type Letter = Handover;
    type Step = Step;
    type Fact = ();
    /// How often the id has committed.
    type Witness = u8;

    fn books(&self, cell: CellId) -> Books {
        Books { holds_slot: cell == CellId(0), ..Books::default() }
    }

    fn steps(&self, view: View<'_, Self>) -> Vec<Step> {
        let books = &view.leader.logged.books;
        let mut steps = vec![];
        if books.holds_slot && !books.has_record {
            steps.push(Step::RunTask);
        }
        if view.total(|books| books.moves_made) < self.moves {
            if books.holds_slot {
                steps.extend(view.others().map(Step::HandOver));
            } else if !view.rules.has(Rule::SlotsThroughLogs) {
                steps.push(Step::BelieveMap);
            }
        }
        steps
    }

    fn run(&self, turn: &mut Turn<'_, Self>, step: Step) {
        let moves_made = turn.books.moves_made + 1;
        match step {
            Step::RunTask => {
                turn.books.has_record = true;
                turn.on_commit(());
            }
            Step::HandOver(to) => {
                turn.post(to, Handover { has_record: turn.books.has_record });
                *turn.books = Books { holds_slot: false, has_record: false, moves_made };
            }
            Step::BelieveMap => *turn.books = Books { holds_slot: true, has_record: false, moves_made },
        }
    }

    fn take(&self, turn: &mut Turn<'_, Self>, envelope: Envelope<Handover>) {
        turn.books.holds_slot = true;
        turn.books.has_record = envelope.letter.has_record;
    }

    fn learn(commits: &mut u8, (): ()) {
        *commits += 1;
    }

    fn properties(_: &Cells<Self>) -> Vec<Property<Cells<Self>>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, world: &World<Self>| world.witness <= 1),
            Property::always(ONE_HOLDER, |_, world: &World<Self>| {
                world.cell_ids().filter(|&id| world.committed(id).holds_slot).count() <= 1
            }),
            Property::sometimes("the record is on its way to another cell", |_, world: &World<Self>| {
                world.witness == 1 && world.cell_ids().all(|id| !world.committed(id).has_record)
            }),
        ]
    }
}

impl fmt::Display for Handover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "slot, {} the title of the id's record", if self.has_record { "with" } else { "without" })
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::RunTask => write!(f, "finds no record of the id, and runs the task"),
            Step::HandOver(to) => write!(f, "hands the slot to {to}"),
            Step::BelieveMap => write!(f, "reads in the cluster map that the slot is its own"),
        }
    }
}
