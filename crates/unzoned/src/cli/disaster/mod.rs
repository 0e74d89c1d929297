//! `backup`, `restore` and `recover`. What they do is in `unzoned-backup`, and here is what they say.

mod backup;
mod place;
mod recover;
mod restore;

pub(super) use backup::Backup;
pub(super) use recover::Recover;
pub(super) use restore::{Restore, Restoring, Whole};
