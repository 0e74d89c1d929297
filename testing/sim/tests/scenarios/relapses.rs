//! Nodes that restart again before the planner has come to trust them.

use std::time::Duration;

use unzoned_cell::NodeId;
use unzoned_sim::{Fault, SECOND, Setup};

use crate::stage::{C, Stage, play_on};

fn reboot(stage: &mut Stage, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
    nodes.iter().for_each(|&node| stage.apply(Fault::Start(node)));
}

#[test]
fn a_cell_is_soon_founded_again_though_its_nodes_are_taken_to_be_in_a_crash_loop() {
    for replicas in [1, 3] {
        let setup = |seed| {
            let mut setup = Setup::quiet(seed, 7, replicas);
            setup.policy.replace_after = Duration::from_secs(8);
            setup
        };
        play_on(setup, |stage| {
            // A planner that restarts forgets what it has seen, and this one runs on the first node.
            let nodes = stage.cluster.layout().replicas(C).to_vec();
            reboot(stage, &nodes);
            stage.run_for(10 * SECOND);
            reboot(stage, &nodes);
            stage.run_for(7 * SECOND);
            assert!(stage.cluster.leader(C).is_some(), "the planner does not hear the cell's muster");
        });
    }
}
