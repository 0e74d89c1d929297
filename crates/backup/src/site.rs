//! What a job needs of the node that it runs on.

use anyhow::Result;
use unzoned_api::Key;
use unzoned_cell::CellId;
use unzoned_cell::disk::{Checkpoint, Stored};
use unzoned_cell::query::{Query, Reply};

use crate::{Folder, Place, Reach};

#[allow(async_fn_in_trait, reason = "a job runs on one thread")]
pub trait Site {
    type Snapshot: Snapshot;
    type Written: Written;
    type Folder: Folder;

    /// The rest of the cluster, and the clock. Its [`Reach::layout`] is the node's own.
    fn reach(&self) -> &impl Reach;
    /// Asks this node's replica.
    async fn ask_here(&self, cell: CellId, query: Query) -> Reply;
    /// An empty one, if the node has nothing of the cell.
    async fn snapshot(&self, cell: CellId) -> Self::Snapshot;
    /// Begins to note the keys that the cell's checkpoints write.
    async fn note_written(&self, cell: CellId) -> Self::Written;
    fn open(&self, place: &Place) -> Result<Self::Folder>;
}

/// A replica's store as it was at one time. It stays so, whatever becomes of the replica. Its methods may block.
pub trait Snapshot {
    /// `None` if all that the cell has is in its log.
    fn checkpoint(&self) -> Result<Option<Checkpoint>>;
    /// They are in the order of their slots, and then in their own.
    fn load(&self, keys: &[&Key]) -> Result<Vec<Option<Stored>>>;
    /// The next keys in an order of its own, each with its object if that is wanted, until they exceed `max_bytes`.
    /// Empty when there are no more.
    fn scan(
        &self,
        after: Option<&Key>,
        max_bytes: usize,
        is_wanted: &dyn Fn(&Key) -> bool,
    ) -> Result<Vec<(Key, Option<Stored>)>>;
}

/// What a replica's checkpoints have written since some moment.
#[allow(async_fn_in_trait, reason = "a job runs on one thread")]
pub trait Written {
    /// Those that this entry or a later one has changed or deleted. `None` if that is not known, as after the store has been replaced.
    async fn keys(&self, from_index: u64) -> Option<Vec<Key>>;
}
