//! Finds the objects whose writers take much of the cell's time, and tells from a request whether it will write one.

use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, Logic, SaltedMap, SaltedSet};

use crate::request::Tasks;
use crate::wire::errand::Need;

/// What each sweep leaves of an object's time. So that is the sum over about five sweeps.
const FADING: f32 = 0.8;
/// An object is hot from this much time, which is a twentieth of the thread's, until it has under a quarter of it.
const HOT: Duration = Duration::from_millis(6);
/// What a task costs beside its handler.
const OVERHEAD: Duration = Duration::from_micros(3);
/// A task that takes this long is far dearer than the number of such tasks suggests.
const SLOW: Duration = Duration::from_micros(500);
const MAX_SPOTS: usize = 16;
const MAX_WRITERS: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct HotSpots {
    times: SaltedMap<Key, Duration>,
    /// The same of all tasks.
    all_time: Duration,
    spots: Vec<Spot>,
    references: Vec<Key>,
}

/// A task that has run, and stands for `count` of them.
#[derive(Clone, Copy)]
pub(crate) struct Measured<'a> {
    pub name: &'a str,
    /// The first is its session or timer.
    pub touched: &'a [Need],
    pub took: Duration,
    pub count: u8,
}

struct Spot {
    key: Key,
    /// Of its last task.
    cost: Duration,
    tasks: Vec<Writing>,
}

/// One kind of task that has written a hot object.
struct Writing {
    name: SmolStr,
    /// Whether some have had the object among their arguments. Nothing else is then gone by.
    names_it: bool,
    /// `None` while all write it. Otherwise the sessions whose last one did.
    sessions: Option<SaltedSet<Key>>,
}

impl HotSpots {
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.spots.iter().map(|spot| &spot.key)
    }

    /// Whether they take a third of all tasks' time. With less, to sort their tasks out costs the others more than it saves them.
    /// One with quick tasks counts only from a tenth, or the favourites of any uneven traffic would add up to that.
    pub fn are_to_blame(&self) -> bool {
        let time_of = |spot: &Spot| {
            self.times.get(&spot.key).filter(|&&time| spot.cost >= SLOW || 10 * time >= self.all_time)
        };
        3 * self.spots.iter().filter_map(time_of).sum::<Duration>() > self.all_time
    }

    /// One whose slow tasks take most of all tasks' time.
    pub fn heaviest(&self) -> Option<&Key> {
        let takes_most = |key| self.times.get(key).is_some_and(|time| 3 * *time > 2 * self.all_time);
        self.spots.iter().find(|spot| spot.cost >= SLOW && takes_most(&spot.key)).map(|spot| &spot.key)
    }

    /// About what one task for this hot object takes.
    pub fn cost_of(&self, key: &Key) -> Duration {
        self.spots.iter().find(|spot| spot.key == *key).map_or(OVERHEAD, |spot| spot.cost)
    }

    pub fn note(&mut self, Measured { name, touched, took, count }: Measured) {
        let is_shared_write =
            |need: &&Need| need.access == Access::Write && !need.own && !need.key.is_internal();
        let (written, cost) = (touched.iter().filter(is_shared_write).map(|need| &need.key), took + OVERHEAD);
        // One task that has lost its core for a while makes nothing hot.
        let spent = (cost * count.into()).min(HOT / 4);
        self.all_time += spent;
        for key in written.clone() {
            let time = self.times.entry(key.clone()).or_default();
            *time += spent;
            if *time >= HOT && self.spots.len() < MAX_SPOTS && self.keys().all(|hot| hot != key) {
                self.spots.push(Spot { key: key.clone(), cost, tasks: Vec::new() });
            }
        }
        for spot in &mut self.spots {
            let writes = written.clone().any(|key| *key == spot.key);
            spot.cost = if writes { cost } else { spot.cost };
            match spot.tasks.iter_mut().find(|task| task.name == name) {
                Some(task) => task.note(&touched[0].key, writes),
                None if writes => {
                    spot.tasks.push(Writing { name: name.into(), names_it: false, sessions: None })
                }
                None => {}
            }
        }
    }

    pub fn sweep(&mut self) {
        self.all_time = self.all_time.mul_f32(FADING);
        self.times.retain(|_, time| {
            *time = time.mul_f32(FADING);
            *time >= HOT / 16
        });
        self.spots.retain(|spot| self.times.get(&spot.key).is_some_and(|time| *time >= HOT / 4));
    }

    /// A hot object that one of a session's tasks will probably write.
    pub fn needed_by(&mut self, session: &str, mut tasks: Tasks, logic: &dyn Logic) -> Option<&Key> {
        let HotSpots { spots, references, .. } = self;
        let found = tasks.find_map(|task| {
            let mut has_peeked = false;
            spots.iter_mut().position(|Spot { key, tasks, .. }| {
                let Some(writing) = tasks.iter_mut().find(|it| it.name == task.name) else { return false };
                if !std::mem::replace(&mut has_peeked, true) {
                    references.clear();
                    logic.peek_references(task.name, task.args, references);
                }
                let names_it = references.contains(key);
                writing.names_it |= names_it;
                let is_writer = |sessions: &SaltedSet<Key>| sessions.contains(&Key::from(session));
                if writing.names_it { names_it } else { writing.sessions.as_ref().is_none_or(is_writer) }
            })
        });
        found.map(|at| &spots[at].key)
    }
}

impl Writing {
    fn note(&mut self, session: &Key, writes: bool) {
        match &mut self.sessions {
            _ if self.names_it => {}
            sessions if !writes => _ = sessions.get_or_insert_default().remove(session),
            Some(sessions) if sessions.len() < MAX_WRITERS => _ = sessions.insert(session.clone()),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/favourites-pass-for-a-storm.md.
    #[test]
    fn the_favourites_of_uneven_traffic_are_no_storm_though_together_they_take_much_time() {
        let are_to_blame = |percents: &[usize]| {
            let mut spots = HotSpots::default();
            let favourites = percents.iter().enumerate().flat_map(|(nth, &it)| std::iter::repeat_n(nth, it));
            for nth in favourites.chain(100..).take(100).cycle().take(100_000) {
                let keys = ["$s/~0.1".into(), Key::new("account", &nth.to_string())];
                let touched = &keys.map(|key| Need::sure(&key, Access::Write));
                spots.note(Measured { name: "pay", touched, took: Duration::ZERO, count: 1 });
            }
            spots.are_to_blame()
        };
        assert_eq!([&[16, 8, 5, 4, 3, 3][..], &[20, 20]].map(are_to_blame), [false, true]);
    }
}
