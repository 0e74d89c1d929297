//! A job's way through a cell.
//!
//! ```text
//!   admitted ──> attempt ──> done
//!                 │   ^
//!      misses an  │   │ has all that it needs
//!         object  v   │
//!                waiting ──> travels to a cell with more of its weight
//!                 │   ^
//!   patience ends v   │ the missing objects come
//!                stalled ──> deadline: rejected as `unavailable`, as it is at once if it needs a silent cell
//! ```

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use unzoned_api::Key;
use unzoned_api::host::Access;

use super::attempt::Mint;
use super::broker::Broker;
use super::diary::Story;
use super::heat::HOT;
use super::job::{Age, Errand, Job, Need, Stage};
use super::mail::{Hint, Visit};
use super::requests::Serving;
use super::runner::Runner;
use super::travel::{travel, visit};
use super::turnstile::Turnstile;
use super::waiting::JobId;
use super::{Context, Desk, alarms, reach};
use crate::books::Tenure;
use crate::request::{Request, Work};
use crate::{CellId, Event, Time};

/// How many jobs are looked at before the replica attends to its other duties.
const JOBS_AT_A_TIME: usize = 256;
/// A cell whose next job has been ready for this long admits no more.
const MAX_DELAY: Duration = Duration::from_millis(50);
/// A request that has been ready for this long is refused after all. It came in a burst, before the queue
/// showed. To run it would keep everybody waiting, until their gateways sent everything twice.
const STALE_AFTER: Duration = Duration::from_millis(100);
/// But only after this many slices in a row have run out. Otherwise the queue is cheap and the thread was
/// merely kept waiting, and to refuse a job would cost about as much as to finish it.
const FULL_SLICES: u8 = 4;
/// So few ready jobs are no queue, however long they wait: the cell's handlers are merely slow.
const SHORT_QUEUE: usize = 8;
/// With this much run ahead of the commit, no more jobs are run.
pub(super) const MAX_UNCOMMITTED_BYTES: usize = 16 << 20;
/// As a multiple of [`Config::max_waiting`](crate::Config): how many jobs may wait on silent cells.
const STALLED_SHARE: usize = 4;
const MAX_FORWARDS: u8 = 3;
const MAX_TRAVELS: u8 = 2;
/// A job that may travel no more pulls its objects to it instead, which is the last thing that a hot one needs.
const MAX_TRAVELS_TO_HOT: u8 = 8;

pub(super) struct Scheduler {
    runner: Runner,
    pub broker: Broker,
    /// Admitted and not yet tried, or back for another turn.
    fresh: VecDeque<Box<Job>>,
    /// Have just come, with their loans. Most run at once, and never need to pin them.
    visitors: VecDeque<Box<Job>>,
    turnstile: Turnstile,
    /// How many slices in a row have run out.
    full_slices: u8,
}

impl Scheduler {
    pub fn new(cx: &Context, runner: Runner) -> Scheduler {
        Scheduler {
            runner,
            broker: Broker::default(),
            fresh: VecDeque::new(),
            visitors: VecDeque::new(),
            turnstile: Turnstile::new(&cx.config),
            full_slices: 0,
        }
    }

    pub fn rng(&mut self) -> &mut impl Rng {
        &mut self.runner.rng
    }

    pub fn mint(&mut self) -> &mut Mint {
        &mut self.runner.mint
    }

    /// Whether more work of the cell's own would keep no player waiting.
    pub fn has_time_to_spare(&self, cx: &Context, desk: &Desk) -> bool {
        self.turnstile.len() == 0 && !self.is_congested(cx, desk)
    }

    /// Whether new work is being refused.
    pub fn is_congested(&self, cx: &Context, desk: &Desk) -> bool {
        let ready_since =
            self.fresh.front().map(|job| job.turn.since).into_iter().chain(desk.waiting.woken_since());
        let is_slow = cx.congested || ready_since.min().is_some_and(|since| cx.now.time - since > MAX_DELAY);
        is_slow && self.has_queue(desk)
            || self.active(desk) >= cx.config.max_waiting
            || desk.holdings.draft.uncommitted_bytes() >= MAX_UNCOMMITTED_BYTES
    }

