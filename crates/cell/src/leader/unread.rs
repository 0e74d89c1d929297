//! Mail that the leader has had no time for yet. It is as if the network had delayed it.
//!
//! Visitors run as their letters are taken. A backlog of them is worked off in slices, so that the cell goes on committing.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::wire::mail::{Mail, Parcel, Unnumbered};

/// Mail is read as it comes until the replica has been at work for this long.
pub(super) const READS_MAIL_FOR: Duration = Duration::from_millis(2);
/// Mail beyond this is lost.
const MAX_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(super) struct Unread {
    /// Each with when it came, and its size.
    queue: VecDeque<(Time, usize, Mail)>,
    bytes: usize,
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

    /// How long the next has waited.
    pub fn delay(&self, now: Time) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |&(since, ..)| now - since)
    }
}
