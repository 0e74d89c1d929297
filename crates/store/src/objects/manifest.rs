//! The one file that changes. It names every other, so its number stands for all of the objects, in the pairing with
//! the log and in the proof of the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use unzoned_wire::CellId;

use super::files::Files;
use super::shelf::{Listing, Shelf};
use crate::engines::Pairing;
use crate::error::{Result, Trouble};
use crate::record::{self, replace_file, sync_dir};

pub(super) const MANIFEST: &str = "manifest";

#[derive(Clone, Default)]
pub(super) struct Manifest {
    pub(super) pairing: Pairing,
    pub(super) shelves: BTreeMap<CellId, Arc<Shelf>>,
    /// The cells whose logs have yet to be erased.
    pub(super) erasing: BTreeSet<CellId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Written {
    pairing: Pairing,
    shelves: Vec<(CellId, Listing)>,
    erasing: BTreeSet<CellId>,
}

impl Manifest {
    /// `None` if there is none.
    pub(super) fn read(files: &Arc<Files>) -> Result<Option<Manifest>> {
        let Some(bytes) = record::read_file(&files.dir.join(MANIFEST))? else { return Ok(None) };
        // The last process may have been killed before this.
        sync_dir(&files.dir)?;
        let Written { pairing, shelves, erasing } = record::decode(MANIFEST.as_bytes(), &bytes)?;
        let open = |(cell, listing)| Ok((cell, Arc::new(Shelf::open(files, listing)?)));
        Ok(Some(Manifest {
            pairing,
            shelves: shelves.into_iter().map(open).collect::<Result<_>>()?,
            erasing,
        }))
    }

    pub(super) fn write(&self, files: &Files) -> Result<()> {
        let shelves = self.shelves.iter().map(|(&cell, shelf)| (cell, shelf.listing())).collect();
        let written = Written { pairing: self.pairing, shelves, erasing: self.erasing.clone() };
        // The names of new files must be durable before anything points to them.
        sync_dir(&files.dir)
            .and_then(|()| replace_file(&files.dir, MANIFEST, &record::encode(MANIFEST.as_bytes(), &written)))
            .map_err(|error| Trouble::Io(format!("writing the objects' manifest: {error}")))
    }
}
