//! What a cell knows about the object, and what cells say to each other about it.

use std::fmt;
use std::sync::Arc;

use super::Objects;
use crate::cells::{CellId, Logged, MAX_CELLS, Seq};

/// It is also the cell that closes, if one does.
pub const FIRST_HOME: CellId = CellId(0);

/// A Lamport clock's reading. It rises from each keep to the next.
pub type Stamp = u8;

/// Who holds the object's slot, as far as a cell knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Home {
    pub cell: CellId,
    /// How often the slot had changed hands by then.
    pub version: u8,
}

impl Default for Home {
    fn default() -> Home {
        Home { cell: FIRST_HOME, version: 0 }
    }
}

/// Who owns the object, and since which keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Title {
    pub owner: CellId,
    pub stamp: Stamp,
}

/// The object's value is the number of writes that made it. Zero is also an absent object, which is
/// what a cell finds if it looks for one that it has dropped.
pub type Version = u8;

/// A loan, as one of its two cells names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loan {
    pub peer: CellId,
    /// Of the letter that granted it.
    pub seq: Seq,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Borrowed {
    pub loan: Loan,
    pub keepable: bool,
    pub stamp: Stamp,
    /// The borrower logs its writes, but not the value that they apply to.
    pub changes: u8,
}

/// The last letters that granted and revoked one cell's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Grant {
    pub granted: Seq,
    pub revoked: Option<Seq>,
}

impl Grant {
    pub fn stands(self) -> bool {
        self.revoked.is_none_or(|revoked| revoked < self.granted)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Books {
    pub stored: Version,
    pub home: Home,
    pub clock: Stamp,
    /// At the home: who owns the object instead.
    pub away: Option<Title>,
    /// Elsewhere: this cell owns it.
    pub guest: bool,
    pub lent: Option<(Loan, Stamp)>,
    /// The slot has been handed on during that loan.
    pub owes_news: bool,
    pub borrowed: Option<Borrowed>,
    pub copies: [Option<Grant>; MAX_CELLS],
    /// This cell's Kept letters that are not yet acknowledged.
    pub unsettled: u8,
    pub said_farewell: bool,
    /// At the cell that closes: how many it has taken.
    pub farewells: u8,
    pub is_gone: bool,
    /// The log up to its cut.
    pub cut: Option<Arc<Logged<Objects>>>,
    /// A bit for each value that a task in this cell has replaced. It is kept only for a backup.
    pub written: u8,
    /// These two only keep the model finite.
    pub loans_made: u8,
    pub copies_made: u8,
}

impl Books {
    pub fn owns(&self, me: CellId) -> bool {
        if me == self.home.cell { self.away.is_none() } else { self.guest }
    }

    /// It owns the object, and has not lent it.
    pub fn holds(&self, me: CellId) -> bool {
        self.owns(me) && self.lent.is_none()
    }

    pub fn has_copies_out(&self) -> bool {
        self.copies.iter().any(Option::is_some)
    }

    /// It holds the object, and no copies are out.
    pub fn has_alone(&self, me: CellId) -> bool {
        self.holds(me) && !self.has_copies_out()
    }

    /// What a task here would read, if it could run.
    pub fn readable(&self, me: CellId, memory: &Memory) -> Option<Version> {
        self.holds(me).then_some(self.stored).or(memory.borrowed).or(memory.copy)
    }

    pub fn writable(&self, me: CellId, memory: &Memory) -> bool {
        self.has_alone(me) || memory.borrowed.is_some()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memory {
    pub borrowed: Option<Version>,
    pub copy: Option<Version>,
    /// This leader has taken a letter that contradicts its books.
    pub contradicted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Letter {
    Loan { keepable: bool, stamp: Stamp, value: Option<Version> },
    Return { loan: Seq, changes: u8 },
    Kept { loan: Seq },
    Moved(Title),
    Copy { value: Option<Version> },
    Revoke,
    Slot { version: u8, clock: Stamp, title: Option<Title> },
    Farewell,
}

impl fmt::Display for Letter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Letter::Loan { value: Some(value), .. } => write!(f, "Loan of x = {value}"),
            Letter::Loan { value: None, .. } => write!(f, "Loan without a value"),
            Letter::Return { changes, .. } => write!(f, "Return of x + {changes}"),
            Letter::Kept { .. } => write!(f, "Kept"),
            Letter::Moved(Title { owner, .. }) => write!(f, "Moved to {owner}"),
            Letter::Slot { title: Some(Title { owner, .. }), .. } => write!(f, "slot, with x at {owner}"),
            Letter::Slot { title: None, .. } => write!(f, "slot, with no title"),
            Letter::Farewell => write!(f, "Farewell"),
            Letter::Copy { value: Some(value) } => write!(f, "Copy of x = {value}"),
            Letter::Copy { value: None } => write!(f, "Copy without a value"),
            Letter::Revoke => write!(f, "Revoke"),
        }
    }
}
