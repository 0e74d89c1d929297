//! How long each cell keeps what it is lent, beside the others.
//!
//! A loan is away for a commit at each end, and while it waits to be read. So one cell's delay is passed on to everybody
//! who uses an object that it has borrowed, and to those who use theirs. See journal/700-anchors-on-loan.md.

use std::time::Duration;

use super::{PATIENCE, Peers};
use crate::wire::mail::Load;
use crate::{CellId, Time};

/// A cell is *slow* if its commits take longer than the usual cell's by half, and by this much.
const SLOW_BY: Duration = Duration::from_millis(10);
/// No more than one cell in so many is slow. Otherwise load would chase the queues that it makes.
const SLOW_ONE_IN: usize = 4;
/// A cell is *sick* if it takes so many times as long as the usual one to read and commit, and this long at least.
const SICK: (u32, Duration) = (5, Duration::from_millis(100));
/// What a cell has said of itself counts for this long.
const WORD_LASTS: Duration = Duration::from_secs(3);
const COMPARE_EVERY: Duration = Duration::from_millis(200);
/// No commit counts as more than so many times the mean, so that one stall makes no cell slow.
const OUTLIER: f32 = 4.0;
const LEAST_S: f32 = 0.001;

#[derive(Debug)]
pub(super) struct Pace {
    /// This cell's last commit, if there has been one since the last sweep, and its mean over about a second.
    latest: Option<Duration>,
    mean_s: f32,
    swept_at: Time,
    compared_at: Time,
    /// The median cell's.
    usual_commit: Duration,
    slow_over: Duration,
    sick_over: Duration,
}

impl Pace {
    pub fn new(now: Time) -> Pace {
        let (latest, usual_commit, slow_over, sick_over) = (None, Duration::ZERO, Duration::MAX, SICK.1);
        Pace { latest, mean_s: LEAST_S, swept_at: now, compared_at: now, usual_commit, slow_over, sick_over }
    }

    pub fn note_commit(&mut self, took: Duration) {
        self.latest = Some(took);
    }
}

fn delay(load: &Load) -> Duration {
    load.commit_time().saturating_add(load.mail_lag)
}

impl Peers {
    /// Call it at each sweep, with how long the entries in flight have waited.
    pub fn keep_pace(&mut self, now: Time, stuck_for: Duration) {
        let pace = &mut self.pace;
        let seconds = (now - std::mem::replace(&mut pace.swept_at, now)).min(PATIENCE).as_secs_f32();
        let took = pace.latest.take().max(Some(stuck_for).filter(|it| it.as_secs_f32() > pace.mean_s));
        if let Some(took_s) = took.map(|it| it.as_secs_f32().clamp(LEAST_S, OUTLIER * pace.mean_s)) {
            pace.mean_s += (1.0 - (-seconds).exp()) * (took_s - pace.mean_s);
        }
        if now - pace.compared_at >= COMPARE_EVERY {
            self.compare(now);
        }
    }

    fn compare(&mut self, now: Time) {
        let heard = self.peers.values().filter_map(|peer| peer.heard.as_ref());
        let working = heard.filter(|(at, load)| now - *at < WORD_LASTS && load.tasks_per_s > 0);
        let (mut commits, mut delays): (Vec<_>, Vec<_>) =
            working.map(|(_, load)| load).chain([&self.own]).map(|it| (it.commit_time(), delay(it))).unzip();
        commits.sort_unstable();
        let (pace, last) = (&mut self.pace, commits.len() - 1);
        let (usual, last_quick) =
            (commits[last / 2], last.saturating_sub(commits.len().div_ceil(SLOW_ONE_IN)));
        pace.slow_over = commits[last_quick].max(usual.saturating_add(SLOW_BY.max(usual / 2)));
        pace.sick_over = delays.select_nth_unstable(last / 2).1.saturating_mul(SICK.0).max(SICK.1);
        (pace.usual_commit, pace.compared_at) = (usual, now);
    }

    /// Of this cell's recent ones.
    pub fn mean_commit_us(&self) -> u32 {
        (1e6 * self.pace.mean_s) as u32
    }

    /// The median cell's.
    pub(super) fn usual_commit_time(&self) -> Duration {
        self.pace.usual_commit
    }

