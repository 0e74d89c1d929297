//! What a cell writes in its log. An entry is a run of [`Op`]s, and never ends in the middle of a task.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::Timer;

use super::{Handover, Note, Stamp, Titles};
use crate::disk::Damaged;
use crate::encoding::{append, put_bytes, take_text};
use crate::state::format::{self, FORMAT, Retired};
use crate::state::overlay::{Change, ChangeRef};
use crate::{CellId, Run};

/// The first byte of an [`Op::Write`], and of an [`Op::WriteBorrowed`].
const WRITE: u8 = 0;
const WRITE_BORROWED: u8 = 1;

/// A letter's place among those that one cell has sent to another, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LetterNo(pub u64);

impl LetterNo {
    pub fn next(self) -> LetterNo {
        LetterNo(self.0 + 1)
    }
}

/// A loan is known by the letter that granted it.
pub(crate) type LoanId = LetterNo;

/// What has been written to a borrowed object. Nearly always that is one change at most.
pub(crate) type LoanChanges = SmallVec<[Change; 1]>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Op {
    /// A change to an object that the cell owns.
    Write {
        key: Key,
        change: Change,
    },
    /// A change to one that it has borrowed, which goes back with it.
    WriteBorrowed {
        key: Key,
        change: Change,
    },
    Lend {
        key: Key,
        to: CellId,
    },
    Copy {
        key: Key,
        to: CellId,
    },
    Revoke {
        key: Key,
        from: CellId,
    },
    /// Ends a loan by sending back its changes. `uses` tells the owner how hot the object is.
    Return {
        key: Key,
        uses: u32,
    },
    /// Ends a loan by becoming the owner. `home` is told, and passes it on if it has handed the slot on.
    Keep {
        key: Key,
        value: Option<Bytes>,
        home: CellId,
    },
    /// Takes in the next letter from a cell.
    Take {
        from: CellId,
        letter: Letter,
    },
    /// A cell has committed our letters up to this one.
    Acknowledged {
        by: CellId,
        through: LetterNo,
    },
    /// It rings this long after it is due, if it has been put off.
    SetAlarm {
        alarm: Alarm,
        delay_ms: u64,
        tries: u8,
    },
    ClearAlarm(Alarm),
    /// The world's first handler has run, here or elsewhere.
    Begun,
    /// `keys` has every object in these slots that the cell owns and has no title for, and perhaps more.
    HandOver {
        slots: Range<u32>,
        to: CellId,
        keys: Vec<Key>,
    },
    HandOverAlarms {
        to: CellId,
        alarms: Vec<Alarm>,
    },
    /// Where other cells' slots have gone.
    Learn(Run),
    /// Promises a cell that is closing that it will be lent, copied, handed and told nothing more.
    Farewell(CellId),
    Note(Note),
    Retired17(Retired),
    Retired18(Retired),
    Retired19(Retired),
    /// Some of the keys of a handover that is to come, and has too many for one entry. Then up to `send` of the
    /// slots' titles go ahead.
    Entitle {
        slots: Range<u32>,
        to: CellId,
        keys: Vec<Key>,
        send: usize,
    },
    /// That handover will not come.
    CallOffDeparture,
    /// Drops a title that a handover has left behind.
    Untitle(Key),
    /// A [`Op::Lend`] of each, in one letter.
    LendTogether {
        keys: Vec<Key>,
        to: CellId,
    },
    /// Only in logs of format 8 and before. Takes in the next letter from a cell, which is [`Letter::Loans`]. For those that are `returned` it is also an
    /// [`Op::WriteBorrowed`] and an [`Op::Return`], and they go back in one letter.
    Host {
        from: CellId,
        staying: Loans,
        returned: Vec<Returned>,
    },
    /// A [`Op::Return`] of each, with its uses. They have come in one letter, and go back in one, but for any with several changes.
    ReturnTogether(Vec<(Key, u32)>),
}

