//! Reads all stored objects after a start, and then now and again. Otherwise damage to those that nobody uses could
//! gather on every replica.

use std::time::{Duration, Instant};

use crate::Options;
use crate::error::Result;
use crate::objects::Objects;

/// About 30 GB an hour.
const BYTES_PER_S: f64 = (8 << 20) as f64;

pub(crate) struct Scrub {
    pause: Duration,
    /// The node is not ready until this pass has ended.
    is_awaited: bool,
    /// The id of the file that this pass has read last. New files with lower ones are left to the next.
    reached: Option<u64>,
}

impl Scrub {
    pub(crate) fn new(options: &Options) -> Scrub {
        Scrub { pause: options.scrub_pause, is_awaited: options.scrubs_at_once, reached: None }
    }

    pub(crate) fn first_pause(&self) -> Duration {
        if self.is_awaited { Duration::ZERO } else { self.pause }
    }

    /// Checks one file, or else calls `on_end`. Returns how long to wait before the next step.
    pub(crate) fn step(&mut self, objects: &Objects, on_end: impl FnOnce()) -> Result<Duration> {
        let began = Instant::now();
        let checked = objects.check_file(self.reached)?;
        self.reached = checked.map(|(id, _)| id);
        Ok(match checked {
            // Half of the disk's time is left to the replicas.
            Some(_) if self.is_awaited => began.elapsed(),
            Some((_, bytes)) => Duration::from_secs_f64(bytes as f64 / BYTES_PER_S),
            None => {
                self.is_awaited = false;
                on_end();
                self.pause
            }
        })
    }
}
