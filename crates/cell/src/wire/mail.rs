//! What one cell's leader sends to another's.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, Origin};

use super::errand::{Age, Errand, Needs};
use crate::packet::LeaderNews;
use crate::request::{Answer, answer_size};
use crate::state::books::{Alarm, Letter, LetterNo, LoanId, Titles};
use crate::{CellId, Fullness, Path};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mail {
    pub from: LeaderNews,
    pub load: Load,
    pub fullness: Fullness,
    pub dateline: Dateline,
    /// The last of the receiver's letters that the sender has committed.
    pub taken: LetterNo,
    /// How often the sender has gone back to fill a gap.
    pub rewinds: u32,
    pub asks: Asks,
    /// It moves an anchor, whose users all wait meanwhile. So it is not held back to share a write.
    pub is_urgent: bool,
    /// Taken first, so that a task arrives after the loans that it brings.
    pub parcels: Vec<Parcel>,
    pub unnumbered: Vec<Unnumbered>,
}

/// How many [asks](Unnumbered::is_ask) have passed between two leaders. The counts wrap round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Asks {
    /// By this mail's sender, with those in it.
    pub sent: u32,
    /// Of the receiver's, by its own count. `None` if no mail of its has come.
    pub read: Option<u32>,
}

/// What each mail says of its sender's log.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Dateline {
    /// The sender's latest cut. It may not have committed, which can only make the receiver's cut earlier.
    pub cut: u64,
    pub committed: u64,
    /// The one that its numbers go by. A cell that was born since has had no fence, and the map may lack it.
    pub last_era: crate::Era,
}

/// How busy a cell is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    pub tasks_per_s: u32,
    /// How long asks wait to be read.
    pub mail_lag: Duration,
    /// The mean of its recent commits.
    pub commit_us: u32,
    /// How many asks each other cell may have on their way to it.
    pub credits: u32,
    /// It is refusing new work.
    pub congested: bool,
    /// A few objects take much of its thread.
    pub is_in_storm: bool,
    /// It cannot even read its mail in time, while others have room. It gives away all that it can.
    pub is_drowning: bool,
    /// It has a leader, but cannot commit, as when a follower that it needs has a disk that hangs.
    pub stuck: bool,
    /// It has lately put a login off, so logins are not to go there.
    pub shuns_newcomers: bool,
    /// The share of its thread that each resting cell may fill.
    pub room: f32,
    pub crew: Crew,
    /// The share of its time that its thread is in use, whatever for, or of its disks that a bulk load takes.
    pub busy: f32,
    /// The mean seconds that a handler takes there, which shows a slow host.
    pub handler_s: f32,
    pub anchor_kind: AnchorKind,
}

impl Load {
    pub fn commit_time(&self) -> Duration {
        Duration::from_micros(self.commit_us.into())
    }
}

/// The kind of object that households follow. The greater of two is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct AnchorKind {
    pub edition: u32,
    /// A hash of its name, or zero if there is none.
    pub tag: u16,
}

/// The cells that work: those up to place `last` in the order in which they are called on. The greater of two is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Crew {
    pub edition: u64,
    pub last: u32,
}

impl Crew {
    /// As `last`: every cell works.
    pub const ALL: u32 = u32::MAX;
}

/// What the cell that decides on the [`Crew`] must know of another's load.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub tasks_per_s: f32,
    /// Those that would need another cell, if each group had its own.
    pub crossings_per_s: f32,
    pub largest_group_per_s: f32,
    /// The threads that its tasks and views would need, if one cell had all the objects that are in use.
    pub work: f32,
    /// The share of its thread that is in use.
    pub strain: f32,
    /// The share of its memory or of its disk that is.
    pub bulk: f32,
    /// What its tasks add to the world.
    pub added_bytes_per_s: f32,
    /// The logins that have lately come to it from gateways.
    pub logins: f32,
    /// It refuses tasks, or is taking in many objects, as in a cold start.
    pub is_unsettled: bool,
}

