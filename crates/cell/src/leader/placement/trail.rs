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
/// After so many tasks in a row that have not followed a trail, a sample of the next will do.
const IGNORED_BY: u8 = 32;
/// A hold lasts this many times the slowest recent commit longer, since the next task's loans have to commit too.
const COMMITS: u32 = 2;
const MAX_COMMIT_TIME: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(crate) struct Trails {
    trails: SaltedMap<Key, Trail>,
    held: SaltedMap<Key, Hold>,
    /// Keys that were in somebody's way, and are free now.
    pub released: Vec<Key>,
    linger: Duration,
    commit_time: Duration,
    forgot_at: Time,
}

/// What one hot object's last task touched.
#[derive(Debug, Default)]
struct Trail {
    at: Time,
    /// With the time since which it has been expected, if it was new to that task, or has been its caller's own since it was.
    keys: SmallVec<[(Key, Option<Time>); 4]>,
    followed: f32,
    /// How many tasks in a row have had no use for it.
    ignored: u8,
}

#[derive(Debug)]
struct Hold {
    since: Time,
    was_in_the_way: bool,
}

impl Trails {
    pub fn new(linger: Duration) -> Trails {
        Trails { linger, ..Trails::default() }
    }

    /// A commit has taken this long, or is taking it.
    pub fn note_commit_time(&mut self, time: Duration) {
        self.commit_time = time.clamp(self.commit_time, MAX_COMMIT_TIME);
    }

    /// A task has used the shared object `of`, among others.
    pub fn note<'a>(&mut self, now: Time, of: &Key, touched: impl Iterator<Item = &'a Need>) {
        let trail = self.trails.entry(of.clone()).or_default();
        let last = std::mem::take(&mut trail.keys);
        for (key, _) in last.iter().filter(|(_, since)| since.is_some() && trail.followed >= WORTHWHILE) {
            self.released.extend(self.held.remove(key).filter(|it| it.was_in_the_way).map(|_| key.clone()));
        }
        let (mut is_followed, mut is_news) = (false, false);
        for Need { key, own, .. } in touched.filter(|need| need.key != *of).take(MAX_KEYS) {
            let before = last.iter().find(|(other, _)| other == key).map(|&(_, since)| since);
            is_followed |= !own && before.flatten().is_some();
            is_news |= before.is_none();
            trail.keys.push((key.clone(), before.map_or(Some(now), |since| since.filter(|_| *own))));
        }
        (trail.at, trail.ignored) = (now, if is_followed { 0 } else { trail.ignored.saturating_add(1) });
        // One player's tasks in a row say nothing of the next player's.
        if is_followed || is_news {
            trail.followed += (f32::from(is_followed) - trail.followed) / 8.0;
        }
    }

    /// What the next task on this object is expected to need, each with since when.
    pub fn expected(&self, of: &Key) -> SmallVec<[(Key, Time); 2]> {
        let keys = self.followed(of).into_iter().flat_map(|trail| &trail.keys);
        keys.filter_map(|(key, since)| Some((key.clone(), (*since)?))).collect()
    }

    /// Whether its tasks follow a trail, and one has run since this time.
    pub fn has_moved(&self, of: &Key, since: Time) -> bool {
        self.followed(of).is_some_and(|trail| trail.at > since)
    }

    /// Whether its tasks have no use for each other's objects. Only tasks in a row show a trail, so until then all are looked at.
    pub fn is_ignored(&self, of: &Key) -> bool {
        self.trails.get(of).is_some_and(|trail| trail.ignored >= IGNORED_BY && trail.followed < WORTHWHILE)
    }

    /// A task that has come for it lacks something, which may be its trail.
    pub fn doubt(&mut self, of: &Key) {
        self.trails.get_mut(of).into_iter().for_each(|trail| trail.ignored = 0);
    }

    fn followed(&self, of: &Key) -> Option<&Trail> {
        self.trails.get(of).filter(|trail| trail.followed >= WORTHWHILE)
    }

    pub fn hold(&mut self, keys: impl IntoIterator<Item = (Key, Time)>) {
        for (key, since) in keys {
            self.held.entry(key).or_insert(Hold { since, was_in_the_way: false });
        }
    }

    /// Until when the object must stay, as things stand. It shows up in `released` if it is free sooner.
    pub fn holds(&mut self, now: Time, key: &Key) -> Option<Time> {
        let length = self.hold_length();
        let hold = self.held.get_mut(key).filter(|hold| now - hold.since < length)?;
        hold.was_in_the_way = true;
        Some(hold.since + length)
    }

    fn hold_length(&self) -> Duration {
        self.linger + COMMITS * self.commit_time
    }

    pub fn sweep(&mut self, now: Time) {
        let length = self.hold_length();
        if now - self.forgot_at >= FORGOTTEN_AFTER / 10 {
            self.forgot_at = now;
            self.trails.retain(|_, trail| now - trail.at < FORGOTTEN_AFTER);
        }
        self.held.retain(|_, hold| now - hold.since < length);
        self.commit_time = self.commit_time * 3 / 4;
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
        let mut trails = Trails::new(HOLD);
        for players in tasks {
            let need =
                |&number| Need { own: number == players[0], ..Need::sure(&player(number), Access::Write) };
            trails.note(Time(0), &"lot".into(), Vec::from_iter(players.iter().map(need)).iter());
            trails.hold(trails.expected(&"lot".into()));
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
    fn a_bidder_who_bids_many_times_in_a_row_is_held_as_one_who_bids_once_is() {
        let bids = |bidder| [vec![bidder, bidder - 1]].into_iter().chain(vec![vec![bidder]; 9]);
        assert_eq!(after((1..=20).flat_map(bids)).holds(Time(0), &player(20)), Some(Time(0) + HOLD));
    }

    #[test]
    fn a_hold_outlasts_a_commit_that_stalls() {
        let (mut trails, stall) = (after((1..=20).map(|bidder| vec![bidder, bidder - 1])), 8 * HOLD);
        trails.note_commit_time(stall);
        trails.sweep(Time(0) + stall);
        assert!(trails.holds(Time(0) + stall + HOLD, &player(20)).is_some());
    }

    #[test]
    fn nothing_is_held_for_tasks_that_ignore_the_last_one() {
        assert_eq!(after((1..=20).map(|hitter| vec![hitter])).holds(Time(0), &player(20)), None);
    }

    #[test]
    fn a_sample_will_do_only_while_tasks_ignore_the_last_one_and_lack_nothing() {
        let (lot, hitters) = (Key::from("lot"), || (1..=40).map(|hitter| vec![hitter]));
        assert!(!after((1..=300).map(|bidder| vec![bidder, bidder - 1])).is_ignored(&lot));
        assert!(!after(hitters().chain([vec![41, 40]])).is_ignored(&lot));
        let mut trails = after(hitters());
        assert!(trails.is_ignored(&lot));
        trails.doubt(&lot);
        assert!(!trails.is_ignored(&lot));
    }

    #[test]
    fn two_bidders_who_take_turns_are_not_held_for_ever() {
        let crowd = (1..=20).map(|bidder| vec![bidder, bidder - 1]);
        let mut trails = after(crowd.chain([vec![19, 20]]));
        assert_eq!([19, 20].map(|number| trails.holds(Time(0), &player(number))), [None, None]);
    }
}
