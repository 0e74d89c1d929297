//! A follower's up-to-date bytes of the objects that are in use. If it takes the lead, they are its cache.
//!
//! Each change is applied here as it is filed. Nothing is decoded: a new leader's lanes do that, in parallel.
//! They are kept in a cache's own rows, since to build 100,000 of those would hold up all players for 60 ms.
//! The replica's standby says which objects, in *laps* over its leader's cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use unzoned_api::Key;
use unzoned_api::host::Value;
use unzoned_wire::storage::changes::ChangeRef;
use unzoned_wire::storage::delta;

use super::{Cache, Content, ENTRY_BYTES, Entry, Table, prefetch_values};
use crate::Time;
use crate::disk::{Changes, Stored};

/// An object goes when this many laps have ended since one named it. A lap may skip some.
const KEPT_FOR_LAPS: u8 = 4;
/// Roughly what an object costs beyond its bytes.
const OBJECT_BYTES: usize = ENTRY_BYTES + 128;

/// The memory that a node's followers share for this. With none left, no more objects are kept.
#[derive(Clone, Debug, Default)]
pub struct Room(Arc<AtomicUsize>);

impl Room {
    pub fn new(bytes: usize) -> Room {
        Room(Arc::new(bytes.into()))
    }

    pub(crate) fn left(&self) -> usize {
        self.0.load(Relaxed)
    }

