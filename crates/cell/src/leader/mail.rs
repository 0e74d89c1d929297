//! What one cell's leader sends to another's.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use unzoned_api::Key;
use unzoned_api::host::Access;

use super::dateline::Dateline;
use super::job::{Age, Errand, Needs};
use crate::CellId;
use crate::books::{Alarm, Letter, LetterNo, LoanId};
use crate::packet::LeaderNews;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mail {
    pub(crate) from: LeaderNews,
    pub(super) load: Load,
    pub(super) dateline: Dateline,
    /// The last of the receiver's letters that the sender has committed.
    pub(super) taken: LetterNo,
    /// Taken before the hints, so that a task arrives after the loans that it brings.
    pub(super) parcels: Vec<Parcel>,
    pub(super) hints: Vec<Hint>,
}

/// How busy a cell is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Load {
    pub tasks_per_s: u32,
    /// It is refusing new work.
    pub congested: bool,
}

/// A letter on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Parcel {
    pub number: LetterNo,
    pub letter: Letter,
    /// Goes with a loan or a copy, unless the sender no longer has it in memory. Neither side logs it.
    pub cargo: Option<Cargo>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Cargo {
    /// `None` if the object does not exist.
    pub value: Option<Bytes>,
    pub uses_per_s: f32,
    /// The owner thinks that the object belongs with the borrower.
    pub keep: bool,
    /// It is a player's own, and has been living with the session.
    pub attended: bool,
}

/// A message that changes no rights, so it needs no number and may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Hint {
    Want(Want),
    /// A task of this age is waiting for a loan to come back.
    Recall {
        key: Key,
        loan: LoanId,
        age: Age,
    },
    Sighting {
        key: Key,
        sighting: Sighting,
    },
    /// Answers the want of a task of this age: the way to the object leads through a cell that is silent.
    OutOfReach {
        key: Key,
        access: Access,
        age: Age,
    },
    Visit(Box<Visit>),
    /// A letter came before one that precedes it.
    Gap,
    /// What the alarm was for has been done, so the cell that set it can clear it.
    AlarmDone(Alarm),
    /// How often a copy was read before it was revoked.
    Reads {
        key: Key,
        count: u32,
    },
    /// Asks for any mail at all, since each tells its sender's load.
    HowBusy,
}

/// Asks for a loan or a copy. Passed on until it finds the owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Want {
    pub key: Key,
    pub by: CellId,
    pub access: Access,
    pub age: Age,
    /// The weight that the task has where it is. An object that outweighs it stays, and sends a sighting.
    pub pull: f32,
    /// See [`Lending::Asked`](super::placement::Lending).
    pub follows: bool,
    pub hops: u8,
    /// An earlier want went unanswered, perhaps because a cell on the way passed it to a dead replica.
    pub overdue: bool,
}

/// Where an object was, and how much it weighed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub owner: CellId,
    pub weight: f32,
    /// Readers get copies, so it does not draw them.
    pub read_mostly: bool,
}

/// A job that moves to another cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Visit {
    pub errand: Errand,
    pub born_us: u64,
    /// Empty if the job is only looking for its session or timer.
    pub needs: Needs,
    pub travels: u8,
    pub forwards: u8,
    /// That of its random numbers, once it has made an attempt.
    pub seed: Option<u64>,
    /// How many attempts it has made, for the diary.
    pub retries: u8,
    /// The heaviest object that drew the job, with the weight that the sender believes it has.
    pub drawn_by: Option<(Key, f32)>,
}

impl Parcel {
    pub fn size(&self) -> usize {
        let changes = match &self.letter {
            Letter::Return { changes, .. } => changes.iter().map(|change| change.len() + 4).sum(),
            Letter::Slots(handover) => 64 * handover.titles.len(),
            Letter::Alarms(alarms) => 64 * alarms.len(),
            _ => 0,
        };
        let value = self.cargo.as_ref().and_then(|cargo| cargo.value.as_ref());
        self.letter.key().map_or(0, |key| key.as_str().len()) + 32 + changes + value.map_or(0, Bytes::len)
    }
}

impl Hint {
    pub fn size(&self) -> usize {
        match self {
            Hint::Visit(visit) => visit.errand.size() + 64 * visit.needs.len(),
            _ => 64,
        }
    }
}
