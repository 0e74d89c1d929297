//! `backup`, `restore`, `recover`, and the commands that read a backup. What they do is in `unzoned-backup`, and here is what they say.

mod backup;
mod past;
mod pinning;
mod place;
mod reading;
mod recover;
mod restore;
mod scratch;

pub(super) use backup::Backup;
pub(super) use past::{Diff, History};
pub(super) use reading::{FromBackup, Reader};
pub(super) use recover::Recover;
pub(super) use restore::{Found, Restore, Restoring};
