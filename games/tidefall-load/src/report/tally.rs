//! Counts and histograms of tasks. Those of several machines add up to what one would have made of all.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::timing::{FOREVER_MS, Figures, LATE_US, Percentiles, is_slow, wait_us};
use crate::history::{Fate, NEVER, Record};

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "([u64; 9], Spread)", into = "([u64; 9], Spread)")]
pub struct Tally {
    pub figures: Figures,
    waits: Spread,
}

impl Tally {
    pub fn add(&mut self, record: &Record) {
        let figures = &mut self.figures;
        figures.offered += 1;
        *match record.fate {
            Fate::Committed(_) | Fate::Garbled(_) => &mut figures.committed,
            Fate::Rejected(_) => &mut figures.rejected,
            Fate::Unavailable => &mut figures.unavailable,
            Fate::GivenUp => &mut figures.given_up,
            Fate::Unknown | Fate::Unsent => &mut figures.unanswered,
        } += 1;
        figures.refused += u64::from(record.refused);
        figures.late += u64::from((record.due_us + LATE_US + 1..NEVER).contains(&record.answered_us));
        figures.over_tick += u64::from(is_slow(record));
        self.waits.add(wait_us(record).unwrap_or(FOREVER_MS as u64 * 1000));
    }

    pub fn absorb(&mut self, mut other: Tally) {
        self.counts().into_iter().zip(other.counts()).for_each(|(count, more)| *count += *more);
        self.waits.absorb(other.waits);
    }

    /// Keeps two digits of each wait, which takes a fraction of the space. The counts stay exact.
    pub fn coarsen(&mut self) {
        let fine = std::mem::replace(&mut self.waits, Spread::with_digits(2));
        self.waits.absorb(fine);
    }

    pub fn finish(self) -> Figures {
        Figures { wait: self.waits.finish(), ..self.figures }
    }

    fn counts(&mut self) -> [&mut u64; 9] {
        let Figures {
            offered,
            committed,
            rejected,
            unavailable,
            given_up,
            unanswered,
            refused,
            late,
            over_tick,
            wait: _,
        } = &mut self.figures;
        [offered, committed, rejected, unavailable, given_up, unanswered, refused, late, over_tick]
    }
}

impl From<Tally> for ([u64; 9], Spread) {
    fn from(mut tally: Tally) -> Self {
        (tally.counts().map(|count| *count), tally.waits)
    }
}

impl From<([u64; 9], Spread)> for Tally {
    fn from((counts, waits): ([u64; 9], Spread)) -> Tally {
        let mut tally = Tally { figures: Figures::default(), waits };
        tally.counts().into_iter().zip(counts).for_each(|(count, value)| *count = value);
        tally
    }
}

/// Durations in microseconds, to three digits.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Buckets", into = "Buckets")]
pub struct Spread(Histogram<u64>);

/// A histogram's buckets that are not empty. Gaps and counts are kept apart, since they compress better so.
#[derive(Serialize, Deserialize)]
struct Buckets {
    digits: u8,
    gaps_us: Vec<u64>,
    counts: Vec<u64>,
}

impl Default for Spread {
    fn default() -> Spread {
        Spread::with_digits(3)
    }
}

impl Spread {
    fn with_digits(digits: u8) -> Spread {
        Spread(Histogram::new(digits.min(3)).expect("three digits are allowed"))
    }

    pub fn add(&mut self, duration_us: u64) {
        self.0.record(duration_us).expect("the histogram grows as needed");
    }

    pub fn absorb(&mut self, other: Spread) {
        self.0.add(other.0).expect("the histogram grows as needed");
    }

    pub fn finish(self) -> Percentiles {
        let ms = |quantile| (self.0.value_at_quantile(quantile) as f64 / 1e3).min(FOREVER_MS);
        Percentiles { p50_ms: ms(0.5), p99_ms: ms(0.99), p999_ms: ms(0.999), max_ms: ms(1.0) }
    }
}

impl From<Spread> for Buckets {
    fn from(Spread(histogram): Spread) -> Buckets {
        let mut last_us = 0;
        let buckets = histogram.iter_recorded().map(|bucket| {
            let us = bucket.value_iterated_to();
            (us - std::mem::replace(&mut last_us, us), bucket.count_at_value())
        });
        let (gaps_us, counts) = buckets.unzip();
        Buckets { digits: histogram.sigfig(), gaps_us, counts }
    }
}

impl From<Buckets> for Spread {
    fn from(Buckets { digits, gaps_us, counts }: Buckets) -> Spread {
        let (mut spread, mut us) = (Spread::with_digits(digits), 0);
        for (gap_us, count) in gaps_us.into_iter().zip(counts) {
            us += gap_us;
            spread.0.record_n(us, count).expect("the histogram grows as needed");
        }
        spread
    }
}
