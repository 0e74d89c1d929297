//! A queue whose two ends share no object.
//!
//! ```text
//!   pop <── front: values, segment ──> segment        back: segment ──> segment, values <── push
//! ```
//!
//! Producers fill the back's values, and seal them into a segment when they are many. Consumers use up the
//! front's values and then its segments. Only when those run out do they go to the back, and take over its
//! whole chain at once. So the further behind they are, the less they meet the producers.

use std::collections::VecDeque;
use std::marker::PhantomData;

use bytes::Bytes;

use super::handle::{self, Handle, impl_handle, weight};
use crate::codec::proof::{Proof, Prover};
use crate::handles::QUEUE_KIND;
use crate::{Codec, Key, Object, Ref, Result, Storable, Tx, WriteGuard};

pub(super) const SEGMENT_KIND: &str = "@segment";
const FRONT_KIND: &str = "@front";
/// How many segments one step of clearing deletes. Each is found only by reading the one before.
const SEGMENTS_PER_STEP: usize = 32;
/// The most objects that a push or a pop touches: both ends, and two segments.
const MOST_OBJECTS: usize = 4;

/// A first-in, first-out queue of any length. Tasks that push do not conflict with tasks that pop, unless
/// those have caught up.
///
/// ```
/// # use unzoned_api::prelude::*;
/// #[task]
/// fn send_letter(tx: &mut Tx, to: String, text: String) -> Result<()> {
///     Queue::named(format!("mail-{to}")).push(tx, text)
/// }
///
/// #[task]
/// fn next_letter(tx: &mut Tx) -> Result<Option<String>> {
///     Queue::named(format!("mail-{}", tx.caller())).pop(tx)
/// }
/// ```
pub struct Queue<V> {
    handle: Handle,
    contents: PhantomData<fn() -> V>,
}

impl_handle!(Queue<V>, QUEUE_KIND);

#[derive(Clone, Default, Codec)]
struct End {
    /// Of its own values and its segments' together.
    len: u64,
    values: VecDeque<Bytes>,
    first: Option<Ref<Segment>>,
    /// Only the back needs it.
    last: Option<Ref<Segment>>,
}

#[diagnostic::do_not_recommend]
impl Object for End {
    const KIND: &'static str = QUEUE_KIND;

    #[inline]
    fn proof() -> Option<Proof<Self>> {
        Prover::<Self>::PROOF
    }
}

#[derive(Clone, Codec)]
struct Segment {
    values: VecDeque<Bytes>,
    next: Option<Ref<Segment>>,
    /// The queue, for operators.
    #[serde(default)]
    of: Option<Key>,
}

#[diagnostic::do_not_recommend]
impl Object for Segment {
    const KIND: &'static str = SEGMENT_KIND;

    #[inline]
    fn proof() -> Option<Proof<Self>> {
        Prover::<Self>::PROOF
    }
}

impl<V: Storable> Queue<V> {
    /// Makes an empty one, with a name that has never been used. Store it, or it cannot be found again.
    pub fn new(tx: &Tx) -> Result<Self> {
        tx.check_room(2)?;
        let (front, back) =
            (tx.insert_as(FRONT_KIND, End::default())?, tx.insert_as(QUEUE_KIND, End::default())?);
        Ok(Self::at(Handle::new(Key::new(QUEUE_KIND, &[front.name(), back.name()].join("+")))))
    }

    /// Adds a value at the back.
    pub fn push(&self, tx: &Tx, value: V) -> Result<()> {
        let (value, [_, back]) = (self.handle.encode(tx, &value, None, None)?, self.ends());
        tx.check_room(MOST_OBJECTS)?;
        let mut back = write_or_create(tx, &back)?;
        if back.values.iter().map(weight).sum::<usize>() >= self.handle.capacity.weight {
            let previous = back.last.as_ref().map(|last| tx.write(last)).transpose()?;
            let sealed = tx.insert(Segment {
                values: std::mem::take(&mut back.values),
                next: None,
                of: Some(self.handle.key.clone()),
            })?;
            match previous {
                Some(mut previous) => previous.next = Some(sealed.clone()),
                None => back.first = Some(sealed.clone()),
            }
            back.last = Some(sealed);
        }
        back.values.push_back(value);
        back.len += 1;
        Ok(())
    }

    /// Removes the oldest value, and returns it.
    pub fn pop(&self, tx: &Tx) -> Result<Option<V>> {
        self.take(tx, |values| {
            tx.note_misfit(self.handle.decode_all_of(tx, &values[0])).map(|value| (1, value))
        })
    }

    /// Removes the oldest value without reading it, so it need not fit `V`. Says whether there was one.
    pub fn discard(&self, tx: &Tx) -> Result<bool> {
        Ok(self.take(tx, |_| Ok((1, ())))?.is_some())
    }

    /// The oldest value.
    pub fn peek(&self, tx: &Tx) -> Result<Option<V>> {
        let [front, back] = self.ends();
        let oldest = match handle::open(tx, &front)?.filter(|front| front.len > 0) {
            Some(front) if !front.values.is_empty() => front.values.front().cloned(),
            Some(front) => front.oldest(tx)?,
            None => handle::open(tx, &back)?.map_or(Ok(None), |back| back.oldest(tx))?,
        };
        oldest.map(|bytes| tx.note_misfit(self.handle.decode(tx, &bytes))).transpose()
    }

