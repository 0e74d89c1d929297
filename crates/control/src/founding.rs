//! An operator's order to make a new world, given once, to one node.
//!
//! It lies in the node's folder, and is gone when the node has a world. So unlike a flag it cannot be left in a
//! configuration, where nodes with empty folders would find it again after etcd has lost its data.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tracing::info;

use crate::{ControlError, files, has_joined};

const PAUSE: Duration = Duration::from_millis(250);

/// Has the node whose folder is `dir` make a world once so many nodes have joined, unless etcd has one.
pub fn order_world(dir: &Path, nodes: NonZeroUsize) -> Result<(), ControlError> {
    if has_joined(dir)? {
        Err(ControlError::HasWorld { dir: dir.into() })
    } else {
        files::write(&path(dir), &nodes)
    }
}

/// Returns how many nodes to wait for.
pub(crate) async fn await_order(dir: &Path) -> Result<usize, ControlError> {
    loop {
        if let Some(nodes) = files::read::<NonZeroUsize>(&path(dir))? {
            info!(
                "told to make a new world, once the count of registered nodes reaches {nodes}. Spares count only if the others are enough for a cell's replicas"
            );
            return Ok(nodes.get());
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Returns only if an order has been given for another number than this.
pub(crate) async fn await_correction(dir: &Path, nodes: usize) {
    while let Ok(Some(ordered)) = files::read::<usize>(&path(dir)) {
        if ordered != nodes {
            return;
        }
        tokio::time::sleep(PAUSE).await;
    }
    std::future::pending().await
}

/// One that stays does no harm, since it lies beside a map.
pub(crate) fn forget_order(dir: &Path) {
    drop(std::fs::remove_file(path(dir)));
}

fn path(dir: &Path) -> PathBuf {
    dir.join("found")
}
