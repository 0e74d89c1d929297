//! Any number of writes in a fixed space, in a form that adds up across machines.
//!
//! A write that saw rev `r` is a step from `r` to `r + 1`. It is noted as two marks: minus one at the object's `r`,
//! and plus one at its `r + 1`. If an object's writers saw exactly `a`, `a + 1` ... `b - 1`, all marks but two cancel,
//! and what is left is the same as one stride from `a` to `b`. Steps only go up, so no other steps add up to that.
//! The writes of all players, less a stride for each object from its first rev to its last, must then be nothing.
//!
//! The marks are kept in an invertible Bloom lookup table (Goodrich and Mitzenmacher, 2011). It can hold any number
//! of them, and lists them again once few are left. So a run that is wrong is told which object and which rev.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;
use xxhash_rust::xxh3::xxh3_128;

use crate::object::{Kind, Object};

/// Each mark goes into one bin of each row.
const ROWS: usize = 3;
/// With these, about 19,000 marks can be listed.
const BINS_PER_ROW: usize = 8_192;

#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "Vec<Bin>")]
pub struct Sketch(Vec<Bin>);

/// Sums over its marks: of 1, of their objects, of their revs, and of their hashes.
type Bin = [Wrapping<i64>; 4];

const EMPTY: Bin = [Wrapping(0); 4];

/// Revs of one object that had too many writers, or too few.
#[derive(Debug, PartialEq, Eq)]
pub struct Mismatch {
    pub revs: Range<u64>,
    /// For each of those revs.
    pub excess: i64,
}

impl Default for Sketch {
    fn default() -> Sketch {
        Sketch(vec![EMPTY; ROWS * BINS_PER_ROW])
    }
}

impl TryFrom<Vec<Bin>> for Sketch {
    type Error = &'static str;

    fn try_from(bins: Vec<Bin>) -> Result<Sketch, &'static str> {
        if bins.len() == ROWS * BINS_PER_ROW { Ok(Sketch(bins)) } else { Err("a sketch of another size") }
    }
}

impl Sketch {
    /// The same as one write for each of these revs.
    pub fn stride(&mut self, object: Object, revs: Range<u64>) {
        if !revs.is_empty() {
            let object = (object.kind as i64) << 32 | i64::from(object.number);
            self.mark(object, revs.start as i64, -1);
            self.mark(object, revs.end as i64, 1);
        }
    }

    pub fn add(&mut self, other: &Sketch) {
        self.0.iter_mut().zip(&other.0).for_each(|(bin, other)| add(bin, other, 1));
    }

    pub fn subtract(&mut self, other: &Sketch) {
        self.0.iter_mut().zip(&other.0).for_each(|(bin, other)| add(bin, other, -1));
    }

    /// What has not cancelled, or `None` if that is too much to list.
    pub fn mismatches(mut self) -> Option<BTreeMap<Object, Vec<Mismatch>>> {
        let mut marks = BTreeMap::<Object, BTreeMap<u64, i64>>::new();
        let mut unread: Vec<_> = (0..self.0.len()).collect();
        while let Some(place) = unread.pop() {
            let Some((object, rev, times)) = lone_mark(self.0[place]) else { continue };
            unread.extend(self.mark(object, rev, times.wrapping_neg()));
            let kind = Kind::iter().nth((object >> 32) as usize)?;
            // A mark comes out once, unless the sketch is damaged. Then this would never end.
            if marks.entry(kind.at(object as u32)).or_default().insert(rev as u64, times).is_some() {
                return None;
            }
        }
        let is_empty = self.0.iter().all(|&bin| bin == EMPTY);
        is_empty.then(|| marks.into_iter().map(|(object, marks)| (object, between(&marks))).collect())
    }

    fn mark(&mut self, object: i64, rev: i64, times: i64) -> [usize; ROWS] {
        let (bin, places) = spread(object, rev);
        places.iter().for_each(|&place| add(&mut self.0[place], &bin, times));
        places
    }
}

fn add(bin: &mut Bin, other: &Bin, times: i64) {
    bin.iter_mut().zip(other).for_each(|(sum, other)| *sum += other * Wrapping(times));
}

/// A bin with only this mark in it, and the places of the mark's bins.
fn spread(object: i64, rev: i64) -> (Bin, [usize; ROWS]) {
    let hash = xxh3_128([object.to_le_bytes(), rev.to_le_bytes()].as_flattened());
    let place =
        |row: usize| row * BINS_PER_ROW + usize::from((hash >> (64 + 16 * row)) as u16) % BINS_PER_ROW;
    ([1, object, rev, hash as i64].map(Wrapping), std::array::from_fn(place))
}

/// The bin's object and rev, and how many times they were marked, if it holds nothing else.
fn lone_mark(mut bin: Bin) -> Option<(i64, i64, i64)> {
    let [Wrapping(times), Wrapping(objects), Wrapping(revs), _] = bin;
    let (object, rev) = (objects.checked_div(times)?, revs.checked_div(times)?);
    add(&mut bin, &spread(object, rev).0, times.wrapping_neg());
    (bin == EMPTY).then_some((object, rev, times))
}

/// From one object's marks back to its steps.
fn between(marks: &BTreeMap<u64, i64>) -> Vec<Mismatch> {
    let mut excess = 0;
    let stretches = marks.iter().zip(marks.keys().skip(1)).map(|((&from, times), &to)| {
        excess -= times;
        Mismatch { revs: from..to, excess }
    });
    stretches.filter(|stretch| stretch.excess != 0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The writers of `boss/0` saw these revs, and it ended at rev 5.
    fn left_over(seen: &[u64]) -> Vec<(Range<u64>, i64)> {
        let (mut writes, mut world, boss) = (Sketch::default(), Sketch::default(), Kind::Boss.at(0));
        seen.iter().for_each(|&rev| writes.stride(boss, rev..rev + 1));
        world.stride(boss, 0..5);
        writes.subtract(&world);
        writes.mismatches().unwrap().into_values().flatten().map(|it| (it.revs, it.excess)).collect()
    }

    #[test]
    fn only_each_rev_once_leaves_nothing() {
        assert_eq!(left_over(&[3, 0, 4, 1, 2]), []);
        assert_eq!(left_over(&[0, 1, 1, 1, 2, 3, 4]), [(1..2, 2)]);
        assert_eq!(left_over(&[0, 3, 4, 5]), [(1..3, -1), (5..6, 1)]);
    }

    #[test]
    fn errors_that_keep_the_count_and_the_sum_do_not_cancel() {
        assert_eq!(left_over(&[0, 2, 2, 2, 4]), [(1..2, -1), (2..3, 2), (3..4, -1)]);
    }

    #[test]
    fn nine_thousand_stray_writes_are_listed_and_many_more_are_not_mistaken_for_none() {
        for (strays, listed) in [(9_000, Some(9_000)), (50_000, None)] {
            let mut sketch = Sketch::default();
            (0..strays).for_each(|ship| sketch.stride(Kind::Ship.at(ship), 7..8));
            assert_eq!(sketch.mismatches().map(|all| all.len()), listed);
        }
    }
}
