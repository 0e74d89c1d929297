//! The objects that one attempt has touched, and what it has done to each.
//!
//! ```text
//!                 hold                release (changed)
//!   Unchanged  -------->  Held  <------------------------>  Written
//!       |         release |  ^             hold               ^  |
//!       |                 v  | hold                           |  |
//!       |                Opened                        create |  | delete
//!       |                  |                                  |  v
//!       +------------------+-- delete --------------------> Deleted
//! ```
//!
//! An absent object starts as `Unchanged` too, and `create` takes it straight to `Written`.

use std::any::{Any, type_name};
use std::cell::{Cell, OnceCell};
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use unzoned_base::SaltedMap;

use crate::boundary::{Access, CACHING_AS_WRITTEN, Effects, MAX_OBJECTS, MAX_WRITTEN_BYTES, Timer};
use crate::cached::{self, AnyObject};
use crate::schema::{STAMP_BYTES, Stamp, Stored, Unknown};
use crate::value::Value;
use crate::{Error, Key, Object, Result, code, panics, reject};

/// Up to this many entries are found by a scan.
const FEW: usize = 12;

thread_local! {
    /// The room that this thread's last attempt had for its entries.
    static ROOM: Cell<Vec<Entry>> = const { Cell::new(Vec::new()) };
}

pub(crate) struct Touched {
    entries: Vec<Entry>,
    /// Finds the entries after the first [`FEW`].
    overflow: SaltedMap<Key, Place>,
    /// How many of the entries do not count against [`MAX_OBJECTS`].
    uncounted: usize,
    /// What [`Touched::take_changes`] has last said of these.
    reported: Vec<(usize, Option<Value>)>,
}

/// An object's values, as they are or would be stored.
pub(crate) struct Change {
    pub key: Key,
    pub before: Option<Value>,
    pub after: Option<Value>,
}

/// Where an entry is in [`Touched`].
#[derive(Clone, Copy)]
pub(crate) struct Place(usize);

pub(crate) struct Entry {
    key: Key,
    /// The most that the host has been asked for.
    pub access: Access,
    before: Option<Value>,
    /// Set if the attempt has decoded `before`, and its type does not know all of it.
    unknown: OnceCell<Arc<Unknown>>,
    state: State,
    has_unreported_change: bool,
}

enum State {
    Unchanged,
    /// A write guard has the object.
    Held,
    /// A write guard has had it, and has changed nothing. It is written only if what is stored is out of date.
    Opened(Arc<dyn AnyObject>),
    Written(Arc<dyn AnyObject>),
    /// A timer that this attempt made or changed, or a session that it changed.
    Encoded {
        value: Value,
        /// `None` if it has its alarm already.
        due_ms: Option<u64>,
    },
    Deleted,
}

impl Touched {
    #[inline]
    pub fn new() -> Touched {
        Touched { entries: ROOM.take(), overflow: SaltedMap::default(), uncounted: 0, reported: Vec::new() }
    }

    #[inline(always)]
    pub fn find(&self, key: &Key) -> Option<Place> {
        let near = self.entries[..self.entries.len().min(FEW)].iter().position(|entry| entry.key == *key);
        near.map(Place).or_else(|| (self.entries.len() > FEW).then(|| self.find_beyond_few(key)).flatten())
    }

    #[inline(never)]
    fn find_beyond_few(&self, key: &Key) -> Option<Place> {
        self.overflow.get(key).copied()
    }

    /// Called before the host is asked for `more` objects.
    #[inline]
    pub fn check_room(&self, more: usize) -> Result<()> {
        if self.entries.len() + more <= MAX_OBJECTS + self.uncounted {
            return Ok(());
        }
        Err(reject!(
            code = code::TOO_LARGE,
            "a task may touch at most {MAX_OBJECTS} objects: schedule another task for the rest"
        ))
    }

    /// Makes room for this object, beyond the limit. It must be touched next.
    pub fn exempt(&mut self, key: &Key) {
        self.uncounted += usize::from(self.find(key).is_none());
    }

    #[inline(always)]
    pub fn add(&mut self, key: Key, access: Access, before: Option<Value>) -> Place {
        let place = Place(self.entries.len());
        if place.0 >= FEW {
            self.overflow.insert(key.clone(), place);
        }
        let (unknown, state) = (OnceCell::new(), State::Unchanged);
        self.entries.push(Entry { key, access, before, unknown, state, has_unreported_change: false });
        place
    }

    pub fn has_changes(&self) -> bool {
        self.entries.iter().any(|entry| !matches!(entry.state, State::Unchanged | State::Opened(_)))
    }

