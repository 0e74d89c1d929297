//! Which of a local cluster's nodes are leaving, or have left.
//!
//! A drain may be ordered by any address, and goes on without its command, so `cluster.json` hears nothing of it.
//! The maps that the nodes have saved do, and can be read while the cluster is stopped.

use std::collections::BTreeSet;

use unzoned_control::local::{ClusterFile, NodeEntry};
use unzoned_control::saved_map;

use super::process::{self, Service};
use crate::cli::folder::Folder;

/// Takes the nodes that have left out of `cluster.json`, and returns their names.
///
/// Their folders stay, since only a running cluster can vouch that it needs nothing in them.
pub(super) fn forget(file: &mut ClusterFile, folder: &Folder) -> anyhow::Result<BTreeSet<String>> {
    let mut gone = BTreeSet::new();
    for map in file.nodes.iter().filter_map(|node| saved_map(&node.data)) {
        // One with an empty folder joins as new, and may have done so since this map.
        let has_left = |node: &&NodeEntry| {
            map.departed.contains(&node.name)
                && saved_map(&node.data).is_some_and(|own| map.descends_from(&own))
        };
        gone.extend(file.nodes.iter().filter(has_left).map(|node| node.name.clone()));
    }
    for service in Service::all(file).into_iter().filter(|service| gone.contains(&service.name)) {
        process::stop(std::slice::from_ref(&service))?;
        file.nodes.retain(|node| node.name != service.name);
        file.save(&folder.path)?;
        say!("Forgot {}, which has been drained. Its folder stays: {}", service.name, service.data.display());
    }
    Ok(gone)
}

/// The nodes that are being drained.
pub(super) fn leaving(file: &ClusterFile) -> Vec<String> {
    let newest = file.nodes.iter().filter_map(|node| saved_map(&node.data)).max_by_key(|map| map.version);
    let members = newest.iter().flat_map(|map| &map.nodes);
    members.filter(|member| member.draining).map(|member| member.profile.name.clone()).collect()
}
