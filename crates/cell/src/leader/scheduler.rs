//! The jobs in a leader's hands, and which of them has the thread next.
//!
//! Each turn first finishes what is under way. New work then gets a slice of time for each of its sources: other cells, watchers,
//! and the cell's own players and timers. The last get half as much time as all before them, so they do not starve however much
//! mail there is.

use super::gate::logins::Logins;
use super::gate::rulings::Rulings;
use super::objects::Objects;
use super::peers::Peers;
use super::placement::Placement;
use super::rights::{Broker, Tending};
use crate::wire::errand::Age;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use unzoned_api::host::{Logic, Patience};

use super::Context;
use super::commit::{Draft, PERIOD};
use crate::Time;
use crate::leader::batch::Batches;
use crate::leader::gate::arrivals::Arrivals;
use crate::leader::gate::asks::Asks;
use crate::leader::gate::bindings::Bindings;
use crate::leader::gate::crowds::{Crowds, HotSpots};
use crate::leader::gate::departures::Departures;
use crate::leader::route::job::Job;
use crate::leader::route::searches::Searches;
use crate::leader::route::waiting::Waiting;
use crate::leader::run::mint::Mint;
use crate::leader::run::ringer::Ringer;
use crate::wire::errand::Errand;

/// How many jobs are looked at before the replica attends to its other duties.
const JOBS_AT_A_TIME: usize = 256;

/// The jobs in a leader's hands. [`Dispatch`] moves them on.
pub(crate) struct Scheduler {
    pub waiting: Waiting,
    pub runner: Runner,
    pub ringer: Ringer,
    pub arrivals: Arrivals,
    pub crowds: Crowds,
    pub departures: Departures,
    /// Those that came later wait for the next period, to make one batch.
    pub arrivals_due: Time,
    pub next_batch: Time,
    pub batches: Batches,
    pub logins: Logins,
    /// Jobs that have not come straight from a gateway and have yet to be tried, or are back for another turn.
    pub fresh: VecDeque<Box<Job>>,
    pub asks: Asks,
    pub rulings: Rulings,
    pub searches: Searches,
    /// How many slices in a row have run out.
    pub full_slices: u8,
    /// Since when work has been waiting for the thread, without a break.
    pub standing_since: Option<Time>,
}

/// The game, and what its runs need or have taught.
pub(crate) struct Runner {
    pub logic: Arc<dyn Logic>,
    /// `None` if the game has no hooks.
    pub patience: Option<Patience>,
    pub mint: Mint,
    /// For the leader's own choices, and never for a handler's.
    pub rng: SmallRng,
    /// How often the new world's handler has been rejected. Each try after that is another task.
    pub false_starts: u64,
    pub hot_spots: HotSpots,
    pub bindings: Bindings,
}

impl Scheduler {
    /// Call it before anything is logged.
    pub fn new(cx: &Context, draft: &Draft, logic: Arc<dyn Logic>, seed: u64) -> Scheduler {
        logic.enter_world(draft.start());
        Scheduler {
            waiting: Waiting::default(),
            runner: Runner {
                patience: logic.patience(),
                logic,
                mint: Mint::new(cx.layout.mark() + draft.index() - 1),
                rng: SmallRng::seed_from_u64(seed),
                false_starts: 0,
                hot_spots: HotSpots::default(),
                bindings: Bindings::default(),
            },
            ringer: Ringer::new(draft),
            arrivals: Arrivals::default(),
            crowds: Crowds::default(),
            departures: Departures::default(),
            arrivals_due: Time(u64::MAX),
            next_batch: Time(0),
            batches: Batches::default(),
            logins: Default::default(),
            fresh: VecDeque::new(),
            asks: Asks::new(&cx.config),
            rulings: Rulings::default(),
            searches: Searches::default(),
            full_slices: 0,
            standing_since: None,
        }
    }

    /// Call it when the cell may have heard of another's recovery.
    pub fn enter_world(&self, draft: &Draft) {
        self.runner.logic.enter_world(draft.start());
    }

    pub fn rng(&mut self) -> &mut impl Rng {
        &mut self.runner.rng
    }

    pub fn has_work(&self, draft: &Draft) -> bool {
        let is_ready = !self.fresh.is_empty()
            || self.arrivals.since().is_some_and(|since| since <= self.arrivals_due)
            || self.asks.since().is_some()
            || !self.crowds.is_empty()
            || self.departures.has_due
            || self.waiting.woken_since().is_some();
        is_ready && !draft.is_too_far_ahead()
    }

    /// A busy leader starts requests once in each period. They would wait for its entry anyway.
    pub fn pace_arrivals(&mut self, cx: &Context, tasks_per_s: f32, next_period: Time) {
        if cx.now.time >= self.next_batch {
            let waits = next_period > cx.now.time && self.batches.is_worth_waiting_for(cx, tasks_per_s);
            (self.arrivals_due, self.next_batch) =
                (if waits { cx.now.time } else { Time(u64::MAX) }, next_period);
        }
    }

