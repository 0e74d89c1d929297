//! An operator accepts the loss of writes that two disks of three had synced.

use unzoned_cell::{Era, LostWrites};
use unzoned_sim::{Fault, SECOND, Setup};

use crate::stage::{A, Stage};

#[test]
fn a_cell_begins_a_new_era_though_the_second_loss_is_accepted_during_its_muster() {
    for seed in 0..4 {
        let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
        let nodes = stage.cluster.node_ids();
        stage.apply(Fault::EtcdDown(true));
        nodes.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
        stage.apply(Fault::LostWrites(nodes[0], LostWrites::Accepted));
        stage.apply(Fault::LostWrites(nodes[1], LostWrites::Missed));
        nodes.iter().for_each(|&node| stage.apply(Fault::Start(node)));
        // They have pledged, and wait for etcd's grant.
        stage.run_for(5 * SECOND);
        stage.apply(Fault::LostWrites(nodes[1], LostWrites::Accepted));
        stage.apply(Fault::EtcdDown(false));
        stage.until("a leader", |world| world.cluster.leader(A).is_some());
        let (_, status) = stage.cluster.leader(A).unwrap();
        assert!(Era::of(status.term) > Era(0), "it goes on in its old era, and so is not held");
    }
}
