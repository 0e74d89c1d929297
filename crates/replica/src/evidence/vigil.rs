//! Whether a replica can say that it has run all along, in touch with etcd, since a leader last counted it as caught up.
//!
//! A machine that goes back in time breaks that contact, so a muster with a stand-in relies only on voters that can say so.
//! A node learns of a break only later, so its word counts only once the muster's grant has reached it without one.

use std::time::Duration;

use crate::Time;

/// A process that has been stopped for so long may not know yet that it has lost etcd.
const LONGEST_BLINK: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Vigil {
    /// Names the node's present spell of contact with etcd.
    contact: Option<u64>,
    has_had_contact: bool,
    /// The first tick of that spell.
    since: Option<Time>,
    /// A leader has counted the replica as caught up since then.
    is_led: bool,
    ticked_at: Time,
}

impl Vigil {
    /// Returns whether that is news.
    pub fn set_contact(&mut self, contact: Option<u64>) -> bool {
        // One call late, so that any loss which the contact has shown has been told by then.
        self.has_had_contact |= self.contact.is_some();
        let is_news = contact != self.contact;
        if is_news {
            (self.contact, self.since, self.is_led) = (contact, None, false);
        }
        is_news
    }

    pub fn tick(&mut self, now: Time, caught_up_at: Option<Time>) {
        if now - std::mem::replace(&mut self.ticked_at, now) > LONGEST_BLINK {
            (self.since, self.is_led) = (None, false);
        }
        let since = *self.since.get_or_insert(now);
        self.is_led |= caught_up_at.is_some_and(|at| at > since);
    }

    /// Whether etcd has the node registered, under the id that it goes by.
    pub fn is_in_touch(&self) -> bool {
        self.contact.is_some()
    }

    pub fn has_been_in_touch(&self) -> bool {
        self.has_had_contact
    }

    /// Whether it lacks nothing but a leader's word.
    pub fn awaits_a_leader(&self) -> bool {
        self.contact.is_some() && !self.is_led
    }

    pub fn is_unbroken(&self) -> bool {
        self.contact.is_some() && self.is_led
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_contact_or_a_long_pause_breaks_it_until_there_is_a_leader() {
        let mut vigil = Vigil::default();
        let time = |seconds: u64| Time(seconds * 1_000_000);
        let mut after = |seconds, contact, caught_up_at: Option<u64>| {
            vigil.set_contact(contact);
            vigil.tick(time(seconds), caught_up_at.map(time));
            vigil.is_unbroken()
        };
        assert!(!after(0, None, None) && !after(1, None, Some(1)) && !after(2, Some(1), None));
        assert!(after(3, Some(1), Some(3)) && after(4, Some(1), None));
        assert!(!after(5, Some(2), None) && !after(6, Some(2), Some(4)) && after(7, Some(2), Some(7)));
        assert!(!after(20, Some(2), None) && !after(21, Some(2), Some(7)));
    }
}
