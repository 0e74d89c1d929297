//! The log and the objects, as a pair.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use unzoned_wire::CellId;

use crate::error::Result;
use crate::lineage::{Ends, Loss, Position, Verdict, Witness};
use crate::log::{Change, Log};
use crate::objects::Objects;
use crate::record;

/// Goes into every write of each engine, to show later that the two come from the same moment.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pairing {
    /// Drawn when the pair was made.
    pub(crate) id: u64,
    /// Drawn when the store was opened by the process that made this write.
    pub(crate) run: u64,
    /// The number of this write.
    pub(crate) own: u64,
    /// The last write that the other engine had synced by then.
    pub(crate) other: u64,
}

impl Pairing {
    pub(crate) fn next(self, run: u64, other: &AtomicU64) -> Pairing {
        Pairing { id: self.id, run, own: self.own + 1, other: other.load(Ordering::Acquire) }
    }

    pub(crate) fn position(self) -> Position {
        Position { run: self.run, write: self.own }
    }
}

/// The numbers of those writes of the pair `id` that can still be made out in `bytes`, which an engine cannot parse.
///
/// Each write has a record `T` that begins with its [`Pairing`]. No player knows the id, so no object can pass for one.
pub(crate) fn writes_in<T: DeserializeOwned>(
    bytes: &[u8],
    id: u64,
    name: impl Fn(u64) -> Vec<u8>,
) -> BTreeSet<u64> {
    let mark = postcard::to_stdvec(&id).expect("a number can be encoded");
    let write_at = |at: usize| {
        let (Pairing { own, .. }, _) = postcard::take_from_bytes(&bytes[at..]).ok()?;
        record::begins::<T>(&name(own), &bytes[at..]).then_some(own)
    };
    let places = bytes.windows(mark.len()).enumerate().filter(|(_, it)| it[0] == mark[0] && *it == mark);
    places.filter_map(|(at, _)| write_at(at)).collect()
}

/// The last write that each engine has synced.
#[derive(Default)]
pub(crate) struct Synced {
    pub(crate) log: AtomicU64,
    pub(crate) objects: AtomicU64,
    /// Must be told of each before it is answered.
    pub(crate) witness: Witness,
}

/// Whether an engine's folder is expected to hold anything.
#[derive(Clone, Copy)]
pub(crate) enum Start {
    New(Pairing),
    Existing,
}

pub(crate) struct Engines {
    pub(crate) log: Log,
    pub(crate) objects: Objects,
    pub(crate) synced: Arc<Synced>,
    pub(crate) verdict: Verdict,
    /// Also held while the lineage changes.
    pub(crate) loss: Mutex<Loss>,
    /// A scrub has ended since the start.
    pub(crate) is_scrubbed: AtomicBool,
}

impl Engines {
    pub(crate) fn cells(&self) -> Vec<CellId> {
        cells(&self.log, &self.objects).into_iter().collect()
    }

    pub(crate) fn ends(&self) -> Result<Ends> {
        ends(&self.log, &self.objects)
    }

    /// The first step commits to it, and a start after a crash takes the rest.
    pub(crate) fn erase(&self, cell: CellId) -> Result<()> {
        self.objects.begin_erasing(cell)?;
        self.log.write([(cell, &Change::Erase)])?;
        self.objects.finish_erasing(cell)
    }
}

fn cells(log: &Log, objects: &Objects) -> BTreeSet<CellId> {
    log.cells().into_iter().chain(objects.cells()).collect()
}

pub(crate) fn ends(log: &Log, objects: &Objects) -> Result<Ends> {
    let mut ends = Ends::new();
    for cell in cells(log, objects) {
        let stored = objects
            .last_checkpoint(cell)?
            .map(|it| unzoned_wire::Position { term: it.term, index: it.index });
        ends.extend(log.last(cell).max(stored).map(|end| (cell, end)));
    }
    Ok(ends)
}
