//! Makes one attempt at a job, and passes on what is left of it.

use super::serving::{Halt, Serving};
use crate::Event;
use crate::leader::route::job::{Job, Phase};
use crate::leader::run::alarms;
use crate::leader::scheduler::Dispatch;
use crate::leader::scheduler::Scheduler;
use crate::wire::errand::Errand;
use crate::wire::path::Step;

impl Dispatch<'_> {
    pub fn attempt(&mut self, mut job: Box<Job>) {
        // It could mint no keys.
        if self.objects.draft.books().slots() == 0 {
            return self.refuse(&job.errand);
        }
        if self.jobs.holds_up_others(self.cx, &job) {
            self.cx.counters.count(Event::CrowdsRefused);
            return self.refuse(&job.errand);
        }
        let Job { errand, age, turn, path, .. } = &mut *job;
        path.enter(self.cx.now.time, Step::Queued);
        let Dispatch {
            cx, objects, peers, placement, jobs: Scheduler { waiting, runner, parallel, .. }, ..
        } = self;
        let count = placement.sampling.next();
        let began = (count > 0).then(|| ((cx.work_clock)(), cx.counters.get(Event::TasksCommitted)));
        let serving = &mut Serving { cx, objects, peers, placement, waiting, runner, age: *age, turn, path };
        let result = match errand {
            Errand::Request(request) => serving.serve(request),
            Errand::Alarm { alarm, is_early: true, .. } => alarms::answer_early(serving, alarm),
            Errand::Alarm { alarm, set_by, .. } => alarms::answer(serving, alarm, *set_by),
            Errand::Begin => alarms::begin(serving).map_err(Halt::Needs),
        };
        // An attempt that lacked an object would not have been made if one cell had them all.
        if let Some((began, committed)) = began
            && !matches!(&result, Err(Halt::Needs(needs)) if !needs.is_empty())
        {
            let (took, committed) =
                ((cx.work_clock)() - began, committed..cx.counters.get(Event::TasksCommitted));
            parallel.sizing.note_time((committed.end - committed.start) as usize, took);
            // With more of them, a cell would run such tasks in parallel.
            let threads =
                if let Errand::Request(_) = job.errand { parallel.threads(cx).div_ceil(2) } else { 1 };
            placement.balance.meter.work.add(f32::from(count) * took.as_secs_f32() / threads as f32);
        }
        self.end_hosting(result.is_ok());
        let (cx, is_behind) = (&mut *self.cx, job.turn.phase == Phase::Behind);
        if let Some(anchor) = job.errand.anchor().filter(|_| !is_behind) {
            self.jobs.waiting.wake_behind(cx.now.time, anchor);
        }
        let result = match (result, &job.errand) {
            (Ok(()), _) => Ok(()),
            (Err(Halt::Needs(needs)), _) => Err(needs),
            (Err(Halt::PutOff), Errand::Alarm { alarm, set_by, .. }) => {
                return self.put_off(alarm.clone(), *set_by);
            }
            (Err(Halt::PutOff), errand) => return self.refuse(errand),
        };
        if is_behind && self.jobs.waiting.behind() >= cx.config.max_waiting {
            self.refuse(&job.errand);
        } else if is_behind {
            cx.counters.count(Event::RequestsBehind);
            job.path.enter(cx.now.time, Step::Behind);
            if let Some(errand) = self.merge(job.errand) {
                self.jobs.waiting.park(Box::new(Job {
                    errand,
                    needs: result.err().unwrap_or_default(),
                    ..*job
                }));
            }
        } else if result.as_ref().is_err_and(Vec::is_empty) {
            // To the back of the queue, or one long request would keep all others waiting.
            job.path.enter(cx.now.time, Step::Queued);
            let job = Job { path: job.path, ..Job::new(cx.now.time, job.errand, job.age) };
            if !self.rejoins_crowd(&job.errand) {
                self.jobs.fresh.push_back(Box::new(job));
            }
        } else if let Err(needs) = result {
            let was_reserving = job.turn.is_reserving();
            // A slow handler would otherwise use up its own patience, and never have two objects at once.
            job.revise_needs(cx.fresh_time(), needs);
            if job.needs.iter().skip(1).any(|need| need.sure && self.jobs.waiting.has_writers(&need.key)) {
                job.turn.note_contention();
            }
            cx.counters.add(Event::TasksReserving, (job.turn.is_reserving() && !was_reserving).into());
            job.turn.note_held(self.held(&job));
            self.wait(job);
        }
    }
}
