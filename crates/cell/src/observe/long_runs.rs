//! The last handlers that have held up their cell, so that a task which waited meanwhile can name them.

use std::collections::VecDeque;
use std::ops::Range;

use smol_str::SmolStr;

/// A tenth of the tick.
const LONG_US: u64 = 5000;
const KEPT: usize = 32;

/// Each with its task's name, and its time by the wall clock.
#[derive(Debug, Default)]
pub(crate) struct LongRuns(VecDeque<(SmolStr, Range<u64>)>);

impl LongRuns {
    #[inline]
    pub fn note(&mut self, name: &str, began_us: u64, ran_us: u64) {
        if ran_us >= LONG_US {
            self.0.truncate(KEPT - 1);
            self.0.push_front((name.into(), began_us..began_us + ran_us));
        }
    }

    /// The one that took most of this time, if they took half of it together.
    pub fn during(&self, wait_us: Range<u64>) -> Option<&str> {
        let shared = |run: &Range<u64>| run.end.min(wait_us.end).saturating_sub(run.start.max(wait_us.start));
        let (name, _) = self.0.iter().max_by_key(|(_, run)| shared(run))?;
        let all_us: u64 = self.0.iter().map(|(_, run)| shared(run)).sum();
        (2 * all_us > wait_us.end.saturating_sub(wait_us.start)).then_some(name)
    }
}