    /// How many values it has. This reads both ends, so it conflicts with every push and pop.
    pub fn len(&self, tx: &Tx) -> Result<u64> {
        let ends = self.ends();
        tx.prefetch(ends.iter().map(Ref::for_read))?;
        ends.iter().map(|end| Ok(handle::open(tx, end)?.map_or(0, |end| end.len))).sum()
    }

    /// Whether it has no values.
    pub fn is_empty(&self, tx: &Tx) -> Result<bool> {
        let [front, back] = self.ends();
        Ok(is_empty(tx, &front)? && is_empty(tx, &back)?)
    }

    /// Removes about two thousand values at most, the oldest first, and says whether it is now empty. If
    /// not, schedule a task that calls this again. It can be used as usual in between.
    #[must_use = "one call may not be enough: until it returns `true`, schedule another"]
    pub fn clear(&self, tx: &Tx) -> Result<bool> {
        tx.check_room(SEGMENTS_PER_STEP + MOST_OBJECTS)?;
        for _ in 0..SEGMENTS_PER_STEP {
            if self.take(tx, |values| Ok((values.len(), ())))?.is_none() {
                break;
            }
        }
        self.is_empty(tx)
    }

    /// As [`clear`](Self::clear), and one that was made by [`new`](Self::new) then ceases to exist.
    #[must_use = "one call may not be enough: until it returns `true`, schedule another"]
    pub fn delete(&self, tx: &Tx) -> Result<bool> {
        let [front, back] = self.ends();
        if !handle::is_minted(&self.handle.key) {
            return self.clear(tx);
        }
        if !tx.exists(&back)? {
            return Ok(true);
        }
        if !self.clear(tx)? {
            return Ok(false);
        }
        tx.delete(front).and_then(|()| tx.delete(back)).map(|()| true)
    }

    /// The front and the back. A minted queue's name is the names of both, so neither leads to the other.
    fn ends(&self) -> [Ref<End>; 2] {
        let name = self.handle.key.name();
        let minted = name
            .split_once('+')
            .filter(|(_, back)| handle::is_minted(&self.handle.key) && back.starts_with('~'));
        let (front, back) = minted.unwrap_or((name, name));
        [Key::new(FRONT_KIND, front), Key::new(QUEUE_KIND, back)].map(Ref::from_key)
    }

    /// Shows `choose` some of the oldest values, at least one, and removes as many as it says.
    fn take<R>(
        &self,
        tx: &Tx,
        choose: impl FnOnce(&VecDeque<Bytes>) -> Result<(usize, R)>,
    ) -> Result<Option<R>> {
        let [front, back] = self.ends();
        tx.check_room(MOST_OBJECTS)?;
        tx.prefetch([front.for_write()])?;
        if is_empty(tx, &front)? && !take_over(tx, &front, &back)? {
            return Ok(None);
        }
        let mut end = tx.write(&front)?;
        if let Some(first) = end.first.clone().filter(|_| end.values.is_empty()) {
            let Segment { values, next, .. } = Segment::clone(&*tx.write(&first)?);
            tx.delete(first)?;
            (end.values, end.first) = (values, next);
        }
        let (count, outcome) = choose(&end.values)?;
        end.values.drain(..count);
        end.len -= count as u64;
        drop(end);
        delete_if_spent(tx, &front).map(|()| Some(outcome))
    }
}

impl End {
    /// The first of its segments' values, or else of its own.
    fn oldest(&self, tx: &Tx) -> Result<Option<Bytes>> {
        match &self.first {
            Some(first) => Ok(tx.read(first)?.values.front().cloned()),
            None => Ok(self.values.front().cloned()),
        }
    }
}

/// Gives an empty front the back's segments, or its values if it has none. Says whether there were any.
fn take_over(tx: &Tx, front: &Ref<End>, back: &Ref<End>) -> Result<bool> {
    tx.prefetch([back.for_write()])?;
    if is_empty(tx, back)? {
        return Ok(false);
    }
    let (mut to, mut from) = (write_or_create(tx, front)?, tx.write(back)?);
    (to.first, from.last) = (from.first.take(), None);
    if to.first.is_none() {
        to.values = std::mem::take(&mut from.values);
    }
    let left = from.values.len() as u64;
    (to.len, from.len) = (from.len - left, left);
    drop(from);
    delete_if_spent(tx, back).map(|()| true)
}

fn is_empty(tx: &Tx, end: &Ref<End>) -> Result<bool> {
    Ok(handle::open(tx, end)?.is_none_or(|end| end.len == 0))
}

fn write_or_create<'t>(tx: &'t Tx, end: &Ref<End>) -> Result<WriteGuard<'t, End>> {
    tx.prefetch([end.for_write()])?;
    if handle::open(tx, end)?.is_none() {
        tx.put(end.key(), End::default())?;
    }
    tx.write(end)
}

fn delete_if_spent(tx: &Tx, end: &Ref<End>) -> Result<()> {
    if is_empty(tx, end)? && !handle::is_minted(end.key()) { tx.delete(end) } else { Ok(()) }
}