    /// Whether so many visitors wait here that more would only tie up their objects.
    pub fn has_crowd(&self, desk: &Desk) -> bool {
        self.turnstile.is_overrun(&desk.waiting)
    }

    fn has_queue(&self, desk: &Desk) -> bool {
        self.fresh.len() + desk.waiting.woken() >= SHORT_QUEUE
    }

    fn is_stale(&self, cx: &Context, desk: &Desk, job: &Job, ready_since: Time) -> bool {
        cx.now.time - ready_since > STALE_AFTER
            && self.full_slices >= FULL_SLICES
            && self.has_queue(desk)
            && matches!(job.errand, Errand::Request(_))
    }

    fn active(&self, desk: &Desk) -> usize {
        self.fresh.len() + self.visitors.len() + self.turnstile.len() + desk.waiting.len()
            - desk.waiting.stalled()
    }

    pub fn has_work(&self, desk: &Desk) -> bool {
        let is_ready = !self.fresh.is_empty()
            || self.turnstile.len() > 0 && self.turnstile.is_open(&desk.waiting)
            || desk.waiting.woken_since().is_some();
        is_ready && desk.holdings.draft.uncommitted_bytes() < MAX_UNCOMMITTED_BYTES
    }

    /// Takes on an errand that starts here, or one that is looking for its anchor.
    pub fn admit(&mut self, cx: &mut Context, desk: &mut Desk, errand: Errand, born_us: u64, forwards: u8) {
        let Some(errand) = merge(desk, errand) else { return };
        if self.is_congested(cx, desk) {
            desk.placement.load.count_refusal();
            return refuse(cx, desk, &errand);
        }
        let job = Job::new(cx.now.time, errand, age(cx, desk, born_us));
        self.fresh.push_back(Box::new(Job { forwards, ..job }));
    }

    /// Whether the cell can take on work of its own, even if it refuses that of players.
    pub fn has_room(&self, cx: &Context, desk: &Desk) -> bool {
        self.active(desk) < 2 * cx.config.max_waiting
    }

    /// Takes on work of the cell's own.
    pub fn enqueue(&mut self, cx: &Context, desk: &mut Desk, errand: Errand, born_us: u64) {
        if let Some(errand) = merge(desk, errand) {
            self.fresh.push_back(Box::new(Job::new(cx.now.time, errand, age(cx, desk, born_us))));
        }
    }

    pub fn handle_visit(&mut self, cx: &mut Context, desk: &mut Desk, from: CellId, visit: Visit) {
        let now = cx.now.time;
        let Visit { errand, born_us, needs, travels, forwards, seed, retries, drawn_by } = visit;
        let story = Story::of_visitor(retries, travels, drawn_by.as_ref().map(|(key, _)| key));
        if let Some((key, believed)) = drawn_by
            && let Some(sighting) = desk.placement.correction(now, &desk.holdings, &key, believed)
        {
            desk.post.hint(from, Hint::Sighting { key, sighting });
        }
        if needs.is_empty() {
            return self.admit(cx, desk, errand, born_us, forwards);
        }
        let Some(errand) = merge(desk, errand) else { return };
        // Work has gone into this job already, so it is refused later than a new one would be.
        if !self.has_room(cx, desk) {
            return refuse(cx, desk, &errand);
        }
        let mut job = Box::new(Job { needs, ..Job::new(now, errand, age(cx, desk, born_us)) });
        (job.turn.travels, job.turn.waited, job.turn.story, job.turn.luck.seed) =
            (travels, true, story, seed);
        self.visitors.push_back(job);
    }

