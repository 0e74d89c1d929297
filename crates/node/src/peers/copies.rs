//! Keeps the nodes of a copied cluster away from its original.
//!
//! A copy has the cluster's id, and its maps have each node's old address until that node registers. So it calls the
//! original's nodes. What gives it away is that the caller is not at the address which they have for it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use unzoned_cell::NodeId;
use unzoned_control::Control;

use super::namesakes::{Namesakes, Process};

/// Where a caller is. It follows the card in a hello.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    /// As it is advertised.
    pub peer: String,
    /// A hash of its `--etcd` and `--cluster-name`.
    pub etcd: u64,
}

#[derive(Clone)]
pub struct CopyGuard {
    pub ours: Location,
    pub control: Control,
    pub namesakes: Arc<Namesakes>,
}

impl CopyGuard {
    pub fn process(&self) -> Process {
        Process::this(self.control.contact().is_some())
    }

    pub fn check(&self, caller: NodeId, theirs: &Location) -> Result<(), String> {
        // Without etcd this map may be old, and a node that uses the same etcd may only have moved.
        let is_excused = self.control.contact().is_none() && theirs.etcd == self.ours.etcd;
        match self.control.map().member(caller).map(|it| &it.profile) {
            Some(known) if known.peer != theirs.peer && !is_excused => Err(format!(
                "{} is at {} by the map, and the caller at {}. It is of a copy of this cluster, or has moved and is not \
                 registered in etcd yet",
                known.name, known.peer, theirs.peer
            )),
            _ => Ok(()),
        }
    }
}
