//! What each kind of task has touched before, and so what its next will probably need.
//!
//! A lane brings that into the processor's cache, a task that lacks one object asks for all at once, and one that keeps
//! travelling to a hot object sets out with no attempt. A wrong guess costs only time: what a task then lacks is fetched.

use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, MAX_OBJECTS, SaltedMap, Value};

use crate::state::session::Session;
use crate::wire::errand::{Need, Needs};

/// A key that a task has used at the same step this often in a row is expected again.
const REGULAR: u32 = 32;
/// What has been learnt is put to the test once in so many times, or a change would never show.
const DOUBT_EVERY: u32 = 32;
/// The most kinds and regular keys that are remembered for one task.
const MAX_HABITS: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Prefetch {
    /// Only a task that exists can touch anything, so the game bounds its size.
    by_task: SaltedMap<SmolStr, Profile>,
    guesses: u32,
}

#[derive(Debug, Default)]
struct Profile {
    habits: Vec<Habit>,
    /// By order of use: the last key there, and how often in a row it was the same.
    regulars: Vec<(Key, Access, u32)>,
    /// The share of its recent remote reads that were declined.
    declined: f32,
    /// Which of its references is the hot object that it travels to, and how many more may set out untried.
    destination: Option<(usize, u32)>,
    /// How many have been seen since the last that taught anything.
    untaught: u32,
}

#[derive(Debug)]
struct Habit {
    kind: SmolStr,
    /// The object is named after the caller.
    own: bool,
    access: Access,
}

#[inline]
pub(crate) fn is_own(caller: &str, key: &Key) -> bool {
    !caller.is_empty() && key.name() == caller
}

impl Prefetch {
    /// Whether the task usually goes on to an object that none of these is like.
    pub fn expects_more(&self, task: &str, needs: &[Need]) -> bool {
        let is_met = |habit: &Habit| needs.iter().any(|need| habit.covers(need));
        self.by_task.get(task).is_some_and(|it| !it.habits.iter().all(is_met))
    }

    /// Whether the task has only read so far, and its remote reads are mostly served.
    pub fn may_read_remotely(&self, task: &str) -> bool {
        self.by_task.get(task).is_some_and(|it| {
            it.habits.iter().all(|habit| habit.access == Access::Read)
                && (it.declined < 0.5 || self.guesses.is_multiple_of(DOUBT_EVERY))
        })
    }

    pub fn note_remote_read(&mut self, task: &str, was_served: bool) {
        if let Some(Profile { declined, .. }) = self.by_task.get_mut(task) {
            *declined += (f32::from(!was_served) - *declined) / 8.0;
        }
    }

    /// A task has finished without waiting. Those that wait need the guesses more, so it teaches only if none has of late.
    pub fn note_unhindered(&mut self, task: &str, touched: &[Need]) {
        match self.by_task.get_mut(task) {
            Some(profile) if profile.untaught < DOUBT_EVERY => profile.untaught += 1,
            _ => self.learn(task, touched, true),
        }
    }

    /// Learns from an attempt. One that `finished` has shown everything, so it also unlearns.
    pub fn learn(&mut self, task: &str, touched: &[Need], finished: bool) {
        let touched = SmallVec::<[_; 8]>::from_iter(touched.iter().filter(|need| !need.key.is_internal()));
        if !touched.is_empty() {
            match self.by_task.get_mut(task) {
                Some(profile) => profile.learn(&touched, finished),
                None => self.by_task.entry(task.into()).or_default().learn(&touched, finished),
            }
        }
    }

    /// Adds what the task will probably need: the caller's own objects, those in its arguments, and its regulars.
    pub fn guess(&mut self, task: &str, caller: &str, references: &[Key], needs: &mut Needs) {
        self.guesses = self.guesses.wrapping_add(1);
        let unknown = Profile::default();
        let Profile { habits, regulars, .. } = self.by_task.get(task).unwrap_or(&unknown);
        let own = habits.iter().filter(|it| it.own).map(|it| (Key::new(&it.kind, caller), it.access, true));
        let referred = references.iter().map(|key| {
            let habit = habits.iter().find(|habit| !habit.own && key.is_of_kind(&habit.kind));
            (key.clone(), habit.map_or(Access::Read, |habit| habit.access), false)
        });
        let regulars = regulars
            .iter()
            .filter(|(.., times)| *times >= REGULAR && !self.guesses.is_multiple_of(DOUBT_EVERY))
            // Most have named the same boss, but this one says for itself which it means.
            .filter(|(key, ..)| references.iter().all(|named| named.kind() != key.kind()))
            .map(|(key, access, _)| (key.clone(), *access, false));
        for (key, access, own) in own.chain(referred).chain(regulars).take(MAX_OBJECTS) {
            if needs.iter().all(|need| need.key != key) {
                needs.push(Need { key, access, sure: false, own });
            }
        }
    }

