//! Notices that a connection has died while no task is out on it.
//!
//! The lookout cannot: it judges an address, which may be a load balancer's, and by all the connections to it.

use std::time::Duration;

const PING_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct KeepAlive {
    /// How long a ping may go unanswered.
    wait: Duration,
    due_at: Duration,
    state: State,
}

enum State {
    Heard,
    Quiet,
    Pinged,
}

pub(crate) enum Step {
    Ping,
    Leave,
}

impl KeepAlive {
    pub fn new(wait: Duration) -> KeepAlive {
        KeepAlive { wait, due_at: Duration::ZERO, state: State::Heard }
    }

    pub fn start_afresh(&mut self) {
        self.state = State::Heard;
    }

    pub fn poll(&mut self, now: Duration) -> Option<Step> {
        match self.state {
            State::Heard => {
                (self.state, self.due_at) = (State::Quiet, now + PING_AFTER);
                None
            }
            _ if now < self.due_at => None,
            State::Quiet => {
                (self.state, self.due_at) = (State::Pinged, now + self.wait);
                Some(Step::Ping)
            }
            State::Pinged => Some(Step::Leave),
        }
    }

    pub fn wake_at(&self) -> Duration {
        self.due_at
    }
}
