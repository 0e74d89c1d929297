//! What each kind of task has touched before, so that all of it can be fetched in one go the next time.

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, Call, SaltedMap};

use crate::wire::errand::{Need, Needs};

/// A key that a task has used at the same step this often in a row is expected again.
const REGULAR: u32 = 32;
/// One guess in this many leaves those keys out, or a task would never get far enough to show a change.
const DOUBT_EVERY: u32 = 32;
/// The most kinds and regular keys that are remembered for one task.
const MAX_HABITS: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Prefetch {
    /// Only a task that exists can touch anything, so the game bounds its size.
    by_task: SaltedMap<SmolStr, Vec<Habit>>,
    /// By task name, and then by order of use: the last key there, and how often in a row it was the same.
    regulars: SaltedMap<SmolStr, Vec<(Key, Access, u32)>>,
    guesses: u32,
    /// By task name: the share of its recent remote reads that were declined.
    declined: SaltedMap<SmolStr, f32>,
}

#[inline]
pub(crate) fn is_own(caller: &str, key: &Key) -> bool {
    !caller.is_empty() && key.name() == caller
}

#[derive(Debug)]
struct Habit {
    kind: SmolStr,
    /// The object is named after the caller.
    own: bool,
    access: Access,
}

impl Prefetch {
    /// Whether the task usually goes on to an object that none of these is like.
    pub fn expects_more(&self, task: &str, needs: &[Need]) -> bool {
        let is_met =
            |habit: &Habit| needs.iter().any(|need| need.own == habit.own && need.key.kind() == habit.kind);
        self.by_task.get(task).is_some_and(|habits| !habits.iter().all(is_met))
    }

    /// Whether the task has only read so far, and its remote reads are mostly served.
    pub fn may_read_remotely(&self, task: &str) -> bool {
        let only_reads = |habits: &Vec<Habit>| habits.iter().all(|habit| habit.access == Access::Read);
        let is_served = self.declined.get(task).is_none_or(|&share| share < 0.5);
        self.by_task.get(task).is_some_and(only_reads)
            && (is_served || self.guesses.is_multiple_of(DOUBT_EVERY))
    }

    pub fn note_remote_read(&mut self, task: &SmolStr, was_served: bool) {
        let share = self.declined.entry(task.clone()).or_default();
        *share += (f32::from(!was_served) - *share) / 8.0;
    }

    /// Learns from an attempt. One that `finished` has shown everything, so it also unlearns.
    pub fn learn(&mut self, task: &str, touched: &[Need], finished: bool) {
        let mut touched = touched.iter().filter(|need| !need.key.is_internal()).peekable();
        if touched.peek().is_none() {
            return;
        }
        let regulars = self.regulars.entry(task.into()).or_default();
        for (step, Need { key, access, .. }) in touched.clone().take(MAX_HABITS).enumerate() {
            match regulars.get_mut(step) {
                Some((last, usual, times)) if last == key => {
                    *times = times.saturating_add(1);
                    // To ask for writing what is now only read would revoke its copies at every guess.
                    *usual = if finished { *access } else { *usual };
                }
                Some(other) => *other = (key.clone(), *access, 0),
                None => regulars.push((key.clone(), *access, 0)),
            }
        }
        if finished {
            regulars.truncate(touched.clone().count());
        }
        let habits = self.by_task.entry(task.into()).or_default();
        if finished {
            habits.clear();
        }
        for &Need { ref key, ref access, own, .. } in touched {
            let kind = key.kind();
            if let Some(habit) = habits.iter_mut().find(|habit| habit.own == own && habit.kind == kind) {
                habit.access = habit.access.max(*access);
            } else if habits.len() < MAX_HABITS {
                habits.push(Habit { kind: kind.into(), own, access: *access });
            }
        }
    }

    /// Adds what the task will probably need: the caller's own objects, those in its arguments, and its regulars.
    pub fn guess(&mut self, call: &Call, references: Vec<Key>, needs: &mut Needs) {
        let habits = self.by_task.get(call.name).map_or(&[][..], Vec::as_slice);
        let own = habits
            .iter()
            .filter(|habit| habit.own)
            .map(|habit| (Key::new(&habit.kind, call.caller), habit.access));
        let referred = references.iter().cloned().map(|key| {
            let habit = habits.iter().find(|habit| !habit.own && habit.kind == key.kind());
            (key, habit.map_or(Access::Read, |habit| habit.access))
        });
        self.guesses = self.guesses.wrapping_add(1);
        let ahead = self.regulars.get(call.name).filter(|_| !self.guesses.is_multiple_of(DOUBT_EVERY));
        let regulars = ahead
            .into_iter()
            .flatten()
            .filter(|(.., times)| *times >= REGULAR)
            // Most have named the same boss, but this one says for itself which it means.
            .filter(|(key, ..)| references.iter().all(|named| named.kind() != key.kind()))
            .map(|(key, access, _)| (key.clone(), *access));
        for (key, access) in own.chain(referred).chain(regulars).take(unzoned_api::host::MAX_OBJECTS) {
            if needs.iter().all(|need| need.key != key) {
                needs.push(Need { own: is_own(call.caller, &key), key, access, sure: false });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use unzoned_api::host::Origin;

    use super::*;

    #[test]
    fn a_regular_that_was_once_written_is_expected_for_reading_when_that_is_all_that_tasks_do() {
        let call = Call { name: "rank", args: &[], caller: "1", origin: Origin::Player, now_ms: 0, seed: &0 };
        let (mut prefetch, root, mut needs) = (Prefetch::default(), Key::from("root"), Needs::new());
        prefetch.learn(call.name, &[Need::sure(&root, Access::Write)], true);
        (0..REGULAR).for_each(|_| prefetch.learn(call.name, &[Need::sure(&root, Access::Read)], true));
        prefetch.guess(&call, Vec::new(), &mut needs);
        assert_eq!(needs, [Need { sure: false, ..Need::sure(&root, Access::Read) }]);
    }
}
