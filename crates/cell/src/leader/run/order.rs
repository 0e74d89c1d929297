//! The order in which a batch's runs take effect, and what they have written so far.
//!
//! One lane at a time has it. Every use of an object by a lane that has had its turn has a number, and the object
//! carries those of its last write and its first read. Numbers only grow, so a batch leaves nothing to be cleared.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{SaltedMap, Value};

use super::uses::Use;
use crate::leader::objects::{Place, Snapshot};
use crate::planted::{self, Bug};

/// Once handlers have run in turns for this long, further runs that conflict are left.
const MAX_SERIAL: Duration = Duration::from_millis(10);

pub(crate) struct Order<'a> {
    objects: Snapshot<'a>,
    /// The uses of the lanes that have had their turn, each with the number of its first.
    lanes: Vec<(u64, &'a [Use])>,
    first: u64,
    /// The number of the first use of the lane whose turn it is.
    next: u64,
    /// A bound on the ops and replies so far. A lane takes off what it has counted too much, once it knows.
    pub bytes: &'a AtomicUsize,
    /// A batch goes into one entry. Once that could come to this much, no more runs take effect.
    max_bytes: usize,
    /// What the lane whose turn it is has to add.
    turn_bytes: usize,
    /// The objects that have been written more than once, each with a bound on those later values.
    rewritten: SaltedMap<Place, u32>,
    /// The names that have been minted, each with the number of its last write.
    born: SaltedMap<Key, u64>,
    /// How long the turns have taken.
    pub serial: Duration,
}

impl<'a> Order<'a> {
    /// No earlier batch has given out a number beyond `last`.
    pub fn after(last: u64, objects: Snapshot<'a>, bytes: &'a AtomicUsize, max_bytes: usize) -> Order<'a> {
        Order {
            objects,
            lanes: Default::default(),
            first: last + 1,
            next: last + 1,
            bytes,
            max_bytes,
            turn_bytes: 0,
            rewritten: SaltedMap::default(),
            born: SaltedMap::default(),
            serial: Duration::ZERO,
        }
    }

    pub fn last(&self) -> u64 {
        self.next - 1
    }

    pub fn is_full(&self) -> bool {
        self.bytes.load(Relaxed) + self.turn_bytes >= self.max_bytes
    }

    pub fn has_time(&self) -> bool {
        self.serial < MAX_SERIAL
    }

    #[inline]
    pub fn is_written(&self, it: &Use) -> bool {
        it.place.is_some_and(|place| self.objects.at(place).marks.written.load(Relaxed) >= self.first)
    }

    /// Whether a run on the snapshot has a place in the order: last if nothing that it used has been written, or else
    /// first if nothing that it wrote has been used.
    ///
    /// Its answers and alarms go last in any case. So it cannot be first if its session or timer has been written.
    #[inline]
    pub fn has_place_for(&self, uses: &[Use]) -> bool {
        let is_read = |it: &Use| {
            it.place.is_some_and(|place| self.objects.at(place).marks.read.load(Relaxed) >= self.first)
                && !planted::is(Bug::TrustStaleReads)
        };
        let is_overlooked = |it: &Use| {
            planted::is(Bug::AbsenceHasNoMark)
                && it.place.is_some_and(|place| self.objects.at(place).value.is_none())
        };
        uses.iter().all(|it| !self.is_written(it) || is_overlooked(it))
            || !self.is_written(&uses[0])
                && uses.iter().all(|it| !it.writes() || !self.is_written(it) && !is_read(it))
    }

    /// What was last written to the object in this batch. `ours` are the uses of the lane whose turn it is.
    #[inline]
    pub fn latest(&self, key: &Key, place: Option<Place>, ours: &[Use]) -> Option<Option<Value>> {
        let number = match place {
            Some(place) => {
                Some(self.objects.at(place).marks.written.load(Relaxed)).filter(|&it| it >= self.first)?
            }
            None => *self.born.get(key)?,
        };
        let (first, uses) = match number >= self.next {
            true => (self.next, ours),
            false => self.lanes[self.lanes.partition_point(|&(first, _)| first <= number) - 1],
        };
        uses[(number - first) as usize].written.clone()
    }

    /// A run takes effect, which has this stretch of its lane's uses.
    #[inline]
    pub fn append(&mut self, run: Range<usize>, ours: &mut [Use], reply_bytes: usize) {
        self.turn_bytes += reply_bytes;
        let (earlier, uses) = ours[..run.end].split_at_mut(run.start);
        for (it, number) in uses.iter_mut().zip(self.next + run.start as u64..) {
            let Some(place) = it.place else {
                if it.writes() {
                    self.turn_bytes += it.bytes as usize;
                    self.born.insert(it.key.clone(), number);
                }
                continue;
            };
            let marks = self.objects.at(place).marks;
            if it.writes() {
                let last = marks.written.load(Relaxed);
                it.is_first = last < self.first;
                if it.is_first {
                    self.turn_bytes += it.bytes as usize;
                } else {
                    self.count_later_write(place, it.bytes);
                    // Nobody will read it again, so a hot object's next version can have its memory while that is warm.
                    let replaced = last.checked_sub(self.next).and_then(|at| earlier.get_mut(at as usize));
                    replaced.filter(|it| !it.is_first).into_iter().for_each(|it| it.written = Some(None));
                }
                marks.written.store(number, Relaxed);
            } else if marks.read.load(Relaxed) < self.first {
                marks.read.store(number, Relaxed);
            }
        }
    }

    /// An object's later writes are logged as one, which may be the whole value. No lane learns better, so none takes this off.
    fn count_later_write(&mut self, place: Place, bytes: u32) {
        let counted = self.rewritten.entry(place).or_default();
        if bytes > *counted {
            self.bytes.fetch_add((bytes - std::mem::replace(counted, bytes)) as usize, Relaxed);
        }
    }

    /// Ends a lane's turn, and returns the number of its first use, and the bytes that were counted for it.
    pub fn end_turn(&mut self, uses: &'a [Use], took: Duration) -> (u64, usize) {
        self.bytes.fetch_add(self.turn_bytes, Relaxed);
        self.lanes.push((self.next, uses));
        self.serial += took;
        self.next += uses.len() as u64;
        (self.next - uses.len() as u64, std::mem::take(&mut self.turn_bytes))
    }
}
