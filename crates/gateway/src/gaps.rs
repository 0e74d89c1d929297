//! The gaps that take a listener's cursor over what it cannot be sent, and what each says was missed.

use std::ops::Range;

use smol_str::SmolStr;
use unzoned_api::channels::{Missed, Notice, Window};
use unzoned_protocol::{Delivery, Trail};

use crate::{History, InboxView};

/// An inbox or a channel, as one listener follows it.
pub(crate) struct Source<'a, T> {
    pub channel: Option<&'a SmolStr>,
    pub log: &'a Window<T>,
    /// The listener is owed what follows its start, up to and including its end.
    pub stay: Range<u64>,
    pub history: &'a History,
    pub trail: &'a [(u64, u64)],
}

/// An unknown count is never 0, so that a client which knows nothing of `unsure` still learns of it.
pub(crate) fn gap(channel: Option<SmolStr>, number: u64, missed: Missed) -> Delivery {
    match missed {
        Missed::Exactly(missed) => Delivery::Gap { channel, number, missed, unsure: false },
        Missed::Unsure(counted) => Delivery::Gap { channel, number, missed: counted.max(1), unsure: true },
    }
}

impl<'a> Source<'a, Notice> {
    pub fn inbox(inbox: &'a InboxView, history: &'a History, trail: &'a Trail) -> Self {
        Source { channel: None, log: &inbox.log, stay: 0..u64::MAX, history, trail: &trail.inbox }
    }
}

impl<T> Source<'_, T> {
    /// A skip is crossed only on the way to something. Until then the cursor stays where it is, and so keeps its meaning if
    /// this world is given up for another backup.
    pub fn gap(&self, cursor: u64) -> Option<Delivery> {
        let (log, until) = (self.log, self.stay.end);
        let is_last = log.past_gap(cursor) == log.last() && log.last() < until;
        let number =
            if is_last && cursor >= log.forgotten() { cursor } else { log.past_gap(cursor).min(until) };
        (cursor < number).then(|| self.gap_to(cursor, number))
    }

    /// Takes a cursor that has been in another history to its place in this one, but not out of its stay.
    pub fn gap_if_foreign(&self, cursor: u64) -> Option<Delivery> {
        let number = self.log.rewind(cursor, self.trail, &self.history.lineage)?;
        let number = number.min(self.stay.end.max(cursor)).max(self.stay.start);
        // A cursor that returns forwards to its place has had all that it passes.
        let missed = if number < cursor { self.missed(cursor, number) } else { Missed::Exactly(0) };
        (number != cursor).then(|| gap(self.channel.cloned(), number, missed))
    }

    pub fn gap_to(&self, cursor: u64, number: u64) -> Delivery {
        gap(self.channel.cloned(), number, self.missed(cursor, number))
    }

    /// Whether the earlier worlds, which are not all known yet, may make the count sure.
    pub fn must_wait(&self, gap: &Delivery) -> bool {
        matches!(gap, Delivery::Gap { unsure: true, .. }) && !self.history.is_whole()
    }

    fn missed(&self, cursor: u64, until: u64) -> Missed {
        self.log.missed(self.stay.start, cursor, until, self.trail, &self.history.lineage)
    }
}
