//! Measures a cell's load, and decides whether some of it should leave, and for where.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::forecast::{CROSSING, is_rush};
use super::gathering::Gathering;
use super::load::{LoadMeter, Rate};
use super::packing::{Packing, ROUND};
use super::shedding::{Shedding, UNEVEN};
use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::leader::peers::Peers;
use crate::wire::mail::{Hint, Load, Report};
use crate::{CellId, Event, Stage, Time};

/// With less work than this share of a thread, and less than a task a second, a cell has no load.
const IDLE: f32 = 0.001;
/// A resting cell keeps a load that has just surged, until the first cell has seen whether the world is to spread.
const SURGE_LASTS: Duration = Duration::from_secs(2);
/// A cell that has written this lately, and has load, may be handing some over.
const GIVES_FOR: Duration = Duration::from_secs(1);

/// A resting cell with fewer tasks a second than this runs next to nothing.
const DORMANT_PER_S: u32 = 500;

/// A task that needs two cells logs about this many times as much as one that does not.
const CROSSING_LOGS: f32 = 10.0;

/// What a task's first use of an object costs the thread, as it does a new leader for all of them.
const FILLING: Duration = Duration::from_micros(15);

#[derive(Debug, Default)]
pub(crate) struct Balance {
    pub meter: LoadMeter,
    pub packing: Packing,
    /// The most tasks a second that an anchor has had in this round, with its households. They cannot be split.
    largest_per_s: f32,
    pub(super) shedding: Shedding,
    /// While the cell rests or retires.
    gathering: Option<Gathering>,
    /// Fewer cells work than there are nodes, and more could.
    is_packed: bool,
    /// How many resting cells share this one's room.
    givers: usize,
    /// The share of the time for which the disk has been behind.
    short_of_disk: Rate,
    /// The objects that have been read into the cache, less those that have been dropped from it: in all, and of late.
    filled: u64,
    filling: Rate,
    surge_until: Time,
    round_at: Time,
}

impl Balance {
    pub fn new(cx: &Context) -> Balance {
        Balance { packing: Packing::new(cx), round_at: cx.now.time, ..Balance::default() }
    }

    pub fn handle_cold_loan(&mut self) {
        self.meter.work.add(CROSSING.as_secs_f32() / 16.0);
    }

    /// Tasks that ran here have added so much to the world.
    pub fn handle_growth(&mut self, cx: &Context, here: CellId, bytes: i64) {
        if bytes != 0 && cx.layout.nodes.len() > cx.layout.replicas(here).len() {
            self.meter.added.add(bytes as f32);
        }
    }

    /// Whether a session that lives here will probably leave after its next task, and so should fetch nothing for good.
    pub fn is_emptying(&self) -> bool {
        self.gathering.as_ref().is_some_and(Gathering::is_open)
    }

    /// The cell in which a new session should be made, if that is another. Its player's objects then move only once.
    pub fn take_newcomer(
        &mut self,
        cx: &Context,
        peers: &mut Peers,
        is_resent: bool,
        rng: &mut impl Rng,
    ) -> Option<CellId> {
        let (now, here) = (cx.now.time, peers.news().cell);
        self.meter.logins += f32::from(!is_resent);
        let stays = self.packing.works(here) || self.sees_rush(cx, 1.0);
        let to = self.packing.working(&cx.layout).filter(|_| !stays).choose(rng)?;
        if peers.misses(now, to) {
            peers.hint(to, Hint::HowBusy);
        }
        let has_room = peers.heard(to).is_some_and(|(_, load)| load.room > 0.0 && !load.shuns_newcomers);
        (has_room && peers.is_awake(now, to)).then_some(to)
    }

    /// Whether the world has this share of a rush of logins, if each cell gets as many as this one.
    fn sees_rush(&self, cx: &Context, share: f32) -> bool {
        is_rush(cx.layout.nodes.len(), self.meter.logins * cx.layout.cells.len() as f32 / share)
    }

    pub fn is_packed(&self) -> bool {
        self.is_packed
    }

    pub(super) fn note_anchor(&mut self, tasks_per_s: f32) {
        self.largest_per_s = self.largest_per_s.max(tasks_per_s);
    }

    /// Whether anything at all is to leave.
    pub(super) fn gives_load_away(&self) -> bool {
        self.gathering.as_ref().map_or(self.shedding.is_shedding(), Gathering::is_open)
    }

