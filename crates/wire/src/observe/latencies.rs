//! How long something has taken, in the fixed buckets that Prometheus is given. Being the same everywhere,
//! they can be added over threads and nodes, and subtracted over time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKETS: usize = Latencies::BOUNDS_US.len() + 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// One for each bound, and one for all that is beyond them.
    pub counts: [u64; BUCKETS],
    pub sum_us: u64,
}

impl Latencies {
    /// The most that each bucket holds. They are closest together below a tick, which is one of them.
    pub const BOUNDS_US: [u64; 22] = [
        100, 200, 500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 30_000, 40_000, 50_000,
        75_000, 100_000, 200_000, 500_000, 1_000_000, 2_000_000, 5_000_000, 10_000_000,
    ];

    pub fn record(&mut self, took: Duration) {
        let us = took.as_micros() as u64;
        self.counts[Latencies::bucket(us)] += 1;
        self.sum_us = self.sum_us.saturating_add(us);
    }

    pub fn bucket(us: u64) -> usize {
        Latencies::BOUNDS_US.partition_point(|&bound| bound < us)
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

    /// Estimated as Prometheus does: evenly spread within a bucket, and never beyond the last bound.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let (mut rank, mut low) = (quantile * self.count() as f64, 0.0);
        for (&count, bound) in self.counts.iter().zip(Latencies::BOUNDS_US) {
            let (count, high) = (count as f64, bound as f64 / 1000.0);
            if count > 0.0 && rank <= count {
                return Some(low + (high - low) * rank / count);
            }
            (rank, low) = (rank - count, high);
        }
        (self.count() > 0).then_some(low)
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
    fn quantiles_of_an_even_spread_are_exact() {
        assert_eq!([0.5, 0.99].map(|quantile| of(1..=100).quantile_ms(quantile)), [Some(50.0), Some(99.0)]);
    }

    #[test]
    fn nothing_has_no_quantile_and_an_age_has_the_last_bound() {
        assert_eq!(of([]).quantile_ms(0.5), None);
        assert_eq!(of([3_600_000]).quantile_ms(0.5), Some(10_000.0));
    }

    #[test]
    fn what_was_added_can_be_taken_away() {
        let mut both = of(1..50);
        both.add(&of(20..900));
        assert_eq!(both.since(&of(1..50)), of(20..900));
    }
}
