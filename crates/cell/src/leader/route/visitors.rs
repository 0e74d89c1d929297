//! Jobs that come from other cells, behind their loans.

use std::time::Duration;

use smallvec::SmallVec;
use unzoned_api::Key;

use crate::leader::route::job::Job;
use crate::leader::run::Work;
use crate::leader::run::outcome::Outcome;
use crate::leader::scheduler::Dispatch;
use crate::observe::diary::Story;
use crate::state::books::Loans;
use crate::wire::mail::{Cargo, Hint, Visit};
use crate::wire::path::Step;
use crate::{CellId, Event};

/// Once the replica has been at work for this long, a visitor waits for a slice of time like any job.
const RUNS_AT_ONCE_FOR: Duration = Duration::from_millis(25);

/// A letter that is being taken, with its visitor if that can run at once.
pub(crate) struct Guest(Option<Box<Job>>);

impl Dispatch<'_> {
    /// Its loans are on the books.
    pub fn handle_visit(&mut self, from: CellId, visit: Visit) {
        let job = self.welcome(from, visit);
        self.jobs.visitors.extend(job);
    }

    /// Begins to take a visitor's one letter. [`Dispatch::serve`] must follow, before any other kind of letter.
    /// A letter that is sent again comes without its visitor.
    pub fn host(
        &mut self,
        from: CellId,
        loans: Loans,
        cargo: Vec<Cargo>,
        visit: Option<Box<Visit>>,
    ) -> Guest {
        self.cx.counters.add(Event::LoansWithoutValue, loans.keys.len().saturating_sub(cargo.len()) as u64);
        self.objects.begin_hosting(from, loans, cargo);
        let Some(job) = visit.and_then(|visit| self.welcome(from, *visit)) else { return Guest(None) };
        let has_time = self.cx.stopwatch.at_work_for() < RUNS_AT_ONCE_FOR;
        if has_time && !self.objects.draft.is_too_far_ahead() && self.is_ready(&job) {
            return Guest(self.clear_to_run(job));
        }
        self.jobs.visitors.push_back(job);
        Guest(None)
    }

    /// Runs the visitors in one batch, and enters their letters in the books. Nothing may wait or travel in between.
    pub fn serve(&mut self, guests: &mut Vec<Guest>) {
        let work = SmallVec::<[_; 4]>::from_iter(guests.iter().flat_map(|it| it.0.as_deref()).map(Work::Job));
        let mut outcomes = SmallVec::new().into_iter();
        if !work.is_empty() {
            self.cx.stopwatch.start();
            outcomes = self.run_now(&work).into_iter();
        }
        drop(work);
        let mut unfinished = Vec::new();
        for Guest(job) in guests.drain(..) {
            let run = job.map(|job| (job, outcomes.next().flatten()));
            let is_done = matches!(run, Some((_, Some(Outcome { rest: None, .. }))));
            self.end_hosting(is_done);
            unfinished.extend(run.filter(|_| !is_done));
        }
        for (job, outcome) in unfinished {
            match outcome {
                Some(outcome) => self.conclude(job, outcome),
                None => self.jobs.visitors.push_back(job),
            }
        }
        self.objects.draft.seal_if_full();
    }

    fn end_hosting(&mut self, is_done: bool) {
        let brought = self.objects.hosted().expect("each guest has a letter");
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
