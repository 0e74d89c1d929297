//! Holds on to what a hot object's next task will need.
//!
//! Each bid on a lot refunds the bidder before it. If that one object leaves, every bid waits for it to come
//! back, and holds its own player's objects meanwhile, which makes the next break likelier. So where a hot
//! object's tasks tend to use what the last one brought, that stays until the next has run, whoever wants it.
//!
//! A cooler object's next task may be seconds away. So a task announces itself when it sets out, and the trail is
//! fetched while the task's own loans commit.

use std::time::Duration;

use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use crate::Time;
use crate::wire::errand::Need;

/// An object of this weight is more likely than not to be used again while its trail lingers.
pub(crate) const LINGERS: f32 = 3.0;
const MAX_KEYS: usize = 8;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);
/// A trail is held while at least this share of the recent ones was followed.
const WORTHWHILE: f32 = 0.4;

#[derive(Debug, Default)]
pub(crate) struct Trails {
    trails: SaltedMap<Key, Trail>,
    held: SaltedMap<Key, Hold>,
    /// Keys that were in somebody's way, and are free now.
    pub released: Vec<Key>,
}

/// What one hot object's last task touched.
#[derive(Debug, Default)]
struct Trail {
    at: Time,
    /// Each with whether it was new to that task. Only those are held, so nothing is held twice running.
    keys: SmallVec<[(Key, bool); 4]>,
    followed: f32,
}

#[derive(Debug)]
struct Hold {
    until: Time,
    was_in_the_way: bool,
}

impl Trails {
    /// A task has used the shared object `of`, among others.
    pub fn note(&mut self, now: Time, of: &Key, touched: &[Need]) {
        let trail = self.trails.entry(of.clone()).or_default();
        let last = std::mem::take(&mut trail.keys);
        for (key, _) in last.iter().filter(|(_, was_new)| *was_new && trail.followed >= WORTHWHILE) {
            self.released.extend(self.held.remove(key).filter(|it| it.was_in_the_way).map(|_| key.clone()));
        }
        let mut is_followed = false;
        for Need { key, own, .. } in touched.iter().filter(|need| need.key != *of).take(MAX_KEYS) {
            let before = last.iter().find(|(other, _)| other == key);
            is_followed |= !own && before.is_some_and(|&(_, was_new)| was_new);
            trail.keys.push((key.clone(), before.is_none()));
        }
        trail.at = now;
        trail.followed += (f32::from(is_followed) - trail.followed) / 8.0;
    }

    /// What the next task on this object is expected to need.
    pub fn expected(&self, of: &Key) -> SmallVec<[Key; 2]> {
        let trail = self.trails.get(of).filter(|trail| trail.followed >= WORTHWHILE);
        let new = trail.into_iter().flat_map(|trail| &trail.keys).filter(|(_, is_new)| *is_new);
        new.map(|(key, _)| key.clone()).collect()
    }

    pub fn hold(&mut self, until: Time, keys: impl IntoIterator<Item = Key>) {
        for key in keys {
            self.held.entry(key).or_insert(Hold { until, was_in_the_way: false });
        }
    }

    /// Until when the object must stay, at most. It shows up in `released` if it is free sooner.
    pub fn holds(&mut self, now: Time, key: &Key) -> Option<Time> {
        let hold = self.held.get_mut(key).filter(|hold| now < hold.until)?;
        hold.was_in_the_way = true;
        Some(hold.until)
    }

    pub fn sweep(&mut self, now: Time) {
        self.trails.retain(|_, trail| now - trail.at < FORGOTTEN_AFTER);
        self.held.retain(|_, hold| now < hold.until);
    }
}

#[cfg(test)]
mod tests {
    use unzoned_api::host::Access;

    use super::*;

    const HOLD: Duration = Duration::from_millis(20);

    fn player(number: u32) -> Key {
        Key::new("player", &number.to_string())
    }

    /// Tasks on one hot object, each by the first of its players.
    fn after(tasks: impl Iterator<Item = Vec<u32>>) -> Trails {
        let mut trails = Trails::default();
        for players in tasks {
            let need =
                |&number| Need { own: number == players[0], ..Need::sure(&player(number), Access::Write) };
            trails.note(Time(0), &"lot".into(), &Vec::from_iter(players.iter().map(need)));
            trails.hold(Time(0) + HOLD, trails.expected(&"lot".into()));
        }
        trails
    }

    #[test]
    fn only_the_last_bidder_is_held_and_only_for_a_moment() {
        let mut trails = after((1..=20).map(|bidder| vec![bidder, bidder - 1]));
        assert_eq!(
            [19, 20].map(|number| trails.holds(Time(0), &player(number))),
            [None, Some(Time(0) + HOLD)]
        );
        assert_eq!(trails.holds(Time(0) + HOLD, &player(20)), None);
    }

    #[test]
    fn nothing_is_held_for_tasks_that_ignore_the_last_one() {
        assert_eq!(after((1..=20).map(|hitter| vec![hitter])).holds(Time(0), &player(20)), None);
    }

    #[test]
    fn two_bidders_who_take_turns_are_not_held_for_ever() {
        let crowd = (1..=20).map(|bidder| vec![bidder, bidder - 1]);
        let mut trails = after(crowd.chain([vec![19, 20]]));
        assert_eq!([19, 20].map(|number| trails.holds(Time(0), &player(number))), [None, None]);
    }
}