    /// Works through some jobs. Those that have waited go first.
    pub fn work(&mut self, cx: &mut Context, desk: &mut Desk) {
        while self.fresh.front().is_some_and(|job| self.is_stale(cx, desk, job, job.turn.since)) {
            let job = self.fresh.pop_front().expect("it was just seen");
            refuse(cx, desk, &job.errand);
        }
        cx.stopwatch.start();
        for done in 0..JOBS_AT_A_TIME {
            if desk.holdings.draft.uncommitted_bytes() >= MAX_UNCOMMITTED_BYTES
                || done > 0 && cx.stopwatch.is_up() && (self.visitors.is_empty() || cx.stopwatch.is_long_up())
            {
                break;
            } else if let Some((since, id)) = desk.waiting.poll_woken() {
                let job = self.unpark(cx.now.time, desk, id);
                match self.is_stale(cx, desk, &job, since) {
                    true => refuse(cx, desk, &job.errand),
                    false => self.review(cx, desk, job),
                }
            } else if let Some(job) = self.visitors.pop_front() {
                self.review(cx, desk, job);
            } else if self.turnstile.is_open(&desk.waiting)
                && let Some(mut job) = self.turnstile.pop()
            {
                job.turn.start_over(cx.now.time);
                self.start(cx, desk, job);
            } else if let Some(job) = self.fresh.pop_front() {
                self.start(cx, desk, job);
            } else {
                break;
            }
            desk.seal_if_full();
        }
        self.full_slices = if cx.stopwatch.is_up() { self.full_slices.saturating_add(1) } else { 0 };
        // Or the broker would send their loans back.
        for job in std::mem::take(&mut self.visitors) {
            if let Some(errand) = merge(desk, job.errand) {
                let id = desk.waiting.park(Box::new(Job { errand, ..*job }));
                desk.waiting.wake(cx.now.time, id);
            }
        }
        self.broker.tend_all(cx, desk);
    }

    fn start(&mut self, cx: &mut Context, desk: &mut Desk, job: Box<Job>) {
        let now = cx.now.time;
        let elsewhere = |key: &&Key| matches!(desk.holdings.tenure(key), Tenure::Elsewhere { .. });
        let Some(anchor) = job.errand.anchor().filter(elsewhere).filter(|_| job.forwards < MAX_FORWARDS)
        else {
            return self.attempt(cx, desk, job);
        };
        let sighted = desk.placement.whom_to_ask(now, &desk.holdings, anchor, true);
        let by_sighting = job.forwards == 0 && (desk.post.is_awake(now, sighted) || self.runner.rng.random());
        let to = reach::whom_to_ask(now, desk, anchor, by_sighting).unwrap_or(sighted);
        cx.counters.count(Event::RequestsForwarded);
        if cx.now.wall_us.saturating_sub(job.age.born_us) > 100_000 {
            // It has been sent before, and perhaps went to a replica that is dead.
            desk.post.doubt(now, to);
        }
        // An alarm may have been set a moment ago, and must not be answered before it has committed.
        let is_ours = matches!(job.errand, Errand::Alarm { .. }) && job.forwards == 0;
        let hint = Hint::Visit(Box::new(Visit { forwards: job.forwards + 1, ..visit(*job) }));
        if is_ours { desk.holdings.draft.hint(to, hint) } else { desk.post.hint(to, hint) }
    }

    fn review(&mut self, cx: &mut Context, desk: &mut Desk, mut job: Box<Job>) {
        if job.turn.stage == Stage::Stalled {
            job.needs.retain(|need| desk.get(&need.key, need.access, job.age).is_none());
        }
        if is_ready(desk, &job) { self.attempt(cx, desk, job) } else { self.wait(cx, desk, job) }
    }

