//! Keeps a follower ready to lead. It asks its leader which objects are in use, and has the store keep those [warm](crate::Warm).
//!
//! ```text
//!   ask for some keys ──> the store reads those that it lacks ──> ask for the next ... the lap ends ──> rest
//! ```

use std::time::Duration;

use unzoned_api::Key;

use crate::Time;
use crate::disk::DiskRequest;

/// How many places of the leader's cache one question covers.
pub(super) const KEYS_AT_A_TIME: usize = 1024;
/// Between two questions, so that a lap takes little from the leader or the disk.
const PAUSE: Duration = Duration::from_millis(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Between two laps.
const REST: Duration = Duration::from_secs(5);
/// The same, while the cell logs nothing.
const IDLE_REST: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Standby {
    step: Step,
    /// It has done a whole lap since it last led, or had its objects replaced.
    is_warm: bool,
    is_leading: bool,
}

#[derive(Debug)]
enum Step {
    Asking {
        from: usize,
        at: Time,
    },
    /// `next` is `None` at the end of a lap.
    Reading {
        next: Option<usize>,
    },
    Resting {
        since: Time,
        applied: u64,
    },
}

impl Default for Step {
    fn default() -> Step {
        Step::Asking { from: 0, at: Time(0) }
    }
}

impl Standby {
    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    /// A leader takes the objects that were kept.
    pub fn set_leading(&mut self, is_leading: bool) {
        if std::mem::replace(&mut self.is_leading, is_leading) && !is_leading {
            self.start_over();
        }
    }

    /// What was kept is gone, so a lap begins at once.
    pub fn start_over(&mut self) {
        self.is_warm = false;
        self.step = match self.step {
            Step::Reading { .. } => Step::Reading { next: Some(0) },
            _ => Step::default(),
        };
    }

    /// The place in the leader's cache to ask about, if a question is due.
    pub fn poll_question(&mut self, now: Time, applied: u64) -> Option<usize> {
        let (from, at) = match self.step {
            Step::Asking { from, at } => (from, at),
            Step::Reading { .. } => return None,
            Step::Resting { since, applied: then } => {
                (0, since + if applied == then { IDLE_REST } else { REST })
            }
        };
        (now >= at).then(|| {
            self.step = Step::Asking { from, at: now + ASK_AGAIN_AFTER };
            from
        })
    }

    pub fn handle_keys(&mut self, asked: usize, keys: Vec<Key>, next: Option<usize>) -> Option<DiskRequest> {
        matches!(self.step, Step::Asking { from, .. } if from == asked).then(|| {
            self.step = Step::Reading { next };
            DiskRequest::Warm { keys, ends_lap: next.is_none() }
        })
    }

    pub fn handle_warmed(&mut self, now: Time, applied: u64) {
        let Step::Reading { next } = self.step else { return };
        self.is_warm |= next.is_none();
        self.step = match next {
            Some(from) => Step::Asking { from, at: now + PAUSE },
            None => Step::Resting { since: now, applied },
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lap_counts_only_if_nothing_has_replaced_the_objects_since_it_began() {
        let (mut standby, later) = (Standby::default(), Time(0) + REST);
        assert!(standby.handle_keys(0, Vec::new(), None).is_some());
        assert!(standby.handle_keys(0, Vec::new(), None).is_none(), "the store is asked one thing at a time");
        standby.start_over();
        standby.handle_warmed(Time(0), 7);
        assert_eq!((standby.is_warm(), standby.poll_question(later, 7)), (false, Some(0)));
        standby.handle_keys(0, Vec::new(), None);
        standby.handle_warmed(later, 7);
        assert!(standby.is_warm());
        assert_eq!([7, 8].map(|applied| standby.poll_question(later + REST, applied)), [None, Some(0)]);
    }
}
