//! Gives each preserved replica a map of its own time. A salvage needs one that has the cell, which may be retired later.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::thread;
use std::time::Duration;

use tracing::warn;
use unzoned_store::PRESERVED;

const INTERVAL: Duration = Duration::from_millis(500);
const MAP: &str = "map.json";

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
