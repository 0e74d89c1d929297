//! The steps of an outside call run in the call's own cell.
//!
//! A node claims a call, and reports on it, through sessions that may be in any cell. If such a cell borrowed the call, or
//! came to hold its timer, the call would wait whenever that cell is down. So the step travels, as does any other task that
//! needs one call, such as a step of its caller's erasure.

use unzoned_api::Key;
use unzoned_api::outside::calls::KIND;

use super::job::Job;
use super::travel::travel;
use crate::Event;
use crate::leader::placement::Sighting;
use crate::leader::scheduler::Dispatch;
use crate::wire::errand::Need;
use crate::wire::mail::{Unnumbered, Visit};

/// A guess, the call's home, and its owner, which may have changed meanwhile.
const MAX_TRAVELS: u8 = 4;

impl Job {
    /// The place among its needs of the call whose step it is. That is the only one which it needs, and has not made itself.
    pub fn call(&self) -> Option<usize> {
        let is_call = |need: &Need| {
            need.sure && need.key.is_of_kind(KIND) && !self.turn.luck.minted.contains(&need.key)
        };
        let first = self.needs.iter().position(is_call)?;
        (!self.needs[first + 1..].iter().any(is_call)).then_some(first)
    }
}

impl Dispatch<'_> {
    /// The call is another cell's. Whoever has sent a step that cannot go there sends it again.
    pub(super) fn send_to_call(&mut self, call: Key, mut job: Box<Job>, sightings: &[Sighting]) {
        let (now, travels) = (self.cx.now.time, job.turn.travels);
        let host = self.placement.reach(now, self.objects, self.peers).whom_to_ask(&call, travels == 0);
        let Some(to) = host.filter(|&to| travels < MAX_TRAVELS && self.objects.draft.may_send(to)) else {
            job.turn.story.note_wait(&call);
            return self.give_up(job);
        };
        if self.peers.is_awake(now, to) && self.peers.may_lend_to(now, &self.objects.draft, to) {
            return travel(&mut self.tending(), *job, sightings, to, (call, 1.0));
        }
        // That cell may be down, so the step goes without its session, which serves other calls too.
        self.cx.counters.count(Event::TasksTravelled);
        self.peers.doubt(now, to);
        let Job { errand, age, needs, turn, path, .. } = *job;
        let visit = Visit {
            errand,
            born_us: age.born_us,
            needs,
            travels: travels + 1,
            minted: Vec::new(),
            path,
            retries: turn.story.retries,
            drawn_by: (call, 1.0),
            loans: None,
        };
        self.objects.draft.send(to, Unnumbered::Visit(Box::new(visit)));
    }
}
