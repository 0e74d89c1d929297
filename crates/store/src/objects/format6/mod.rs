//! Brings forward the objects of format 6, which `fjall` kept. The log is the same in both formats.
//!
//! They are copied into new files beside the old ones. The first manifest makes the copy count, and the old files are
//! then strays. So a crash at any point leaves one whole version.

mod engine;
mod journal;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use fjall::{Database, Keyspace, Slice};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use unzoned_wire::CellId;
use unzoned_wire::disk::{Checkpoint, Patched, Stored};

use super::draft::Draft;
use super::files::Files;
use super::head::{key_of, misfit};
use super::manifest::{MANIFEST, Manifest};
use super::shelf::Shelf;
use crate::engines::Pairing;
use crate::error::{Result, Trouble};
use crate::record;

/// A key is one of these, then a number, and for an object its slot and its name.
#[derive(Clone, Copy)]
enum Section {
    /// Written by the first batch, and never again.
    Anchor = 1,
    /// Each batch wrote one, and deleted the last. A hole or a swap among the batches leaves two.
    Receipt = 2,
    /// By cell: the generation that has its objects.
    Live = 3,
    /// By cell.
    Checkpoint = 4,
    /// By cell: its log has yet to be erased.
    Erasing = 5,
    /// By generation: first all heads, and then all bulks.
    Object = 7,
}

const SLOT_AT: usize = 9;
/// Set in the first byte of the slot, in the key of a bulk.
const BULK: u8 = 0x80;

impl Section {
    fn key(self, number: impl Into<u64>) -> Vec<u8> {
        [&[self as u8][..], &number.into().to_be_bytes()].concat()
    }
}

#[derive(Deserialize)]
struct Receipt {
    pairing: Pairing,
    _generations: u64,
}

#[derive(Deserialize)]
enum Head {
    Whole(Stored),
    Split { bulk_stamp: u64, patched: Patched },
}

/// Whether `dir` has objects of format 6, and none of a later one.
pub(crate) fn is_in(dir: &Path) -> Result<bool> {
    Ok(dir.join("version").try_exists()? && !dir.join(MANIFEST).try_exists()?)
}

/// Each cell's last checkpoint. The build that wrote them can still open the folder afterwards.
pub(crate) fn checkpoints(dir: &Path, pair: u64) -> Result<BTreeMap<CellId, Checkpoint>> {
    let (_database, tree, _) = open(dir, pair)?;
    Ok(section(&tree, Section::Checkpoint)?.into_iter().map(|(cell, it)| (CellId(cell), it)).collect())
}

fn open(dir: &Path, pair: u64) -> Result<(Database, Keyspace, Pairing)> {
    journal::cut_torn_batch(dir, pair)?;
    let (database, tree) = engine::open(dir)?;
    let anchor: Option<()> = get(&tree, &Section::Anchor.key(0u64))?;
    match (anchor, <[(u64, Receipt); 1]>::try_from(section(&tree, Section::Receipt)?)) {
        (Some(()), Ok([(_, receipt)])) => Ok((database, tree, receipt.pairing)),
        _ => Err(Trouble::damaged("the objects have lost writes from before their last one")),
    }
}

/// The result has the old pairing, so the disk keeps its proof.
pub(super) fn convert(files: &Arc<Files>, pair: u64) -> Result<Manifest> {
    tracing::info!("converting the objects from format 6, which needs as much free space as they take");
    // What an attempt that was cut short has written.
    files.delete_strays(|path| path.extension().is_none_or(|ending| ending == "jnl"))?;
    let (_database, tree, pairing) = open(&files.dir, pair)?;
    let mut manifest = Manifest { pairing, ..Manifest::default() };
    manifest.erasing.extend(section(&tree, Section::Erasing)?.into_iter().map(|(cell, ())| CellId(cell)));
    for (cell, generation) in section::<u32, u64>(&tree, Section::Live)? {
        let mut shelf = copy(&tree, generation, files)?;
        // A first checkpoint that a crash has cut short left objects and no checkpoint.
        if let Some(checkpoint) = get(&tree, &Section::Checkpoint.key(cell))? {
            shelf = shelf.with_checkpoint(&checkpoint)?;
        }
        manifest.shelves.insert(CellId(cell), Arc::new(shelf));
    }
    Ok(manifest)
}

fn copy(tree: &Keyspace, generation: u64, files: &Arc<Files>) -> Result<Shelf> {
    let (start, mut draft) = (Section::Object.key(generation), Draft::new(Shelf::empty(files)));
    for pair in tree.range(start.clone()..[start, vec![BULK]].concat()) {
        let (name, head) = pair.into_inner()?;
        let key = key_of(&name[SLOT_AT..])?;
        let stored = match record::decode(&name, &head)? {
            Head::Whole(stored) => stored,
            Head::Split { bulk_stamp, patched: Patched { stamp, delta } } => {
                let mut name = name.to_vec();
                name[SLOT_AT] |= BULK;
                let bulk = get::<Stored>(tree, &name)?.filter(|bulk| bulk.stamp == bulk_stamp);
                let bulk = bulk.ok_or_else(|| Trouble::Damaged(format!("{key} has lost its bulk")))?;
                Stored { stamp, bytes: delta.apply(&bulk.bytes).map_err(misfit(&key))?.into() }
            }
        };
        draft.put(&key, stored)?;
    }
    draft.finish()
}

fn get<T: DeserializeOwned>(tree: &Keyspace, key: &[u8]) -> Result<Option<T>> {
    tree.get(key)?.map(|value| record::decode(key, &value)).transpose()
}

/// All of a section whose keys are only numbers.
fn section<N: TryFrom<u64>, T: DeserializeOwned>(tree: &Keyspace, section: Section) -> Result<Vec<(N, T)>> {
    let decode = |(key, value): (Slice, Slice)| {
        let number = key[1..].try_into().ok().and_then(|bytes| u64::from_be_bytes(bytes).try_into().ok());
        Ok((number.ok_or_else(|| Trouble::damaged("a key is malformed"))?, record::decode(&key, &value)?))
    };
    tree.prefix([section as u8]).map(|pair| decode(pair.into_inner()?)).collect()
}
