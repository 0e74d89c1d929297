//! Asks to begin or renew a watch wait apart, oldest first, and get at most half of the thread.
//!
//! Renewals never end, and a game's rule may be slow. In the players' queue they could fill the cell for good, and a full cell
//! would refuse them in no order. An ask keeps its age when it is refused and sent again, so none starves.

use std::collections::BTreeMap;
use std::time::Duration;

use super::BURST_DELAY;
use crate::Time;
use crate::leader::route::job::Job;
use crate::leader::scheduler::Dispatch;
use crate::request::Connection;
use crate::wire::errand::Errand;

const MAX_ASKS: usize = 4096;

#[derive(Default)]
pub(crate) struct Rulings {
    /// By age, connection and ticket.
    queue: BTreeMap<(u64, Connection, u32), Box<Job>>,
    /// The last ones have been paid for by then.
    next_at: Time,
}

impl Rulings {
    pub fn next_at(&self) -> Option<Time> {
        (!self.queue.is_empty()).then_some(self.next_at)
    }
}

impl Dispatch<'_> {
    /// Hands any other job back.
    #[inline]
    pub fn queue_if_watch(&mut self, job: Box<Job>) -> Option<Box<Job>> {
        let (Errand::Request(ask), true) = (&job.errand, job.errand.is_watch()) else { return Some(job) };
        let queue = &mut self.jobs.rulings.queue;
        let place = (ask.born_us, ask.connection, ask.ticket);
        if queue.contains_key(&place) {
            // The first copy keeps its place. Without a word, its gateway would take this cell for dead, and ask another.
            self.refuse(&job.errand);
            return None;
        }
        queue.insert(place, job);
        if let Some((_, youngest)) = (queue.len() > MAX_ASKS).then(|| queue.pop_last()).flatten() {
            self.refuse(&youngest.errand);
        }
        None
    }

    pub fn give_rulings(&mut self) {
        if self.jobs.next_ruling(self.cx, &self.objects.draft).is_none_or(|at| self.cx.now.time < at) {
            return;
        }
        self.finish_boarding();
        let began = (self.cx.work_clock)();
        self.for_a_while(Duration::ZERO, |this| {
            let has_place = !this.jobs.is_out_of_room(this.cx, &this.objects.draft);
            let (_, job) = has_place.then(|| this.jobs.rulings.queue.pop_first())??;
            this.start(job);
            // Or the stopwatch would not see what the rules take.
            this.finish_boarding();
            Some(1)
        });
        self.jobs.rulings.next_at = self.cx.fresh_time() + ((self.cx.work_clock)() - began);
    }

    pub fn refuse_stale_watches(&mut self) {
        let now = self.cx.now.time;
        let stale = self.jobs.rulings.queue.extract_if(.., |_, job| now - job.turn.since > BURST_DELAY);
        Vec::from_iter(stale).into_iter().for_each(|(_, job)| self.refuse(&job.errand));
    }
}
