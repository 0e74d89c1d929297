//! Tells a bad sector, which is damage, from a disk that fails as a whole or for a while, which is not.
//!
//! A read that fails stops the store, and the file's name is noted. The next start reads that file again.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use crate::error::{Result, Trouble, is_disks_error};
use crate::folder::Folder;
use crate::record::{if_present, replace_file};

/// In `data/`, so that it leaves with that. It holds a path from there.
const NOTE: &str = "unreadable";

pub(crate) fn note_unreadable(folder: &Folder, file: &Path) {
    let (data, name) = (folder.data(), file.strip_prefix(folder.data()).unwrap_or(file));
    if let Err(error) = replace_file(&data, NOTE, name.as_os_str().as_encoded_bytes()) {
        tracing::warn!(%error, "could not note which file is unreadable; the next run will meet the fault again");
    }
}

/// Fails if the file that the last run could not read is still unreadable.
pub(crate) fn read_again(folder: &Folder) -> Result<()> {
    let note = folder.data().join(NOTE);
    let Some(name) = if_present(fs::read(&note))? else { return Ok(()) };
    let file = folder.data().join(&*String::from_utf8_lossy(&name));
    if read_from_disk(&file, |_| {}).is_err_and(|error| is_disks_error(&error)) {
        read_from_disk(&note, |_| {})?;
        return Err(Trouble::Damaged(format!("{} stays unreadable, on a disk that works", file.display())));
    }
    Ok(())
}

/// For when it has been read.
pub(crate) fn forget(folder: &Folder) -> io::Result<()> {
    if_present(fs::remove_file(folder.data().join(NOTE))).map(drop)
}

/// Reads all of a file. A sound copy in the kernel's cache would hide a bad one on the disk.
pub(crate) fn read_from_disk(path: &Path, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let (mut file, mut buffer) = (File::open(path)?, vec![0; 256 << 10]);
    #[cfg(target_os = "linux")]
    let _only_advice = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    while let count @ 1.. = file.read(&mut buffer)? {
        take(&buffer[..count]);
    }
    Ok(())
}