    /// Whether everything is, however recently it has come.
    pub(super) fn gives_all_away(&self) -> bool {
        self.gathering.is_some()
    }

    /// Where something should go that has so many tasks a second, one of which has just taken this long.
    pub(super) fn take(&mut self, tasks_per_s: f32, took: Duration, rng: &mut impl Rng) -> Option<CellId> {
        let share = self.meter.share_of(tasks_per_s);
        match &mut self.gathering {
            Some(gathering) => gathering.take(share * self.meter.work.per_s),
            None => self.shedding.take(share * self.meter.burden(), tasks_per_s * took.as_secs_f32(), rng),
        }
    }

    /// Whether the cell rests and runs next to nothing, so that nothing is gained by leaving an object there.
    pub(super) fn is_dormant(&self, peers: &Peers, cell: CellId) -> bool {
        let theirs = || peers.heard(cell).map_or(0, |(_, load)| load.tasks_per_s);
        let tasks_per_s = if cell == peers.news().cell { self.meter.tasks.per_s as u32 } else { theirs() };
        !self.packing.works(cell) && tasks_per_s < DORMANT_PER_S
    }

    /// Whether the cell is so much busier than this one that it would shed load.
    pub(super) fn is_fuller(&self, peers: &Peers, cell: CellId) -> bool {
        let least = self.packing.pressed().max(UNEVEN * self.meter.burden());
        peers.heard(cell).is_some_and(|(_, load)| load.busy > least)
    }

    /// Whether load may move to that cell. If only one of the two works, it goes only towards that one, while it has room.
    pub(super) fn may_move_to(&self, now: Time, peers: &Peers, cell: CellId) -> bool {
        let (here, works) = (peers.news().cell, self.packing.works(cell));
        let has_room =
            || self.is_dormant(peers, here) || peers.heard(cell).is_some_and(|(_, it)| it.room > 0.0);
        (works == self.packing.works(here) || works && has_room()) && !peers.is_drowning(now, cell)
    }

    /// For every mail.
    pub(super) fn load(&self, congested: bool, stuck: bool) -> Load {
        let (tasks_per_s, crew) = (self.meter.tasks.per_s as u32, self.packing.crew());
        // What the thread spends on loans is no reason to take less, since it ends once the load has come.
        let room = self.packing.room(self.meter.work.per_s) / self.givers.max(1) as f32;
        Load {
            tasks_per_s,
            congested,
            is_drowning: self.shedding.is_drowning(),
            stuck,
            room,
            crew,
            busy: self.meter.burden(),
            handler_s: self.meter.handler_s(),
            ..Load::default()
        }
    }

    /// Call it at each sweep. Returns whether a round has ended.
    pub(super) fn sweep(
        &mut self,
        cx: &mut Context,
        objects: &Objects,
        peers: &mut Peers,
        rng: &mut impl Rng,
    ) -> bool {
        let now = cx.now.time;
        let is_due = now - self.round_at >= ROUND;
        if is_due {
            self.round(cx, objects, peers, rng);
        }
        if self.meter.is_surging() {
            self.surge_until = now + SURGE_LASTS;
        }
        match &mut self.gathering {
            Some(gathering) if now < self.surge_until => gathering.pause(),
            Some(gathering) => gathering.listen(peers),
            None => {}
        }
        is_due
    }

