//! Which cells work, and which rest.
//!
//! The world's load is packed into as few cells as it needs, in a fixed [order](super::order). The others *rest*: they are
//! the homes of cold objects, and hand on whatever load they get. Each cell with any load reports to the first, which
//! decides. Every mail carries the latest decision that its sender knows.

use std::collections::BTreeMap;
use std::time::Duration;

use super::forecast::Forecast;
use super::load::RECENT_S;
use super::order::CallOrder;
use crate::leader::Context;
use crate::leader::peers::Peers;
use crate::wire::mail::{Crew, Hint, Report};
use crate::{CellId, Event, Layout, Time};

/// How often a cell reports, and the first decides.
pub(super) const ROUND: Duration = Duration::from_millis(200);
/// In a large world reports come less often, so that the first cell gets no more than one in this long.
const REPORT_GAP: Duration = Duration::from_millis(2);
/// A cell is full at this multiple of the share that packing aims at.
const FULL: f32 = 1.4;
/// With so many tasks a second, a lull is more likely a stall than their end. A tenth of them cost next to nothing to move.
const CROWD_PER_S: f32 = 10_000.0;
/// A resting cell whose thread is this busy carries a part of the load.
const LOADED: f32 = 0.1;
/// Cells must be full for this long, since a backlog soon passes. A load of twice what they can take is not waited for.
const SPREAD_AFTER: Duration = Duration::from_millis(800);
/// Fewer cells must have been enough for this long. It doubles whenever gathering is soon undone.
const GATHER_AFTER: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(300));
const SOON: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct Packing {
    /// `None` if every cell works.
    aim: Option<f32>,
    order: CallOrder,
    crew: Crew,
    /// As of the last round, with since when.
    last_crew: (Crew, Time),
    /// The last change left no cell at rest.
    calls_on_all: bool,
    /// The first open cell that is not silent. It always works.
    first: CellId,
    reported_at: Option<Time>,
    /// Only the first cell has these.
    usual_tasks_per_s: f32,
    reports: BTreeMap<CellId, (Time, Report)>,
    judge: Judge,
}

/// Decides on the number of cells, and is slow to change its mind.
#[derive(Debug, Default)]
struct Judge {
    full_since: Option<Time>,
    roomy_since: Option<Time>,
    bulk_since: Option<Time>,
    gathered_at: Option<Time>,
    doublings: u32,
    /// Not while reports have yet to come, nor soon after a crowd.
    believes_lulls_from: Option<Time>,
}

/// What the reports show beside the forecast.
#[derive(Clone, Copy, Debug, Default)]
struct Measured {
    /// The strain of the cells that work.
    mean: f32,
    /// No cell is full or unsettled.
    is_calm: bool,
    /// How many cells it takes to include every one that carries a part of the load.
    loaded: usize,
}

impl Packing {
    pub fn new(cx: &Context) -> Packing {
        let order = CallOrder::of(&cx.layout);
        let first = order.cells().next().unwrap_or_default();
        let usual_tasks_per_s = cx.last_leaders_tasks_per_s as f32;
        Packing { aim: cx.config.pack_to, order, first, usual_tasks_per_s, ..Packing::default() }
    }

    pub fn crew(&self) -> Crew {
        if self.aim.is_some() { self.crew } else { Crew { last: Crew::ALL, ..self.crew } }
    }

    /// For how long the same cells have worked.
    pub fn unchanged_for(&self, now: Time) -> Duration {
        now - self.last_crew.1
    }

    /// Whether all cells have been called on since then.
    pub fn has_spread_since(&self, time: Time) -> bool {
        self.calls_on_all && time < self.last_crew.1
    }

    pub fn leaves_some_at_rest(&self) -> bool {
        self.aim.is_some()
    }

    pub fn works_alone(&self, cell: CellId) -> bool {
        cell == self.first && self.crew().last <= self.order.place(cell)
    }

    pub fn works(&self, cell: CellId) -> bool {
        cell == self.first || self.order.place(cell) <= self.crew().last
    }

