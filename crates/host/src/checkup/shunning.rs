//! For how long a node is shunned, and what it tells of itself meanwhile.
//!
//! Some ailments show only under a leader's load. So a shunned node goes on telling the worst that it has seen, or the lead
//! would come straight back. For the same reason it is then on *probation*: that it does well without a lead shows nothing,
//! so it gets none back that is in use.

use std::time::Duration;

use unzoned_cell::{Ailment, LostTime, Time};

/// A node that is well again is still shunned for so long. A broken link may do well for as long as it carries little.
fn shunned_for(ailment: Ailment) -> Duration {
    Duration::from_secs(match ailment {
        Ailment::Processor | Ailment::Disk | Ailment::Elections => 30,
        Ailment::Links => 60,
        Ailment::PacketLoss => 300,
    })
}

/// That doubles with each relapse, up to so many times.
const MAX_DOUBLINGS: u32 = 5;
/// Less than it takes to be forgiven, so that a node which then fails again has relapsed.
const PROBATION: Duration = Duration::from_secs(300);
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug)]
pub(super) struct Shunning {
    /// The one that it began with.
    pub ailment: Ailment,
    /// Of each ailment for which it is shunned.
    pub worst: [LostTime; 5],
    since: Time,
    until: Time,
    relapses: u32,
}

impl Shunning {
    /// `last` may be over.
    pub fn renew(last: &mut Option<Shunning>, now: Time, ailment: Ailment, lost: LostTime) {
        let relapses = last.map_or(0, |it| MAX_DOUBLINGS.min(it.relapses + 1));
        let fresh = Shunning { ailment, worst: Default::default(), since: now, until: now, relapses };
        let shunning = last.insert(last.filter(|it| it.holds(now)).unwrap_or(fresh));
        shunning.worst[ailment as usize] = lost.max(shunning.worst[ailment as usize]);
        shunning.until = shunning.until.max(now + shunned_for(ailment) * (1 << shunning.relapses));
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.until
    }

    /// So it is while it is shunned, too.
    pub fn is_on_probation(&self, now: Time) -> bool {
        now < self.until + PROBATION
    }

    pub fn is_forgiven(&self, now: Time) -> bool {
        now - self.until >= FORGIVEN_AFTER
    }

    /// It does while the node is no better. For a while it also does if those who took its leads have fared as badly. The
    /// load is then the cause, and another round would be in vain.
    pub fn goes_on(&self, now: Time, lost: LostTime, usual: Option<LostTime>) -> bool {
        let (at, is_recent) = (self.ailment as usize, now - self.since < FORGIVEN_AFTER);
        let is_in_vain = is_recent && usual.is_some_and(|it| it.0 >= self.worst[at].0 / 2);
        self.holds(now) && (lost >= self.worst[at] || is_in_vain)
    }
}
