//! How slots change hands.
//!
//! Only the titles go with a slot. The old home's objects stay where they are, as its guests, and no task waits.
//! They come home afterwards, one by one, as any guest does.
//!
//! News of a keep may now take a detour through an old home, and be overtaken by later news. So each keep has a
//! [`Stamp`], and a home believes the highest.
//!
//! A slot may have any number of keys, and no op may pass over them all. So the old home sends their titles ahead, piece
//! by piece, and again whichever change. The new home sets them aside. The slot still changes hands in one op on each side.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;

use super::claim::Loan;
use super::{Books, Directory, Effect, Letter, Title, post};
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

pub(crate) type Titles = Vec<(Key, Title)>;

/// Slots whose titles are being sent ahead, and where to.
pub(crate) type Departure = (Range<u32>, CellId);

impl Books {
    pub fn is_home(&self, key: &Key) -> bool {
        self.homes.holder(key.slot()) == self.here
    }

    pub fn holds(&self, slots: Range<u32>) -> bool {
        self.homes.within(slots).all(|run| run.holder == self.here)
    }

    pub fn departure(&self) -> Option<&Departure> {
        self.departure.as_ref()
    }

    /// While it is, it keeps its title, since the next home may have been sent one.
    fn is_departing(&self, key: &Key) -> bool {
        self.departure.as_ref().is_some_and(|(slots, _)| slots.contains(&key.slot().0))
    }

    /// Whether the key is at home, and on record only because of a handover that is over.
    pub fn has_needless_title(&self, key: &Key) -> bool {
        self.is_home(key) && self.guests.contains(key) && !self.is_departing(key)
    }

    /// Records that we own a key whose home we are.
    pub(super) fn come_home(&mut self, key: &Key) {
        if self.is_departing(key) {
            self.guests.insert(key.clone(), ());
            self.directory.set(key.clone(), (self.here, self.clock));
        } else {
            self.guests.swap_remove(key);
            self.directory.remove(key);
        }
    }

    /// Gives the keys that rest here the titles that they will need as guests. While we are their home, these change no tenure.
    pub(super) fn entitle(&mut self, keys: Vec<Key>) {
        for key in keys.into_iter().filter(|_| !planted::is(Bug::SlotsWithoutRecords)) {
            if !self.has_title(&key) {
                self.come_home(&key);
            }
        }
    }

    /// Calls off any other departure.
    pub(super) fn set_departure(
        &mut self,
        departure: Option<Departure>,
        effects: &mut impl FnMut(Effect<'_>),
    ) {
        if self.departure != departure
            && let Some((slots, to)) = std::mem::replace(&mut self.departure, departure)
        {
            self.directory.unsend(slots);
            if !self.is_closed_to(to) {
                post(&mut self.channels, to, Letter::DropTitles, effects);
            }
        }
    }

    /// The next that are unsent.
    pub(super) fn send_titles(&mut self, slots: Range<u32>, count: usize) -> Titles {
        let mut titles = self.directory.send(slots, count);
        for (key, title) in titles.iter_mut().filter(|(key, _)| self.guests.contains(key)) {
            *title = match self.claims.get(key).and_then(|claim| claim.loan.as_ref()) {
                // The borrower may have kept it already.
                Some(Loan::Out { stamp, .. }) => (self.here, Stamp(stamp.0 - 1)),
                _ => (self.here, self.clock),
            };
        }
        titles
    }

    /// `keys` must include every object in these slots that the cell has, unless it has a title.
    pub(super) fn hand_over(
        &mut self,
        (slots, to): Departure,
        keys: Vec<Key>,
        effects: &mut impl FnMut(Effect<'_>),
    ) {
        self.set_departure(Some((slots.clone(), to)), effects);
        self.entitle(keys);
        let claimed = Vec::from_iter(self.claims.keys().filter(|key| self.is_departing(key)).cloned());
        for key in claimed {
            if !self.has_title(&key) {
                self.come_home(&key);
            }
            if let Some(Loan::Out { owes_news, .. }) = &mut self.claims[&key].loan {
                *owes_news = true;
            }
        }
        while self.directory.unsent(slots.clone()) > TITLES_PER_LETTER {
            let titles = self.send_titles(slots.clone(), TITLES_PER_LETTER);
            post(&mut self.channels, to, Letter::Titles(titles), effects);
        }
        let titles = self.send_titles(slots.clone(), TITLES_PER_LETTER);
        debug_assert!(
            self.guests.keys().take(TITLES_PER_LETTER).all(|it| !self.is_departing(it) || self.has_title(it)),
            "a guest's slot goes without its title"
        );
        self.departure = None;
        effects(Effect::Discarded(self.directory.take_slots(slots.clone())));
        let version = self.homes.within(slots.clone()).map(|run| run.version).max().unwrap_or(0) + 1;
        let run = Run { slots, holder: to, version };
        self.slots -= run.slots.len() as u32;
        self.homes.learn(run.clone());
        let handover = Handover { run, clock: self.clock, titles };
        post(&mut self.channels, to, Letter::Slots(Box::new(handover)), effects);
    }

    /// If we own a key, we know better than the old home. Its title then lies unused, or is dropped.
    pub(super) fn take_over(&mut self, Handover { run, clock, titles }: Handover, sent_ahead: Directory) {
        self.slots += run.slots.len() as u32;
        self.homes.learn(run);
        // Only a world that has begun moves slots.
        (self.clock, self.begun) = (self.clock.max(clock), true);
        self.directory.add_slots(sent_ahead);
        for (key, title) in titles {
            if self.guests.contains(&key) { self.come_home(&key) } else { self.directory.set(key, title) }
        }
    }

    /// If the home owns the object itself, the news is old, or will come from the keeper too.
    pub(super) fn note_move(&mut self, key: Key, owner: CellId, stamp: Stamp) {
        let is_news = |(_, known)| known < stamp || planted::is(Bug::BelieveOldNews);
        if !self.guests.contains(&key) && self.directory.get(&key).is_some_and(is_news) {
            self.directory.set(key, (owner, stamp));
        }
    }
}
