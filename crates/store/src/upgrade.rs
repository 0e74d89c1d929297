//! Looks at a folder of format 6 before anything brings it forward, while the build that wrote it can still open it.

use std::collections::BTreeSet;
use std::path::Path;

use unzoned_wire::disk::{Damaged, Recovered};

use crate::engines::Start;
use crate::error::{Result, Trouble, contain};
use crate::log::Log;
use crate::objects::format6;
use crate::{Identity, OpenError, Options};

/// Decodes all that one cell has stored, which the store cannot do itself.
type Read = fn(&Recovered) -> Result<(), Damaged>;

/// Fails if the store in `dir` is of format 6, and has entries or books that `read` refuses. It must not be open.
pub fn check_upgrade(dir: &Path, read: Read) -> Result<(), OpenError> {
    let identity = match Identity::read(dir) {
        Ok(Some(identity)) => identity,
        Err(error @ OpenError::Io { .. }) => return Err(error),
        Ok(None) | Err(_) => return Ok(()),
    };
    match contain(|| first_unreadable(&Options::new(dir, identity), read)) {
        Ok(Some(cause)) => Err(OpenError::Unreadable { dir: dir.into(), cause }),
        Err(cause @ (Trouble::Io(_) | Trouble::Unreadable(_))) => Err(OpenError::io(dir, cause)),
        // Damage is for the start to deal with, as in any format.
        Ok(None) | Err(Trouble::Damaged(_) | Trouble::Unexplained(_)) => Ok(()),
    }
}

fn first_unreadable(options: &Options, read: Read) -> Result<Option<String>> {
    let (log, objects) = (options.dir.join("data/log"), options.dir.join("data/objects"));
    if !format6::is_in(&objects)? {
        return Ok(None);
    }
    let log = Log::open(&log, options, Start::Existing, Default::default())?;
    let mut checkpoints = format6::checkpoints(&objects, log.pairing().id)?;
    for cell in BTreeSet::from_iter(log.cells().into_iter().chain(checkpoints.keys().copied())) {
        let (checkpoint, (state, entries)) = (checkpoints.remove(&cell), log.read(cell)?);
        if let Err(error) = read(&Recovered { lineage: 0, checkpoint, state, entries }) {
            return Ok(Some(format!("cell {cell}: {}", error.0)));
        }
    }
    Ok(None)
}
