//! Keeps the folder's [`History`] beside the log's seal. It is written seldom, so a cell's last write has a record of its own.

use raft_engine::LogBatch;
use unzoned_wire::disk::{Stamp8, Write};
use unzoned_wire::{CellId, Position};

use super::Engine;
use super::ledger::{self, Ledger};
use crate::engines::Pairing;
use crate::error::Result;
use crate::lineage::{Ends, History, Remains};

const HISTORY: &[u8] = b"history";
/// Format 8's history, its latest stretch, and its bounds.
const HISTORY_8: &[u8] = b"y";
const LATEST_8: &[u8] = b"l";
const BOUNDS_8: &[u8] = b"bounds";
/// In some logs that have no history: how far their milestones were ahead of their writes.
const SKIPPED: &[u8] = b"k";

fn name_of_last(cell: CellId) -> Vec<u8> {
    [b"w".as_slice(), &cell.0.to_le_bytes()].concat()
}

pub(super) fn put(batch: &mut LogBatch, history: &History) -> Result<()> {
    ledger::put(batch, HISTORY, history)
}

pub(super) fn put_last(batch: &mut LogBatch, cell: CellId, write: Write, end: Position) -> Result<()> {
    ledger::put(batch, &name_of_last(cell), &(write, end))
}

pub(super) fn delete_last(batch: &mut LogBatch, cell: CellId) {
    ledger::delete(batch, &name_of_last(cell));
}

/// A log of an earlier format has only remains.
pub(super) fn read(engine: &Engine, ledger: &Ledger) -> Result<(History, Option<Remains>)> {
    let Some(mut history) = ledger::get::<History>(engine, HISTORY)? else {
        let is_new = ledger.pairing().own == 0;
        return Ok((History::default(), (!is_new).then(|| remains(engine, ledger.pairing())).transpose()?));
    };
    for &cell in ledger.outlines().keys() {
        if let Some((write, end)) = ledger::get(engine, &name_of_last(cell))? {
            history.recall(cell, write, end);
        }
    }
    Ok((history, None))
}

fn remains(engine: &Engine, Pairing { id, run, own, .. }: Pairing) -> Result<Remains> {
    let last = Write { run, number: own.saturating_add(ledger::get(engine, SKIPPED)?.unwrap_or(0)) };
    // Each stamp came with its cells, and the history had more fields after these.
    let latest = ledger::get::<Option<(Stamp8, u64)>>(engine, LATEST_8)?.flatten();
    let (kept, settled) =
        ledger::get::<Option<(Vec<(Stamp8, u64)>, u64)>>(engine, HISTORY_8)?.flatten().unzip();
    let stamps = kept.map(|kept| latest.into_iter().chain(kept).map(|(stamp, _)| stamp).collect());
    let bounds = ledger::get::<Option<(Ends, Ends)>>(engine, BOUNDS_8)?.flatten().unwrap_or_default();
    Ok(Remains { id, last, stamps, settled: settled.unwrap_or(0), bounds })
}
