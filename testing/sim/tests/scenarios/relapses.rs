//! Nodes that fail again and again: they restart before the planner has come to trust them, or limp whenever they lead.

use std::time::Duration;

use unzoned_cell::{Event, NodeId};
use unzoned_sim::{Costs, Cut, Fault, MS, Micros, SECOND, Setup};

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

/// It may have done well only because it had no lead.
#[test]
fn a_node_that_has_limped_gets_no_lead_back_while_the_cell_is_in_use() {
    play(3, 3, |stage| {
        stage.run_for(12 * SECOND);
        let (node, list) = (stage.leader(A), stage.list_in(A, "x"));
        let player = stage.player_in(A);
        limp(stage, node, 2 * SECOND);
        for _ in 0..90 {
            stage.commit(player, &[], &[&list]);
            stage.run_for(SECOND);
            assert!(!leads(stage, node));
        }
        stage.until("the lead to go back", |world| world.cluster.leader(A).is_some_and(|it| it.0 == node));
    });
}

#[test]
fn a_follower_that_limps_is_neither_handed_the_lead_nor_elected() {
    for fault in [Fault::Stop, Fault::Crash] {
        play(3, 3, |stage| {
            stage.run_for(12 * SECOND);
            let [leader, sick, sound] = crate::restarts::seats(stage, A);
            limp(stage, sick, 2 * SECOND);
            // An idle leader hears of that with its next heartbeat.
            stage.run_for(SECOND);
            stage.apply(fault(leader));
            stage.run_for(2 * SECOND);
            let starts = [sick, sound].map(|it| stage.cluster.count(it, A, Event::LeadersStarted));
            assert_eq!(starts, [0, 1]);
        });
    }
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
fn cut_off_whenever_it_leads(stage: &mut Stage, node: NodeId, lasting: Micros) {
    let end = stage.now() + lasting;
    while stage.now() < end {
        stage.run_for(300 * MS);
        if leads(stage, node) {
            stage.run_for(200 * MS);
            let cut = stage.isolate(node);
            stage.run_for(SECOND);
            stage.apply(Fault::Heal(cut));
        }
    }
}

#[test]
fn a_node_that_is_cut_off_whenever_it_leads_is_soon_left_without_a_lead_and_later_tried_again() {
    play(3, 3, |stage| {
        stage.run_for(12 * SECOND);
        let node = stage.leader(A);
        let before = stage.cluster.count(node, A, Event::LeadersStarted);
        cut_off_whenever_it_leads(stage, node, 50 * SECOND);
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

/// A known bug, as are the next two: `journal/bugs/some-sick-nodes-are-not-shunned.md`.
#[test]
#[should_panic(expected = "it is handed the lead after every start")]
fn known_bug_a_node_that_dies_whenever_it_leads_is_soon_left_without_a_lead() {
    play(3, 3, |stage| {
        let node = stage.leader(A);
        let leads_again = |_: &u32| {
            stage.apply(Fault::Crash(node));
            stage.run_for(SECOND);
            stage.apply(Fault::Start(node));
            stage.run_for(15 * SECOND);
            leads(stage, node)
        };
        assert!((0..5).filter(leads_again).count() < 5, "it is handed the lead after every start");
    });
}

#[test]
#[should_panic(expected = "it is handed the lead though its link is no better")]
fn known_bug_a_node_whose_link_is_still_broken_is_not_tried_again_at_the_players_cost() {
    play(3, 3, |stage| {
        stage.run_for(12 * SECOND);
        let node = stage.leader(A);
        let starts = |stage: &Stage| stage.cluster.count(node, A, Event::LeadersStarted);
        cut_off_whenever_it_leads(stage, node, 50 * SECOND);
        let before = starts(stage);
        cut_off_whenever_it_leads(stage, node, 50 * SECOND);
        assert_eq!(starts(stage), before, "it is handed the lead though its link is no better");
    });
}

#[test]
#[should_panic(expected = "it keeps its lead")]
fn known_bug_a_leader_whose_processor_is_evenly_slow_hands_over() {
    let setup = |seed| Setup { costs: Some(Costs::default()), ..Setup::quiet(seed, 3, 3) };
    play_on(setup, |stage| {
        let (node, player, list) = (stage.leader(A), stage.player_in(A), stage.list_in(A, "x"));
        stage.apply(Fault::Costs(node, Costs::times(1000)));
        let end = stage.now() + 20 * SECOND;
        while stage.now() < end {
            stage.commit(player, &[&list], &[]);
        }
        assert!(!leads(stage, node), "it keeps its lead");
    });
}
