//! What gateways ask of cells, and what they hear back.
//!
//! Any request may be sent to any cell, any number of times. It may also be dropped without a word, so
//! a gateway resends until it has its answer. A task is sent on when it comes, even if its session's last has not
//! been answered. It then waits in the cell, for a moment, until that one has run.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_base::Key;
pub use unzoned_base::SESSION_KIND;
use unzoned_base::{Rejection, ViewId};

pub use super::args::Args;
pub use super::batch::{Committed, Header, RequestRef, Requests, ResponseRef, Responses, TaskRef, Tasks};
use crate::feed::{Orders, Push, Run, Verdict};
use crate::{CellId, GatewayId, Path};

/// A session with this many answers unacknowledged runs no more tasks.
pub const MAX_UNACKNOWLEDGED: usize = 1024;

/// A task's place in its session, from 1.
pub type Seq = u64;

/// One player's connection. `number` must not repeat, even across restarts of the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Connection {
    pub gateway: GatewayId,
    pub number: u64,
}

/// Who has logged in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub account: SmolStr,
    pub operator: bool,
}

/// The number of the resume that logs a new session in, in a game with hooks. Clients count from 1, so only the
/// connection that made the session is served with this.
pub const LOGIN: u64 = 0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub connection: Connection,
    /// Echoed in responses. Give each copy that is sent a new one.
    pub ticket: u32,
    /// The wall clock when the work first reached the gateway, kept across resends. Older work wins conflicts.
    pub born_us: u64,
    pub work: Work,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    /// Answered by `Opened`, `Made` or `Busy`. The session is made in the cell that is asked.
    Open { identity: Identity },
    /// Answered by `Opened`, `Refused`, `Dropped`, `Superseded`, `UnknownSession` or `Busy`. Best
    /// sent to the session's home.
    Resume { identity: Identity, session: Key, number: u64 },
    /// Tasks in rising order, and the client's `ack`. Each is answered by `Finished` or `Forgotten`, until a
    /// `Busy`, `Superseded`, `Dropped` or `UnknownSession` ends the request. With no tasks, it keeps the session
    /// from expiring, and is answered by `Alive`. A task that takes long to find its objects is too, meanwhile.
    /// `spared` is 0 until a cell [sets it](Request::spare).
    Tasks { session: Key, epoch: u64, ack: Seq, tasks: VecDeque<Task>, spared: Seq },
    /// The connection has ended. Answered by `Dropped`, `UnknownSession` or `Busy`.
    Drop { session: Key },
    /// Answered by `LoggedOut`, or refused as `Tasks` are. A second copy finds an `UnknownSession`.
    Logout { session: Key, epoch: u64 },
    /// Asks the game's rules whether the session may watch `key`. Answered by `Verdict` or `UnknownSession`.
    /// These go beside the connection's request in flight, and all copies of one have the same ticket.
    Watch { session: Key, key: Key },
    /// For a [feed](crate::feed), whose name stands in for the connection's number. Answered by `Push`.
    Orders(Orders),
    /// As `Watch`, but judged by the build of the very cell that is asked, which does without the session.
    WatchHere { session: Key, key: Key, identity: Box<Identity> },
    /// Runs a live query in the very cell that is asked. Answered by `Ran`. The gateway's name for the run stands in for
    /// the connection's number.
    Query { key: Key, view: ViewId },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    pub seq: Seq,
    pub name: SmolStr,
    pub args: Args,
    /// The caller's own id for the task.
    pub id: Option<SmolStr>,
}

/// A task's final answer: its reply as MessagePack, or why it changed nothing.
pub type Answer = Result<Bytes, Rejection>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    /// [`Connection::number`].
    pub connection: u64,
    pub ticket: u32,
    /// Where the session's next request should go.
    pub session_at: CellId,
    pub outcome: Outcome,
    /// Empty, unless a task has just run.
    pub path: Path,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Opened {
        session: Key,
        /// 1 in a new session. Each drop raises it by one, and so does each resume on another connection.
        epoch: u64,
        next: Seq,
        /// If the game has hooks: how often to touch the session while it is idle.
        heartbeat: Option<Duration>,
    },
    Finished {
        seq: Seq,
        answer: Answer,
    },
    /// The task finished, but its answer was acknowledged and is gone.
    Forgotten {
        seq: Seq,
    },
    /// This copy of the request runs nothing from `seq` on. `seq` is 0 for a request without tasks.
    Busy {
        seq: Seq,
    },
    Alive,
    /// The session was resumed on another connection. Also sent unasked, when that happens.
    Superseded {
        /// Of the numbers of the resumes that it has taken.
        highest: u64,
    },
    /// The session never existed, has expired, or is another account's.
    UnknownSession,
    /// The game has hooks, so the new session is of no use until it has been resumed, which logs it in.
    Made {
        session: Key,
    },
    /// The game has refused the login.
    Refused {
        message: String,
    },
    /// The session has given this connection up, and waits to be resumed. Also sent unasked.
    Dropped,
    LoggedOut,
    Verdict(Verdict),
    /// Also sent unasked. `session_at` is the cell that sends it.
    Push(Box<Push>),
    Ran(Box<Run>),
}

impl Request {
    /// Roughly its size on the wire.
    #[inline]
    pub fn size(&self) -> usize {
        match &self.work {
            Work::Tasks { tasks, .. } => 64 + tasks.iter().map(|task| 64 + task.args.len()).sum::<usize>(),
            Work::Orders(Orders { orders, .. }) => 128 + 64 * orders.len(),
            _ => 128,
        }
    }

    /// Orders go straight to the publisher.
    pub fn is_job(&self) -> bool {
        !matches!(self.work, Work::Orders(_))
    }

    pub fn response(&self, session_at: CellId, outcome: Outcome) -> Response {
        Response {
            connection: self.connection.number,
            ticket: self.ticket,
            session_at,
            outcome,
            path: Path::default(),
        }
    }

    /// This task has been written into its session, and will run whatever becomes of the request. So no refusal includes it.
    pub fn spare(&mut self, seq: Seq) {
        if let Work::Tasks { spared, .. } = &mut self.work {
            *spared = seq.max(*spared);
        }
    }

    /// The outcome that refuses all that is left of it.
    pub fn busy(&self) -> Outcome {
        match &self.work {
            Work::Tasks { tasks, spared, .. } => {
                Outcome::Busy { seq: tasks.front().map_or(0, |task| task.seq.max(spared + 1)) }
            }
            Work::Watch { .. } | Work::WatchHere { .. } => Outcome::Verdict(Verdict::Busy),
            Work::Query { .. } => Outcome::Ran(Box::new(Run::Busy)),
            _ => Outcome::Busy { seq: 0 },
        }
    }
}

#[inline]
pub fn answer_size(answer: &Answer) -> usize {
    answer.as_ref().map_or_else(|rejection| rejection.message.len(), Bytes::len)
}
