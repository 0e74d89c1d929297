//! Warns of an etcd that nobody compacts, long before it is full.
//!
//! Nodes write milestones for as long as they commit, and by default etcd keeps every write. Compaction takes the history
//! of etcd's other users too, so only etcd's own operator may ask for it.

use std::convert::Infallible;
use std::time::Duration;

use tracing::warn;

use super::Etcd;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// Nothing is said of an etcd that uses no more than this.
    pub bytes: i64,
    pub interval: Duration,
}

/// An eighth of etcd's default quota.
pub(super) const LIMITS: Limits = Limits { bytes: 256 << 20, interval: Duration::from_secs(300) };

pub(super) async fn warn_if_kept(etcd: &Etcd, limits: Limits) -> Infallible {
    loop {
        if let Some(bytes) = uncompacted_bytes(etcd).await.filter(|&bytes| bytes > limits.bytes) {
            warn!(
                bytes,
                "etcd has never been compacted, and will fill up. Start it with --auto-compaction-retention=10m"
            );
        }
        tokio::time::sleep(limits.interval).await;
    }
}

pub(super) async fn uncompacted_bytes(etcd: &Etcd) -> Option<i64> {
    let status = etcd.client.status().await.ok()??;
    etcd.client.has_all_history(&etcd.planner_key).await.then_some(status.bytes_in_use)
}
