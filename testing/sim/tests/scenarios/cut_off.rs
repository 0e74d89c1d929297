//! Nodes that reach etcd, and no other node.

use std::time::Duration;

use unzoned_cell::NodeId;
use unzoned_sim::{Cut, Fault, SECOND, Setup};

use crate::stage::{A, Stage, play, play_on};

const NEWCOMERS: [NodeId; 2] = [NodeId(4), NodeId(5)];

/// Three nodes found the world.
fn play_with_newcomers(scenario: impl Fn(&mut Stage)) {
    let setup = |seed| {
        let mut setup = Setup { nodes: 5, ..Setup::quiet(seed, 3, 3) };
        setup.policy.replace_after = Duration::from_secs(10);
        setup
    };
    play_on(setup, scenario)
}

fn join(stage: &mut Stage, node: NodeId, share: u16) {
    stage.apply(Fault::Resize(node, share));
    stage.apply(Fault::Start(node));
}

#[test]
fn newcomers_that_reach_only_etcd_and_each_other_are_given_nothing_until_they_reach_the_world() {
    play_with_newcomers(|stage| {
        stage.cut(Cut::one_way(&[1, 2, 3].map(NodeId), &NEWCOMERS));
        NEWCOMERS.into_iter().for_each(|node| join(stage, node, 1));
        stage.run_for(30 * SECOND);
        assert_eq!(stage.cluster.map().births, 3, "a cell was born for them");
        stage.heal_all();
        stage.until("their cells", |world| world.cluster.map().cells.len() == 5);
        stage.settle();
    });
}

#[test]
fn a_rebuild_that_was_given_to_a_spare_that_is_cut_off_goes_to_another() {
    play_with_newcomers(|stage| {
        NEWCOMERS.into_iter().for_each(|node| join(stage, node, 0));
        stage.run_for(3 * SECOND);
        stage.isolate(NEWCOMERS[0]);
        stage.apply(Fault::Crash(NodeId(3)));
        stage.until("the sound spare to vote in every cell", |world| {
            world.cluster.statuses().filter(|(node, it)| *node == NEWCOMERS[1] && it.is_counted).count() == 3
        });
    });
}

#[test]
fn a_node_that_is_cut_off_in_either_direction_is_replaced() {
    for is_deaf in [false, true] {
        play(4, 3, |stage| {
            let (node, others) = ([NodeId(2)], stage.others(NodeId(2)));
            stage.cut(if is_deaf { Cut::one_way(&others, &node) } else { Cut::one_way(&node, &others) });
            stage.await_new_layout(node[0]);
        });
    }
}

#[test]
fn a_cell_outlives_a_reboot_while_its_third_node_reaches_only_etcd() {
    play(3, 3, |stage| {
        stage.isolate(NodeId(3));
        stage.run_for(15 * SECOND);
        let term = stage.cluster.leader(A).unwrap().1.term;
        stage.apply(Fault::PowerCut(NodeId(2)));
        stage.apply(Fault::Start(NodeId(2)));
        stage.until("a new leader", |world| world.cluster.leader(A).is_some_and(|it| it.1.term > term));
    });
}

#[test]
fn the_nodes_of_a_zone_that_reach_only_etcd_and_each_other_are_replaced() {
    play_on(
        |seed| Setup { zones: 3, ..Setup::quiet(seed, 6, 3) },
        |stage| {
            let zone = [1, 4].map(NodeId);
            stage.cut(Cut::between(&zone, &[2, 3, 5, 6].map(NodeId)));
            zone.into_iter().for_each(|node| stage.await_new_layout(node));
        },
    );
}
