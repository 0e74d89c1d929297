//! How long the disk takes for each byte of the cell's log, in syncs and in checkpoints.
//!
//! All replicas of a cell write the same bytes. So this tells a slow disk from one that is merely the first to be given too much.

use std::time::Duration;

use crate::Time;

/// What is this old counts for a third.
const LATELY: Duration = Duration::from_secs(10);
/// A leader's own thread is slower to hear from its disk than a follower's, so a small difference means nothing.
const CLEARLY: f32 = 4.0;

#[derive(Debug, Default)]
pub(super) struct Toil {
    noted_at: Time,
    /// How many kinds of write have been under way since then.
    writes: u8,
    seconds: f32,
    bytes: f32,
}

impl Toil {
    /// Call it whenever a write begins or ends, and now and then while one lasts.
    pub fn note(&mut self, now: Time, writes: u8, new_bytes: usize) {
        let elapsed = now - std::mem::replace(&mut self.noted_at, now);
        let kept = 1.0 / (1.0 + elapsed.div_duration_f32(LATELY));
        self.seconds = self.seconds * kept + f32::from(self.writes) * elapsed.as_secs_f32();
        (self.bytes, self.writes) = (self.bytes * kept + new_bytes as f32, writes);
    }

    /// `None` if it has written nothing lately.
    pub fn s_per_byte(&self) -> Option<f32> {
        (self.bytes >= 1.0).then(|| self.seconds / self.bytes)
    }

    /// Whether it is about as fast as a disk that takes so long.
    pub fn keeps_up_with(&self, s_per_byte: f32) -> bool {
        self.s_per_byte().is_some_and(|own| own < CLEARLY * s_per_byte)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a disk that takes so long for a write of so many bytes in each second.
    fn toil(busy_ms: u64, bytes: usize) -> Toil {
        let mut toil = Toil::default();
        for second in 0..30 {
            toil.note(Time(second * 1_000_000), 1, bytes);
            toil.note(Time(second * 1_000_000 + busy_ms * 1000), 0, 0);
        }
        toil
    }

    #[test]
    fn a_disk_that_is_always_busy_is_slow_only_if_another_writes_as_much_in_far_less_time() {
        let others = [toil(500, 1000), toil(100, 100), toil(100, 1000), toil(990, 10_000)];
        let keeps_up = others.map(|other| toil(990, 1000).keeps_up_with(other.s_per_byte().unwrap()));
        assert_eq!(keeps_up, [true, true, false, false]);
    }
}