    /// The open cells that work.
    pub fn working<'a>(&'a self, layout: &'a Layout) -> impl Iterator<Item = CellId> {
        // The order may be a round older than the layout.
        let is_silent = move |&cell: &CellId| self.order.place(cell) < self.order.place(self.first);
        layout.open_cells().filter(move |cell| self.works(*cell) && !is_silent(cell))
    }

    /// Those that could, in the order in which they are called on.
    fn candidates(&self) -> impl Iterator<Item = CellId> {
        self.order.cells().skip_while(|&cell| cell != self.first)
    }

    /// A cell whose thread is busier than this sheds load.
    pub fn pressed(&self) -> f32 {
        (self.aim.unwrap_or(0.6) * 7.0 / 6.0).min(0.9)
    }

    /// The share of its thread that a cell has left.
    pub fn room(&self, strain: f32) -> f32 {
        (FULL * self.aim.unwrap_or(1.0) - strain).max(0.0)
    }

    pub fn hear(&mut self, crew: Crew) {
        self.crew = self.crew.max(crew);
    }

    pub fn handle_report(&mut self, now: Time, from: CellId, report: Report) {
        self.reports.insert(from, (now, report));
    }

    /// Call it each round, with the cell's own report if it has any load.
    pub fn attend(&mut self, cx: &mut Context, peers: &mut Peers, report: Option<Report>) {
        let (now, here, Some(aim)) = (cx.now.time, peers.news().cell, self.aim) else { return };
        self.note_crew(now, &cx.layout);
        self.order.follow(&cx.layout);
        self.first = self.order.cells().find(|&cell| !peers.is_silent(cell)).unwrap_or(self.first);
        let cells = self.working(&cx.layout).count().max(1);
        let interval = ROUND.max(REPORT_GAP * cells as u32);
        self.reports.retain(|_, (at, _)| now - *at < 3 * interval);
        if self.first != here {
            return report.into_iter().for_each(|report| self.report(now, peers, interval, report));
        }
        self.reports.extend(report.map(|report| (here, (now, report))));
        let mut forecast =
            Forecast::of(cx.layout.nodes.len(), self.reports.values().map(|(_, report)| report));
        let rise = forecast.tasks_per_s - self.usual_tasks_per_s;
        self.usual_tasks_per_s += rise * ROUND.as_secs_f32() / RECENT_S;
        forecast.growth = rise.max(0.0) / forecast.tasks_per_s.max(1.0);
        let working = self.reports.iter().filter(|(cell, _)| self.works(**cell));
        let mean = working.map(|(_, (_, report))| report.strain).sum::<f32>() / cells as f32;
        let is_calm = self.reports.values().all(|(_, it)| it.strain < FULL * aim && !it.is_unsettled);
        let loaded = self.reports.iter().filter(|(_, (_, it))| it.strain >= LOADED).map(|(&cell, _)| cell);
        let last_loaded = loaded.map(|cell| self.order.place(cell)).filter(|&place| place != Crew::ALL).max();
        let loaded =
            self.candidates().take_while(|&cell| Some(self.order.place(cell)) <= last_loaded).count();
        let measured = Measured { mean, is_calm, loaded };
        let most = self.candidates().count();
        tracing::trace!(?forecast, ?measured);
        if let Some(wanted) = self.judge.review(now, aim, &forecast, measured, (cells, most)) {
            tracing::info!(from = cells, to = wanted, "the load needs another number of cells");
            tracing::debug!(?forecast, ?measured);
            cx.counters.count(if wanted > cells { Event::Spreads } else { Event::Gatherings });
            // If all are needed, so are any that join later.
            let last = self.candidates().nth(wanted - 1).unwrap_or(here);
            let last = if wanted >= most { Crew::ALL } else { self.order.place(last) };
            self.crew = Crew { edition: self.crew.edition.saturating_add(1), last };
            self.note_crew(now, &cx.layout);
            // They learn of it so, and their answers show that load can be sent to them.
            self.candidates().take(wanted).skip(cells).for_each(|cell| peers.hint(cell, Hint::HowBusy));
        }
    }

    fn note_crew(&mut self, now: Time, layout: &Layout) {
        if self.last_crew.0 != self.crew {
            self.last_crew = (self.crew, now);
            self.calls_on_all = layout.open_cells().all(|cell| self.works(cell));
        }
    }

    fn report(&mut self, now: Time, peers: &mut Peers, interval: Duration, report: Report) {
        if self.reported_at.is_some_and(|at| now - at < interval) {
            return;
        }
        if self.reported_at.replace(now) > peers.heard(self.first).map(|(at, _)| at) {
            peers.doubt(now, self.first);
        }
        peers.hint(self.first, Hint::Report(report));
    }
}