    fn claim(&self, bytes: usize) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).is_ok()
    }

    fn release(&self, bytes: usize) {
        self.0.fetch_add(bytes, Relaxed);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Warm {
    rows: Table<Entry>,
    /// One for each row.
    notes: Vec<Note>,
    room: Room,
    claimed: usize,
    /// When a lap last named any.
    named_at: Time,
}

/// What only a follower needs to know of a row, and what a new leader must learn without going through the rows.
#[derive(Clone, Copy, Debug, Default)]
struct Note {
    /// The last entry that the store had put into it. After a restart or a snapshot, that may be ahead of the log.
    stamp: u64,
    /// `None` if there is no such object.
    len: Option<u32>,
    /// How much of the room it has.
    claimed: u32,
    laps_unnamed: u8,
}

impl Warm {
    pub fn new(room: Room) -> Warm {
        let mut warm = Warm::default();
        warm.room = room;
        warm
    }

    pub fn room(&self) -> &Room {
        &self.room
    }

    pub fn len(&self) -> usize {
        self.notes.len()
    }

    /// A lap has named the object. False if it is not kept yet.
    pub fn renew(&mut self, now: Time, key: &Key) -> bool {
        self.named_at = now;
        let Some(at) = self.rows.get_index_of(key) else { return false };
        (self.notes[at].laps_unnamed, self.rows[at].written_at, self.rows[at].copied_at) = (0, now, now);
        true
    }

    /// Begins to keep an object, if there is room. `changes` are all that have been filed, and that `base` might lack.
    pub fn keep(&mut self, key: Key, base: Option<Stored>, changes: &Changes) {
        let stamp = base.as_ref().map_or(0, |it| it.stamp);
        let Ok(stored) = changes.merge(base) else { return };
        if (stored.is_some() || !changes.ends_in_patch()) && !self.rows.contains_key(&key) {
            // It came long ago, so its leader will name it to the next followers.
            self.rows
                .insert(key, Entry { since: Time(0), ..Entry::new(self.named_at, Content::Ready(None)) });
            self.notes.push(Note { stamp, ..Note::default() });
            self.apply(
                self.len() - 1,
                stored.as_ref().map_or(ChangeRef::Delete, |it| ChangeRef::Put(&it.bytes)),
            );
        }
    }

    /// Takes a change to each of these keys, from the entry with this index.
    pub fn follow(&mut self, index: u64, keys: &[Key], changes: &[ChangeRef]) {
        if self.notes.is_empty() {
            return;
        }
        self.rows.prefetch(keys, |_, found| {
            found.iter().flatten().for_each(|&(at, _)| unzoned_api::host::prefetch(&self.notes[at]));
            prefetch_values(found)
        });
        for (key, &change) in keys.iter().zip(changes) {
            if let Some(at) = self.rows.get_index_of(key).filter(|&at| index > self.notes[at].stamp) {
                self.apply(at, change);
            }
        }
    }

    /// Forgets an object that has no room, or that the change does not fit. A load will then report that, or find that a
    /// later entry has deleted it.
    fn apply(&mut self, at: usize, change: ChangeRef) {
        let (Entry { content: Content::Ready(value), logged, .. }, note) =
            (&mut self.rows[at], &mut self.notes[at])
        else {
            unreachable!("a follower loads nothing into a row")
        };
        let capacity = match change {
            ChangeRef::Patch(patch) => value.as_mut().and_then(|value| {
                value.edit(|bytes| delta::patch(bytes, patch).is_ok().then_some(bytes.capacity()))
            }),
            ChangeRef::Put(bytes) => Some(value.insert(Value::new(bytes.to_vec().into())).len()),
            ChangeRef::Delete => {
                *value = None;
                Some(0)
            }
        };
        note.len = value.as_ref().map(|it| it.len() as u32);
        logged.len = note.len.unwrap_or(0);
        match (note.claimed as usize, capacity.map(|it| it + OBJECT_BYTES)) {
            (had, Some(needs)) if needs == had => {}
            (had, Some(needs)) if self.room.claim(needs.saturating_sub(had)) => {
                self.room.release(had.saturating_sub(needs));
                (note.claimed, self.claimed) = (needs as u32, self.claimed + needs - had);
            }
            _ => self.forget(at),
        }
    }

    pub fn end_lap(&mut self) {
        for at in (0..self.len()).rev() {
            self.notes[at].laps_unnamed += 1;
            if self.notes[at].laps_unnamed >= KEPT_FOR_LAPS {
                self.forget(at);
            }
        }
        let wanted = 2 * self.len();
        self.rows.shrink_to(wanted);
        self.notes.shrink_to(wanted);
    }

    /// An object that exists is its cell's, since it is deleted when it leaves. A key without one leaves unnoticed.
    pub(super) fn fill(mut self, cache: &mut Cache, is_ours: impl Fn(&Key) -> bool) {
        for at in (0..self.len()).rev() {
            if self.notes[at].len.is_none()
                && !is_ours(self.rows.get_index(at).expect("each note has its row").0)
            {
                self.forget(at);
            }
        }
        debug_assert!(
            self.rows.keys().all(is_ours),
            "an object has left its cell, and is still stored there"
        );
        cache.bytes = self.notes.iter().map(|it| super::cost_of(it.len.unwrap_or(0) as usize)).sum();
        std::mem::swap(&mut cache.entries, &mut self.rows);
    }

    #[cfg(test)]
    pub fn bytes_of(&self, key: &str) -> Option<&[u8]> {
        Some(self.rows.get(&key.into())?.value()?.as_ref()?.bytes())
    }

    fn forget(&mut self, at: usize) {
        self.rows.swap_remove_index(at);
        let claimed = self.notes.swap_remove(at).claimed as usize;
        self.claimed -= claimed;
        self.room.release(claimed);
    }
}

impl Drop for Warm {
    fn drop(&mut self) {
        self.room.release(self.claimed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Delta;

    fn keep(warm: &mut Warm, key: &str, stamp: u64, bytes: &[u8]) -> bool {
        warm.keep(key.into(), Some(Stored { stamp, bytes: bytes.to_vec().into() }), &Changes::default());
        warm.renew(Time(0), &key.into())
    }

    #[test]
    fn cells_share_the_room_and_give_all_of_it_back() {
        let room = Room::new(3000);
        let (mut first, mut second) = (Warm::new(room.clone()), Warm::new(room.clone()));
        assert!(keep(&mut first, "a", 1, &[0; 1000]) && keep(&mut first, "b", 1, &[0; 1000]));
        assert!(!keep(&mut second, "a", 1, &[0; 1000]));
        first.follow(2, &["a".into()], &[ChangeRef::Put(&[0; 2000])]);
        assert!(!first.renew(Time(0), &"a".into()), "it has outgrown the room");
        assert!(keep(&mut second, "a", 1, &[0; 1000]));
        second.fill(&mut Cache::new(0), |_| true);
        drop(first);
        assert_eq!(room.left(), 3000);
    }

    #[test]
    fn an_object_goes_once_the_laps_no_longer_name_it() {
        let mut warm = Warm::new(Room::new(3000));
        assert!(keep(&mut warm, "used", 1, b"") && keep(&mut warm, "idle", 1, b""));
        for _ in 0..KEPT_FOR_LAPS {
            warm.end_lap();
            assert!(warm.renew(Time(0), &"used".into()));
        }
        assert_eq!((warm.len(), warm.room.left()), (1, 3000 - OBJECT_BYTES));
    }

    #[test]
    fn changes_that_the_store_already_had_are_skipped_and_one_that_does_not_fit_ends_the_keeping() {
        let mut warm = Warm::new(Room::new(3000));
        assert!(keep(&mut warm, "x", 5, b"ab") && keep(&mut warm, "misfit", 5, b""));
        for (index, old, new) in [(5, "a", "ab"), (6, "ab", "abc"), (6, "abc", "abcd")] {
            let delta = Delta::between(old.as_bytes(), new.as_bytes());
            warm.follow(index, &["x", "misfit"].map(Key::from), &[ChangeRef::Patch(delta.as_bytes()); 2]);
        }
        assert_eq!((warm.len(), warm.bytes_of("x")), (1, Some(&b"abcd"[..])));
    }

    #[test]
    fn a_new_leader_takes_no_key_that_has_left_and_counts_what_the_rest_cost() {
        let (mut warm, mut cache) = (Warm::new(Room::new(3000)), Cache::new(0));
        assert!(["left", "deleted", "x"].iter().all(|key| keep(&mut warm, key, 1, b"abc")));
        warm.follow(2, &["left", "deleted"].map(Key::from), &[ChangeRef::Delete; 2]);
        warm.fill(&mut cache, |key| key.as_str() != "left");
        assert_eq!(Vec::from_iter(cache.keys().map(Key::as_str)), ["x", "deleted"]);
        assert_eq!(cache.bytes(), cache.entries.values().map(Entry::cost).sum::<usize>());
    }
}
