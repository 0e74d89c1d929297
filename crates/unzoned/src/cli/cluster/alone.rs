//! Runs `go-on-alone` for a local cluster, since `cluster.json` names every node to which the world could have grown.

use serde_json::Value;
use unzoned_control::ControlError;
use unzoned_control::local::{ClusterFile, NodeEntry};

use crate::cli::admin::{Admin, TIMEOUT};

/// A node that is in touch with etcd has put its own map back, if that was later. The word then counts for nothing.
pub(super) fn vouch_once_all_are_heard(admin: &Admin, file: &ClusterFile) -> anyhow::Result<()> {
    let Some(first) = file.nodes.first().filter(|it| unzoned_control::may_have_grown(&it.data)) else {
        return Ok(());
    };
    let is_in_touch = |node: &NodeEntry| {
        let digest = admin.runtime.block_on(admin.client.fetch::<Value>(&node.admin, "api/digest", TIMEOUT));
        digest.is_ok_and(|it| it["answer"]["vitals"]["etcd_reachable"] == true)
    };
    if !file.nodes.iter().all(is_in_touch) {
        return Ok(());
    }
    match unzoned_control::go_on_alone(&first.data) {
        Err(ControlError::NotAlone { .. }) => Ok(()),
        given => Ok(given?),
    }
}
