//! Keeps a follower ready to lead. It asks its leader which objects are in use, and has the ledger keep those warm.
//!
//! ```text
//!   ask for some keys ──> the store reads those that it lacks ──> ask for the next ... the lap ends ──> rest
//! ```

use std::time::Duration;

use unzoned_api::Key;

use super::ledger::Ledger;
use crate::Time;
use crate::disk::DiskRequest;
use crate::state::overlay::Overlay;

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
    /// The store may still have the objects that a snapshot replaces.
    awaits_install: bool,
}

/// The time, and the last entry that has been applied.
type Progress = (Time, u64);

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

    pub fn handle_snapshot(&mut self) {
        self.awaits_install = true;
        self.start_over();
    }

    pub fn handle_installed(&mut self) {
        self.awaits_install = false;
    }

    /// What was kept is gone, so a lap begins at once.
    fn start_over(&mut self) {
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
        (now >= at && !self.awaits_install).then(|| {
            self.step = Step::Asking { from, at: now + ASK_AGAIN_AFTER };
            from
        })
    }

    /// The leader has these keys at the place that was `asked` about, and more at the `next`.
    pub fn handle_keys(
        &mut self,
        progress: Progress,
        (ledger, overlay): (&mut Ledger, &Overlay),
        (asked, next): (usize, Option<usize>),
        keys: Vec<Key>,
    ) -> Option<DiskRequest> {
        let is_awaited = matches!(self.step, Step::Asking { from, .. } if from == asked);
        if !is_awaited || self.is_leading || self.awaits_install {
            return None;
        }
        self.step = Step::Reading { next };
        let read = ledger.name_warm(progress.0, overlay, keys);
        if read.is_none() {
            self.handle_warmed(progress, ledger);
        }
        read
    }

    pub fn handle_warmed(&mut self, (now, applied): Progress, ledger: &mut Ledger) {
        let Step::Reading { next } = self.step else { return };
        if next.is_none() {
            let objects = ledger.end_lap();
            if !std::mem::replace(&mut self.is_warm, true) {
                tracing::debug!(objects, "ready to lead");
            }
        }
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
        let (mut standby, overlay, later) = (Standby::default(), &Overlay::default(), Time(0) + REST);
        let new_ledger = || Ledger::new(Default::default(), overlay, crate::Room::new(1000));
        let ledger = &mut new_ledger();
        let mut answer = |standby: &mut Standby| {
            standby.handle_keys((Time(0), 7), (ledger, overlay), (0, None), vec!["x".into()]).is_some()
        };
        assert!(answer(&mut standby));
        assert!(!answer(&mut standby), "the store is asked one thing at a time");
        standby.handle_snapshot();
        standby.handle_warmed((Time(0), 7), &mut new_ledger());
        assert_eq!((standby.is_warm(), standby.poll_question(later, 7)), (false, None));
        assert!(!answer(&mut standby), "the store may still have the old objects");
        standby.handle_installed();
        assert_eq!(standby.poll_question(later, 7), Some(0));
        assert!(answer(&mut standby));
        standby.handle_warmed((later, 7), ledger);
        assert!(standby.is_warm());
        assert_eq!([7, 8].map(|applied| standby.poll_question(later + REST, applied)), [None, Some(0)]);
    }
}
