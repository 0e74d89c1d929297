//! How the cells' logs are laid out in the engine, and the seal that shows that none of it has been lost.
//!
//! The engine checks each write, but not that it still has them all: it does not notice a missing file,
//! or one cut short between two writes. If the lost write had replaced entries, the old ones would come
//! back in the middle of the log. So every write carries a digest of every cell's outline.
//!
//! A log that is emptied moves to a new *region*, the engine's word for one log. That way the engine never
//! sees a gap or a step backwards, at which it would panic after having written it.

use std::collections::BTreeMap;

use bytes::Bytes;
use raft_engine::{Command, LogBatch, MessageExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use unzoned_wire::CellId;
use unzoned_wire::disk::{Append, Entry};

use super::occupancy::Occupancy;
use super::outline::Outline;
use super::{Change, Engine};
use crate::engines::{Pairing, Synced, writes_in};
use crate::error::{Result, Trouble};
use crate::record;

const SEAL_REGION: u64 = 0;
const SEAL: &[u8] = b"z";
const HEAD: &[u8] = b"h";
const STATE: &[u8] = b"s";
/// More than [`seal_at_end`] looks at.
pub(super) const MAX_SEAL_BYTES: u64 = 256;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Seal {
    pairing: Pairing,
    last_region: u64,
    /// The exclusive-or of the outlines' digests.
    digest: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    cell: CellId,
    /// The engine may bring truncated entries back after a restart, so the start is kept here.
    first: Option<u64>,
}

pub(super) struct Ledger {
    seal: Seal,
    outlines: BTreeMap<CellId, Outline>,
}

impl Ledger {
    pub(super) fn new(pairing: Pairing) -> Ledger {
        Ledger { seal: Seal { pairing, ..Seal::default() }, outlines: BTreeMap::new() }
    }

    /// Reads every entry, which checks its checksum, and compares the whole with the last seal.
    pub(super) fn audit(engine: &Engine, occupancy: &mut Occupancy) -> Result<Ledger> {
        let seal = engine.get(SEAL_REGION, SEAL).ok_or_else(|| Trouble::damaged("the log has no seal"))?;
        let seal: Seal = record::decode(SEAL, &seal)?;
        let (mut outlines, mut digest) = (BTreeMap::new(), 0);
        for region in engine.raft_groups() {
            let Some(head) = engine.get(region, HEAD) else { continue };
            let Head { cell, first } = record::decode(HEAD, &head)?;
            let mut outline = Outline::empty(region, engine.get(region, STATE).map(Bytes::from));
            if let Some((first, last)) = first.zip(engine.last_index(region)) {
                let mut bytes = 0;
                for index in first..=last {
                    let entry = entry(engine, region, index)?;
                    bytes += stored_bytes(&entry);
                    outline.append(&[entry]);
                }
                occupancy.note_found(cell, first..last + 1, bytes);
            }
            digest ^= outline.digest(cell);
            outlines.insert(cell, outline);
        }
        if digest != seal.digest {
            return Err(Trouble::damaged("the log has lost writes from before its last one"));
        }
        Ok(Ledger { seal, outlines })
    }

    /// Each write is synced before the next, so a tear can cost only the one after the last that was kept.
    pub(super) fn check_tear(&self, cut_off: &[u8]) -> Result<()> {
        let Pairing { id, own, .. } = self.seal.pairing;
        match writes_in::<Seal>(cut_off, id, |_| SEAL.into()).last() {
            Some(&last) if last > own + 1 => Err(Trouble::damaged("the log has a bad write before its last")),
            _ => Ok(()),
        }
    }

    pub(super) fn pairing(&self) -> Pairing {
        self.seal.pairing
    }

    pub(super) fn outlines(&self) -> &BTreeMap<CellId, Outline> {
        &self.outlines
    }

    pub(super) fn record(&mut self, batch: &mut LogBatch, cell: CellId, change: &Change) -> Result<()> {
        let old = self.outlines.remove(&cell);
        self.seal.digest ^= old.as_ref().map_or(0, |outline| outline.digest(cell));
        let new = match (change, old) {
            (Change::Append(append), old) => Some(self.append(batch, cell, old, append)?),
            (Change::Truncate { before }, Some(old)) => Some(self.truncate(batch, cell, old, *before)?),
            (Change::Erase, Some(old)) => {
                batch.add_command(old.region, Command::Clean);
                None
            }
            (_, None) => None,
        };
        if let Some(outline) = new {
            self.seal.digest ^= outline.digest(cell);
            self.outlines.insert(cell, outline);
        }
        Ok(())
    }

    pub(super) fn seal(&mut self, batch: &mut LogBatch, synced: &Synced) -> Result<()> {
        self.seal.pairing = self.seal.pairing.next(synced.witness.run(), &synced.objects);
        put(batch, SEAL, &self.seal)
    }

    fn append(
        &mut self,
        batch: &mut LogBatch,
        cell: CellId,
        old: Option<Outline>,
        append: &Append,
    ) -> Result<Outline> {
        let Append { reset, entries, state, .. } = append;
        let mut outline = match old {
            Some(old) if !reset && entries.first().is_none_or(|entry| old.joins(entry.index)) => old,
            old => self.new_region(batch, cell, old)?,
        };
        let first = outline.first();
        outline.append(entries);
        batch.add_entries::<Entries>(outline.region, entries)?;
        if outline.first() != first {
            put_head(batch, cell, &outline)?;
        }
        if let Some(state) = state {
            batch.put(outline.region, STATE.into(), state.to_vec())?;
            outline.state = Some(state.clone());
        }
        Ok(outline)
    }

    fn truncate(
        &mut self,
        batch: &mut LogBatch,
        cell: CellId,
        mut outline: Outline,
        before: u64,
    ) -> Result<Outline> {
        if outline.first().is_none_or(|first| before <= first) {
            return Ok(outline);
        }
        if before >= outline.end() {
            return self.new_region(batch, cell, Some(outline));
        }
        outline.truncate(before);
        batch.add_command(outline.region, Command::Compact { index: before });
        put_head(batch, cell, &outline)?;
        Ok(outline)
    }

    /// An empty log with the old one's state.
    fn new_region(&mut self, batch: &mut LogBatch, cell: CellId, old: Option<Outline>) -> Result<Outline> {
        if let Some(old) = &old {
            batch.add_command(old.region, Command::Clean);
        }
        self.seal.last_region += 1;
        let outline = Outline::empty(self.seal.last_region, old.and_then(|old| old.state));
        put_head(batch, cell, &outline)?;
        if let Some(state) = &outline.state {
            batch.put(outline.region, STATE.into(), state.to_vec())?;
        }
        Ok(outline)
    }
}

/// A record that is kept beside the seal, and is not in every write.
pub(super) fn get<T: DeserializeOwned>(engine: &Engine, name: &[u8]) -> Result<Option<T>> {
    engine.get(SEAL_REGION, name).map(|bytes| record::decode(name, &bytes)).transpose()
}

pub(super) fn delete(batch: &mut LogBatch, name: &[u8]) {
    batch.delete(SEAL_REGION, name.into());
}

pub(super) fn put(batch: &mut LogBatch, name: &[u8], value: &impl Serialize) -> Result<()> {
    Ok(batch.put(SEAL_REGION, name.into(), record::encode(name, value))?)
}

/// The seal is the last item of every write, and only the engine's checksum follows it.
pub(super) fn seal_at_end(write: &[u8]) -> Option<Pairing> {
    let (items, _checksum) = write.split_last_chunk::<4>()?;
    // A value follows its key and its length, which is one byte for a seal.
    (0..0x80).find_map(|length: u8| {
        let (before, seal) = items.split_at(items.len().checked_sub(length.into())?);
        before.strip_suffix(&[length])?.strip_suffix(SEAL)?;
        Some(record::decode::<Seal>(SEAL, seal).ok()?.pairing)
    })
}

fn put_head(batch: &mut LogBatch, cell: CellId, outline: &Outline) -> Result<()> {
    let head = record::encode(HEAD, &Head { cell, first: outline.first() });
    Ok(batch.put(outline.region, HEAD.into(), head)?)
}

pub(super) fn entry(engine: &Engine, region: u64, index: u64) -> Result<Entry> {
    let entry = entry_if_kept(engine, region, index)?;
    entry.ok_or_else(|| Trouble::Damaged(format!("the log has lost entry {index}")))
}

pub(super) fn entry_if_kept(engine: &Engine, region: u64, index: u64) -> Result<Option<Entry>> {
    Ok(engine.get_entry::<Entries>(region, index)?)
}

/// About what it takes in a file.
pub(super) fn stored_bytes(entry: &Entry) -> u64 {
    (entry.data.len() + entry.context.len() + 16) as u64
}

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::tests::with_good_checksum;

    proptest::proptest! {
        #[test]
        fn no_bytes_make_decoding_panic(body: Vec<u8>) {
            let _ = record::decode::<Seal>(SEAL, &with_good_checksum(SEAL, &body));
            let _ = record::decode::<Head>(HEAD, &with_good_checksum(HEAD, &body));
        }
    }
}
