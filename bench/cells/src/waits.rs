//! How long the players waited.

use std::ops::Range;
use std::time::Duration;

use unzoned_cell::Time;

/// One task's.
#[derive(Clone, Copy)]
pub struct Wait {
    pub player: usize,
    pub is_of_storm: bool,
    pub due_at: Time,
    pub answered_at: Option<Time>,
    pub was_refused: bool,
}

/// Those of some players.
pub struct Waits {
    by_due: Vec<Wait>,
    answered_at: Vec<Time>,
}

impl Waits {
    pub fn new(mut by_due: Vec<Wait>) -> Waits {
        let mut answered_at = Vec::from_iter(by_due.iter().filter_map(|it| it.answered_at));
        by_due.sort_unstable_by_key(|it| it.due_at);
        answered_at.sort_unstable();
        Waits { by_due, answered_at }
    }

    pub fn answered(&self, span: &Range<Time>) -> usize {
        let before = |time| self.answered_at.partition_point(|at| *at < time);
        before(span.end) - before(span.start)
    }

    /// How many of the tasks that were due then got `busy`, once or more.
    pub fn refused(&self, span: &Range<Time>) -> usize {
        self.due(span).iter().filter(|it| it.was_refused).count()
    }

    /// Of the tasks that were due then, in milliseconds. X stands for one that was never answered.
    pub fn percentile(&self, span: &Range<Time>, percent: usize) -> String {
        let length = |it: &Wait| it.answered_at.map_or(Duration::MAX, |at| at - it.due_at);
        let mut lengths = Vec::from_iter(self.due(span).iter().map(length));
        lengths.sort_unstable();
        match lengths.get(lengths.len() * percent / 100) {
            None => "-".into(),
            Some(&Duration::MAX) => "X".into(),
            Some(length) => length.as_millis().to_string(),
        }
    }

    fn due(&self, span: &Range<Time>) -> &[Wait] {
        let before = |time| self.by_due.partition_point(|it| it.due_at < time);
        &self.by_due[before(span.start)..before(span.end)]
    }
}