impl Judge {
    /// So many `cells` work, of `most`. Returns another number, if that is due.
    fn review(
        &mut self,
        now: Time,
        aim: f32,
        forecast: &Forecast,
        measured: Measured,
        (cells, most): (usize, usize),
    ) -> Option<usize> {
        let believes_from = self.believes_lulls_from.get_or_insert(now + GATHER_AFTER.0);
        if forecast.tasks_per_s >= CROWD_PER_S {
            *believes_from = now + SOON;
        }
        if forecast.is_rush() {
            (self.full_since, self.roomy_since) = (None, None);
            return (cells < most).then_some(most);
        }
        let is_bulk_load = forecast.is_bulk_load(cells >= most);
        let has_lasted = lasted(&mut self.bulk_since, now, is_bulk_load) >= Some(SPREAD_AFTER);
        if is_bulk_load && (has_lasted || cells >= most) {
            (self.full_since, self.roomy_since) = (None, None);
            return (cells < most).then_some(most);
        }
        // As after a bulk load, whose objects still fill the caches. The players who come next would be spread for nothing.
        if forecast.tasks_per_s < CROWD_PER_S / 10.0 && forecast.work < aim / 3.0 && now >= *believes_from {
            (self.full_since, self.roomy_since) = (None, None);
            return (cells > 1).then_some(1);
        }
        let expected = forecast.strain(cells);
        // A thread that is full of other things than tasks, as of logins, will not stay so.
        let is_full = forecast.foreseen_strain(cells).max(measured.mean) > FULL * aim && expected > aim / 2.0;
        // A saturated thread hides how much more is wanted of it. That is not guessed at: it takes another step.
        let error = if is_full { (measured.mean / expected).max(1.0) } else { 1.0 };
        let wanted = if forecast.pays(most, cells > 1) { forecast.cells_for(aim / error, most) } else { 1 };

        let spreads = wanted > cells && is_full;
        let has_lasted = lasted(&mut self.full_since, now, spreads) >= Some(SPREAD_AFTER);
        // Gathering costs time, which full cells lack, unless they are full only for being many.
        let is_cure = wanted == 1 && forecast.strain(1) < FULL * aim && forecast.gain(cells) < 1.0;
        // Among two cells or more most loans remain, so a few cells fewer would save little.
        let is_gain = wanted < cells && (wanted == 1 || 3 * wanted <= cells);
        let patience = (GATHER_AFTER.0 * (1 << self.doublings)).min(GATHER_AFTER.1);
        let gathers =
            lasted(&mut self.roomy_since, now, is_gain && (measured.is_calm || is_cure)) >= Some(patience);
        let wanted = if has_lasted || spreads && expected > 2.0 * FULL * aim {
            match self.gathered_at.take() {
                Some(at) if now - at < SOON => self.doublings = (self.doublings + 1).min(8),
                Some(_) => self.doublings = 0,
                None => {}
            }
            // Load that is spread already, as in a cold start, is not moved until things are calm.
            wanted.max(measured.loaded)
        } else if gathers {
            self.gathered_at = Some(now);
            wanted
        } else {
            return None;
        };
        (self.full_since, self.roomy_since) = (None, None);
        Some(wanted)
    }
}

