//! Reads all stored objects now and then. Otherwise damage to those that nobody uses could gather on every replica.

use std::time::{Duration, Instant};

use crate::error::Result;
use crate::objects::Objects;

/// About 30 GB an hour.
const BYTES_PER_S: f64 = (8 << 20) as f64;

pub(crate) struct Scrub {
    pause: Duration,
    next_at: Instant,
    /// The id of the file that this pass has read last. New files with lower ones are left to the next.
    reached: Option<u64>,
}

impl Scrub {
    pub(crate) fn new(pause: Duration) -> Scrub {
        Scrub { pause, next_at: Instant::now() + pause, reached: None }
    }

    pub(crate) fn due_in(&self) -> Duration {
        self.next_at.saturating_duration_since(Instant::now())
    }

    /// Checks one file, if it is time to.
    pub(crate) fn step(&mut self, objects: &Objects) -> Result<()> {
        if Instant::now() < self.next_at {
            return Ok(());
        }
        match objects.check_file(self.reached)? {
            Some((id, bytes)) => {
                self.reached = Some(id);
                self.next_at = Instant::now() + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S);
            }
            None => *self = Scrub::new(self.pause),
        }
        Ok(())
    }
}
