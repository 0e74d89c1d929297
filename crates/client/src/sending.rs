//! How far one connection has got with a session's tasks, and how fast it may go on.

use std::time::Duration;

use rand::Rng;
use unzoned_protocol::{MAX_UNACKNOWLEDGED, Seq};

/// How many tasks are sent at first after `busy`, and after a resume.
const WINDOW_AFTER_BUSY: u64 = 1;
const WINDOW_AFTER_RESUME: u64 = 32;

#[derive(Debug)]
pub(crate) struct Sending {
    pub next: Seq,
    /// How far beyond the last answered task it may send.
    window: u64,
    /// Answers since the window last grew, once this connection has had `busy`. From then on it grows by one for each
    /// windowful, and not for each answer, or a crowd's backlog would overload the cluster again. See journal/210.
    answers_since_growth: Option<u64>,
    pub paused_until: Option<Duration>,
    /// Pauses since the last answer.
    pauses: u32,
    /// Since when the node has owed an answer and given none. `busy` is none: a node that cannot reach the
    /// session's cell says it for ever.
    pub owed_since: Option<Duration>,
    pub has_sent_logout: bool,
}

impl Sending {
    /// It starts just after `ack`. Tasks that have finished must be sent again too, to fetch their answers.
    pub fn new(ack: Seq, resumed: bool) -> Sending {
        Sending {
            next: ack + 1,
            window: if resumed { WINDOW_AFTER_RESUME } else { MAX_UNACKNOWLEDGED },
            answers_since_growth: None,
            paused_until: None,
            pauses: 0,
            owed_since: None,
            has_sent_logout: false,
        }
    }

    /// The task to send now, if one up to `last` may go.
    pub fn take_next(&mut self, now: Duration, ack: Seq, last: Seq) -> Option<Seq> {
        self.paused_until.take_if(|until| now >= *until);
        let seq = self.next.max(ack + 1);
        if self.paused_until.is_some() || seq > last.min(ack + self.window) {
            return None;
        }
        self.next = seq + 1;
        self.owed_since.get_or_insert(now);
        Some(seq)
    }

    pub fn handle_answer(&mut self, now: Duration, is_more_owed: bool) {
        self.answers_since_growth = self.answers_since_growth.map(|answers| (answers + 1) % self.window);
        if self.answers_since_growth.is_none_or(|answers| answers == 0) {
            self.window = MAX_UNACKNOWLEDGED.min(self.window + 1);
        }
        self.pauses = 0;
        self.owed_since = is_more_owed.then_some(now);
    }

    /// Goes back to `seq`, after a pause.
    pub fn handle_busy(&mut self, now: Duration, seq: Seq, retry_after: Duration, rng: &mut impl Rng) {
        (self.next, self.window, self.answers_since_growth) = (seq, WINDOW_AFTER_BUSY, Some(0));
        if self.paused_until.is_none() {
            // A node that asks for a long pause has done the backing off already.
            let backed_off = retry_after.min(Duration::from_millis(50)) * (1 << self.pauses.min(3));
            let pause = retry_after.min(Duration::from_secs(60)).max(backed_off);
            self.paused_until = Some(now + pause.mul_f64(rng.random_range(1.0..1.5)));
            self.pauses = self.pauses.saturating_add(1);
        }
    }
}
