//! Copies of replicas that may have had commits which their cells lack. Only an operator deletes one.
//!
//! Each is a store of its own, with this node's identity and one cell. It gets its name once all of it is durable.

use std::path::Path;
use std::{fs, io};

use crossbeam_channel::unbounded;
use tracing::warn;
use unzoned_wire::CellId;
use unzoned_wire::disk::{Append, DiskRequest};

use crate::engines::Engines;
use crate::error::{Result, Trouble};
use crate::record::{UNFINISHED, if_present, sync_dir};
use crate::{Options, Store, create_folder, progress};

/// The usual name of the folder that holds them.
pub const PRESERVED: &str = "preserved";
const ADVICE: &str = "see \"Data that is preserved\" in docs/recovery.md";
/// So much is written at once.
const PIECE_BYTES: usize = 1 << 20;

/// For a start: deletes the copies that a crash has cut short, whose originals are untouched, and names the others.
pub(crate) fn take_stock(all: &Path) -> io::Result<()> {
    for copy in if_present(fs::read_dir(all))?.into_iter().flatten() {
        let path = copy?.path();
        if path.to_string_lossy().ends_with(UNFINISHED) {
            fs::remove_dir_all(path)?;
        } else {
            warn!("{} may have commits that its cell lacks: {ADVICE}", path.display());
        }
    }
    Ok(())
}

/// See [`DiskRequest::Preserve`].
pub(crate) fn preserve(engines: &Engines, options: &Options, cell: CellId, name: &str) -> Result<()> {
    let (all, name) = (&options.preserved_dir, format!("cell-{cell}-{name}"));
    let (path, unfinished) = (all.join(&name), all.join(name + UNFINISHED));
    create_folder(all)?;
    if !path.try_exists()? {
        // A copy that fails must not leave the disk full.
        copy(engines, options, cell, &unfinished).inspect_err(|_| drop(fs::remove_dir_all(&unfinished)))?;
        fs::rename(&unfinished, &path)?;
    }
    sync_dir(all)?;
    warn!(
        "nothing shows that cell {cell} has all of this replica's commits, so its data has been copied to {}: {ADVICE}",
        path.display()
    );
    Ok(())
}

fn copy(engines: &Engines, options: &Options, cell: CellId, to: &Path) -> Result<()> {
    // Whatever goes wrong with the copy, the original is not to be taken for damaged.
    let failed = |cause: &dyn ToString| {
        Trouble::Io(format!("cell {cell} needs room for a copy ({ADVICE}): {}", cause.to_string()))
    };
    // A store that does not prove its disk removes the note in its `proof_dir`, which must not be this node's.
    let options = Options {
        dir: to.into(),
        proof_dir: to.join("no-proof"),
        proves: false,
        awaits_check: false,
        scrubs_at_once: false,
        ..options.clone()
    };
    let (answer, answers) = unbounded();
    let report = answer.clone();
    let store = Store::open_quietly(options, move |fault| drop(report.send(Err(fault))));
    let store = store.map_err(|error| failed(&error))?;
    let (disk, _) =
        store.recover(cell, move |_| drop(answer.send(Ok(())))).map_err(|fault| failed(&fault))?;
    let write = |request| {
        progress::advance();
        disk.submit(request);
        answers.recv().expect("the store is open").map_err(|fault| failed(&fault))
    };

    let mut after = None;
    loop {
        let objects = engines.objects.scan(cell, after.as_ref(), PIECE_BYTES)?;
        let Some((last, _)) = objects.last() else { break };
        let first = after.replace(last.clone()).is_none();
        write(DiskRequest::Stage { first, objects })?;
    }
    // A first checkpoint that a crash has cut short leaves objects and no checkpoint. The log then has all that they do.
    if let Some(checkpoint) = engines.objects.last_checkpoint(cell)? {
        write(DiskRequest::Install(checkpoint))?;
    }
    let (state, entries) = engines.log.read(cell)?;
    let (mut piece, mut bytes) = (Vec::new(), 0);
    for entry in entries {
        bytes += entry.data.len();
        piece.push(entry);
        if bytes >= PIECE_BYTES {
            write(DiskRequest::Append(Append { entries: std::mem::take(&mut piece), ..Append::default() }))?;
            bytes = 0;
        }
    }
    write(DiskRequest::Append(Append { reset: false, entries: piece, state }))
}
