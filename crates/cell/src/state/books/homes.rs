//! How slots change hands.
//!
//! Only the titles go with a slot. The old home's objects stay where they are, as its guests, and no task waits.
//! They come home afterwards, one by one, as any guest does.
//!
//! News of a keep may now take a detour through an old home, and be overtaken by later news. So each keep has a
//! [`Stamp`], and a home believes the highest.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;

use super::claim::{Loan, Title};
use super::{Books, Letter};
use crate::planted::{self, Bug};
use crate::{CellId, Run};

/// Rises from each keep of an object to the next. It is a Lamport clock, which loans and slots carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp(pub u64);

/// What a slot's next home must know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub run: Run,
    pub clock: Stamp,
    /// Who owns each key that is not simply absent.
    pub titles: Vec<(Key, CellId, Stamp)>,
}

impl Books {
    pub fn is_home(&self, key: &Key) -> bool {
        self.homes.holder(key.slot()) == self.here
    }

    pub fn holds(&self, slots: Range<u32>) -> bool {
        self.homes.within(slots).all(|run| run.holder == self.here)
    }

    /// `keys` must include every object in these slots that the cell has.
    pub(super) fn hand_over(&mut self, slots: Range<u32>, to: CellId, keys: Vec<Key>) -> Letter {
        let version = self.homes.within(slots.clone()).map(|run| run.version).max().unwrap_or(0) + 1;
        let goes = |key: &&Key| slots.contains(&key.slot().0);
        let mut all: Vec<Key> = self.titles.keys().chain(self.claims.keys()).filter(goes).cloned().collect();
        all.extend(keys.into_iter().filter(|_| !planted::is(Bug::SlotsWithoutRecords)));
        all.sort_unstable();
        all.dedup();
        let titles = all.into_iter().map(|key| {
            if let Some(Title::Away(owner, stamp)) = self.titles.swap_remove(&key) {
                return (key, owner, stamp);
            }
            self.titles.insert(key.clone(), Title::Guest);
            match self.claims.get_mut(&key).and_then(|claim| claim.loan.as_mut()) {
                // The borrower may have kept it already.
                Some(Loan::Out { stamp, owes_news, .. }) => {
                    *owes_news = true;
                    (key, self.here, Stamp(stamp.0 - 1))
                }
                _ => (key, self.here, self.clock),
            }
        });
        let (titles, run) = (titles.collect(), Run { slots, holder: to, version });
        self.slots -= run.slots.len() as u32;
        self.homes.learn(run.clone());
        Letter::Slots(Box::new(Handover { run, clock: self.clock, titles }))
    }

    pub(super) fn take_over(&mut self, Handover { run, clock, titles }: Handover) {
        self.slots += run.slots.len() as u32;
        self.homes.learn(run);
        // Only a world that has begun moves slots.
        (self.clock, self.begun) = (self.clock.max(clock), true);
        for (key, owner, stamp) in titles {
            // If we own it, we know better than the old home.
            if self.titles.swap_remove(&key).is_none() {
                self.titles.insert(key, Title::Away(owner, stamp));
            }
        }
    }

    /// A home that owns the object itself has no title, and the news is old, or will come from the keeper too.
    pub(super) fn note_move(&mut self, key: &Key, owner: CellId, stamp: Stamp) {
        if let Some(title @ &mut Title::Away(_, known)) = self.titles.get_mut(key)
            && (known < stamp || planted::is(Bug::BelieveOldNews))
        {
            *title = Title::Away(owner, stamp);
        }
    }
}
