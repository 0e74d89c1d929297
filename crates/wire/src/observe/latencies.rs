//! How long something has taken, in fixed buckets. Being the same everywhere, they can be added over threads and nodes, and
//! subtracted over time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The first two digits of the bounds within each power of ten. None is more than an eighth above the one before.
const DIGITS: [u64; 28] = [
    11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 22, 24, 25, 27, 30, 33, 36, 40, 45, 50, 55, 60, 65, 70, 75, 80,
    90, 100,
];

/// The most that each bucket holds, from 11 µs to 1,000 s.
const BOUNDS_US: [u64; 8 * DIGITS.len()] = {
    let (mut bounds, mut at) = ([0; _], 0);
    while at < bounds.len() {
        bounds[at] = DIGITS[at % DIGITS.len()] * 10_u64.pow((at / DIGITS.len()) as u32);
        at += 1;
    }
    bounds
};

/// For where each bucket costs much. They are closest together below a tick, which is one of them.
const COARSE_BOUNDS_US: [u64; 22] = [
    100, 200, 500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000, 40_000, 50_000, 75_000,
    100_000, 200_000, 500_000, 1_000_000, 2_000_000, 5_000_000, 10_000_000,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Written", into = "Written")]
pub struct Latencies {
    /// One for each bound, and one for all that is beyond them.
    counts: [u64; BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies { counts: [0; _], sum_us: 0 }
    }
}

fn bucket(us: u64) -> usize {
    BOUNDS_US.partition_point(|&bound| bound < us)
}

impl Latencies {
    pub fn record(&mut self, took: Duration) {
        let us = took.as_micros() as u64;
        self.counts[bucket(us)] += 1;
        self.sum_us = self.sum_us.saturating_add(us);
    }

    pub fn coarse_bucket(us: u64) -> usize {
        COARSE_BOUNDS_US.partition_point(|&bound| bound < us)
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().fold(0, |sum, &count| sum.saturating_add(count))
    }

    pub fn add(&mut self, other: &Latencies) {
        *self = self.combine(other, u64::saturating_add);
    }

    /// What has been recorded since these were `earlier`.
    pub fn since(&self, earlier: &Latencies) -> Latencies {
        self.combine(earlier, u64::saturating_sub)
    }

    fn combine(&self, other: &Latencies, how: fn(u64, u64) -> u64) -> Latencies {
        let counts = std::array::from_fn(|at| how(self.counts[at], other.counts[at]));
        Latencies { counts, sum_us: how(self.sum_us, other.sum_us) }
    }

    /// A time that this share of the samples did not exceed: the top of a bucket. So it is never too low, and it is over a
    /// limit that is a bound only if the samples were. Beyond the last bound, it is a power of ten that none can have reached.
    pub fn within_ms(&self, share: f64) -> Option<f64> {
        let (rank, mut below) = ((share * self.count() as f64).ceil().max(1.0), 0.0);
        let at = self.counts.iter().position(|&count| {
            below += count as f64;
            below >= rank
        })?;
        let beyond = || 10_f64.powf((self.sum_us as f64).log10().ceil());
        Some(BOUNDS_US.get(at).map_or_else(beyond, |&us| us as f64) / 1000.0)
    }

    /// The counts in wider buckets: one for each of `bounds_us`, which are among ours, and one for the rest.
    pub fn regrouped(&self, bounds_us: &[u64]) -> Vec<u64> {
        let mut counts = vec![0_u64; bounds_us.len() + 1];
        for (&count, own) in self.counts.iter().zip(BOUNDS_US.into_iter().chain([u64::MAX])) {
            let sum = &mut counts[bounds_us.partition_point(|&bound| bound < own)];
            *sum = sum.saturating_add(count);
        }
        counts
    }

    /// Whether a bucket ends here.
    pub fn is_bound(us: u64) -> bool {
        BOUNDS_US.contains(&us)
    }
}

/// As `/status` has it.
#[derive(Serialize, Deserialize)]
struct Written {
    /// In the coarse buckets.
    counts: Vec<u64>,
    sum_us: u64,
    /// The bound and the count of each bucket that is not empty. The last one's bound is null.
    fine: Option<Vec<(Option<u64>, u64)>>,
}

/// The bounds, and `None` for what is beyond them.
fn open_ended(bounds_us: &[u64]) -> impl Iterator<Item = Option<u64>> {
    bounds_us.iter().copied().map(Some).chain([None])
}

impl From<Latencies> for Written {
    fn from(it: Latencies) -> Written {
        let fine = open_ended(&BOUNDS_US).zip(it.counts).filter(|&(_, count)| count > 0).collect();
        Written { counts: it.regrouped(&COARSE_BOUNDS_US), sum_us: it.sum_us, fine: Some(fine) }
    }
}

impl From<Written> for Latencies {
    fn from(Written { counts, sum_us, fine }: Written) -> Latencies {
        let mut latencies = Latencies { sum_us, ..Latencies::default() };
        for (bound, count) in fine.unwrap_or_else(|| open_ended(&COARSE_BOUNDS_US).zip(counts).collect()) {
            let sum = &mut latencies.counts[bucket(bound.unwrap_or(u64::MAX))];
            *sum = sum.saturating_add(count);
        }
        latencies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(times_ms: impl IntoIterator<Item = u64>) -> Latencies {
        let mut latencies = Latencies::default();
        times_ms.into_iter().for_each(|ms| latencies.record(Duration::from_millis(ms)));
        latencies
    }

    #[test]
    fn a_percentile_is_the_top_of_its_bucket() {
        assert_eq!([0.5, 0.99].map(|quantile| of(1..=100).within_ms(quantile)), [Some(50.0), Some(100.0)]);
    }

    #[test]
    fn nothing_has_no_percentile_and_an_age_is_not_capped() {
        assert_eq!(of([]).within_ms(0.5), None);
        assert_eq!(of([3_600_000]).within_ms(0.5), Some(1e7));
    }

    #[test]
    fn no_percentile_is_too_low_or_more_than_an_eighth_too_high() {
        for us in std::iter::successors(Some(11_u64), |us| Some(us + us / 100 + 1))
            .take_while(|&us| us <= 1e9 as u64)
        {
            let mut one = Latencies::default();
            one.record(Duration::from_micros(us));
            let (ms, shown) = (us as f64 / 1000.0, one.within_ms(0.99).unwrap());
            assert!((ms..=ms * 1.125).contains(&shown), "{ms} ms is shown as {shown}");
        }
    }

    #[test]
    fn one_slow_sample_in_a_hundred_is_not_the_99th_percentile_and_two_are() {
        let p99 = |slow, all| of((0..all).map(|at| if at < slow { 14_500 } else { 21 })).within_ms(0.99);
        assert!((1..200).all(|slow| p99(slow, 100 * slow) == Some(22.0)));
        assert_eq!(p99(2, 100), Some(15_000.0));
    }

    #[test]
    fn the_coarse_counts_are_written_too_and_are_enough_to_be_read() {
        assert!(COARSE_BOUNDS_US.into_iter().all(Latencies::is_bound));
        let all = of([21, 201, 3_600_000]);
        assert_eq!(Latencies::from(Written::from(all)), all);
        let coarse = Written { fine: None, ..all.into() };
        assert_eq!((coarse.counts.len(), coarse.counts[11], coarse.counts[22]), (23, 1, 1));
        let coarse = Latencies::from(coarse);
        assert_eq!([0.3, 0.6, 1.0].map(|share| coarse.within_ms(share)), [30.0, 500.0, 1e7].map(Some));
    }

    #[test]
    fn what_was_added_can_be_taken_away() {
        let mut both = of(1..50);
        both.add(&of(20..900));
        assert_eq!(both.since(&of(1..50)), of(20..900));
    }
}
