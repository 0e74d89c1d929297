//! The share of recent time that was lost.

use std::time::Duration;

use unzoned_cell::{LostTime, Time};

/// What was lost this long ago counts for a third. A grave ailment shows within a second, and a mild one within ten.
const LATELY: Duration = Duration::from_secs(10);
const JUST_NOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Meter {
    as_of: Time,
    lately: f64,
    just_now: f64,
}

impl Meter {
    pub fn add(&mut self, now: Time, lost: Duration) {
        let Meter { lately, just_now, .. } = self.at(now);
        let (lately, just_now) =
            (lately + lost.div_duration_f64(LATELY), just_now + lost.div_duration_f64(JUST_NOW));
        *self = Meter { as_of: now, lately, just_now };
    }

    pub fn read(&self, now: Time) -> Reading {
        let (meter, thousandths) = (self.at(now), |share: f64| LostTime((1000.0 * share.min(1.0)) as u16));
        Reading { lately: thousandths(meter.lately), just_now: thousandths(meter.just_now) }
    }

    fn at(&self, now: Time) -> Meter {
        let left = |span| (-(now - self.as_of).div_duration_f64(span)).exp();
        Meter { as_of: now, lately: self.lately * left(LATELY), just_now: self.just_now * left(JUST_NOW) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reading {
    pub lately: LostTime,
    pub just_now: LostTime,
}

impl Reading {
    pub fn all_if(is_lost: bool) -> Reading {
        let lost = if is_lost { LostTime::ALL } else { LostTime(0) };
        Reading { lately: lost, just_now: lost }
    }
}
