//! Copies of replicas that may have had commits which their cells lack. Only an operator deletes one.
//!
//! Each is a store of its own, with this node's identity and one cell. It gets its name once all of it is durable.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crossbeam_channel::unbounded;
use tracing::warn;
use unzoned_wire::CellId;
use unzoned_wire::disk::{Append, DiskRequest};

use crate::engines::Engines;
use crate::error::{Result, Trouble};
use crate::folder::Folder;
use crate::record::{UNFINISHED, if_present, sync_dir};
use crate::{Identity, OpenError, Options, Store, create_folder, progress};

/// The usual name of the folder that holds them.
pub const PRESERVED: &str = "preserved";
const ADVICE: &str = "see \"Data that is preserved\" in docs/operate/recovery.md";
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

/// Makes one store of one node's copies of different cells. It gets its name once all of it is durable.
pub fn join_copies(copies: &[PathBuf], to: &Path) -> Result<(), OpenError> {
    let (unfinished, mut sources, mut owner) = (to.with_extension("joining"), BTreeMap::new(), None);
    if_present(fs::remove_dir_all(&unfinished)).map_err(|error| OpenError::io(&unfinished, error))?;
    for path in copies {
        let refuse = |why: String| OpenError::io(path, io::Error::other(why));
        let identity = Identity::read(path)?.ok_or_else(|| refuse("it is empty".into()))?;
        if *owner.get_or_insert_with(|| identity.clone()) != identity {
            return Err(refuse(
                "it is not from the same node as the other copies: read each node's by themselves".into(),
            ));
        }
        let options = Options { is_only_copy: true, ..of_copy(&Options::new(path, identity), path) };
        let folder = Folder::claim(path, &options.identity)?;
        let engines = crate::opening::open(&folder, &options)?;
        for cell in engines.cells() {
            if let Some(other) = sources.insert(cell, path) {
                return Err(refuse(format!(
                    "{} is of cell {cell} too: take one of them away",
                    other.display()
                )));
            }
            copy(&engines, &options, cell, &unfinished).map_err(|error| OpenError::io(path, error))?;
        }
    }
    if sources.is_empty() {
        Ok(())
    } else {
        fs::rename(unfinished, to).map_err(|error| OpenError::io(to, error))
    }
}

/// A store that does not prove its disk removes the note in its `proof_dir`, which must not be this node's.
fn of_copy(options: &Options, dir: &Path) -> Options {
    Options {
        dir: dir.into(),
        proof_dir: dir.join("no-proof"),
        proves: false,
        awaits_check: false,
        scrubs_at_once: false,
        ..options.clone()
    }
}

fn copy(engines: &Engines, options: &Options, cell: CellId, to: &Path) -> Result<()> {
    // Whatever goes wrong with the copy, the original is not to be taken for damaged.
    let failed = |cause: &dyn ToString| {
        Trouble::Io(format!("cell {cell} needs room for a copy ({ADVICE}): {}", cause.to_string()))
    };
    let (answer, answers) = unbounded();
    let report = answer.clone();
    let store = Store::open_quietly(of_copy(options, to), move |fault| drop(report.send(Err(fault))));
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
    write(DiskRequest::Append(Append { entries: piece, state, ..Append::default() }))
}