/// For how long it has been so, if it is.
fn lasted(since: &mut Option<Time>, now: Time, is_so: bool) -> Option<Duration> {
    *since = is_so.then(|| since.unwrap_or(now));
    since.map(|since| now - since)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::{A, Bench};

    /// Each step is so many rounds with so many threads' worth of work that has no ties. Returns the cells after each.
    fn cells_after<const N: usize>(steps: [(u32, f32); N]) -> [usize; N] {
        let (mut judge, mut now, mut cells) = (Judge::default(), Time(0), 1);
        steps.map(|(rounds, work)| {
            for _ in 0..rounds {
                now = now + ROUND;
                let forecast = Forecast::of(12, [Report { work, ..Report::default() }].iter());
                cells = judge
                    .review(
                        now,
                        0.6,
                        &forecast,
                        Measured {
                            is_calm: true,
                            mean: (work / cells as f32).min(0.9),
                            ..Measured::default()
                        },
                        (cells, 12),
                    )
                    .unwrap_or(cells);
            }
            cells
        })
    }

    #[test]
    fn cells_split_at_a_higher_load_than_they_gather_at() {
        assert_eq!(cells_after([(50, 0.8), (50, 0.9), (50, 0.8), (50, 0.65), (50, 0.55)]), [1, 2, 2, 2, 1]);
    }

    #[test]
    fn a_cell_that_joins_while_all_are_needed_works_at_once() {
        let Bench { cx, peers, .. } = &mut Bench::new(A);
        let mut packing = Packing::new(cx);
        packing.attend(
            cx,
            peers,
            Some(Report { tasks_per_s: 1e4, work: 10.0, strain: 1.0, ..Report::default() }),
        );
        assert!(packing.works(CellId(cx.layout.births)));
    }

    #[test]
    fn a_bulk_load_gets_all_cells_and_keeps_them_though_few_threads_would_do() {
        let (mut judge, mut cells, calm) =
            (Judge::default(), 1, Measured { is_calm: true, ..Measured::default() });
        let after =
            [(0, 40e6), (1, 40e6), (2, 20e6), (60, 20e6), (61, 1e6), (70, 1e6)].map(|(seconds, added)| {
                let report =
                    Report { tasks_per_s: 2000.0, work: 0.3, added_bytes_per_s: added, ..Report::default() };
                let forecast = Forecast::of(150, [report].iter());
                cells = judge
                    .review(Time(seconds * 1_000_000), 0.6, &forecast, calm, (cells, 150))
                    .unwrap_or(cells);
                cells
            });
        assert_eq!(after, [1, 150, 150, 150, 150, 1]);
    }

    #[test]
    fn working_cells_share_no_node_until_they_must() {
        let Bench { cx, .. } = &mut Bench::new(A);
        let ring = |cell: u16| Vec::from_iter((cell..cell + 3).map(|at| crate::NodeId(at % 150)));
        cx.layout = Layout::founded(Vec::new(), (0..150).map(ring).collect(), true).into();
        let mut packing = Packing::new(cx);
        let most_on_a_node = [20, 50, 51, 100, 150].map(|cells| {
            packing.hear(Crew { edition: cells.into(), last: cells - 1 });
            let mut held = [0; 150];
            let seats = packing.working(&cx.layout).flat_map(|cell| cx.layout.replicas(cell));
            seats.for_each(|node| held[usize::from(node.0)] += 1);
            assert_eq!(held.iter().sum::<u32>(), 3 * cells);
            held.into_iter().max().unwrap()
        });
        assert_eq!(most_on_a_node, [1, 1, 2, 2, 3]);
    }

    #[test]
    fn a_short_backlog_splits_nothing_and_a_storm_splits_at_once() {
        assert_eq!(cells_after([(3, 1.2), (1, 0.5), (3, 1.2), (1, 2.9)]), [1, 1, 1, 5]);
    }

    /// The cells that one cell's load goes to within a second. Its tasks cost so much, cross so often, and have such a share in one anchor.
    fn split(
        (nodes, most): (usize, usize),
        tasks_per_s: f32,
        cost_us: f32,
        crossing: f32,
        largest: f32,
    ) -> usize {
        let (work, mut judge) = (tasks_per_s * cost_us / 1e6, Judge::default());
        let (crossings_per_s, largest_group_per_s) = (tasks_per_s * crossing, tasks_per_s * largest);
        let report = Report { tasks_per_s, work, crossings_per_s, largest_group_per_s, ..Report::default() };
        let (forecast, measured) =
            (Forecast::of(nodes, [report].iter()), Measured { mean: work.min(1.0), ..Measured::default() });
        let mut review = |ms: u64| judge.review(Time(1000 * ms), 0.6, &forecast, measured, (1, most));
        review(0).or_else(|| review(1000)).unwrap_or(1)
    }

    #[test]
    fn a_steady_load_that_one_cell_holds_with_ease_stays_there_however_many_nodes_there_are() {
        for nodes in [12, 40, 400] {
            assert_eq!([55e3, 65e3].map(|rate| split((nodes, nodes), rate, 4.0, 0.17, 0.02)), [1, nodes]);
        }
    }

    #[test]
    fn among_many_nodes_a_growing_load_is_spread_early_and_gathered_if_it_stops_growing() {
        let (mut judge, calm) = (Judge::default(), Measured { is_calm: true, ..Measured::default() });
        let mut review = |seconds: u64, growth, cells| {
            let mut forecast = Forecast::of(12, [Report { tasks_per_s: 25e3, ..Report::default() }].iter());
            forecast.growth = growth;
            judge.review(Time(seconds * 1_000_000), 0.6, &forecast, calm, (cells, 12))
        };
        assert_eq!(
            [review(0, 0.8, 1), review(1, 0.8, 1), review(9, 0.0, 12), review(11, 0.0, 12)],
            [None, Some(12), None, Some(1)]
        );
    }

    #[test]
    fn among_many_nodes_a_rush_of_logins_calls_on_all_cells_before_any_task_has_come() {
        let review = |nodes, logins| {
            let forecast = Forecast::of(nodes, [Report { logins, ..Report::default() }; 2].iter());
            Judge::default().review(Time(0), 0.6, &forecast, Measured::default(), (1, nodes))
        };
        assert_eq!([review(12, 1500.0), review(12, 2500.0), review(6, 2500.0)], [None, Some(12), None]);
    }

    #[test]
    fn among_few_nodes_cheap_tasks_stay_in_a_full_cell_however_many_cells_there_are() {
        assert_eq!([6, 12, 48].map(|cells| split((6, cells), 250e3, 4.0, 0.17, 0.02)), [1, 1, 1]);
    }

    #[test]
    fn cheap_tasks_between_any_two_objects_stay_in_a_full_cell_and_dear_ones_spread() {
        assert_eq!([8.0, 26.0, 200.0].map(|cost_us| split((12, 12), 1e5, cost_us, 1.0, 0.0)), [1, 12, 12]);
    }

    #[test]
    fn dear_tasks_get_cells_enough_though_one_object_overloads_its_own() {
        assert_eq!([20.0, 60.0].map(|cost_us| split((12, 12), 1e5, cost_us, 0.4, 0.25)), [1, 12]);
    }

    #[test]
    fn a_world_whose_tasks_all_need_one_object_stays_in_its_cell() {
        assert_eq!(split((12, 12), 1e5, 200.0, 1.0, 1.0), 1);
    }

    #[test]
    fn a_world_whose_load_has_ended_is_gathered_at_once() {
        assert_eq!(cells_after([(10, 1.0), (1, 0.3), (1, 0.1)]), [2, 2, 1]);
    }

    #[test]
    fn a_crowd_is_not_gathered_for_a_stall_or_because_a_new_leader_has_no_reports_yet() {
        let mut judge = Judge::default();
        let mut review = |seconds: u64, tasks_per_s: f32| {
            let forecast = Forecast::of(
                12,
                [Report { tasks_per_s, work: tasks_per_s / 1e4, ..Report::default() }].iter(),
            );
            judge.review(Time(seconds * 1_000_000), 0.6, &forecast, Measured::default(), (12, 12))
        };
        assert_eq!(
            [review(0, 0.0), review(5, 1e5), review(6, 0.0), review(40, 0.0)],
            [None, None, None, Some(1)]
        );
    }

    #[test]
    fn a_load_that_comes_and_goes_is_soon_left_spread() {
        let (high, low) = ((10, 1.0), (25, 0.3));
        assert_eq!(cells_after([high, low, high, low, high, low]), [2, 1, 2, 1, 2, 2]);
    }
}
