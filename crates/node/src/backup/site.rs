//! This node, as a job sees it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use unzoned_api::Key;
use unzoned_backup::{Place, Reach, Site, Snapshot};
use unzoned_cell::disk::{Checkpoint, Stored};
use unzoned_cell::query::{Query, Reply};
use unzoned_cell::{CellId, Layout, NodeId};
use unzoned_control::Control;
use unzoned_store::Store;

use super::Storage;
use crate::admin::Admin;
use crate::{Remote, queries};

/// A replica whose thread hangs must not keep a job from its end.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ThisNode {
    admin: Arc<Admin>,
    control: Control,
    store: Arc<Store>,
    cluster: Remote,
}

impl ThisNode {
    pub fn new(admin: Arc<Admin>, control: Control, store: Arc<Store>, runtime: Arc<Runtime>) -> ThisNode {
        ThisNode { cluster: Remote::new(admin.client.clone(), runtime, control.map()), admin, control, store }
    }
}

impl Reach for ThisNode {
    async fn layout(&self) -> Option<Layout> {
        self.cluster.learn(self.control.map());
        Some(self.cluster.map().layout())
    }

    async fn ask(&self, node: NodeId, cell: CellId, query: &Query) -> Option<Reply> {
        self.cluster.ask(node, cell, query).await
    }

    async fn sleep(&self, time: Duration) {
        self.cluster.sleep(time).await;
    }

    fn now(&self) -> Duration {
        self.cluster.now()
    }

    fn name(&self, node: NodeId) -> String {
        self.cluster.name(node)
    }

    fn tell(&self, news: &str) {
        self.cluster.tell(news);
    }
}

impl Site for ThisNode {
    type Snapshot = OfStore;
    type Folder = Storage;

    async fn ask_here(&self, cell: CellId, query: Query) -> Reply {
        let reply = timeout(REPLICA_TIMEOUT, queries::ask_here(&self.admin, cell, query, 0)).await;
        reply.unwrap_or(Reply::Later { leader: None })
    }

    async fn snapshot(&self, cell: CellId) -> OfStore {
        OfStore(self.store.snapshot(cell))
    }

    fn open(&self, place: &Place) -> Result<Storage> {
        Storage::open(place)
    }
}

pub struct OfStore(unzoned_store::Snapshot);

impl Snapshot for OfStore {
    fn checkpoint(&self) -> Result<Option<Checkpoint>> {
        Ok(self.0.checkpoint()?)
    }

    fn load(&self, key: &Key) -> Result<Option<Stored>> {
        Ok(self.0.load(key)?)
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
