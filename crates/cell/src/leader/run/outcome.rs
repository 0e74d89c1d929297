//! What a run tells the leader of the work that it has not finished.

use smol_str::SmolStr;
use unzoned_api::Key;

use crate::request::{Identity, Seq};
use crate::wire::errand::Needs;
use crate::{CellId, Path};

#[derive(Default)]
pub(crate) struct Outcome {
    /// How many of a request's tasks need no more attention.
    pub done: usize,
    pub committed: usize,
    pub rejected: usize,
    /// How many of a request's tasks there are up to the last that has drawn.
    pub drawn: usize,
    /// `None` if the work is finished.
    pub rest: Option<Box<Rest>>,
}

pub(crate) struct Rest {
    pub halt: Halt,
    pub go: Go,
    pub path: Path,
}

/// Why a job has not finished.
pub(crate) enum Halt {
    Needs(Needs),
    /// An earlier task of its session has yet to run.
    Behind,
    /// It has had its share of the thread.
    Yields,
    /// It has done what it came for. The rest is for this cell, which has lent the session.
    GoesHome(CellId),
    /// The runtime has refused it. The job ends. A timer, a hook or a bound task stays pending, and another job tries again.
    PutOff,
}

impl Halt {
    pub fn lacks_objects(&self) -> bool {
        matches!(self, Halt::Needs(_))
    }
}

impl From<Needs> for Halt {
    fn from(needs: Needs) -> Halt {
        Halt::Needs(needs)
    }
}

/// What a run has to add to its job's [`Turn`](crate::leader::route::job::Turn).
#[derive(Default)]
pub(crate) struct Go {
    /// The job has gone on to another task, so its turn starts afresh.
    pub is_another_turn: bool,
    pub seq: Option<Seq>,
    /// The same, if that task is [bound](super::binding), and otherwise 0.
    pub bound: Seq,
    pub minted: Vec<Key>,
    /// Of the attempt that was abandoned, if any was.
    pub has_paused: Option<bool>,
    pub lack: Option<Box<Lack>>,
    /// Who has sent the task.
    pub sender: Option<Identity>,
}

/// A task whose attempt has been abandoned.
pub(crate) struct Lack {
    pub name: SmolStr,
    pub caller: SmolStr,
    pub now_ms: u64,
    /// The objects in its arguments, if the handler has stopped at one that is missing.
    pub references: Option<Vec<Key>>,
    /// The object that will count its new id.
    pub quota: Option<Key>,
    pub is_erratic: Option<bool>,
    /// How long the attempt took, and how many that stands for.
    pub timing: (std::time::Duration, u8),
}
