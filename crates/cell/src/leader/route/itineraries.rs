//! What the tasks need that keep travelling to a hot object in their arguments. They set out without a doomed attempt.
//!
//! It is only a guess. The task is tried wherever it arrives, and what it then lacks is fetched.

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, Logic, SaltedMap};

use crate::request::Task;
use crate::wire::errand::{Need, Needs};

/// After so many tasks, one makes its attempt, to show whether the guess still holds.
const GOOD_FOR: u8 = 64;

/// By the names of tasks that have touched something, so that the game bounds it.
#[derive(Default)]
pub(crate) struct Itineraries(SaltedMap<SmolStr, Itinerary>);

struct Itinerary {
    needs: Vec<(Source, Access)>,
    /// Which of the arguments' references is the hot object.
    hot: usize,
    uses_left: u8,
}

enum Source {
    /// The caller's own object of this kind.
    Own(SmolStr),
    Argument(usize),
    Always(Key),
}

fn references(logic: &dyn Logic, task: &Task) -> Option<Vec<Key>> {
    let mut keys = Vec::new();
    (task.id.is_none() && logic.peek_references(&task.name, &task.args, &mut keys)).then_some(keys)
}

impl Itineraries {
    /// A first attempt has shown these needs, after its anchor, and the task is leaving for the `hot` one.
    pub fn learn(&mut self, logic: &dyn Logic, task: &Task, needs: &[Need], hot: &Key) -> Option<()> {
        let keys = references(logic, task)?;
        let nth = |key: &Key| keys.iter().position(|it| it == key);
        let hot = nth(hot).filter(|_| needs.iter().any(|it| it.key == *hot && it.access == Access::Write))?;
        let needs = needs.iter().map(|need| {
            let source = match nth(&need.key) {
                _ if need.own => Source::Own(need.key.kind().into()),
                Some(nth) => Source::Argument(nth),
                // Only an attempt can find the next such object.
                None if need.sure => return None,
                None => Source::Always(need.key.clone()),
            };
            Some((source, need.access))
        });
        self.0.insert(
            task.name.clone(),
            Itinerary { needs: Option::from_iter(needs)?, hot, uses_left: GOOD_FOR },
        );
        Some(())
    }

    /// The one of a task's references for which it may set out without an attempt.
    #[inline]
    pub fn destination<'k>(&self, task: &str, references: &'k [Key]) -> Option<&'k Key> {
        references.get(self.0.get(task).filter(|it| it.uses_left > 0)?.hot)
    }

    /// The task's needs after its anchor, if its object `is_hot` in another cell, and it has a `caller` whose turn it is.
    #[inline]
    pub fn guess(
        &mut self,
        logic: &dyn Logic,
        task: &Task,
        is_hot: impl FnOnce(&Key) -> bool,
        caller: impl FnOnce() -> Option<SmolStr>,
    ) -> Option<Needs> {
        let itinerary = self.0.get_mut(&task.name)?;
        itinerary.uses_left = itinerary.uses_left.checked_sub(1)?;
        let keys = references(logic, task)?;
        let hot = keys.get(itinerary.hot).filter(|key| is_hot(key))?;
        let (caller, mut needs) = (caller()?, Needs::with_capacity(itinerary.needs.len() + 1));
        for (source, access) in &itinerary.needs {
            let key = match source {
                Source::Own(kind) => Key::new(kind, &caller),
                Source::Argument(nth) => keys.get(*nth)?.clone(),
                Source::Always(key) => key.clone(),
            };
            let new = Need::raise(&mut needs, &key, *access);
            needs.extend(new.map(|need| Need { sure: key == *hot, own: key.name() == caller, ..need }));
        }
        Some(needs)
    }
}