    /// When work that is not due yet will be.
    pub fn wake_at(&self, cx: &Context, draft: &Draft) -> Option<Time> {
        let batch = self.arrivals.since().filter(|&since| since > self.arrivals_due).map(|_| self.next_batch);
        batch.into_iter().chain(self.next_ruling(cx, draft)).min()
    }

    /// When the next alarm should ring, if there is time for it.
    pub fn next_alarm(&self, cx: &Context, draft: &Draft) -> Option<Time> {
        self.ringer.wake_at(cx.now).filter(|_| self.has_room(cx) && self.has_time_to_spare(cx, draft))
    }

    pub fn timers_late_ms(&self) -> u64 {
        self.ringer.late_ms
    }

    /// Whether a request from a gateway has been ready for at least as long as any job.
    #[inline]
    fn is_an_arrival_next(&self) -> bool {
        self.arrivals.since().is_some_and(|since| {
            since <= self.arrivals_due && self.fresh.front().is_none_or(|job| since <= job.turn.since)
        })
    }
}

/// The scheduler at work.
pub(crate) struct Dispatch<'a> {
    pub cx: &'a mut Context,
    pub objects: &'a mut Objects,
    pub peers: &'a mut Peers,
    pub placement: &'a mut Placement,
    pub broker: &'a mut Broker,
    pub jobs: &'a mut Scheduler,
}

impl Dispatch<'_> {
    /// Works through some jobs.
    pub fn work(&mut self) {
        let now = self.cx.now.time;
        self.refuse_the_stale();
        self.attend_to_crowds();
        self.cx.stopwatch.start();
        for _ in 0..JOBS_AT_A_TIME {
            let Some(login) = self.jobs.logins.pop(now, !self.placement.newcomers.is_behind()) else { break };
            let born_us = login.born_us;
            self.attempt(Box::new(self.job(Errand::Request(login), born_us)));
        }
        let spent = |this: &Self| this.cx.fresh_time() - now;
        let on_mail = spent(self);
        self.for_a_while(on_mail + PERIOD, Self::finish_next);
        self.for_a_while(on_mail / 2, |this| this.serve_ask().then_some(1));
        self.give_rulings();
        self.for_a_while(spent(self) / 2, Self::start_next);
        self.finish_boarding();
        self.jobs.full_slices =
            if self.cx.stopwatch.is_up() { self.jobs.full_slices.saturating_add(1) } else { 0 };
        self.jobs.departures.has_due = self.jobs.departures.next_cell(self.peers).is_some();
        self.grant_credits();
        self.tending().tend_all();
        self.jobs.ringer.tidy(self.cx, self.objects, &self.jobs.runner.mint);
    }

    /// Takes steps until they run out, for whole slices, and for no less than this. Each says how many jobs it has dealt with.
    pub fn for_a_while(&mut self, least: Duration, mut step: impl FnMut(&mut Self) -> Option<usize>) {
        let (until, mut done) = (self.cx.fresh_time() + least, 0);
        self.cx.stopwatch.start();
        while !self.objects.draft.is_too_far_ahead()
            && let Some(jobs) = step(self)
        {
            self.objects.draft.seal_if_full();
            done += jobs.max(1);
            let is_up = self.cx.stopwatch.is_up();
            if done >= JOBS_AT_A_TIME || is_up && self.cx.fresh_time() >= until {
                break;
            } else if is_up {
                self.cx.stopwatch.start();
            }
        }
    }

    /// Looks at a job whose objects have changed hands, or that has got its credit.
    fn finish_next(&mut self) -> Option<usize> {
        let Some((since, id)) = self.jobs.waiting.poll_woken() else { return self.depart().then_some(1) };
        let job = self.unpark(id);
        match self.jobs.is_stale(self.cx.now.time, &job, since) {
            true => self.refuse(&job.errand),
            false => self.review(job),
        }
        Some(1)
    }

    fn start_next(&mut self) -> Option<usize> {
        let job = if !self.jobs.is_an_arrival_next() {
            Some(self.jobs.fresh.pop_front()?)
        } else if let Some((since, request)) = self.jobs.arrivals.pop_left() {
            self.job_of_arrival(since, request)
        } else {
            return Some(self.run_batch(true));
        };
        job.into_iter().for_each(|job| self.start(job));
        Some(1)
    }

    pub fn tending(&mut self) -> Tending<'_, Waiting> {
        let Dispatch { cx, objects, peers, placement, broker, jobs } = self;
        Tending { cx, objects, peers, placement, broker, demands: &jobs.waiting }
    }

    pub fn job(&self, errand: Errand, born_us: u64) -> Job {
        Job::new(self.cx.now.time, errand, self.age(born_us))
    }

    pub fn age(&self, born_us: u64) -> Age {
        Age::of(born_us, self.cx.now, self.objects.here())
    }
}