/// A letter on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub number: LetterNo,
    pub letter: Letter,
    /// One for each loan or copy, unless the sender no longer has them all in memory. Neither side logs them.
    pub cargo: Vec<Cargo>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Cargo {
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
pub(crate) enum Unnumbered {
    Hint(Hint),
    Visit(Box<Visit>),
    /// What the alarm was for has been done, so the cell that set it can clear it.
    AlarmDone(Alarm),
    ReadAnswer(ReadTicket, Answer),
}

/// A task that is expected only to read, and whose turn it is. Passed on until it finds the owner of `key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Read {
    pub by: CellId,
    pub ticket: ReadTicket,
    pub key: Key,
    pub hops: u8,
    pub name: SmolStr,
    pub args: Bytes,
    pub caller: SmolStr,
    pub origin: Origin,
    pub seed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReadTicket {
    pub session: Key,
    /// Random, so that no other job and no later leader takes the answer for its own.
    pub number: u64,
}

/// A message that tells nothing of what its sender has run ahead, and so need not wait for a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Hint {
    Want(Want),
    /// A task of this age is waiting for a loan to come back.
    Recall {
        key: Key,
        loan: LoanId,
        age: Age,
    },
    Location {
        key: Key,
        location: Location,
    },
    /// Answers the want of a task of this age: the way to the object leads through a cell that is silent.
    OutOfReach {
        key: Key,
        access: Access,
        age: Age,
    },
    Forward(Box<Forward>),
    /// A task of this age is coming for the object, as soon as its loans have committed.
    Announce {
        key: Key,
        age: Age,
    },
    /// What the alarm is for needs a cell that is silent.
    AlarmStuck(Alarm),
    /// A later letter came before this one, in mail that was sent after so many [rewinds](Mail::rewinds).
    Gap {
        lacks: LetterNo,
        rewinds: u32,
    },
    /// Stands in for a letter that is overdue. That is sent again only once it is known to be lost.
    Sent {
        letter: LetterNo,
        rewinds: u32,
    },
    /// How often a copy was read before it was revoked.
    Reads {
        key: Key,
        count: u32,
    },
    /// Asks for any mail at all, since each tells its sender's load.
    HowBusy,
    /// So does this.
    Report(Report),
    Read(Box<Read>),
    ReadDeclined(ReadTicket),
    /// Answers the want of a task of this age: too much is waiting to be sent to its cell before the object could be.
    Crowded {
        key: Key,
        age: Age,
    },
}

/// Asks for a loan or a copy. Passed on until it finds the owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Want {
    pub key: Key,
    pub by: CellId,
    pub access: Access,
    pub age: Age,
    /// The weight that the task has where it is. An object that outweighs it stays, and sends a location.
    pub pull: f32,
    /// It is named after a player whose session lives in the asking cell.
    pub follows: bool,
    pub hops: u8,
    /// How often it has been overdue, perhaps because a cell on the way passed it to a dead replica.
    pub tries: u8,
}

/// Where an object was, and how much it weighed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Location {
    pub owner: CellId,
    pub weight: f32,
    /// Readers get copies, so it does not draw them.
    pub read_mostly: bool,
}

/// A job that is looking for its session or timer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Forward {
    pub errand: Errand,
    pub born_us: u64,
    pub forwards: u8,
}

/// A job that moves to another cell, behind the loans that it takes along.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Visit {
    pub errand: Errand,
    pub born_us: u64,
    pub needs: Needs,
    pub travels: u8,
    /// The names that its attempts have been given.
    pub minted: Vec<Key>,
    pub path: Path,
    /// How many attempts it has made, for the diary.
    pub retries: u8,
    /// The heaviest object that drew the job, with the weight that the sender believes it has.
    pub drawn_by: (Key, f32),
    /// The letter with those of its loans that are expected back.
    pub loans: Option<LoanId>,
}

impl Mail {
    pub fn count_asks(&self) -> u32 {
        self.unnumbered.iter().filter(|it| it.is_ask()).count() as u32
    }

    /// Only who sent it, and whether it asks for an answer. Even the receipt is left out: the requests that it overtook
    /// would be taken to mean that their copies had been lost.
    pub fn sign_of_life(&self) -> Mail {
        let probe = self.unnumbered.iter().find(|it| matches!(it, Unnumbered::Hint(Hint::HowBusy)));
        Mail { taken: LetterNo(0), parcels: Vec::new(), unnumbered: Vec::from_iter(probe.cloned()), ..*self }
    }
}

impl Parcel {
    pub fn size(&self) -> usize {
        let size_of = |titles: &Titles| titles.iter().map(|(key, ..)| key.as_str().len() + 16).sum();
        let changes = match &self.letter {
            Letter::Return { changes, .. } => changes.iter().map(|change| change.len() + 4).sum(),
            Letter::Returns { all, .. } => all.iter().flat_map(|it| &it.change).map(|it| it.len() + 4).sum(),
            Letter::Slots(handover) => size_of(&handover.titles),
            Letter::Titles(titles) => size_of(titles),
            Letter::Alarms(alarms) => 64 * alarms.len(),
            _ => 0,
        };
        32 + changes + self.letter.keys().map(|key| key.as_str().len()).sum::<usize>() + self.cargo_bytes()
    }

    pub fn cargo_bytes(&self) -> usize {
        self.cargo.iter().flat_map(|cargo| &cargo.value).map(Bytes::len).sum()
    }
}

impl Unnumbered {
    /// Whether it is new work for its receiver, and so takes a credit.
    pub fn is_ask(&self) -> bool {
        matches!(self, Unnumbered::Visit(_) | Unnumbered::Hint(Hint::Want(_) | Hint::Read(_)))
    }

    pub fn size(&self) -> usize {
        match self {
            Unnumbered::Visit(visit) => visit.errand.size() + 64 * (visit.needs.len() + visit.minted.len()),
            Unnumbered::Hint(Hint::Forward(forward)) => forward.errand.size(),
            Unnumbered::Hint(Hint::Read(read)) => 128 + read.args.len(),
            Unnumbered::ReadAnswer(_, answer) => 64 + answer_size(answer),
            _ => 64,
        }
    }
}
