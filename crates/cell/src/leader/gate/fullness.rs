//! Whether a cell has room for more work.

use std::time::Duration;

use super::{BURST_DELAY, MAX_ARRIVED_BYTES, MAX_DELAY, SHORT_DELAY, is_stale, max_delay};
use crate::Time;
use crate::leader::Context;
use crate::leader::commit::Draft;
use crate::leader::route::job::Job;
use crate::leader::scheduler::Scheduler;
use crate::wire::errand::Errand;

/// But only after this many slices in a row have run out. Otherwise the queue is cheap and the thread was
/// merely kept waiting, and to refuse a job would cost about as much as to finish it.
const FULL_SLICES: u8 = 4;
/// So few ready jobs are no queue, however long they wait: the cell's handlers are merely slow.
const SHORT_QUEUE: usize = 8;

impl Scheduler {
    /// Whether new work is being refused.
    pub fn is_congested(&self, cx: &Context, draft: &Draft) -> bool {
        self.is_fuller_than(cx, draft, cx.config.max_waiting)
    }

    /// Likewise, but one more place is kept for other work than watches, which could take every one.
    pub fn refuses(&self, cx: &Context, draft: &Draft) -> bool {
        self.is_fuller_than(cx, draft, cx.config.max_waiting + 1)
    }

    pub fn next_ruling(&self, cx: &Context, draft: &Draft) -> Option<Time> {
        self.rulings.next_at().filter(|_| !self.is_out_of_room(cx, draft))
    }

    /// How long another cell's ask waits for the thread, and for the end of its turn.
    pub fn lag(&self, cx: &Context) -> Duration {
        cx.inbox_delay + (cx.fresh_time() - self.asks.since().unwrap_or(cx.now.time))
    }

    /// How long the next job has been waiting for the thread.
    pub fn delay(&self, cx: &Context) -> Duration {
        let ready_since = self
            .fresh
            .front()
            .map(|job| job.turn.since)
            .into_iter()
            .chain(self.waiting.woken_since())
            .chain(self.arrivals.since());
        cx.inbox_delay + (cx.now.time - ready_since.min().unwrap_or(cx.now.time))
    }

    /// Call it at each sweep.
    pub fn note_delay(&mut self, cx: &Context) {
        let is_standing = self.delay(cx) > SHORT_DELAY;
        self.standing_since = is_standing.then(|| self.standing_since.unwrap_or(cx.now.time));
    }

    fn max_delay(&self, now: Time) -> Duration {
        max_delay(now, self.standing_since.unwrap_or(now))
    }

    pub fn is_fuller_than(&self, cx: &Context, draft: &Draft, places: usize) -> bool {
        self.delay(cx) > self.max_delay(cx.now.time) && self.has_queue()
            || self.active() >= places
            || self.arrivals.bytes() >= MAX_ARRIVED_BYTES
            || draft.is_too_far_ahead()
            || cx.is_ahead_of_disk
    }

    /// Whether there is no room for more work, even if the thread has time.
    pub fn is_out_of_room(&self, cx: &Context, draft: &Draft) -> bool {
        self.active() >= cx.config.max_waiting || draft.is_too_far_ahead() || cx.is_ahead_of_disk
    }

    /// Whether the cell can take on work of its own, even if it refuses that of players.
    pub fn has_room(&self, cx: &Context) -> bool {
        self.active() < 2 * cx.config.max_waiting && !cx.is_ahead_of_disk
    }

    /// Whether more work of the cell's own would keep no player waiting.
    pub fn has_time_to_spare(&self, cx: &Context, draft: &Draft) -> bool {
        // Timers that have piled up would otherwise fill the queue, for as long as they last.
        let max_delay =
            if self.ringer.late_ms > BURST_DELAY.as_millis() as u64 { SHORT_DELAY } else { MAX_DELAY };
        (self.delay(cx) <= max_delay || !self.has_queue())
            && self.waiting.aside() < cx.config.max_waiting
            && !self.is_congested(cx, draft)
    }

    pub fn has_queue(&self) -> bool {
        self.fresh.len() + self.waiting.woken() + self.arrivals.count(SHORT_QUEUE) >= SHORT_QUEUE
    }

    pub fn is_stale(&self, now: Time, job: &Job, ready_since: Time) -> bool {
        self.is_too_late(now, ready_since) && matches!(job.errand, Errand::Request(_))
    }

    pub fn is_too_late(&self, now: Time, ready_since: Time) -> bool {
        is_stale(now - ready_since, self.max_delay(now))
            && self.full_slices >= FULL_SLICES
            && self.has_queue()
    }

    pub fn active(&self) -> usize {
        self.fresh.len() + self.asks.visitors() + self.waiting.len() + self.batches.boarders()
            - self.waiting.stalled()
            - self.waiting.behind()
            - self.waiting.aside()
            - self.waiting.own_in_line()
    }
}