    fn attempt(&mut self, cx: &mut Context, desk: &mut Desk, mut job: Box<Job>) {
        // It could mint no keys.
        if desk.holdings.draft.books().slots() == 0 {
            return refuse(cx, desk, &job.errand);
        }
        let Job { errand, age, turn, .. } = &mut *job;
        let serving = &mut Serving { cx, desk, runner: &mut self.runner, age: *age, turn };
        let result = match errand {
            Errand::Request(request) => serving.serve(request),
            Errand::Alarm { alarm, set_by } => alarms::answer(serving, alarm, *set_by),
            Errand::Begin => alarms::begin(serving),
        };
        if result.as_ref().is_err_and(Vec::is_empty) {
            // To the back of the queue, or one long request would keep all others waiting.
            self.fresh.push_back(Box::new(Job::new(cx.now.time, job.errand, job.age)));
        } else if let Err(needs) = result {
            let was_reserving = job.turn.is_reserving();
            job.revise_needs(cx.now.time, needs);
            cx.counters.add(Event::TasksReserving, (job.turn.is_reserving() && !was_reserving).into());
            self.wait(cx, desk, job);
        }
    }

    /// Sends the job to a better cell, or has what it lacks fetched.
    fn wait(&mut self, cx: &mut Context, desk: &mut Desk, mut job: Box<Job>) {
        let now = cx.now.time;
        let Some(errand) = merge(desk, job.errand) else { return };
        job.errand = errand;
        let is_lost = |need: &Need| reach::is_lost(now, desk, &need.key, need.access);
        job.needs.retain(|need| need.sure || !is_lost(need));
        if let Some(lost) = job.needs.iter().find(|need| is_lost(need)) {
            cx.counters.count(Event::NeedsOutOfReach);
            job.turn.story.note_wait(&lost.key);
            return give_up(cx, desk, job);
        }
        for need in &mut job.needs {
            match desk.holdings.tenure(&need.key) {
                Tenure::Owned => _ = desk.holdings.cache.load(cx, &need.key),
                Tenure::Elsewhere { .. } if need.access == Access::Read && job.turn.shuns_copies() => {
                    cx.counters.count(Event::CopiesShunned);
                    need.access = Access::Write;
                }
                _ => {}
            }
        }
        let reckoning = desk.placement.reckon(now, &desk.holdings, &job.needs, job.turn.travels > 0);
        if reckoning.needs_other_cells && !job.turn.waited && !self.turnstile.is_open(&desk.waiting) {
            if self.turnstile.is_jammed(now) {
                return refuse(cx, desk, &job.errand);
            }
            cx.counters.count(Event::TasksDeferred);
            job.needs.clear();
            return self.turnstile.push(job);
        }
        job.lives_here = job.errand.anchor().is_some_and(|anchor| desk.holdings.cache.get(anchor).is_some());
        job.turn.waited |= reckoning.needs_other_cells;
        let is_hot = reckoning.better.as_ref().is_some_and(|&(.., weight)| weight >= HOT);
        let may_travel = job.turn.travels < if is_hot { MAX_TRAVELS_TO_HOT } else { MAX_TRAVELS }
            && matches!(job.turn.stage, Stage::Gathering { .. })
            && !job.turn.is_reserving()
            && job.errand.anchor().is_some();
        job.pull = if may_travel { reckoning.weight_here } else { f32::MAX };

        let is_ready = is_ready(desk, &job);
        // What a job takes along is out of reach while its host is down, so the host must be seen to be up.
        let is_up = |cell| desk.post.is_awake(now, cell) && desk.may_lend_to(now, cell);
        match reckoning.better.filter(|(to, ..)| may_travel && !is_ready && is_up(*to)) {
            Some((to, ..)) if desk.post.is_congested(now, to) => refuse(cx, desk, &job.errand),
            Some((to, key, weight)) => {
                travel(cx, desk, &mut self.broker, &self.runner.habits.own_kinds, *job, to, (key, weight))
            }
            None => {
                let lacking =
                    job.needs.iter().filter(|need| desk.holdings.get(&need.key, need.access).is_none());
                for need in lacking {
                    job.turn.story.note_wait(&need.key);
                    self.broker.touch(need.key.clone());
                }
                let id = desk.waiting.park(job);
                if is_ready {
                    desk.waiting.wake(now, id);
                }
            }
        }
    }