    fn round(&mut self, cx: &mut Context, objects: &Objects, peers: &mut Peers, rng: &mut impl Rng) {
        let (now, here) = (cx.now.time, objects.here());
        let seconds = (now - std::mem::replace(&mut self.round_at, now)).as_secs_f32();
        self.meter.is_slow = peers.is_slow(now, here);
        // More cells must bring more disks than they add to the logs.
        let growth = 1.0 + CROSSING_LOGS * self.meter.crossings.per_s / self.meter.tasks.per_s.max(1.0);
        let has_other_disks = cx.layout.nodes.len() as f32 > growth * cx.layout.replicas(here).len() as f32;
        self.short_of_disk.add(if cx.is_ahead_of_disk && has_other_disks { seconds } else { 0.0 });
        self.short_of_disk.update(seconds);
        let [warm, loaded, evicted] = [Event::ObjectsFoundWarm, Event::ObjectsLoaded, Event::ObjectsEvicted]
            .map(|it| cx.counters.get(it));
        let filled = (warm + loaded).saturating_sub(evicted);
        self.filling.add(filled.saturating_sub(std::mem::replace(&mut self.filled, filled)) as f32);
        self.filling.update_eagerly(seconds);
        let has_load = self.meter.tasks.per_s >= 1.0 || self.meter.work.per_s >= IDLE;
        let has_news = has_load || self.sees_rush(cx, 0.5);
        self.packing.attend(cx, peers, has_news.then(|| self.report(cx, objects)));
        self.largest_per_s = 0.0;

        let rests = !self.packing.works(here) || cx.layout.stage(here) >= Some(Stage::Retiring);
        if rests != self.gathering.is_some() || rests && !has_load {
            (self.gathering, self.shedding) = (rests.then(Gathering::default), Shedding::default());
        }
        let gives = |cell: &CellId| {
            let has_load = |(at, load): (Time, Load)| now - at < GIVES_FOR && load.tasks_per_s > 0;
            !self.packing.works(*cell) && peers.heard(*cell).is_some_and(has_load)
        };
        self.givers = if rests { 0 } else { peers.known().filter(gives).count() };
        if !has_load {
            return;
        }
        let working = Vec::from_iter(self.packing.working(&cx.layout));
        self.is_packed = working.len() < cx.layout.nodes.len().min(cx.layout.open_cells().count());
        match &mut self.gathering {
            Some(gathering) => gathering.ask(now, &working, peers, rng),
            None => self.shedding.look(now, (&self.meter, &self.packing), &working, peers, rng),
        }
    }

    fn report(&self, cx: &Context, objects: &Objects) -> Report {
        let (meter, demand) = (&self.meter, self.meter.demand() * self.meter.share_left());
        // A resting cell has only a small cache.
        let in_use = if self.gathering.is_some() { 0 } else { objects.bytes_in_use(cx.now.time) };
        let memory = in_use as f32 / cx.config.cache_bytes.max(1) as f32;
        // A machine that is short of CPU would be as slow with loans, so its tasks must not pass for dear ones.
        let pace = demand * meter.slowness();
        // What is spent on gathering, or on filling the cache, is spent once.
        let strain =
            (meter.strain() - meter.keeps.per_s * CROSSING.as_secs_f32() / 4.0).max(meter.work.per_s);
        Report {
            tasks_per_s: pace * meter.tasks.per_s,
            crossings_per_s: pace * meter.crossings.per_s,
            largest_group_per_s: pace * meter.tasks.per_s * meter.share_of(self.largest_per_s),
            work: demand * meter.work.per_s,
            logins: meter.logins,
            added_bytes_per_s: meter.added.per_s,
            strain: (strain - self.filling.per_s * FILLING.as_secs_f32()).max(strain / 2.0),
            is_unsettled: meter.demand() > 1.01 || meter.keeps.per_s > (meter.tasks.per_s / 4.0).max(100.0),
            bulk: memory.min(1.0).max(2.0 * self.short_of_disk.per_s),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::super::forecast::Forecast;
    use super::*;
    use crate::leader::testing::{A, Bench};

    #[test]
    fn a_full_cell_is_split_if_its_tasks_are_dear_but_not_if_its_machine_is_slow() {
        let splits = [0.0, 0.7].map(|starved| {
            let Bench { cx, objects, .. } = Bench::new(A);
            let mut balance = Balance::new(&cx);
            for second in 1..10 {
                let meter = &mut balance.meter;
                meter.tasks.add(50_000.0);
                meter.crossings.add(15_000.0);
                meter.work.add(0.9);
                meter.awake.add(1.0);
                meter.starved.add(starved);
                meter.update(Time(second * 1_000_000));
            }
            Forecast::of(12, [balance.report(&cx, &objects)].iter()).gain(12) > 2.0
        });
        assert_eq!(splits, [true, false]);
    }

    #[test]
    fn a_leader_is_not_full_for_filling_its_cache_unless_it_must_drop_as_much() {
        let are_full = [0, 50_000].map(|evicted| {
            let Bench { cx, objects, peers } = &mut Bench::new(A);
            let mut balance = Balance::new(cx);
            balance.meter.work.per_s = 1.0;
            cx.counters.add(Event::ObjectsFoundWarm, 50_000);
            cx.counters.add(Event::ObjectsEvicted, evicted);
            cx.now.time = cx.now.time + Duration::from_secs(1);
            balance.round(cx, objects, peers, &mut SmallRng::seed_from_u64(1));
            balance.report(cx, objects).strain > 0.8
        });
        assert_eq!(are_full, [false, true]);
    }
}
