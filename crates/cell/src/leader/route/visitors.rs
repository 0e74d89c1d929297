//! Jobs that come from other cells, behind their loans.

use crate::CellId;
use crate::leader::gate::asks::Ask;
use crate::leader::objects::Luggage;
use crate::leader::route::job::Job;
use crate::leader::scheduler::Dispatch;
use crate::observe::diary::Story;
use crate::wire::errand::Need;
use crate::wire::mail::{Hint, Visit};
use crate::wire::path::Step;

/// It pins nothing while it waits for the thread. Most run once, and their luggage goes straight back.
pub(crate) struct Visitor {
    job: Box<Job>,
    luggage: Option<Luggage>,
}

impl Dispatch<'_> {
    /// Its loans are on the books.
    pub fn handle_visit(&mut self, from: CellId, visit: Visit, luggage: Option<Luggage>) {
        match self.welcome(from, visit) {
            Some(job) => self.queue_ask(from, Ask::Visitor(Visitor { job, luggage })),
            None => self.broker.luggage.extend(luggage),
        }
    }

    /// It must have run, or have pinned what it needs, before the broker's next turn.
    pub fn receive(&mut self, Visitor { mut job, mut luggage }: Visitor) {
        let (waiting, objects) = (&self.jobs.waiting, &*self.objects);
        let is_ready = job.needs.iter().all(|Need { key, access, .. }| {
            (luggage.as_ref().is_some_and(|it| it.has(key)) || objects.get(key, *access).is_some())
                && !waiting.is_reserved(key, *access, job.age)
        });
        job.turn.is_routine &= is_ready;
        luggage.iter_mut().for_each(|it| it.is_used_once = job.turn.is_routine);
        self.broker.luggage.extend(luggage);
        if is_ready { self.attempt(job) } else { self.review(job) }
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
        // The diary counts every retry, and a loan that several tasks use may be worth keeping.
        let is_routine = retries == 0 && errand.has_one_task() && self.placement.samples_visitors(&key);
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
        job.turn.is_routine = is_routine;
        Some(job)
    }
}
