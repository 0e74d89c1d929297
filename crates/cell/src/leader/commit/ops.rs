//! The ops of the open entry.
//!
//! An object's first write in an entry is logged at once, while both of its versions are in the processor's cache. Its
//! later ones are *held*, and logged as one. So a hot object is compared and encoded twice for each entry, however many
//! tasks write it.
//!
//! **No op overtakes a held write,** except an alarm's, which concerns no object that could have one.
//! So a loan, a return or a backup's cut comes after all that ran before it,
//! and the log means what it would if each write were an op.

use unzoned_api::Key;
use unzoned_api::host::{Changes, MAX_OBJECT_BYTES, Value};

use crate::planted::{self, Bug};
use crate::state::books::{Note, Op};
use crate::state::delta::Delta;
use crate::state::overlay::ChangeRef;
use crate::state::session::Session;

/// The whole value is logged again after this many times its size in deltas, so that no replica has a
/// long chain of them to apply when it takes over. Held writes at most double the number of deltas.
/// Their bytes count only for a loan, whose chain no checkpoint ends.
const DELTAS_PER_PUT: usize = 8;
/// Held writes could come to this much before they are logged, which bounds an entry.
const MAX_HELD_BYTES: usize = 2 * MAX_OBJECT_BYTES;

#[derive(Debug, Default)]
pub(super) struct Ops {
    pub encoded: Vec<u8>,
    held: Vec<Held>,
    held_bytes: usize,
    /// Counts the times that the held writes have been taken.
    run: u32,
}

pub(crate) struct Write<'a> {
    pub key: &'a Key,
    pub is_borrowed: bool,
    pub old: Option<&'a Value>,
    pub new: Option<&'a Value>,
}

/// Room in which to work out what to log.
#[derive(Debug, Default)]
pub(crate) struct Scratch {
    changes: Changes,
    bytes: Vec<u8>,
}

/// Writes to one object, from the last value that was logged.
#[derive(Debug)]
pub(super) struct Held {
    key: Key,
    is_borrowed: bool,
    old: Option<Value>,
    new: Option<Value>,
}

impl Held {
    pub fn as_write(&self) -> Write<'_> {
        Write {
            key: &self.key,
            is_borrowed: self.is_borrowed,
            old: self.old.as_ref(),
            new: self.new.as_ref(),
        }
    }
}

/// What the log has of one object. It is kept beside the value.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Logged {
    /// Of its value.
    pub len: u32,
    /// The bytes of deltas since the last whole value.
    patched: u32,
    /// The [`Ops::run`] of its last write, and 1.
    run: u32,
    /// Where in [`Ops::held`] it was last.
    held_at: u32,
}

impl Logged {
    /// For an object with so many bytes of deltas.
    pub fn after(patched: usize) -> Logged {
        Logged { patched: patched.try_into().unwrap_or(u32::MAX), ..Logged::default() }
    }
}

impl Ops {
    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty() && self.held.is_empty()
    }

    /// Notes a write, and says whether it is the object's first since the held ones were last taken.
    #[inline]
    pub fn is_first(&self, logged: &mut Logged) -> bool {
        let run = self.run.wrapping_add(1);
        std::mem::replace(&mut logged.run, run) != run
    }

    #[inline]
    pub fn hold(&mut self, Write { key, is_borrowed, old, new }: Write, logged: &mut Logged) {
        self.held_bytes += new.map_or(0, Value::max_len);
        match self.held.get_mut(logged.held_at as usize).filter(|held| held.key == *key) {
            Some(held) => {
                self.held_bytes -= held.new.as_ref().map_or(0, Value::max_len);
                held.new = new.cloned();
            }
            None => {
                logged.held_at = self.held.len() as u32;
                self.held.push(Held { key: key.clone(), is_borrowed, old: old.cloned(), new: new.cloned() });
            }
        }
    }

    pub fn holds_nothing(&self) -> bool {
        self.held.is_empty()
    }

    pub fn holds_too_much(&self) -> bool {
        self.held_bytes > MAX_HELD_BYTES
    }

    pub fn take_held(&mut self) -> Vec<Held> {
        (self.run, self.held_bytes) = (self.run.wrapping_add(1), 0);
        if self.held.is_empty() { Vec::new() } else { self.held.drain(..).collect() }
    }
}

pub(super) fn may_overtake_writes(op: &Op) -> bool {
    match op {
        Op::SetAlarm { .. } | Op::ClearAlarm(_) => true,
        Op::Note(Note::Cut(_)) => planted::is(Bug::CutBeforeWrites),
        _ => false,
    }
}

impl Write<'_> {
    /// What to log, if it changes anything. Its bytes may be put in `scratch`.
    #[inline]
    pub fn change<'a>(&'a self, logged: &mut Logged, scratch: &'a mut Scratch) -> Option<ChangeRef<'a>> {
        let Scratch { changes, bytes: scratch } = scratch;
        let Some(new) = self.new else { return self.old.as_ref().map(|_| ChangeRef::Delete) };
        scratch.clear();
        if let Some(old) = self.old {
            match new.changes_since(old, changes) {
                Some(changes) if changes.is_empty() => return None,
                Some(changes) => Delta::write_changes(changes.stretches(), scratch),
                None if old.bytes() == new.bytes() => return None,
                None if Session::is_key(self.key) => Session::write_delta(old.bytes(), new.bytes(), scratch),
                None => Delta::write_between(old.bytes(), new.bytes(), scratch),
            }
        }
        let whole = new.len();
        logged.len = whole as u32;
        if !scratch.is_empty()
            && 2 * scratch.len() < whole
            && (logged.patched as usize) < DELTAS_PER_PUT * whole
        {
            logged.patched += scratch.len() as u32;
            return Some(ChangeRef::Patch(scratch));
        }
        logged.patched = 0;
        Some(ChangeRef::Put(new.bytes_in(scratch)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::{A, Bench, x};
    use crate::state::overlay::Change;

    #[test]
    fn an_objects_later_writes_are_logged_as_one_and_before_a_cut() {
        let mut bench = Bench::new(A);
        ["a", "b", "c"].into_iter().for_each(|value| bench.write(value));
        bench.objects.draft.record(Op::Note(Note::Cut(1)));
        ["d", "e", "f"].into_iter().for_each(|value| bench.write(value));
        bench.objects.draft.seal();
        let (_, entry) = bench.objects.draft.poll_entry(bench.cx.now.time).unwrap();
        let mut ops = Op::in_entry(&entry).unwrap();
        let put = |value: &'static str| Op::Write { key: x(), change: Change::Put(value.into()) };
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| Op::decode(&mut ops).ok())),
            [put("a"), put("c"), Op::Note(Note::Cut(1)), put("d"), put("f")]
        );
    }
}
