//! The ways between batches and jobs. A handler costs the leader's thread several times what it costs a lane.
//!
//! ```text
//!   a lane finds an object missing ──> the job waits, with no attempt of its own ──> it has all ──> a lane of the next batch
//! ```
//!
//! A job stays parked, with its pins, while a lane has its request. If that fails, the job makes its attempt after all.

use unzoned_api::host::{Call, Origin};

use super::trial::Lack;
use crate::leader::route::job::{Job, Phase, Remote};
use crate::leader::route::waiting::JobId;
use crate::leader::run::runner;
use crate::leader::scheduler::Dispatch;
use crate::request::{Identity, Request, Work};
use crate::wire::errand::Errand;
use crate::{Event, Time};

impl Dispatch<'_> {
    /// Whether a job that has been woken is left to the next batch. That is tried before the leader rests.
    pub fn boards(&mut self, id: JobId) -> bool {
        let job = self.jobs.waiting.job(id).expect("it has just been woken");
        let boards = self.jobs.parallel.is_worth_waiting_for(self.cx, self.placement.tasks_per_s())
            && !job.turn.has_boarded
            && job.turn.travels == 0
            && matches!(
                (job.turn.phase, &job.turn.remote),
                (Phase::Gathering { .. } | Phase::Behind, Remote::Untried(_))
            )
            && job.errand.next_task().is_some_and(|task| task.id.is_none())
            && self.is_ready(job);
        if boards {
            self.jobs.parallel.boarding.push(id);
            self.jobs.waiting.note_boarded(id);
        }
        boards
    }

    /// There is too little for a batch.
    pub(super) fn call_off_boarding(&mut self) {
        let jobs = &mut *self.jobs;
        jobs.parallel.boarding.drain(..).for_each(|id| jobs.waiting.wake(self.cx.now.time, id));
    }

    /// A lane has finished so many of the job's tasks.
    pub(super) fn end_job(&mut self, id: JobId, done: usize) {
        let now = self.cx.now.time;
        if done == 0 {
            return self.jobs.waiting.wake(now, id);
        }
        let Job { mut errand, age, turn, .. } = *self.unpark(id);
        self.cx.counters.add(Event::TasksWaited, turn.waited.into());
        if let Errand::Request(Request { work: Work::Tasks { tasks, .. }, .. }) = &mut errand
            && tasks.len() > done
        {
            tasks.drain(..done);
            self.jobs.fresh.push_back(Box::new(Job::new(now, errand, age)));
        }
    }

    /// A lane has found what the request's first task lacks.
    pub(super) fn begin_job(&mut self, since: Time, request: Request, Lack { mut needs, caller }: Lack) {
        let Some(mut job) = self.job_of_arrival(since, request) else { return };
        let (now, task) = (self.cx.now, job.errand.next_task().expect("a lane has tried it"));
        let (name, args, now_ms) = (&*task.name, &*task.args, now.wall_ms());
        // No handler runs, so no number is drawn.
        let call = Call { name, args, caller: &caller, origin: Origin::Player, now_ms, seed: 0 };
        self.cx.counters.count(Event::AttemptsAbandoned);
        self.placement.prefetch.learn(name, &needs, false);
        runner::guess_the_rest(self.placement, &*self.jobs.runner.logic, &call, &mut needs);
        job.turn.start(now.time, task.seq);
        job.turn.remote = Remote::Untried(Some(Identity { account: caller, operator: false }));
        job.revise_needs(self.cx.fresh_time(), needs);
        self.wait(job);
    }
}
