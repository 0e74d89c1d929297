//! Going back in time: a machine with its memory, or an etcd that has lost its data.

use std::sync::Arc;

use unzoned_cell::NodeId;
use unzoned_control::ClusterMap;

use crate::cluster::Cluster;
use crate::disk::Disk;
use crate::etcd::Etcd;
use crate::faults::Fault;
use crate::network::ETCD;

/// A node's folder, with the note that proves it.
pub struct MachineCopy(Disk, u64);

impl Cluster {
    pub fn copy_machine(&mut self, id: NodeId) -> MachineCopy {
        let machine = &self.nodes[usize::from(id.0) - 1].machine;
        MachineCopy(machine.disk.after_crash(&mut self.env.dice), machine.lineage)
    }

    /// The process dies. The next one finds that folder and that note.
    pub fn go_back_to(&mut self, id: NodeId, MachineCopy(disk, lineage): MachineCopy) {
        self.apply(Fault::Crash(id));
        let node = self.node_mut(id);
        (node.machine.disk, node.machine.lineage, node.forgetful) = (disk, lineage, true);
    }

    /// etcd loses its data, and the nodes that reach it put back the newest map that they have.
    pub fn wipe_etcd(&mut self) {
        self.etcd = Etcd::new(self.setup.policy.clone());
        self.offer_maps();
        assert!(self.etcd.map.opened, "no node that has a map reaches etcd");
    }

    /// etcd is restored from a backup. Only a node that has a newer map can tell.
    pub fn restore_etcd(&mut self, saved: ClusterMap) {
        self.etcd = Etcd::new(self.setup.policy.clone());
        self.etcd.map = Arc::new(saved);
        self.offer_maps();
    }

    /// What `Registry::better` does for each node that reaches etcd, as long as no map has forked.
    pub fn offer_maps(&mut self) {
        for node in &self.nodes {
            let is_in_touch = node.vitals.is_running() && self.network.connects(node.machine.id, ETCD);
            let ours = node.machine.disk.map.as_ref().filter(|_| is_in_touch);
            if let Some(ours) = ours.filter(|it| !self.etcd.map.opened || it.version > self.etcd.map.version)
            {
                self.etcd.map = Arc::new(ours.put_back(Some(&self.etcd.map)));
            }
        }
    }
}
