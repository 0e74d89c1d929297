//! Jobs that come from other cells, behind their loans.

use std::time::Duration;

use smallvec::SmallVec;
use unzoned_api::Key;

use crate::leader::route::job::Job;
use crate::leader::scheduler::Dispatch;
use crate::observe::diary::Story;
use crate::state::books::Loans;
use crate::wire::mail::{Cargo, Hint, Visit};
use crate::wire::path::Step;
use crate::{CellId, Event};

/// Once the replica has been at work for this long, a visitor waits for a slice of time like any job.
const RUNS_AT_ONCE_FOR: Duration = Duration::from_millis(25);

impl Dispatch<'_> {
    /// Its loans are on the books.
    pub fn handle_visit(&mut self, from: CellId, visit: Visit) {
        let job = self.welcome(from, visit);
        self.jobs.visitors.extend(job);
    }

    /// Takes a visitor's one letter, and runs it at once if it can. A letter that is sent again comes without its visitor.
    pub fn host(&mut self, from: CellId, loans: Loans, cargo: Vec<Cargo>, visit: Option<Box<Visit>>) {
        self.cx.counters.add(Event::LoansWithoutValue, loans.keys.len().saturating_sub(cargo.len()) as u64);
        self.objects.begin_hosting(from, loans, cargo);
        if let Some(job) = visit.and_then(|visit| self.welcome(from, *visit)) {
            let has_time = self.cx.stopwatch.at_work_for() < RUNS_AT_ONCE_FOR;
            self.cx.stopwatch.start();
            match has_time && !self.objects.draft.is_too_far_ahead() && self.is_ready(&job) {
                true => self.attempt(job),
                false => self.jobs.visitors.push_back(job),
            }
        }
        self.end_hosting(false);
    }

    /// Enters a visitor's letter in the books, if that is still to be done. Nothing may wait or travel before.
    #[inline]
    pub fn end_hosting(&mut self, is_done: bool) {
        let Some(brought) = self.objects.hosted() else { return };
        let mut stay = SmallVec::<[Key; 4]>::from(brought);
        stay.retain(|key| self.objects.borrowed(key).is_some() && !(is_done && self.tending().is_spent(key)));
        self.cx.counters.add(Event::VisitsServedAtOnce, is_done.into());
        self.objects.end_hosting(&stay);
        for key in stay {
            self.jobs.waiting.wake_all(self.cx.now.time, &key);
            self.broker.handle_letter(key);
        }
    }

    fn welcome(&mut self, from: CellId, visit: Visit) -> Option<Box<Job>> {
        let Visit {
            errand,
            born_us,
            needs,
            travels,
            minted,
            retries,
            mut path,
            drawn_by: (key, believed),
            ..
        } = visit;
        let story = Story::of_visitor(retries, travels, &key);
        if let Some(location) =
            self.placement.locations.correction(self.cx.now.time, self.objects, &key, believed)
        {
            self.peers.hint(from, Hint::Location { key, location });
        }
        let errand = self.merge(errand)?;
        // Work has gone into this job already, so it is refused later than a new one would be.
        if !self.jobs.has_room(self.cx) {
            self.refuse(&errand);
            return None;
        }
        path.enter(self.cx.now.time, Step::Queued);
        let mut job = Box::new(Job { needs, path, ..self.job(errand, born_us) });
        (job.turn.travels, job.turn.waited, job.turn.story, job.turn.luck.minted) =
            (travels, true, story, minted);
        Some(job)
    }
}
