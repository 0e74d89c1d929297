//! Estimates how many bytes the objects of some slots take, from the heads of a few thousand.

use std::ops::Range;

use super::head::{Head, slot_start};
use super::shelf::Shelf;
use crate::error::Result;

/// The slots are cut into so many parts, and each is judged by its first slots.
const PARTS: u32 = 8;
/// The slot in which a part has had so many heads is the last to be read.
const ENOUGH_HEADS: usize = 1024;
/// Even one slot is not read further than this.
const MOST_HEADS: usize = 1 << 20;

pub(super) fn weigh(shelf: &Shelf, slots: Range<u32>) -> Result<u64> {
    let edge = |part: u32| slots.start + slots.len() as u32 * part / PARTS;
    let parts = (0..PARTS).map(|part| edge(part)..edge(part + 1)).filter(|part| !part.is_empty());
    parts.map(|part| weigh_part(shelf, part)).sum()
}

fn weigh_part(shelf: &Shelf, slots: Range<u32>) -> Result<u64> {
    let (mut bytes, mut end) = (0, slots.end);
    for (count, object) in shelf.existing(&slot_start(slots.start))?.enumerate().take(MOST_HEADS) {
        let (key, head) = object?;
        if key.slot().0 >= end {
            break;
        }
        if count == ENOUGH_HEADS {
            end = key.slot().0 + 1;
        }
        let bulk_bytes = Head::decode(&key, &head)?.bulk().map_or(0, |bulk| bulk.bytes);
        bytes += (key.as_str().len() + head.len()) as u64 + bulk_bytes;
    }
    Ok(bytes * slots.len() as u64 / u64::from(end - slots.start))
}
