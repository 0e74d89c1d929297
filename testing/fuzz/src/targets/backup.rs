//! What `backup`, `restore` and `recover` exchange with the nodes, and the files of a backup.

use unzoned_backup::{Archive, Folder, InMemory};
use unzoned_cell::query::{Query, Reply};

use crate::parts;

/// A query or a reply. Or the files of a backup, each after its name.
pub fn backup(input: &[u8]) -> bool {
    let (folder, files) = (InMemory::default(), parts(input).collect::<Vec<_>>());
    for file in files.chunks_exact(2) {
        folder.append(&String::from_utf8_lossy(file[0]), file[1]).expect("memory takes anything");
    }
    Query::decode(input).is_some() | Reply::decode(input).is_some() | Archive::open(&folder).is_ok()
}