    /// Adds the keys of the objects of the session's player that these tasks will probably use.
    #[inline]
    pub fn add_own_keys<'a, 'v>(
        &self,
        tasks: impl Iterator<Item = &'a str>,
        session: impl FnOnce() -> Option<&'v Value>,
        keys: &mut Vec<Key>,
    ) {
        let mut kinds = SmallVec::<[&SmolStr; 8]>::new();
        for habit in tasks.filter_map(|task| self.by_task.get(task)).flat_map(|it| &it.habits) {
            if habit.own && !kinds.contains(&&habit.kind) {
                kinds.push(&habit.kind);
            }
        }
        if !kinds.is_empty()
            && let Some(account) = session().and_then(Session::account_in)
        {
            keys.extend(kinds.iter().map(|kind| Key::new(kind, account)));
        }
    }

    /// A first attempt has shown these needs, after its anchor, and the task is leaving for the `hot` one.
    pub fn note_destination(&mut self, task: &str, references: &[Key], needs: &[Need], hot: &Key) {
        // Only an attempt can find any other object that it is sure of.
        let is_foreseen = needs.iter().all(|it| it.own || !it.sure || references.contains(&it.key));
        if is_foreseen
            && needs.iter().any(|it| it.key == *hot && it.access == Access::Write)
            && let Some(profile) = self.by_task.get_mut(task)
        {
            profile.destination =
                references.iter().position(|it| it == hot).map(|nth| (nth, 2 * DOUBT_EVERY));
        }
    }

    /// Which of the task's references it may set out for without an attempt.
    #[inline]
    pub fn destination(&self, task: &str) -> Option<usize> {
        self.by_task.get(task)?.destination.map(|(nth, _)| nth)
    }

    /// The same, for a task that is about to. Every so often one makes its attempt, to show whether the guess still holds.
    #[inline]
    pub fn take_destination(&mut self, task: &str) -> Option<usize> {
        let destination = &mut self.by_task.get_mut(task)?.destination;
        let (nth, left) = destination.take()?;
        *destination = (left > 1).then(|| (nth, left - 1));
        Some(nth)
    }
}

impl Profile {
    fn learn(&mut self, touched: &[&Need], finished: bool) {
        let Profile { habits, regulars, untaught, .. } = self;
        *untaught = 0;
        for (step, Need { key, access, .. }) in touched.iter().take(MAX_HABITS).enumerate() {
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
            regulars.truncate(touched.len());
            habits.retain(|habit| touched.iter().any(|need| habit.covers(need)));
            habits.iter_mut().for_each(|habit| habit.access = Access::Read);
        }
        for need in touched {
            if let Some(habit) = habits.iter_mut().find(|habit| habit.covers(need)) {
                habit.access = habit.access.max(need.access);
            } else if habits.len() < MAX_HABITS {
                habits.push(Habit { kind: need.key.kind().into(), own: need.own, access: need.access });
            }
        }
    }
}

impl Habit {
    #[inline]
    fn covers(&self, need: &Need) -> bool {
        need.own == self.own && need.key.is_of_kind(&self.kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_regular_that_was_once_written_is_expected_for_reading_when_that_is_all_that_tasks_do() {
        let (mut prefetch, root, mut needs) = (Prefetch::default(), Key::from("root"), Needs::new());
        prefetch.learn("rank", &[Need::sure(&root, Access::Write)], true);
        (0..REGULAR).for_each(|_| prefetch.learn("rank", &[Need::sure(&root, Access::Read)], true));
        prefetch.guess("rank", "1", &[], &mut needs);
        assert_eq!(needs, [Need { sure: false, ..Need::sure(&root, Access::Read) }]);
    }

    #[test]
    fn tasks_set_out_untried_only_for_a_while_and_only_if_all_that_they_need_can_be_foreseen() {
        let untried = |other: Need| {
            let (mut prefetch, boss) = (Prefetch::default(), Key::from("boss/0"));
            let needs = [other, Need::sure(&boss, Access::Write)];
            prefetch.learn("hit", &needs, false);
            prefetch.note_destination("hit", std::slice::from_ref(&boss), &needs, &boss);
            std::iter::from_fn(|| prefetch.take_destination("hit")).take(1000).count()
        };
        let ship = Need::sure(&"ship/1".into(), Access::Read);
        assert_eq!([Need { own: true, ..ship.clone() }, ship].map(untried), [64, 0]);
    }
}
