//! Finds each stored item of a set among the written ones, which may be in any order.
//!
//! A digest only proposes a partner, and [`fit`] decides. The first digests pair the items that have not changed.
//! Each later one asks less, of the items that are left.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{Hash, Hasher};

use rmpv::ValueRef as Value;

use super::notes::Notes;
use super::plain::Plain;
use super::within::{Difference, Fit, fit, items};

/// Bounds the search among items that have changed, and that no digest tells apart.
const MAX_MISFITS: usize = 1 << 17;

/// An item of a set, or a map's key with its value.
pub(super) type Item<'v, 'a> = (&'v Value<'a>, Option<&'v Value<'a>>);

/// A sum over an item's *leaves*: its plain values, each hashed with the way to it.
#[derive(Clone, Copy)]
struct Digest {
    way: Way,
    /// Leaves count only if they are stored as often as they are written. So new fields and aliases drop out.
    is_of_common_leaves: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// Tells (1, 2) from (2, 1), but also a set from itself in another order. So it is not used for a map's value.
    KeysAndPlaces,
    Keys,
    Ignored,
}

/// With `None`, any item may be the partner.
const DIGESTS: [Option<Digest>; 5] = [
    Some(Digest { way: Way::KeysAndPlaces, is_of_common_leaves: false }),
    Some(Digest { way: Way::Keys, is_of_common_leaves: false }),
    Some(Digest { way: Way::KeysAndPlaces, is_of_common_leaves: true }),
    Some(Digest { way: Way::Ignored, is_of_common_leaves: true }),
    None,
];

/// Each stored item must fit a written one of its own, and none may be left over.
pub(super) fn fit_in_any_order<'a>(
    stored: &[Item<'_, 'a>],
    written: &[Item<'_, 'a>],
    notes: &Notes,
) -> Fit<'a> {
    if stored.len() != written.len() {
        return Err(Difference::default());
    }
    let (mut lone, mut free) = (Vec::from_iter(0..stored.len()), Vec::from_iter(0..written.len()));
    let (mut misfits, mut lacks, mut difference) = (HashSet::new(), None, Difference::default());
    for digest in DIGESTS {
        let [wanted, offered] = match digest {
            Some(digest) if lone.len() > 1 => digest.of_each([(stored, &lone), (written, &free)], notes),
            _ => [vec![0; lone.len()], vec![0; lone.len()]],
        };
        let mut alike = HashMap::<u64, VecDeque<usize>>::new();
        offered.into_iter().zip(free).for_each(|(sum, other)| alike.entry(sum).or_default().push_back(other));
        for (sum, one) in wanted.into_iter().zip(std::mem::take(&mut lone)) {
            let is_partner = |&other: &usize| {
                // A second try at a pair would be doubled again by each set within it.
                !misfits.contains(&(one, other))
                    && fit_item(stored[one], written[other], notes)
                        .map(|field| lacks = lacks.or(field))
                        .map_err(|why| (difference, _) = (why, misfits.insert((one, other))))
                        .is_ok()
            };
            let others = alike.entry(sum).or_default();
            match others.iter().position(is_partner) {
                _ if misfits.len() > MAX_MISFITS => return Err(difference),
                Some(at) => drop(others.remove(at)),
                None if digest.is_none() => return Err(difference),
                None => lone.push(one),
            }
        }
        if lone.is_empty() {
            break;
        }
        free = alike.into_values().flatten().collect();
        free.sort_unstable();
    }
    Ok(lacks)
}

fn fit_item<'a>(stored: Item<'_, 'a>, written: Item<'_, 'a>, notes: &Notes) -> Fit<'a> {
    let lacks = fit(stored.0, written.0, notes)?;
    Ok(lacks.or(stored.1.zip(written.1).map_or(Ok(None), |(stored, written)| fit(stored, written, notes))?))
}

impl Digest {
    /// For the chosen items of the stored side, and of the written side.
    fn of_each(self, sides: [(&[Item], &[usize]); 2], notes: &Notes) -> [Vec<u64>; 2] {
        let sum = |(key, value): Item, counts: &mut dyn FnMut(u64) -> bool| match value {
            Some(value) if !self.is_of_common_leaves => {
                Digest { way: Way::Keys, ..self }.of(value, self.of(key, 0, notes, counts), notes, counts)
            }
            Some(value) if self.way == Way::Ignored => self.of_entry(key, value, 0, notes, counts),
            _ => self.of(key, 0, notes, counts),
        };
        let mut balance = HashMap::<u64, i64>::new();
        for ((items, chosen), step) in sides.into_iter().zip([1, -1]).filter(|_| self.is_of_common_leaves) {
            for &at in chosen {
                sum(items[at], &mut |leaf| {
                    *balance.entry(leaf).or_default() += step;
                    true
                });
            }
        }
        let is_common = &mut |leaf| balance.get(&leaf).is_none_or(|it| *it == 0);
        sides.map(|(items, chosen)| chosen.iter().map(|&at| sum(items[at], is_common)).collect())
    }

    fn of(self, value: &Value, way: u64, notes: &Notes, counts: &mut dyn FnMut(u64) -> bool) -> u64 {
        let mut sum = 0u64;
        match value {
            Value::Array(all) => {
                for (at, item) in items(all).0.iter().enumerate() {
                    let way = if self.way == Way::KeysAndPlaces { onward(way, at) } else { way };
                    sum = sum.wrapping_add(self.of(item, way, notes, counts));
                }
            }
            Value::Map(entries) => {
                for (key, value) in entries {
                    if !(self.is_of_common_leaves && notes.is_left_out(key)) {
                        sum = sum.wrapping_add(self.of_entry(key, value, way, notes, counts));
                    }
                }
            }
            _ => return Some(onward(way, Plain::of(value))).filter(|leaf| counts(*leaf)).unwrap_or(0),
        }
        // This tells [[1, 2], [3]] from [[1], [2, 3]], but also a bare variant from one that has gained fields.
        if self.is_of_common_leaves { sum } else { onward(way, sum) }
    }

    fn of_entry(
        self,
        key: &Value,
        value: &Value,
        way: u64,
        notes: &Notes,
        counts: &mut dyn FnMut(u64) -> bool,
    ) -> u64 {
        let of_key = self.of(key, way, notes, counts);
        of_key.wrapping_add(self.of(
            value,
            if self.way == Way::Ignored { way } else { of_key },
            notes,
            counts,
        ))
    }
}

/// The hash of a way into a value, after one more step.
pub(super) fn onward(way: u64, step: impl Hash) -> u64 {
    let mut hasher = std::hash::DefaultHasher::new();
    (way, step).hash(&mut hasher);
    hasher.finish()
}
