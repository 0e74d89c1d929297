//! Whether a replica can say that etcd has not gone back in time since its cell last had a leader.
//!
//! A leader would have noticed an old roll, and etcd cannot be restored without breaking every node's contact with it.

use std::time::Duration;

use crate::Time;

/// A process that has been stopped for so long may not know yet that it has lost etcd.
const LONGEST_BLINK: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Vigil {
    /// Names the node's present spell of contact with etcd.
    pub contact: Option<u64>,
    /// The spell in which the cell last had a leader.
    led_in: Option<u64>,
    ticked_at: Time,
}

impl Vigil {
    pub fn tick(&mut self, now: Time, has_leader: bool) {
        if now - std::mem::replace(&mut self.ticked_at, now) > LONGEST_BLINK {
            self.led_in = None;
        } else if has_leader {
            self.led_in = self.contact;
        }
    }

    pub fn is_unbroken(&self) -> bool {
        self.contact.is_some() && self.contact == self.led_in
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_contact_or_a_long_pause_breaks_it_until_there_is_a_leader() {
        let mut vigil = Vigil::default();
        let mut after = |seconds: u64, contact, has_leader| {
            vigil.contact = contact;
            vigil.tick(Time(seconds * 1_000_000), has_leader);
            vigil.is_unbroken()
        };
        assert!(!after(1, None, true) && !after(2, Some(1), false));
        assert!(after(3, Some(1), true) && after(4, Some(1), false));
        assert!(!after(5, Some(2), false) && after(6, Some(2), true));
        assert!(!after(20, Some(2), false) && !after(21, Some(2), false));
    }
}