/// A message that grants, ends or gives back a right. Letters are taken exactly once, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Letter {
    Loan {
        key: Key,
        keepable: bool,
        /// That of the keep, if it comes to one.
        stamp: Stamp,
    },
    Copy {
        key: Key,
    },
    Revoke {
        key: Key,
    },
    Return {
        key: Key,
        loan: LoanId,
        changes: LoanChanges,
        uses: u32,
    },
    /// To the lender: the sender owns the object now.
    Kept {
        key: Key,
        loan: LoanId,
    },
    /// To the home: who owns the object now.
    Moved {
        key: Key,
        owner: CellId,
        stamp: Stamp,
    },
    Slots(Box<Handover>),
    Alarms(Vec<Alarm>),
    Farewell,
    Retired9(Retired),
    Retired10(Retired),
    /// Some of the titles of the next `Slots`, which has too many for one letter. They mean nothing until it comes.
    /// A key may come again, and its last title counts.
    Titles(Titles),
    /// The `Slots` that they were for will not come.
    DropTitles,
    Loans(Loans),
    /// A [`Letter::Return`] of each. The books and the parcel share them.
    Returns {
        loan: LoanId,
        all: Arc<Vec<Returned>>,
    },
}

/// A [`Letter::Loan`] of each. They have the same number, and may still end one by one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loans {
    pub keys: Vec<Key>,
    pub keepable: bool,
    pub stamp: Stamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Returned {
    pub key: Key,
    pub change: Option<Change>,
    pub uses: u32,
}

impl Letter {
    /// All the objects that it grants, ends or tells of a right to.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        let lent = if let Letter::Loans(loans) = self { &loans.keys[..] } else { &[] };
        let returned = if let Letter::Returns { all, .. } = self { &all[..] } else { &[] };
        self.key().into_iter().chain(lent).chain(returned.iter().map(|it| &it.key))
    }

    /// Calls `each` with the letters of one object that it stands for, or else with itself.
    #[inline]
    pub fn expand(self, mut each: impl FnMut(Letter)) {
        match self {
            Letter::Loans(Loans { keys, keepable, stamp }) => {
                keys.into_iter().for_each(|key| each(Letter::Loan { key, keepable, stamp }))
            }
            Letter::Returns { loan, all } => {
                Arc::unwrap_or_clone(all).into_iter().for_each(|Returned { key, change, uses }| {
                    each(Letter::Return { key, loan, changes: change.into_iter().collect(), uses })
                })
            }
            letter => each(letter),
        }
    }

    /// The one object that it is about.
    pub fn key(&self) -> Option<&Key> {
        match self {
            Letter::Loan { key, .. }
            | Letter::Copy { key }
            | Letter::Revoke { key }
            | Letter::Return { key, .. }
            | Letter::Kept { key, .. }
            | Letter::Moved { key, .. } => Some(key),
            Letter::Slots(_)
            | Letter::Titles(_)
            | Letter::DropTitles
            | Letter::Alarms(_)
            | Letter::Loans(_)
            | Letter::Returns { .. }
            | Letter::Farewell => None,
            Letter::Retired9(never) | Letter::Retired10(never) => match *never {},
        }
    }
}

/// A reminder to look at a timer or a session. It rings at least once, in the cell that set it or its heir, wherever
/// the object has gone since. The object decides whether anything happens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Alarm {
    pub due_ms: u64,
    pub key: Key,
}

/// When an alarm rings, which is never before it is due, and how often it has rung in vain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ring {
    pub at_ms: u64,
    /// From [`Ring::FIRST_REACH`] on it stands for no tries, and a [reach](Ring::within).
    pub tries: u8,
}

impl Ring {
    const FIRST_REACH: u8 = 128;