    /// Fails if a write guard has an object of a wanted kind.
    pub fn check_released(&self, is_wanted: &dyn Fn(&str) -> bool) -> Result<()> {
        let held = self.entries.iter().find(|it| matches!(it.state, State::Held) && is_wanted(it.key.kind()));
        held.map_or(Ok(()), |entry| Err(in_use(&entry.key)))
    }

    /// What has become of the objects of the wanted kinds since the last call.
    pub fn take_changes(&mut self, is_wanted: &dyn Fn(&str) -> bool, stamp: Stamp) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        let entries = self.entries.iter_mut().enumerate();
        let is_changed = |it: &Entry| it.has_unreported_change || it.is_revised(stamp);
        for (place, entry) in entries.filter(|(_, it)| is_changed(it) && is_wanted(it.key.kind())) {
            let after = entry.to_be_stored(stamp)?;
            let before = match self.reported.iter_mut().find(|it| it.0 == place) {
                Some((_, last)) => std::mem::replace(last, after.clone()),
                None => {
                    self.reported.push((place, after.clone()));
                    entry.before.clone()
                }
            };
            entry.has_unreported_change = false;
            if before.is_some() || after.is_some() {
                changes.push(Change { key: entry.key.clone(), before, after });
            }
        }
        Ok(changes)
    }

    /// What has changed, in the order in which it was first touched.
    pub fn take_effects(&mut self, stamp: Stamp) -> Result<Effects> {
        let is_changed = |entry: &Entry| !matches!(entry.state, State::Unchanged);
        let writes = Vec::with_capacity(self.entries.iter().filter(|it| is_changed(it)).count());
        let (mut effects, mut written_bytes) = (Effects { writes, ..Effects::default() }, 0);
        for Entry { key, before, unknown, state, .. } in self.entries.iter_mut().filter(|it| is_changed(it)) {
            let (after, bound) = match std::mem::replace(state, State::Unchanged) {
                State::Deleted if before.is_some() => (None, 0),
                State::Unchanged | State::Deleted => continue,
                State::Held => return Err(in_use(key)),
                State::Opened(object)
                    if unknown.get().is_some()
                        || before.as_ref().is_some_and(|it| object.is_stored_as(key, it, stamp)) =>
                {
                    continue;
                }
                State::Opened(object) | State::Written(object) => {
                    let (value, bound) = object.into_value(key, stamp, unknown.take(), before.as_ref())?;
                    (Some(value), bound)
                }
                State::Encoded { value, due_ms } => {
                    effects.alarms.extend(due_ms.map(|due_ms| (key.clone(), due_ms)));
                    let length = value.len();
                    (Some(value), length)
                }
            };
            effects.writes.push((key.clone(), after));
            written_bytes += bound;
            if written_bytes > MAX_WRITTEN_BYTES {
                let values = effects.writes.iter().filter_map(|(_, value)| value.as_ref());
                written_bytes = values.map(|value| value.len().saturating_sub(STAMP_BYTES)).sum();
            }
            if written_bytes > MAX_WRITTEN_BYTES {
                return Err(reject!(
                    code = code::TOO_LARGE,
                    "a task may write at most {MAX_WRITTEN_BYTES} bytes: schedule another task for the rest"
                ));
            }
        }
        Ok(effects)
    }
}

/// One at a time, since a second panic while the first unwinds would abort the process.
impl Drop for Touched {
    fn drop(&mut self) {
        while let Some(entry) = self.entries.pop() {
            if let State::Opened(object) | State::Written(object) = entry.state {
                panics::discard(object);
            }
        }
        ROOM.set(std::mem::take(&mut self.entries));
    }
}

impl Index<Place> for Touched {
    type Output = Entry;

    #[inline]
    fn index(&self, place: Place) -> &Entry {
        &self.entries[place.0]
    }
}

impl IndexMut<Place> for Touched {
    #[inline]
    fn index_mut(&mut self, place: Place) -> &mut Entry {
        &mut self.entries[place.0]
    }
}

impl Entry {
    pub fn exists(&self) -> bool {
        match self.state {
            State::Unchanged => self.before.is_some(),
            State::Held | State::Opened(_) | State::Written(_) | State::Encoded { .. } => true,
            State::Deleted => false,
        }
    }

    /// What is stored, unless this attempt has changed it.
    #[inline]
    pub fn unchanged(&self) -> Option<&Value> {
        self.before.as_ref().filter(|_| matches!(self.state, State::Unchanged | State::Opened(_)))
    }

