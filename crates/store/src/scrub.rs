//! Reads all stored objects now and then. Otherwise damage to those that nobody uses could gather on every replica.

use std::time::{Duration, Instant};

use crate::error::Result;
use crate::objects::Objects;

/// About 30 GB an hour.
const BYTES_PER_S: f64 = (8 << 20) as f64;

pub(crate) struct Scrub {
    pause: Duration,
    next_at: Instant,
    /// The numbers of the tables that this pass has yet to read. Newer ones are left to the next.
    from: u64,
    until: Option<u64>,
}

impl Scrub {
    pub(crate) fn new(pause: Duration) -> Scrub {
        Scrub { pause, next_at: Instant::now() + pause, from: 0, until: None }
    }

    /// Checks one table, if it is time to.
    pub(crate) fn step(&mut self, objects: &Objects) -> Result<()> {
        if Instant::now() < self.next_at {
            return Ok(());
        }
        let until = *self.until.get_or_insert_with(|| objects.tables_written());
        match objects.check_table(self.from)? {
            Some((table, bytes)) if table < until => {
                self.from = table + 1;
                self.next_at = Instant::now() + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S);
            }
            _ => *self = Scrub::new(self.pause),
        }
        Ok(())
    }
}
