//! The order in which a batch's requests take effect, and what they have written so far.
//!
//! One lane at a time has it. Every use of an object by a lane that has had its turn has a number, and the object
//! carries those of its last write and its first read. Numbers only grow, so a batch leaves nothing to be cleared.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use unzoned_api::host::{SaltedMap, Value};

use super::trial::Use;
use crate::leader::objects::{Place, Snapshot};
use crate::planted::{self, Bug};

/// A batch goes into one entry. Once that could come to this much, the rest of the requests in its lanes are left.
const MAX_BYTES: usize = 8 << 20;
/// Once handlers have run again for this long, further requests that conflict are left.
const MAX_SERIAL: Duration = Duration::from_millis(10);

pub(super) struct Order<'a> {
    objects: Snapshot<'a>,
    /// The uses of the lanes that have had their turn, each with the number of its first.
    lanes: Vec<(u64, &'a [Use])>,
    first: u64,
    /// The number of the first use of the lane whose turn it is.
    next: u64,
    /// A bound on the ops and replies so far. A lane takes off what it has counted too much, once it knows.
    pub bytes: &'a AtomicUsize,
    /// What the lane whose turn it is has to add.
    turn_bytes: usize,
    /// The objects that have been written more than once, each with a bound on those later values.
    rewritten: SaltedMap<Place, u32>,
    /// How long the turns have taken.
    pub serial: Duration,
}

impl<'a> Order<'a> {
    /// No earlier batch has given out a number beyond `last`.
    pub fn after(last: u64, objects: Snapshot<'a>, bytes: &'a AtomicUsize) -> Order<'a> {
        Order {
            objects,
            lanes: Vec::new(),
            first: last + 1,
            next: last + 1,
            bytes,
            turn_bytes: 0,
            rewritten: SaltedMap::default(),
            serial: Duration::ZERO,
        }
    }

    pub fn last(&self) -> u64 {
        self.next - 1
    }

    pub fn is_full(&self) -> bool {
        self.bytes.load(Relaxed) + self.turn_bytes >= MAX_BYTES
    }

    pub fn has_time(&self) -> bool {
        self.serial < MAX_SERIAL
    }

    #[inline]
    pub fn is_written(&self, place: Place) -> bool {
        self.objects.at(place).marks.written.load(Relaxed) >= self.first
    }

    /// Whether a request that has run on the snapshot has a place in the order: last if nothing that it used has been
    /// written, or else first if nothing that it wrote has been used.
    #[inline]
    pub fn has_place_for(&self, uses: &[Use]) -> bool {
        let is_read = |place| {
            self.objects.at(place).marks.read.load(Relaxed) >= self.first
                && !planted::is(Bug::TrustStaleReads)
        };
        let is_overlooked =
            |place| planted::is(Bug::AbsenceHasNoMark) && self.objects.at(place).value.is_none();
        uses.iter().all(|it| !self.is_written(it.place) || is_overlooked(it.place))
            || uses.iter().all(|it| it.value.is_none() || !self.is_written(it.place) && !is_read(it.place))
    }

    /// What was last written to the object in this batch. `ours` are the uses of the lane whose turn it is.
    #[inline]
    pub fn latest<'u>(&'u self, place: Place, ours: &'u [Use]) -> Option<&'u Option<Value>> {
        let number = Some(self.objects.at(place).marks.written.load(Relaxed))
            .filter(|&number| number >= self.first)?;
        let (first, uses) = match number >= self.next {
            true => (self.next, ours),
            false => self.lanes[self.lanes.partition_point(|&(first, _)| first <= number) - 1],
        };
        Some(&uses[(number - first) as usize].value)
    }

    /// A request takes effect. Its uses, of which its session is the first, start at this place among its lane's.
    #[inline]
    pub fn append(&mut self, start: usize, uses: &mut [Use], reply_bytes: usize) {
        self.turn_bytes += reply_bytes;
        for (nth, it) in uses.iter_mut().enumerate() {
            let (object, number) = (self.objects.at(it.place), self.next + (start + nth) as u64);
            if nth == 0 || it.value.is_some() {
                it.is_first = !self.is_written(it.place);
                if it.is_first {
                    self.turn_bytes += it.bytes as usize;
                } else {
                    self.count_later_write(it);
                }
                object.marks.written.store(number, Relaxed);
            } else if object.marks.read.load(Relaxed) < self.first {
                object.marks.read.store(number, Relaxed);
            }
        }
    }

    /// An object's later writes are logged as one, which may be the whole value. No lane learns better, so none takes this off.
    fn count_later_write(&mut self, it: &Use) {
        let counted = self.rewritten.entry(it.place).or_default();
        if it.bytes > *counted {
            self.bytes.fetch_add((it.bytes - std::mem::replace(counted, it.bytes)) as usize, Relaxed);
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
