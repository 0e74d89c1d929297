//! Data that has been found damaged may still be the only copy. It is deleted only after the node has caught up.

use std::path::Path;
use std::{fs, io};

use crate::record::{if_present, sync_dir};

/// In a folder that was set aside: the node has been ready since.
const REPLACED: &str = "replaced";
/// In such a folder: the one that was there before, and had not been replaced.
const EARLIER: &str = "earlier";

/// Renames `folder` to `aside`. What is there already is deleted if it has been replaced, and otherwise kept within.
pub fn set_aside(folder: &Path, aside: &Path) -> io::Result<()> {
    // An operator may have put an earlier copy back in its place.
    if_present(fs::remove_file(folder.join(REPLACED)))?;
    sync_dir(folder)?;
    let mut innermost = folder.to_owned();
    while innermost.join(EARLIER).try_exists()? {
        innermost.push(EARLIER);
    }
    if aside.join(REPLACED).try_exists()? {
        fs::remove_dir_all(aside)?;
    } else if if_present(fs::rename(aside, innermost.join(EARLIER)))?.is_some() {
        sync_dir(&innermost)?;
    }
    fs::rename(folder, aside)?;
    sync_dir(std::path::absolute(aside)?.parent().expect("it is in a folder"))
}

/// Says that the node has caught up since it set this folder aside, if it did.
pub fn note_replaced(aside: &Path) -> io::Result<()> {
    if_present(fs::File::create(aside.join(REPLACED))).map(drop)
}
