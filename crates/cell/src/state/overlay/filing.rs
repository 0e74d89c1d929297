//! Files committed changes in the newest layer, and applies them to the [`Warm`] objects, on any thread.
//!
//! That takes an eighth of a busy leader's time, and nobody waits for it: the leader keeps an object in its cache until its
//! changes are filed. So the replica only queues them, and hands its driver a [`Filing`]. Whenever it needs the layer
//! whole, or the queue is long, it does the rest itself. A `Filing` may therefore be run late, or never.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use unzoned_api::Key;
use unzoned_wire::storage::layer::Layer;

use super::{Change, ChangeRef, Changes};
use crate::disk::Stored;
use crate::leader::warm::Warm;
use crate::state::books::Op;

/// How much is filed before a reader of the layer gets its turn.
pub(crate) const STEP_BYTES: usize = 4 << 10;
/// An object is put together in about the time that it takes to file so much.
const BASE_BYTES: usize = 512;

/// Work that a replica would like done on another thread than its own.
#[derive(Clone, Debug, Default)]
pub struct Filing(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// Whoever takes from the queue holds this, so changes are filed in order.
    layer: Mutex<Layer>,
    warm: Mutex<Warm>,
    queue: Mutex<Queue>,
}

#[derive(Debug, Default)]
struct Queue {
    /// Each with the index of its entry.
    changes: VecDeque<(u64, Unfiled)>,
    bytes: usize,
    /// The index of the first of those that are being filed.
    taken_from: Option<u64>,
    /// It is kept here, so that nobody waits for the layer to learn it.
    layer_bytes: usize,
}

#[derive(Debug)]
pub(crate) enum Unfiled {
    /// A part of an entry that has been checked to hold only [`Op::Write`]s.
    Writes(Bytes),
    One(Key, Change),
    /// An object that is to be kept warm, as the store had it, and the layers that have been frozen since it might have been read.
    Base(Key, Option<Stored>, Arc<[Arc<Layer>]>),
}

impl Unfiled {
    fn bytes(&self) -> usize {
        match self {
            Unfiled::Writes(ops) => ops.len(),
            Unfiled::One(_, change) => size_of::<Key>() + change.len(),
            Unfiled::Base(..) => BASE_BYTES,
        }
    }
}

impl Filing {
    /// Files all that is queued.
    pub fn run(&self) {
        while self.step() {}
    }

    /// Files a little. Returns whether there is more.
    pub fn step(&self) -> bool {
        let mut layer = self.layer();
        let (taken, mut warm) = (self.0.queue.lock().take(), self.warm());
        let (mut keys, mut changes) = (Vec::new(), Vec::new());
        for &(index, ref unfiled) in &taken {
            let mut add = |key: Key, change| {
                keys.push(key);
                changes.push((index, change));
            };
            match unfiled {
                Unfiled::One(key, change) => add(key.clone(), ChangeRef::from(change)),
                Unfiled::Writes(ops) => {
                    let mut ops = &ops[..];
                    while let Some((key, change)) = Op::decode_write(&mut ops) {
                        add(str::from_utf8(key).expect("it has been checked").into(), change);
                    }
                }
                Unfiled::Base(..) => {}
            }
        }
        warm.follow(&keys, &changes);
        keys.into_iter().zip(changes).for_each(|(key, (index, change))| layer.push(key, index, change));
        layer.link();
        for (_, unfiled) in taken {
            if let Unfiled::Base(key, base, frozen) = unfiled {
                let mut changes = Changes::default();
                frozen.iter().map(|it| &**it).chain([&*layer]).for_each(|it| it.read(&key, &mut changes));
                warm.keep(key, base, &changes);
            }
        }
        MutexGuard::unlock_fair(warm);
        let mut queue = self.0.queue.lock();
        (queue.taken_from, queue.layer_bytes) = (None, layer.bytes());
        MutexGuard::unlock_fair(layer);
        !queue.changes.is_empty()
    }

    /// Returns how many bytes are queued now.
    pub(super) fn queue(&self, changes: &mut Vec<(u64, Unfiled)>) -> usize {
        let mut queue = self.0.queue.lock();
        queue.bytes += changes.iter().map(|(_, unfiled)| unfiled.bytes()).sum::<usize>();
        queue.changes.extend(changes.drain(..));
        queue.bytes
    }

    /// The first entry of which some change is not in the layer yet.
    pub(super) fn first_unfiled(&self) -> Option<u64> {
        let queue = self.0.queue.lock();
        queue.taken_from.or(queue.changes.front().map(|(index, _)| *index))
    }

    /// The memory that the layer takes.
    pub(super) fn layer_bytes(&self) -> usize {
        self.0.queue.lock().layer_bytes
    }

    pub(super) fn note_size(&self, layer: &Layer) {
        self.0.queue.lock().layer_bytes = layer.bytes();
    }

    pub(super) fn warm(&self) -> MutexGuard<'_, Warm> {
        self.0.warm.lock()
    }

    pub(super) fn layer(&self) -> MutexGuard<'_, Layer> {
        self.0.layer.lock()
    }
}

impl Queue {
    fn take(&mut self) -> Vec<(u64, Unfiled)> {
        self.taken_from = self.changes.front().map(|(index, _)| *index);
        let (mut taken, left) = (Vec::new(), self.bytes.saturating_sub(STEP_BYTES));
        while let Some(next) = self.changes.pop_front_if(|_| self.bytes > left) {
            self.bytes -= next.1.bytes();
            taken.push(next);
        }
        taken
    }
}