    /// Deals with the jobs that have waited too long.
    pub fn sweep(&mut self, cx: &mut Context, desk: &mut Desk) {
        let (now, deadline) = (cx.now.time, cx.config.task_deadline);
        let is_late = |job: &Job| {
            now - job.turn.since >= deadline * if job.turn.stage == Stage::Expired { 2 } else { 1 }
        };
        let overdue = desk.waiting.iter().filter(|(_, job)| job.turn.is_out_of_patience(now) || is_late(job));
        for id in overdue.map(|(id, _)| id).collect::<Vec<_>>() {
            let mut job = self.unpark(now, desk, id);
            if !is_late(&job) && desk.waiting.stalled() < STALLED_SHARE * cx.config.max_waiting {
                cx.counters.count(Event::TasksStalled);
                job.turn.stall();
                job.needs.retain(|need| need.sure);
                let id = desk.waiting.park(job);
                desk.waiting.wake(now, id);
            } else {
                give_up(cx, desk, job);
            }
        }
        if desk.post.any_silent() {
            let is_lost = |need: &Need| reach::is_lost(now, desk, &need.key, need.access);
            let hopeless = desk.waiting.iter().filter(|(_, job)| job.needs.iter().any(is_lost));
            Vec::from_iter(hopeless.map(|(id, _)| id)).into_iter().for_each(|id| desk.waiting.wake(now, id));
        }
        self.turnstile.sweep(cx, desk);
        while let Some(job) = self.turnstile.pop_stale(now) {
            refuse(cx, desk, &job.errand);
        }
        self.broker.sweep(now, desk);
    }

    fn unpark(&mut self, now: Time, desk: &mut Desk, id: JobId) -> Box<Job> {
        let job = desk.waiting.take(now, id);
        job.needs.iter().for_each(|need| self.broker.touch(need.key.clone()));
        job
    }
}

/// Has a task rejected in its session. Any other job is dropped: whoever sent it will try again, or give up.
fn give_up(cx: &mut Context, desk: &mut Desk, mut job: Box<Job>) {
    match &job.errand {
        Errand::Request(Request { work: Work::Tasks { session, .. }, .. })
            if job.turn.stage != Stage::Expired && (job.turn.seq.is_some() || job.turn.travels > 0) =>
        {
            job.turn.stage = Stage::Expired;
            job.needs = vec![Need::sure(session, Access::Write)];
            let id = desk.waiting.park(job);
            desk.waiting.wake(cx.now.time, id);
        }
        Errand::Alarm { alarm, .. } => {
            alarms::note_stuck(cx, desk, alarm, format!("{} cannot be reached", job.turn.story.last_wait()))
        }
        _ => {}
    }
}

fn is_ready(desk: &Desk, job: &Job) -> bool {
    job.needs
        .iter()
        .all(|need| !job.turn.waits_for(need) || desk.get(&need.key, need.access, job.age).is_some())
}

/// A clock that runs ahead must not make a job the youngest for ever.
fn age(cx: &Context, desk: &Desk, born_us: u64) -> Age {
    Age { born_us: born_us.min(cx.now.wall_us), cell: desk.here() }
}

/// If a copy of this errand is waiting already, the newer of the two takes its place. Otherwise the errand
/// is handed back.
fn merge(desk: &mut Desk, errand: Errand) -> Option<Errand> {
    let Some(waiting) = desk.waiting.copy_of(&errand) else { return Some(errand) };
    if let (Errand::Request(kept), Errand::Request(mut dropped)) = (waiting, errand)
        && kept.ticket != dropped.ticket
    {
        if dropped.ticket.wrapping_sub(kept.ticket).cast_signed() > 0 {
            std::mem::swap(kept, &mut dropped);
        }
        // A gateway passes on `busy` only once every copy has been refused, so none may vanish unanswered.
        if matches!(dropped.work, Work::Tasks { .. }) {
            desk.refuse(&dropped);
        }
    }
    None
}

/// An alarm needs no answer: it will ring again.
fn refuse(cx: &mut Context, desk: &mut Desk, errand: &Errand) {
    if let Errand::Request(request) = errand {
        cx.counters.count(Event::RequestsRefused);
        desk.refuse(request);
    }
}
