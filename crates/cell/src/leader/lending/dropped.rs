//! The advances that a leader of an earlier build has sent us, and that we have dropped.
//!
//! The letter of such a loan brings no value. As a rule it goes back, and is lent again at once with its value. But a
//! gift, or an object that rests between loans, would be advanced again for ever. For those we treat the letter as
//! lost, since one that is sent again has the value.

use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use crate::Time;

/// Longer than a few slow commits.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct DroppedAdvances(SaltedMap<Key, Dropped>);

#[derive(Debug)]
struct Dropped {
    at: Time,
    is_gift: bool,
    insists: bool,
    has_insisted: bool,
}

impl DroppedAdvances {
    pub fn note(&mut self, now: Time, key: Key, is_gift: bool) {
        let insists = is_gift || self.0.contains_key(&key);
        self.0.insert(key, Dropped { at: now, is_gift, insists, has_insisted: false });
    }

    /// Whether a letter without the value should be sent again. If that has not helped, its sender has a new leader,
    /// which has none of the values. To wait for each in turn would hold up all its letters.
    pub fn insist(&mut self, key: &Key) -> bool {
        let Some(dropped) = self.0.get_mut(key).filter(|it| it.insists) else { return false };
        let was_in_vain = std::mem::replace(&mut dropped.has_insisted, true);
        if was_in_vain {
            self.0.clear();
        }
        !was_in_vain
    }

    /// The value has come. Returns whether it was meant as a gift, which a letter that is sent again does not say.
    pub fn settle(&mut self, key: &Key) -> bool {
        self.0.remove(key).is_some_and(|it| it.is_gift)
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, it| now - it.at < FORGOTTEN_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_that_has_lost_one_value_is_not_asked_for_the_others() {
        let (mut dropped, [x, y]) = (DroppedAdvances::default(), ["x/1", "y/1"].map(Key::from));
        [&x, &y].into_iter().for_each(|key| dropped.note(Time(0), key.clone(), true));
        assert_eq!([&x, &x, &y].map(|key| dropped.insist(key)), [true, false, false]);
    }
}
