//! A shelf that a backup keeps for as long as it reads.

use std::sync::Arc;

use unzoned_base::Key;
use unzoned_wire::CellId;
use unzoned_wire::disk::{Checkpoint, Stored};

use super::Objects;
use super::shelf::Shelf;
use crate::Fault;
use crate::alarm::Alarm;

/// One cell's objects and checkpoint, as of one moment. Its files stay on the disk until it is dropped, even if the replica
/// is erased. Its methods block, and a fault that they meet is the store's, as with any read.
pub struct Snapshot {
    shelf: Arc<Shelf>,
    alarm: Arc<Alarm>,
    _counted: Arc<()>,
}

impl Snapshot {
    pub(crate) fn new(objects: &Objects, cell: CellId, alarm: Arc<Alarm>) -> Snapshot {
        Snapshot { shelf: objects.shelf(cell), alarm, _counted: objects.snapshots.clone() }
    }

    pub fn checkpoint(&self) -> Result<Option<Checkpoint>, Fault> {
        self.alarm.guard(|| self.shelf.checkpoint())
    }

    /// They must be in the order of their slots, and then in their own.
    pub fn load(&self, keys: &[&Key]) -> Result<Vec<Option<Stored>>, Fault> {
        self.alarm.guard(|| Ok(self.shelf.load_many(keys, usize::MAX)?.into_iter().map(|it| it.1).collect()))
    }

    /// As [`DiskRequest::Scan`](unzoned_wire::disk::DiskRequest::Scan), but an object that is not wanted is only named.
    pub fn scan(
        &self,
        after: Option<&Key>,
        max_bytes: usize,
        is_wanted: &dyn Fn(&Key) -> bool,
    ) -> Result<Vec<(Key, Option<Stored>)>, Fault> {
        self.alarm.guard(|| self.shelf.scan_where(after, max_bytes, is_wanted))
    }
}
