//! Mail that the leader has had no time for yet. It is as if the network had delayed it.
//!
//! Visitors run as their letters are taken. A backlog of them is worked off in slices, so that the cell goes on committing.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::wire::mail::{Mail, Parcel, Unnumbered};

/// Mail is read as it comes until the replica has been at work for this long.
pub(crate) const READS_MAIL_FOR: Duration = Duration::from_millis(2);
/// A queue is standing once mail has been this late for this long.
const LATE: Duration = Duration::from_millis(50);
/// Mail beyond this is lost.
const MAX_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(crate) struct Unread {
    /// Each with when it came, and its size.
    queue: VecDeque<(Time, usize, Mail)>,
    bytes: usize,
    /// Since when every turn has left mail that was late.
    late_since: Option<Time>,
}

impl Unread {
    pub fn push(&mut self, now: Time, mail: Mail) {
        let contents =
            mail.parcels.iter().map(Parcel::size).chain(mail.unnumbered.iter().map(Unnumbered::size));
        let bytes = size_of::<Mail>() + contents.sum::<usize>();
        if self.bytes < MAX_BYTES {
            self.bytes += bytes;
            self.queue.push_back((now, bytes, mail));
        }
    }

    pub fn pop(&mut self) -> Option<Mail> {
        let (_, bytes, mail) = self.queue.pop_front()?;
        self.bytes -= bytes;
        Some(mail)
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// How long mail waits, with its time in the driver's queue. Call it when a turn has read what it can.
    ///
    /// It is zero unless a queue is standing. A cell whose turns are merely long would gain nothing by getting less mail.
    pub fn lag(&mut self, now: Time, inbox_delay: Duration) -> Duration {
        let delay = if self.is_empty() { Duration::ZERO } else { inbox_delay + self.delay(now) };
        self.late_since = (delay >= LATE).then(|| self.late_since.unwrap_or(now));
        if self.late_since.is_some_and(|since| now - since >= LATE) { delay } else { Duration::ZERO }
    }

    /// How long the next has waited.
    pub fn delay(&self, now: Time) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |&(since, ..)| now - since)
    }
}
