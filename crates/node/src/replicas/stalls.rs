//! Tells a machine that keeps stalling from one that has stalled once, by how late a replica's thread wakes, and by
//! how much time the hypervisor says that it has taken.

use std::time::Duration;

/// A thread that wakes later than this has been stalled.
const LATE: Duration = Duration::from_millis(15);
/// No one stall counts for more.
const LONGEST: Duration = Duration::from_millis(100);
/// Stolen time counts above this share. Most of it comes in slices too short to make a thread late.
const USUALLY_STOLEN: f64 = 0.15;
/// So the sum is what was lost in about the last ten seconds.
const KEPT_EACH_SECOND: f32 = 0.9;
/// A replica stops leading above the first, and leads again below the second.
const TOO_MUCH: Duration = Duration::from_millis(300);
const LITTLE: Duration = Duration::from_millis(75);

#[derive(Default)]
pub struct Stalls {
    lost: Duration,
    is_stalling: bool,
}

impl Stalls {
    pub fn observe(&mut self, overslept: Duration) {
        if overslept > LATE {
            self.lost += overslept.min(LONGEST);
        }
    }

    /// Call it once a second, with the share of that second that was stolen. Says whether the machine keeps stalling.
    pub fn judge(&mut self, stolen: f64) -> bool {
        self.observe(Duration::from_secs_f64((stolen - USUALLY_STOLEN).max(0.0)));
        self.lost = self.lost.mul_f32(KEPT_EACH_SECOND);
        self.is_stalling = self.lost > if self.is_stalling { LITTLE } else { TOO_MUCH };
        self.is_stalling
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many seconds it is stalling, with one stall of each length a second, and then none.
    fn seconds_stalling(stalls_ms: &[u64]) -> usize {
        let mut stalls = Stalls::default();
        let verdicts = stalls_ms.iter().chain(&[0; 60]).map(|&ms| {
            stalls.observe(Duration::from_millis(ms));
            stalls.judge(0.1)
        });
        verdicts.filter(|&it| it).count()
    }

    #[test]
    fn one_long_pause_or_many_short_ones_change_nothing() {
        assert_eq!([seconds_stalling(&[5000]), seconds_stalling(&[10; 100])], [0, 0]);
    }

    #[test]
    fn a_machine_that_loses_a_third_of_its_time_is_stalling_within_five_seconds() {
        let mut stalls = Stalls::default();
        assert_eq!([(); 5].map(|_| stalls.judge(0.33)), [false, false, false, true, true]);
    }

    #[test]
    fn a_machine_that_keeps_stalling_must_be_quiet_for_a_while() {
        assert!((15..25).contains(&seconds_stalling(&[80; 10])));
    }
}