    /// What is stored that the object's type does not know, once it has been read.
    #[inline]
    pub fn unknown(&self) -> Option<(&Unknown, &Key)> {
        self.unknown.get().map(|unknown| (&**unknown, &self.key))
    }

    /// Zero once any attempt has decoded the object.
    #[inline]
    pub fn undecoded_bytes(&self) -> usize {
        let undecoded = self.before.as_ref().filter(|value| !value.is_decoded());
        undecoded.map_or(0, |value| value.bytes().len())
    }

    /// The object as this attempt has left it so far.
    pub fn object<T: Object>(&self, stamp: Stamp) -> Result<Option<Arc<T>>> {
        let key = &self.key;
        let wrong_type = || {
            let wanted = type_name::<T>();
            reject!(
                code = code::WRONG_TYPE,
                "{key} was written as another type than `{wanted}`: use one type for a kind"
            )
        };
        match &self.state {
            State::Unchanged | State::Opened(_) => self
                .before
                .as_ref()
                .map(|value| cached::decode_object(key, value, stamp, &self.unknown))
                .transpose(),
            State::Held => Err(in_use(key)),
            State::Written(object) => {
                let object: Arc<dyn Any + Send + Sync> = object.clone();
                object.downcast().map(Some).map_err(|_| wrong_type())
            }
            State::Encoded { .. } => Err(wrong_type()),
            State::Deleted => Ok(None),
        }
    }

    /// Whether it will be stored anew though the task has only opened it, since this revision reads it in another way.
    fn is_revised(&self, stamp: Stamp) -> bool {
        let (State::Opened(object), Some(before)) = (&self.state, &self.before) else { return false };
        Stored::of(before.bytes()).writer.map_or(0, |it| it.revision) < stamp.revision
            && self.unknown.get().is_none()
            && !object.is_stored_as(&self.key, before, stamp)
    }

    fn to_be_stored(&self, stamp: Stamp) -> Result<Option<Value>> {
        Ok(match &self.state {
            State::Unchanged | State::Opened(_) => self.before.clone(),
            State::Held => return Err(in_use(&self.key)),
            State::Written(object) => {
                // Later tasks see what serde reads back, whatever the test kit would have cached.
                let was_caching = CACHING_AS_WRITTEN.replace(false);
                let written = object.clone().into_value(&self.key, stamp, None, self.before.as_ref());
                CACHING_AS_WRITTEN.set(was_caching);
                Some(written?.0)
            }
            State::Encoded { value, .. } => Some(value.clone()),
            State::Deleted => None,
        })
    }

    /// Leaves the object to a write guard, and says whether it has been changed already.
    #[inline]
    pub fn hold(&mut self) -> bool {
        matches!(std::mem::replace(&mut self.state, State::Held), State::Written(_))
    }

    /// Takes the object back from a write guard.
    #[inline]
    pub fn release<T: Object>(&mut self, object: Arc<T>, is_changed: bool) {
        self.state = if is_changed { State::Written(object) } else { State::Opened(object) };
        self.has_unreported_change |= is_changed;
    }

    pub fn create<T: Object>(&mut self, object: T) -> Result<()> {
        if self.exists() {
            return Err(reject!(code = code::ALREADY_EXISTS, "{} already exists", self.key));
        }
        (self.state, self.has_unreported_change) = (State::Written(Arc::new(object)), true);
        Ok(())
    }

    pub fn timer(&self) -> Option<Timer> {
        match &self.state {
            State::Unchanged => Timer::from_value(self.before.as_ref()?),
            State::Encoded { value, .. } => Timer::from_value(value),
            State::Held | State::Opened(_) | State::Written(_) | State::Deleted => None,
        }
    }

    pub fn store(&mut self, value: Value, due_ms: Option<u64>) {
        (self.state, self.has_unreported_change) = (State::Encoded { value, due_ms }, true);
    }

    /// Says whether there was anything to delete.
    pub fn delete(&mut self) -> Result<bool> {
        if matches!(self.state, State::Held) {
            return Err(in_use(&self.key));
        }
        if let Some(unknown) = self.unknown.get() {
            return Err(unknown.refuse_removal(&self.key));
        }
        let existed = self.exists();
        (self.state, self.has_unreported_change) = (State::Deleted, true);
        Ok(existed)
    }
}

fn in_use(key: &Key) -> Error {
    reject!(
        code = code::IN_USE,
        "this task is already writing {key}: the handler must drop that guard before it uses the object again"
    )
}
