//! What a replica is told of the node that it runs on.

use unzoned_cell::{Fitness, Headroom, LostWrites, Replica};

/// Read the fields in this order, so that no lineage is taken up without the loss that ended the last.
#[derive(Clone, Copy, Debug)]
pub struct Surroundings {
    pub lineage: u64,
    pub lost_writes: LostWrites,
    pub etcd_contact: Option<u64>,
    pub is_stopping: bool,
    pub is_stalled: bool,
    pub headroom: Headroom,
    pub fitness: Option<Fitness>,
}

impl Surroundings {
    /// Read them once a batch of inputs has been taken, and call this before the replica gets the first. A muster's
    /// grant is then never taken to have come through an earlier contact with etcd.
    pub fn tell(self, replica: &mut Replica) {
        replica.set_lineage(self.lineage);
        replica.set_lost_writes(self.lost_writes);
        replica.set_etcd_contact(self.etcd_contact);
        replica.set_stalled(self.is_stalled);
        replica.set_headroom(self.headroom);
        replica.set_fitness(self.fitness);
        if self.is_stopping {
            replica.set_stopping();
        }
    }
}
