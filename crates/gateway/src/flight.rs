//! A connection's work in flight: the requests that carry it, and when to send it again.
//!
//! A request has either all that is unanswered, or only new tasks, which it takes *early* to the cell. No task is
//! answered with `busy` until no request can run it.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use unzoned_wire::request::Seq;
use unzoned_wire::{CellId, Time};

/// A request this old may have travelled to any cell, so any change of leader may have dropped it.
pub(crate) const TRAVEL_TIME: Duration = Duration::from_millis(20);

/// A task that its draw has bound is sent again for as long as it waits. Beyond this many copies, those that tell nothing are forgotten.
const MANY_COPIES: usize = 32;

pub(crate) struct Flight {
    pub born_us: u64,
    /// When it began, or a task of it last finished or was said to be getting on.
    pub progressed_at: Time,
    pub resend_at: Time,
    /// Since the last progress.
    pub timeouts: u32,
    /// The next copy is due for a known reason, not for silence.
    pub is_hurried: bool,
    /// Another cell has a new leader, so a copy is due then, unless the request gets on first.
    pub suspect_at: Option<Time>,
    /// `None` once it has been timed, or delayed by something other than load.
    timed_from: Option<Time>,
    /// How many of the copies may still have the next task.
    live_copies: u8,
    copies: SmallVec<[Sent; 1]>,
}

/// One copy of the request.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub cell: CellId,
    pub at: Time,
    ticket: u32,
    /// The numbers of its tasks.
    first: Seq,
    end: Seq,
    refused_from: Option<Seq>,
    pub is_early: bool,
}

impl Sent {
    /// It runs no task from this one on.
    fn runs_below(&self) -> Seq {
        self.refused_from.map_or(self.end, |from| if from <= self.first { 0 } else { from })
    }
}

impl Flight {
    /// Its first copy is due at once.
    pub fn new(now: Time, born_us: u64) -> Flight {
        let copies = SmallVec::new();
        Flight {
            born_us,
            progressed_at: now,
            resend_at: now,
            timeouts: 0,
            is_hurried: true,
            suspect_at: None,
            timed_from: Some(now),
            live_copies: 0,
            copies,
        }
    }

    pub fn last(&self) -> Option<Sent> {
        self.copies.last().copied()
    }

    pub fn was_refused(&self) -> bool {
        self.copies.iter().any(|copy| copy.refused_from.is_some())
    }

    /// `None` if the ticket is an earlier request's.
    pub fn copy(&self, ticket: u32) -> Option<Sent> {
        self.copies.iter().find(|copy| copy.ticket == ticket).copied()
    }

    pub fn sent(&mut self, now: Time, ticket: u32, cell: CellId, tasks: Range<Seq>, resend_after: Duration) {
        self.push(now, ticket, cell, tasks, false);
        self.resend_at = now + resend_after * (1 << self.timeouts.min(2));
        (self.is_hurried, self.suspect_at) = (false, None);
        self.live_copies = self.live_copies.saturating_add(1);
    }

    /// Only while all goes well.
    pub fn may_send_early(&self) -> bool {
        self.timeouts == 0 && !self.is_hurried
    }

    pub fn sent_early(&mut self, now: Time, ticket: u32, cell: CellId, tasks: Range<Seq>) {
        self.push(now, ticket, cell, tasks, true);
    }

    fn push(
        &mut self,
        at: Time,
        ticket: u32,
        cell: CellId,
        Range { start: first, end }: Range<Seq>,
        is_early: bool,
    ) {
        self.copies.push(Sent { cell, at, ticket, first, end, refused_from: None, is_early });
    }

    /// All tasks before this one have been answered. If a request was sent early for it, that is the one to time.
    pub fn go_on_from(&mut self, seq: Seq, born_us: u64) {
        self.copies.retain(|copy| copy.end > seq);
        if self.copies.first().is_some_and(|copy| copy.is_early && copy.first == seq) {
            (self.born_us, self.timed_from) = (born_us, self.copies.first().map(|copy| copy.at));
        }
    }

    pub fn hurry(&mut self, at: Time) {
        (self.resend_at, self.is_hurried, self.timed_from) = (at, true, None);
    }

    /// The cell that it went to has a new leader, and no copy.
    pub fn note_dropped(&mut self) {
        self.live_copies = 0;
    }

    /// If a task has travelled, a second copy waits for its session where the first has left.
    pub fn has_spare_copy(&self) -> bool {
        self.live_copies > 1
    }

    /// A task finished. For the first, returns how long it took.
    pub fn progressed(&mut self, now: Time, resend_after: Duration) -> Option<Duration> {
        let latency = self.timed_from.take().map(|from| now - from);
        (self.progressed_at, self.timeouts, self.suspect_at) = (now, 0, None);
        self.live_copies = 1;
        if !self.is_hurried {
            self.resend_at = now + resend_after;
        }
        latency
    }

    /// One request runs nothing from `seq` on. Returns the task from which that is true of them all, and whether
    /// that is as much as this one has refused.
    pub fn refused(&mut self, ticket: u32, seq: Seq) -> Option<(Seq, bool)> {
        let copy = self.copies.iter_mut().find(|copy| copy.ticket == ticket)?;
        copy.refused_from = copy.refused_from.max(Some(seq));
        let below = copy.runs_below();
        if self.copies.len() > MANY_COPIES {
            self.copies
                .retain(|it| it.ticket == ticket || it.refused_from.is_none() || it.runs_below() > below);
        }
        let from = self.copies.iter().map(Sent::runs_below).max()?;
        Some((from, self.copies.iter().all(|copy| copy.refused_from.is_some() || copy.end <= seq)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_that_one_refusal_has_spared_is_never_refused_and_its_copies_do_not_pile_up() {
        let mut flight = Flight::new(Time(0), 0);
        for ticket in 1..1000 {
            flight.sent(Time(0), ticket, CellId(0), 5..7, Duration::ZERO);
            let refused_from = if ticket == 1 { 6 } else { 5 };
            assert_eq!(flight.refused(ticket, refused_from), Some((6, true)));
        }
        assert!(flight.copies.len() <= MANY_COPIES + 1);
    }
}
