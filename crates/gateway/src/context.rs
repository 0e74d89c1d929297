//! What all of a gateway's connections share.

use std::collections::BTreeSet;
use std::time::Duration;

use unzoned_protocol::{Seq, ServerMessage, code};
use unzoned_recording::Tape;
use unzoned_wire::{Era, Latencies};

use crate::cells::Cells;
use crate::limiter::Limiter;
use crate::pause::Pause;
use crate::{Authenticator, Config, ConnectionId, Counters, Event, Paths, ToClient};

pub(crate) struct Context {
    pub config: Config,
    pub authenticator: Box<dyn Authenticator>,
    pub cells: Cells,
    /// All that any cell has told of.
    pub eras: BTreeSet<Era>,
    pub limiter: Limiter,
    pub pause: Pause,
    /// Of all connections together.
    pub load: Load,
    /// No task is sent early before this. Behind one that is refused, it would only wait in vain and take up room.
    pub calm_from: unzoned_wire::Time,
    /// No move is advised before this. A cell also refuses a copy that a newer one replaces, which does not show that it is full.
    pub moves_from: unzoned_wire::Time,
    pub counters: Counters,
    pub latencies: Latencies,
    /// Since the driver last took them.
    pub paths: Paths,
    pub clients: Vec<(ConnectionId, ToClient)>,
    /// While traffic is being recorded.
    pub tape: Option<Tape>,
}

/// What connections hold.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub sessions: usize,
    pub tasks: usize,
    /// The tasks that count towards the limit. Those behind a request that has timed out do not, or else
    /// one dead cell would use up the allowance of all.
    pub moving_tasks: usize,
    pub bytes: usize,
}

impl Load {
    pub fn replace(&mut self, old: Load, new: Load) {
        self.sessions = self.sessions + new.sessions - old.sessions;
        self.tasks = self.tasks + new.tasks - old.tasks;
        self.moving_tasks = self.moving_tasks + new.moving_tasks - old.moving_tasks;
        self.bytes = self.bytes + new.bytes - old.bytes;
    }
}

impl Context {
    /// The wait before a first resend. It is longer while answers are slow, so that resends do not feed
    /// the overload that causes them.
    pub fn resend_after(&self) -> Duration {
        let least = self.config.resend_after;
        self.overdue_after().clamp(least, 6 * least)
    }

    /// Few requests take so long, unless something has befallen them.
    pub fn overdue_after(&self) -> Duration {
        (4 * self.limiter.latency()).max(crate::flight::TRAVEL_TIME)
    }

    #[inline]
    pub fn say(&mut self, id: ConnectionId, message: ServerMessage) {
        self.clients.push((id, ToClient::Message(message)));
    }

    pub fn busy(&mut self, id: ConnectionId, seq: Seq, reason: Event) {
        self.counters.count(reason);
        let retry_after_ms = self.pause.refuse(id, reason).as_millis() as u64;
        self.say(id, ServerMessage::Busy { seq, retry_after_ms });
    }

    pub fn error(&mut self, id: ConnectionId, code: &str, message: impl Into<String>) {
        self.counters.count(if code == code::UNAVAILABLE { Event::Unavailable } else { Event::Errors });
        self.say(id, ServerMessage::error(code, message));
    }
}
