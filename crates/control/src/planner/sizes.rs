//! How many bytes each slot and each cell has, by what the leaders [report](crate::Homes).
//!
//! A slot's objects follow it only after a while, and show in their new cell's store later still. So for some time after a
//! slot has changed hands, it is taken to be at least as large as it was. A new planner may merely choose worse.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use unzoned_base::SLOTS;
use unzoned_wire::{CellId, Time};

use crate::Health;

const ARRIVES_WITHIN: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(super) struct Sizes {
    /// Empty until a leader has reported.
    slots: Vec<SlotSize>,
    /// For each slot, the bytes of those before it. The last is the whole world's.
    before: Vec<u64>,
    cells: BTreeMap<CellId, u64>,
}

#[derive(Clone, Copy, Debug, Default)]
struct SlotSize {
    bytes: u64,
    holder: Option<CellId>,
    /// Until then it does not shrink.
    arrives_by: Time,
}

impl Sizes {
    pub fn learn(&mut self, now: Time, health: &Health) {
        self.cells.clear();
        for homes in health.values().flat_map(|report| &report.homes) {
            self.cells.insert(homes.cell, homes.bytes);
            self.slots.resize(SLOTS as usize, SlotSize::default());
            for (run, bytes) in &homes.runs {
                if let Some(slots) = self.slots.get_mut(run.start as usize..run.end as usize) {
                    learn_run(now, slots, homes.cell, *bytes);
                }
            }
        }
        let sums = self.slots.iter().scan(0, |sum: &mut u64, slot| {
            *sum = sum.saturating_add(slot.bytes);
            Some(*sum)
        });
        self.before = [0].into_iter().chain(sums).collect();
    }

    /// The bytes of the objects whose homes these are. None are counted where nothing is known.
    pub fn of_slots(&self, slots: &Range<u32>) -> u64 {
        let before = |slot: u32| self.before.get(slot as usize).copied().unwrap_or(0);
        before(slots.end).saturating_sub(before(slots.start))
    }

    /// The mean bytes of one of them.
    pub fn density(&self, slots: &Range<u32>) -> u64 {
        self.of_slots(slots) / slots.len().max(1) as u64
    }

    /// All that the cell has, with its guests and its log, if its leader has said.
    pub fn of_cell(&self, cell: CellId) -> Option<u64> {
        self.cells.get(&cell).copied()
    }
}

/// Runs are joined and cut, so what was known of the differences within one is kept. Growth is taken to be even.
fn learn_run(now: Time, slots: &mut [SlotSize], holder: CellId, bytes: u64) {
    for slot in slots.iter_mut() {
        if slot.holder.replace(holder).is_some_and(|last| last != holder) {
            slot.arrives_by = now + ARRIVES_WITHIN;
        }
    }
    let (known, count) = (slots.iter().map(|slot| slot.bytes).sum::<u64>(), slots.len() as u64);
    if bytes >= known {
        slots.iter_mut().for_each(|slot| slot.bytes += (bytes - known) / count);
    } else if slots.iter().all(|slot| now >= slot.arrives_by) {
        let share = bytes as f64 / known as f64;
        slots.iter_mut().for_each(|slot| slot.bytes = (slot.bytes as f64 * share) as u64);
    }
}
