//! Nodes that fail again and again: they restart before the planner has come to trust them, or limp whenever they lead.

use std::time::Duration;

use unzoned_cell::{Event, NodeId};
use unzoned_sim::{Cut, Fault, MS, Micros, SECOND, Setup};

use crate::stage::{A, C, Stage, play, play_on};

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

fn leads(stage: &Stage, node: NodeId) -> bool {
    stage.cluster.leader(A).is_some_and(|(leader, _)| leader == node)
}

/// The node runs for 3 ms of every 10.
fn limp(stage: &mut Stage, node: NodeId, lasting: Micros) {
    let end = stage.now() + lasting;
    while stage.now() < end {
        stage.apply(Fault::Pause(node));
        stage.run_for(7 * MS);
        stage.apply(Fault::Resume(node));
        stage.run_for(3 * MS);
    }
}

#[test]
fn a_leader_at_a_third_of_its_speed_hands_over_within_two_seconds() {
    play(3, 3, |stage| {
        stage.run_for(12 * SECOND);
        let node = stage.leader(A);
        limp(stage, node, 2 * SECOND);
        assert_ne!(stage.leader(A), node);
    });
}

#[test]
fn the_lead_does_not_go_round_if_whoever_has_it_limps() {
    play(3, 3, |stage| {
        stage.run_for(12 * SECOND);
        let (mut leader, mut moves) = (stage.leader(A), 0);
        for _ in 0..1500 {
            limp(stage, leader, 100 * MS);
            let next = stage.cluster.leader(A).map_or(leader, |(node, _)| node);
            moves += u32::from(std::mem::replace(&mut leader, next) != next);
        }
        assert!((1..=2).contains(&moves), "it has moved {moves} times");
    });
}

/// As with a wrong MTU, where its first large entry blocks its links.
#[test]
fn a_node_that_is_cut_off_whenever_it_leads_is_soon_left_without_a_lead_and_later_tried_again() {
    play(3, 3, |stage| {
        stage.run_for(12 * SECOND);
        let (node, end) = (stage.leader(A), stage.now() + 50 * SECOND);
        let before = stage.cluster.count(node, A, Event::LeadersStarted);
        while stage.now() < end {
            stage.run_for(300 * MS);
            if leads(stage, node) {
                stage.run_for(200 * MS);
                let cut = stage.isolate(node);
                stage.run_for(SECOND);
                stage.apply(Fault::Heal(cut));
            }
        }
        assert_eq!(stage.cluster.count(node, A, Event::LeadersStarted), before + 1);
        stage.until("the lead to go back", |world| world.cluster.leader(A).is_some_and(|it| it.0 == node));
    });
}

/// Its heartbeats pass, so no election would come by itself.
#[test]
fn a_shunned_leader_whose_entries_do_not_get_through_makes_way_without_a_handover() {
    play(3, 3, |stage| {
        stage.run_for(12 * SECOND);
        let (node, list) = (stage.leader(A), stage.list_in(A, "x"));
        let player = stage.player_in(A);
        let appends = Cut { only: Some("MsgAppend ".into()), ..Cut::one_way(&[node], &stage.others(node)) };
        let appends = stage.cut(appends);
        let mark = stage.send(player, &[], &[&list], None);
        limp(stage, node, 3 * SECOND);
        assert!(!leads(stage, node));
        stage.apply(Fault::Heal(appends));
        stage.await_answer(mark);
    });
}
