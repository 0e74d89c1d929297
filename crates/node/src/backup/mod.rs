//! A node's share of backups, restores and listings. What they do is in `unzoned-backup`, and here are their threads and files.

mod bucket;
mod disk;
mod jobs;
mod listing;
mod site;
mod storage;
mod transfer;
mod versions;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use anyhow::Context;
use axum::extract::DefaultBodyLimit;
use axum::routing::post;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use unzoned_backup::Jobs;

pub use self::storage::Storage;
use crate::admin::Admin;
use crate::priority::give_way;
use crate::threads::SpawnOwn;

/// In a salvage, a call names every object that is away from its home.
const MAX_CALL_BYTES: usize = 512 << 20;
const MAX_LISTINGS: usize = 2;

pub struct Backups {
    jobs: Mutex<Jobs>,
    /// When a `backup --follow` last said that it had stored a cut, in seconds since the Unix epoch. 0 if none has.
    pub last_cut_s: AtomicU64,
    listings: Arc<Semaphore>,
    /// Serves the sockets and timers of all such threads. It starts with the first.
    runtime: OnceLock<std::io::Result<Arc<Runtime>>>,
}

impl Default for Backups {
    fn default() -> Backups {
        Backups {
            jobs: Mutex::default(),
            last_cut_s: AtomicU64::new(0),
            listings: Semaphore::new(MAX_LISTINGS).into(),
            runtime: OnceLock::new(),
        }
    }
}

pub fn routes() -> axum::Router<Arc<Admin>> {
    axum::Router::new()
        .route("/job/{cluster}/{node}", post(jobs::serve).layer(DefaultBodyLimit::max(MAX_CALL_BYTES)))
        .route("/api/keys", post(listing::serve_keys))
        .route("/api/export", post(listing::serve_export))
}

impl Backups {
    /// Starts a thread that gives way to those which serve players.
    fn spawn(&self, work: impl FnOnce(Arc<Runtime>) + Send + 'static) -> anyhow::Result<()> {
        const NO_THREAD: &str = "it cannot start a thread: raise its limit on processes";
        let runtime = self.runtime.get_or_init(|| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(1).thread_name("backup-io").on_thread_start(|| {
                crate::threads::adopt();
                give_way();
            });
            builder.enable_all().build().map(Arc::new)
        });
        let runtime = runtime.as_ref().ok().context(NO_THREAD)?.clone();
        let thread = std::thread::Builder::new().name("backup".into()).spawn_own(move || {
            give_way();
            work(runtime);
        });
        thread.map(drop).context(NO_THREAD)
    }
}