    /// Whether the cell, which may be this one, is no place for busy objects.
    pub fn is_slow(&self, now: Time, cell: CellId) -> bool {
        self.word_of(now, cell).is_some_and(|load| load.commit_time() > self.pace.slow_over)
    }

    /// Whether the cell would keep a loan for so long that all its users would stop. A storm's queue does not count, since
    /// what it waits for comes ahead of that.
    pub fn is_sick(&self, now: Time, cell: CellId) -> bool {
        let most = self.pace.sick_over;
        let unanswered = self.peers.get(&cell).and_then(|peer| peer.unanswered.as_ref());
        self.word_of(now, cell).is_some_and(|load| load.stuck || delay(load) > most && !load.is_in_storm)
            || unanswered.is_some_and(|it| (now - it.since).saturating_sub(delay(&self.own)) / 2 > most)
    }

    /// Whether the cell would be the last by far to give up a copy.
    pub fn lags(&self, now: Time, cell: CellId) -> bool {
        self.is_quiet(now, cell) || self.is_slow(now, cell) || self.is_sick(now, cell)
    }

    fn word_of(&self, now: Time, cell: CellId) -> Option<&Load> {
        if cell == self.here.cell {
            return Some(&self.own);
        }
        let (at, load) = self.peers.get(&cell)?.heard.as_ref()?;
        (now - *at < WORD_LASTS).then_some(load)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::{A, B, Bench, x};

    /// Which cells are slow and which sick, if they say that their commits take so many milliseconds. This one's take the first.
    fn judge(commits_ms: &[u64]) -> [Vec<u64>; 2] {
        let mut bench = Bench::new(A);
        let load = |ms| Load { commit_us: 1000 * ms as u32, tasks_per_s: 1, ..Load::default() };
        bench.peers.own = load(commits_ms[0]);
        (1..).zip(&commits_ms[1..]).for_each(|(cell, &ms)| bench.hear(CellId(cell), load(ms)));
        let now = bench.cx.now.time + COMPARE_EVERY;
        bench.peers.keep_pace(now, Duration::ZERO);
        [Peers::is_slow, Peers::is_sick].map(|is| {
            (0..)
                .zip(commits_ms)
                .filter(|(cell, _)| is(&bench.peers, now, CellId(*cell)))
                .map(|it| *it.1)
                .collect()
        })
    }

    #[test]
    fn a_cell_is_slow_or_sick_only_beside_the_others_and_few_are_slow() {
        let none: [Vec<u64>; 2] = Default::default();
        assert_eq!(judge(&[1, 2, 9]), none);
        assert_eq!(judge(&[300, 280, 320, 400]), none);
        assert_eq!(judge(&[900]), none);
        assert_eq!(judge(&[40, 3, 3]), [vec![40], vec![]]);
        assert_eq!(judge(&[20, 20, 20, 20, 20, 50, 60, 700]), [vec![60, 700], vec![700]]);
    }

    #[test]
    fn one_stall_hardly_moves_the_mean_and_a_second_of_them_does() {
        let mean_ms_after = |stalls| {
            let Bench { cx, peers, .. } = &mut Bench::new(A);
            for ms in [3; 200].into_iter().chain([200; 5].into_iter().take(stalls)) {
                cx.now.time = cx.now.time + Duration::from_millis(ms.max(25));
                peers.note_commit_time(Duration::from_millis(ms));
                peers.keep_pace(cx.now.time, Duration::ZERO);
            }
            peers.mean_commit_us() / 1000
        };
        assert!(mean_ms_after(1) < 6 && mean_ms_after(5) > 20);
    }

    #[test]
    fn a_cell_that_talks_but_takes_no_letter_is_sick_long_before_it_is_quiet() {
        let mut bench = Bench::owner("value");
        bench.objects.lend(&mut bench.cx, &x(), B, false);
        bench.commit();
        let verdicts = [150, 150].map(|millis| {
            bench.pass(millis);
            bench.hear(B, Load::default());
            [Peers::is_sick, Peers::is_quiet].map(|is| is(&bench.peers, bench.cx.now.time, B))
        });
        assert_eq!(verdicts, [[false, false], [true, false]]);
    }
}
