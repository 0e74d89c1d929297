//! What `backup`, `restore` and `recover` exchange with the nodes, and the files of a backup.

use futures_util::FutureExt;
use unzoned_backup::{Archive, InMemory};
use unzoned_cell::query::{Query, Reply};

use crate::parts;

/// A query or a reply. Or the files of a backup, each after its name.
pub fn backup(input: &[u8]) -> bool {
    let (folder, files) = (InMemory::default(), parts(input).collect::<Vec<_>>());
    for file in files.chunks_exact(2) {
        folder.0.borrow_mut().entry(String::from_utf8_lossy(file[0]).into()).or_default().extend(file[1]);
    }
    let is_whole = Archive::open(folder).now_or_never().expect("memory never waits").is_ok();
    Query::decode(input).is_some() | Reply::decode(input).is_some() | is_whole
}
