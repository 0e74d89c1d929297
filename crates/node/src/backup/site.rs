//! This node, as a job sees it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use unzoned_api::Key;
use unzoned_backup::{Place, Reach, Site, Snapshot, Written};
use unzoned_cell::CellId;
use unzoned_cell::disk::{Checkpoint, Stored};
use unzoned_cell::query::{Query, Reply};
use unzoned_control::Control;
use unzoned_store::{Store, WrittenKeys};

use super::Storage;
use crate::admin::Admin;
use crate::{Remote, queries};

/// A replica whose thread hangs must not keep a job from its end.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ThisNode {
    admin: Arc<Admin>,
    store: Arc<Store>,
    cluster: Remote,
}

impl ThisNode {
    pub fn new(admin: Arc<Admin>, control: Control, store: Arc<Store>, runtime: Arc<Runtime>) -> ThisNode {
        ThisNode { cluster: Remote::by_own_map(admin.client.clone(), runtime, control), admin, store }
    }
}

impl Site for ThisNode {
    type Snapshot = OfStore;
    type Written = OfCheckpoints;
    type Folder = Storage;

    fn reach(&self) -> &impl Reach {
        &self.cluster
    }

    async fn ask_here(&self, cell: CellId, query: Query) -> Reply {
        let reply = timeout(REPLICA_TIMEOUT, queries::ask_here(&self.admin, cell, query, 0)).await;
        reply.unwrap_or(Reply::Later { leader: None })
    }

    async fn snapshot(&self, cell: CellId) -> OfStore {
        OfStore(self.store.snapshot(cell))
    }

    async fn note_written(&self, cell: CellId) -> OfCheckpoints {
        OfCheckpoints(
            self.store.note_written(cell, self.admin.observer.config.budget().written_keys() as usize),
        )
    }

    fn open(&self, place: &Place) -> Result<Storage> {
        Storage::open(place)
    }
}

pub struct OfCheckpoints(WrittenKeys);

impl Written for OfCheckpoints {
    async fn keys(&self, from_index: u64) -> Option<Vec<Key>> {
        self.0.read(from_index)
    }
}

pub struct OfStore(unzoned_store::Snapshot);

impl Snapshot for OfStore {
    fn checkpoint(&self) -> Result<Option<Checkpoint>> {
        Ok(self.0.checkpoint()?)
    }

    fn load(&self, keys: &[&Key]) -> Result<Vec<Option<Stored>>> {
        Ok(self.0.load(keys)?)
    }

    fn scan(
        &self,
        after: Option<&Key>,
        max_bytes: usize,
        is_wanted: &dyn Fn(&Key) -> bool,
    ) -> Result<Vec<(Key, Option<Stored>)>> {
        Ok(self.0.scan(after, max_bytes, is_wanted)?)
    }
}
