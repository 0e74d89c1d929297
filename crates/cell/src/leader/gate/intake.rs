//! Takes work on, or refuses it.

use crate::leader::route::job::Job;
use crate::leader::scheduler::Dispatch;
use crate::leader::scheduler::Scheduler;
use crate::request::{Request, Requests, Work};
use crate::wire::errand::Errand;
use crate::wire::mail::Forward;
use crate::{Event, Time};

/// How many alarms ring before the players get a turn.
const ALARMS_AT_A_TIME: usize = 16;

impl Dispatch<'_> {
    /// Takes on a gateway's requests, but for its orders for watches.
    pub fn handle_requests(&mut self, requests: Requests) {
        if !self.jobs.is_congested(self.cx, &self.objects.draft) {
            let others = self.sort_into_crowds(requests);
            return self.jobs.arrivals.push(self.cx.now.time, others);
        }
        // Once one is refused, so is the rest. To ask again for each would cost half as much as to run it.
        let mut is_full = false;
        for request in requests.owned().filter(Request::is_job) {
            let (born_us, has_tasks) = (request.born_us, matches!(request.work, Work::Tasks { .. }));
            let errand = Errand::Request(request);
            is_full = is_full || has_tasks && self.jobs.refuses(self.cx, &self.objects.draft);
            if !(is_full && has_tasks) {
                self.admit(Forward { born_us, errand, forwards: 0 });
            } else if let Some(errand) = self.merge(errand) {
                self.turn_away(&errand);
            }
        }
    }

    /// Returns the requests that belong in none.
    pub fn sort_into_crowds(&mut self, requests: Requests) -> Requests {
        let Scheduler { crowds, runner, .. } = self.jobs;
        crowds.sort(self.cx.now.time, requests, &mut runner.hot_spots, &*runner.logic)
    }

    /// Whether what is left of a request has gone back to its crowd.
    pub fn rejoins_crowd(&mut self, errand: &Errand) -> bool {
        let (Errand::Request(request), true) = (errand, self.jobs.crowds.is_sorting()) else { return false };
        let mut requests = Requests::new(request.connection.gateway);
        requests.push(request);
        self.sort_into_crowds(requests).size() == 0
    }

    pub fn refuse_the_stale(&mut self) {
        let (now, chore) = (self.cx.now.time, self.cx.stopwatch.started());
        loop {
            let jobs = &mut *self.jobs;
            let stale = if jobs.fresh.front().is_some_and(|job| jobs.is_stale(now, job, job.turn.since)) {
                jobs.fresh.pop_front().expect("it was just seen").errand
            } else if jobs.arrivals.since().is_some_and(|since| jobs.is_too_late(now, since))
                && let Some((_, request)) = jobs.arrivals.pop()
            {
                Errand::Request(request)
            } else if let Some(request) = jobs.crowds.pop_stale(now) {
                self.cx.counters.count(Event::CrowdsRefused);
                Errand::Request(request)
            } else {
                break;
            };
            self.refuse(&stale);
            if chore.is_up_for_chore() {
                break;
            }
        }
    }

    pub fn attend_to_crowds(&mut self) {
        let now = self.cx.now.time;
        let Scheduler { crowds, arrivals, arrivals_due, runner, .. } = self.jobs;
        let has_turn = crowds.attend(self.cx, arrivals, &mut runner.hot_spots, &*runner.logic);
        self.cx.counters.add(Event::CrowdTurns, has_turn.into());
        // There is work enough for a batch without waiting for the period.
        if has_turn || !crowds.is_empty() {
            *arrivals_due = now.max(*arrivals_due);
        }
    }

    /// Takes on an errand that starts here, or one that is looking for its anchor.
    pub fn admit(&mut self, Forward { errand, born_us, forwards }: Forward) {
        let Some(errand) = self.merge(errand) else { return };
        let job = Box::new(Job { forwards, ..self.job(errand, born_us) });
        let Some(job) = self.queue_if_watch(job) else { return };
        match self.jobs.refuses(self.cx, &self.objects.draft) {
            true => self.turn_away(&job.errand),
            false => self.jobs.fresh.push_back(job),
        }
    }

    /// Refuses an errand for want of a place.
    fn turn_away(&mut self, errand: &Errand) {
        self.placement.handle_refusal();
        self.refuse(errand);
    }

    /// Takes on work of the cell's own.
    pub fn enqueue(&mut self, errand: Errand, born_us: u64) {
        if let Some(errand) = self.merge(errand) {
            self.jobs.fresh.push_back(Box::new(self.job(errand, born_us)));
        }
    }

    /// Starts the alarms that are due. Under overload they go on at a trickle, whenever the leader `insists`.
    pub fn ring(&mut self, insists: bool) {
        for _ in 0..ALARMS_AT_A_TIME {
            let (cx, draft) = (&*self.cx, &self.objects.draft);
            if !self.jobs.has_room(cx) || !insists && !self.jobs.has_time_to_spare(cx, draft) {
                break;
            }
            let due = self.jobs.ringer.poll(cx.now, draft);
            let is_early = due.is_none();
            let Some(alarm) = due.or_else(|| self.jobs.ringer.poll_early()) else { break };
            let (born_us, set_by) = (alarm.due_ms.saturating_mul(1000), draft.here());
            self.enqueue(Errand::Alarm { alarm, set_by, is_early }, born_us);
        }
    }

    /// `None` if it is here already, waits apart, or has been refused.
    #[inline]
    pub fn job_of_arrival(&mut self, since: Time, request: Request) -> Option<Box<Job>> {
        let born_us = request.born_us;
        let errand = self.merge(Errand::Request(request))?;
        let job = self.queue_if_watch(Box::new(Job::new(since, errand, self.age(born_us))))?;
        if self.jobs.active() > self.cx.config.max_waiting {
            self.turn_away(&job.errand);
            return None;
        }
        Some(job)
    }

    /// If a copy of this errand is waiting already, the newer of the two takes its place. Otherwise the errand
    /// is handed back.
    pub fn merge(&mut self, errand: Errand) -> Option<Errand> {
        let Some(waiting) = self.jobs.waiting.copy_of(&errand) else { return Some(errand) };
        if let (Errand::Request(kept), Errand::Request(mut dropped)) = (waiting, errand)
            && kept.ticket != dropped.ticket
        {
            if dropped.ticket.wrapping_sub(kept.ticket).cast_signed() > 0 {
                std::mem::swap(kept, &mut dropped);
            }
            // A gateway passes on `busy` only once every copy has been refused, so none may vanish unanswered.
            if matches!(dropped.work, Work::Tasks { .. }) {
                self.peers.refuse(&dropped);
            }
        }
        None
    }

    /// An alarm needs no answer: it will ring again.
    pub fn refuse(&mut self, errand: &Errand) {
        if let Errand::Request(request) = errand {
            self.cx.counters.count(Event::RequestsRefused);
            self.peers.refuse(request);
        }
    }
}
