//! Counts of what a gateway has done, and how it stands. They feed the metrics and the simulator.

use strum::EnumCount;
use unzoned_wire::Counts;

/// Something worth counting. Its name in metrics is its name here, in snake case, and its comment is its help text.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, EnumCount, strum::EnumIter, strum::EnumMessage, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case", prefix = "gateway_")]
pub enum Event {
    /// A player connected.
    Connections,
    /// A connection opened a new session.
    SessionsOpened,
    /// A connection resumed a session.
    SessionsResumed,
    /// A new session was refused, because its account had opened too many.
    SessionsOverQuota,
    /// A player's token was not accepted.
    TokensRefused,
    /// A task was let in, to be sent to a cell.
    TasksAdmitted,
    /// A final answer went to a client.
    TasksAnswered,
    /// A cell answered a task whose session is in a cell that this node leads.
    AnswersBeside,
    /// A cell answered a task whose session is in a cell that another node leads.
    AnswersFromAfar,
    /// A player was told to move to the node that leads its session's cell.
    MovesAdvised,
    /// A player followed such advice to this node.
    MovesMade,
    /// A player who followed such advice was sent back, because this gateway was overloaded or nearly full.
    MovesRefused,
    /// A task came again while its first copy was still here.
    TasksRepeated,
    /// `busy`, because the gateway was at its limit.
    BusyOverloaded,
    /// `busy`, because the connection was at its own limit.
    BusyConnectionFull,
    /// `busy`, because the player was over its rate of tasks.
    BusyTooFast,
    /// `busy`, because an earlier task was missing or had been refused.
    BusyOutOfTurn,
    /// `busy`, because the task had waited too long to be read.
    BusyLate,
    /// `busy`, because the session's cell does not answer.
    BusyUnreachable,
    /// `busy`, because a cell said so.
    BusyFromCell,
    /// A cell said `busy`, but another copy of the request might still run, so the client was not told.
    BusyWithheld,
    /// A request, with some of one connection's tasks, went to a cell.
    Requests,
    /// A request was sent again, because no answer had come.
    ResentOnTimeout,
    /// A request was sent again, because a cell had a new leader.
    ResentOnNews,
    /// A request was not sent again, because its cell was still working through older ones.
    ResendsPostponed,
    /// An idle session was touched, so that it would not expire.
    KeepAlives,
    /// `changed` went to a watcher.
    ChangesSent,
    /// A watch was refused, or ended against its client's will.
    WatchesRefused,
    /// A cell ran a live query, for all of this node's watchers of it.
    LiveQueriesRun,
    /// A message, or news of a join or a leave, went to a listener.
    DeliveriesSent,
    /// A listener was told that it had missed something.
    GapsSent,
    /// An inbox or a channel could not be decoded, so its listeners hear nothing new. It should never happen.
    SourcesUnreadable,
    /// A push from a cell went missing, so all subscriptions there were made again.
    FeedsBroken,
    /// An `error` other than `unavailable` went to a client.
    Errors,
    /// A connection was closed as `unavailable`.
    Unavailable,
}

impl From<Event> for usize {
    fn from(event: Event) -> usize {
        event as usize
    }
}

/// One count for each [`Event`], since the gateway started. Their names start with `gateway_`.
pub type Counters = Counts<Event, { Event::COUNT }>;

/// How a gateway stands at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub connections: usize,
    /// Connections that have a session.
    pub sessions: usize,
    pub watches: usize,
    pub listeners: usize,
    /// Tasks admitted and not yet answered.
    pub tasks: usize,
    /// The memory that those tasks take.
    pub task_bytes: usize,
    /// The present limit on tasks in flight.
    pub limit: usize,
}