    /// One that is never more than `lead_ms` ahead, unless a clock has gone back. That is rounded up to its *reach*.
    pub fn within(at_ms: u64, lead_ms: u64) -> Ring {
        let mut rings = (Ring::FIRST_REACH..=u8::MAX).map(|tries| Ring { at_ms, tries });
        rings
            .find(|it| it.reach_ms() > Some(lead_ms.saturating_add(1000)))
            .unwrap_or(Ring { at_ms, tries: 0 })
    }

    /// Only a timer that has left times out can be brought back.
    pub fn of_timer(timer: &Timer, at_ms: u64) -> Ring {
        match timer.period_ms {
            Some(period_ms) if !timer.unrun.is_empty() => Ring::within(at_ms, period_ms),
            _ => Ring { at_ms, tries: 0 },
        }
    }

    /// From a second, in four steps for each doubling.
    pub fn reach_ms(self) -> Option<u64> {
        let step = u64::from(self.tries.checked_sub(Ring::FIRST_REACH)?);
        Some((4 + step % 4) << (8 + step / 4))
    }

    pub fn is_out_of_reach(self, now_ms: u64) -> bool {
        self.reach_ms().is_some_and(|reach_ms| self.at_ms.saturating_sub(now_ms) > reach_ms)
    }

    pub fn tries_in_vain(self) -> u8 {
        if self.tries < Ring::FIRST_REACH { self.tries } else { 0 }
    }

    pub fn again_at(self, at_ms: u64) -> Ring {
        Ring { at_ms, tries: (self.tries_in_vain() + 1).min(Ring::FIRST_REACH - 1) }
    }
}

impl Alarm {
    pub fn first_ring(&self) -> Ring {
        Ring { at_ms: self.due_ms, tries: 0 }
    }
}

impl Op {
    /// The object whose owner it changes on the record.
    pub fn moved_key(&self) -> Option<&Key> {
        match self {
            Op::Keep { key, .. }
            | Op::Take { letter: Letter::Kept { key, .. } | Letter::Moved { key, .. }, .. } => Some(key),
            _ => None,
        }
    }

    pub fn encode(&self, entry: &mut Vec<u8>) {
        append(entry, self);
    }

    /// Most ops are an [`Op::Write`], which changes nothing in the books. So it is encoded and read without being made.
    #[inline]
    pub fn encode_write(key: &Key, change: ChangeRef, entry: &mut Vec<u8>) {
        entry.push(WRITE);
        put_bytes(entry, key.as_str().as_bytes());
        change.put(entry);
    }

    /// The same for an [`Op::WriteBorrowed`].
    #[inline]
    pub fn encode_borrowed_write(key: &Key, change: ChangeRef, entry: &mut Vec<u8>) {
        let start = entry.len();
        Op::encode_write(key, change, entry);
        entry[start] = WRITE_BORROWED;
    }

    /// Takes the first op off an entry, if it is a whole [`Op::Write`].
    #[inline]
    pub fn decode_write<'a>(entry: &mut &'a [u8]) -> Option<(&'a str, ChangeRef<'a>)> {
        let mut rest = entry.strip_prefix(&[WRITE])?;
        let write = (take_text(&mut rest)?, ChangeRef::take(&mut rest)?);
        *entry = rest;
        Some(write)
    }

    /// The log entry with these encoded ops. Unless it is empty, its first byte is its format.
    pub fn entry(ops: &[u8]) -> Vec<u8> {
        if ops.is_empty() { Vec::new() } else { [&[FORMAT], ops].concat() }
    }

    pub fn in_entry(entry: &[u8]) -> Result<&[u8], Damaged> {
        if entry.is_empty() { Ok(entry) } else { format::strip("a log entry", entry) }
    }

    /// Takes the first op off an entry.
    pub fn decode(entry: &mut &[u8]) -> Result<Op, Damaged> {
        let (op, rest) =
            postcard::take_from_bytes(entry).map_err(|error| Damaged(format!("a log entry: {error}")))?;
        *entry = rest;
        Ok(op)
    }
}
