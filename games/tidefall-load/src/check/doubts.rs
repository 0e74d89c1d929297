//! Tasks that were sent and never answered. Each may have committed, so each excuses one write that
//! nobody saw, but only on an object that it could have written.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use strum::EnumCount;

use crate::history::{Fate, History};
use crate::object::{Kind, Object};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Doubts {
    tasks: u64,
    by_object: FxHashMap<Object, u64>,
    by_kind: [u64; Kind::COUNT],
}

impl Doubts {
    pub fn of(history: &History) -> Doubts {
        let mut doubts = Doubts::default();
        for (_, record) in history.iter().filter(|(_, record)| record.fate == Fate::Unknown) {
            let reach = record.task.reach(record.player);
            doubts.tasks += 1;
            reach.objects.iter().for_each(|&object| *doubts.by_object.entry(object).or_default() += 1);
            reach.kinds.iter().for_each(|&kind| doubts.by_kind[kind as usize] += 1);
        }
        doubts
    }

    pub fn tasks(&self) -> u64 {
        self.tasks
    }

    /// The most writes to `object` that can have happened unseen.
    pub fn unseen_writes(&self, object: Object) -> u64 {
        self.by_object.get(&object).unwrap_or(&0) + self.by_kind[object.kind as usize]
    }

    pub fn most_unseen_writes(&self) -> u64 {
        self.by_object.values().chain(&self.by_kind).sum()
    }

    /// Whether that many writes to `object` can have happened unseen. An excuse that would do for any object of
    /// its kind is then used up.
    pub fn excuse(&mut self, object: Object, writes: u64) -> bool {
        let unnamed = writes.saturating_sub(self.by_object.remove(&object).unwrap_or(0));
        let spare = &mut self.by_kind[object.kind as usize];
        spare.checked_sub(unnamed).map(|left| *spare = left).is_some()
    }

    /// If there are more than `most` objects, keeps only their kinds.
    pub fn blurred(mut self, most: usize) -> Doubts {
        if self.by_object.len() > most {
            self.by_object.drain().for_each(|(object, writes)| self.by_kind[object.kind as usize] += writes);
        }
        self
    }

    pub fn absorb(&mut self, other: &Doubts) {
        self.tasks += other.tasks;
        other
            .by_object
            .iter()
            .for_each(|(&object, writes)| *self.by_object.entry(object).or_default() += writes);
        self.by_kind.iter_mut().zip(other.by_kind).for_each(|(writes, more)| *writes += more);
    }
}
