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

/// Part of the log's format: it decides how many letters a handover posts.
const TITLES_PER_LETTER: usize = 4096;

/// Rises from each keep of an object to the next. It is a Lamport clock, which loans and slots carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp(pub u64);

/// What a slot's next home must know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub run: Run,
    pub clock: Stamp,
    /// With those that have gone ahead of it, one for each key that is not simply absent.
    pub titles: Titles,
}

/// Who owns each key, and since which keep.
pub(crate) type Titles = Vec<(Key, CellId, Stamp)>;

impl Books {
    pub fn is_home(&self, key: &Key) -> bool {
        self.homes.holder(key.slot()) == self.here
    }

    pub fn holds(&self, slots: Range<u32>) -> bool {
        self.homes.within(slots).all(|run| run.holder == self.here)
    }

    /// Gives the keys that rest here the titles that they will need as guests. While we are their home, these change no tenure.
    pub(super) fn entitle(&mut self, keys: Vec<Key>) {
        for key in keys.into_iter().filter(|_| !planted::is(Bug::SlotsWithoutRecords)) {
            self.titles.entry(key).or_insert(Title::Guest);
        }
    }

    /// `keys` must include every object in these slots that the cell has, unless it has a title.
    ///
    /// A slot may have any number of keys, so this passes over them only once. Their order is the same in every replica.
    pub(super) fn hand_over(&mut self, slots: Range<u32>, to: CellId, keys: Vec<Key>) -> Vec<Letter> {
        let version = self.homes.within(slots.clone()).map(|run| run.version).max().unwrap_or(0) + 1;
        let goes = |key: &Key| slots.contains(&key.slot().0);
        self.entitle(keys);
        for key in self.claims.keys().filter(|key| goes(key)) {
            self.titles.entry(key.clone()).or_insert(Title::Guest);
        }
        let (mut letters, mut titles) = (Vec::new(), Titles::new());
        self.titles.retain(|key, title| {
            if !goes(key) {
                return true;
            }
            let (owner, stamp) =
                match (*title, self.claims.get_mut(key).and_then(|claim| claim.loan.as_mut())) {
                    (Title::Away(owner, stamp), _) => (owner, stamp),
                    // The borrower may have kept it already.
                    (Title::Guest, Some(Loan::Out { stamp, owes_news, .. })) => {
                        *owes_news = true;
                        (self.here, Stamp(stamp.0 - 1))
                    }
                    (Title::Guest, _) => (self.here, self.clock),
                };
            if titles.len() == TITLES_PER_LETTER {
                letters.push(Letter::Titles(std::mem::take(&mut titles)));
            }
            titles.push((key.clone(), owner, stamp));
            *title == Title::Guest
        });
        let run = Run { slots, holder: to, version };
        self.slots -= run.slots.len() as u32;
        self.homes.learn(run.clone());
        letters.push(Letter::Slots(Box::new(Handover { run, clock: self.clock, titles })));
        letters
    }

    pub(super) fn take_over(&mut self, Handover { run, clock, titles }: Handover) {
        self.slots += run.slots.len() as u32;
        self.homes.learn(run);
        // Only a world that has begun moves slots.
        (self.clock, self.begun) = (self.clock.max(clock), true);
        self.titles.reserve(titles.len());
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
