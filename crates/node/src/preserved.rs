//! What it takes to read preserved replicas: a map of their own time, and a *scratch* folder that is no member's.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use tracing::warn;
use unzoned_store::PRESERVED;

use crate::NodeConfig;

const INTERVAL: Duration = Duration::from_millis(500);
const MAP: &str = "map.json";
/// A node leaves these in every folder in which it has run.
const TRACES: [&str; 2] = ["breadcrumbs", "map.copy"];

/// Whether the node is started as for reading copies, in a folder in which none has run.
pub(crate) fn is_scratch(config: &NodeConfig) -> io::Result<bool> {
    Ok(config.no_proof && is_unused(&config.data)?)
}

fn is_unused(data: &Path) -> io::Result<bool> {
    TRACES.iter().try_fold(true, |is, trace| Ok(is && !data.join(trace).try_exists()?))
}

/// Gives a scratch folder that has no store one with the cells of all the copies that lie in it. A loan begins in one
/// cell's copy, and its changes are in another's.
pub(crate) fn join_copies(config: &NodeConfig) -> anyhow::Result<()> {
    if !is_unused(&config.data)? || config.store_dir().try_exists()? {
        return Ok(());
    }
    let mut copies = Vec::new();
    for entry in fs::read_dir(&config.data)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("cell-") {
            unzoned_store::check_upgrade(&entry.path(), unzoned_cell::check_readable)?;
            copies.push(entry.path());
        }
    }
    ensure!(
        config.no_proof || copies.is_empty(),
        "{} has preserved copies, and no store. To read them, pass --no-proof: see \"Data that is preserved\" in \
         docs/operate/recovery.md. Otherwise move them out of it",
        config.data.display()
    );
    unzoned_store::join_copies(&copies, &config.store_dir()).context("cannot read these copies together")
}

/// Gives each copy the map. A salvage needs one that has the cell, which may be retired later.
pub(crate) fn watch(data: &Path) -> ! {
    let mut has_warned = false;
    loop {
        if let Err(error) = add_maps(data)
            && !std::mem::replace(&mut has_warned, true)
        {
            warn!("cannot copy {MAP} to the replicas in {}: {error}", data.join(PRESERVED).display());
        }
        thread::sleep(INTERVAL);
    }
}

fn add_maps(data: &Path) -> io::Result<()> {
    let copies = match fs::read_dir(data.join(PRESERVED)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        copies => copies?,
    };
    for copy in copies {
        let copy = copy?.path();
        let (map, draft) = (copy.join(MAP), copy.join("map.new"));
        // One with an extension is still being made.
        if copy.extension().is_none() && copy.is_dir() && !map.try_exists()? {
            fs::copy(data.join(MAP), &draft)?;
            File::open(&draft)?.sync_all()?;
            fs::rename(draft, map)?;
            File::open(copy)?.sync_all()?;
        }
    }
    Ok(())
}
