//! Disks whose syncs take about as long as an election timeout.

use unzoned_cell::{Event, NodeId};
use unzoned_sim::{Cut, Damage, Fault, Hang, Latency, MS, Micros, SECOND};

use crate::catching_up::is_counted;
use crate::stage::{A, Stage, play};

/// Sends a task to A at every `pause`, until `is_done` or for `time`. Returns whether it is.
fn load(stage: &mut Stage, pause: Micros, time: Micros, is_done: impl Fn(&Stage) -> bool) -> bool {
    let (player, list) = (stage.player_in(A), stage.list_in(A, "load"));
    (0..time / pause).any(|_| {
        stage.send(player, &[&list], &[], None);
        stage.run_for(pause);
        is_done(stage)
    })
}

fn handovers(stage: &Stage, node: NodeId) -> u64 {
    stage.cluster.count(node, A, Event::LeadershipsHandedOver)
}

/// Returns the node that should lead A, which is down, and the one that does.
fn crash_the_leader(stage: &mut Stage) -> (NodeId, NodeId) {
    let first = stage.leader(A);
    stage.apply(Fault::Crash(first));
    stage.until("a new leader", |world| world.cluster.leader(A).is_some());
    stage.run_for(SECOND);
    (first, stage.leader(A))
}

fn slow_down_all(stage: &mut Stage, latency: Micros) {
    for node in stage.cluster.node_ids() {
        stage.apply(Fault::DiskLatency(node, Latency(latency)));
    }
}

#[test]
fn a_replica_whose_syncs_keep_it_hundreds_of_entries_behind_gets_its_vote_back() {
    for is_wiped in [false, true] {
        play(3, 3, |stage| {
            let node = stage.others(stage.leader(A))[0];
            load(stage, MS, SECOND, |_| false);
            stage.apply(if is_wiped { Fault::Damage(node, Damage::Empty) } else { Fault::PowerCut(node) });
            stage.apply(Fault::DiskLatency(node, Latency(500 * MS)));
            stage.apply(Fault::Start(node));
            assert!(load(stage, MS, 30 * SECOND, |stage| is_counted(stage, node)), "it has not caught up");
            stage.apply(Fault::DiskLatency(node, Latency(500)));
        });
    }
}

#[test]
fn a_leader_is_elected_though_each_vote_takes_longer_to_sync_than_an_election_timeout() {
    play(3, 3, |stage| {
        slow_down_all(stage, SECOND);
        let (first, before) = stage.cluster.leader(A).unwrap();
        stage.apply(Fault::Crash(first));
        stage.until("a new leader", |world| world.cluster.leader(A).is_some_and(|it| it.1.estate.is_some()));
        let terms = stage.cluster.leader(A).unwrap().1.term - before.term;
        assert!(terms <= 6, "it took {terms} elections");
    });
}

#[test]
fn a_leader_that_must_go_waits_for_its_successors_slow_sync() {
    play(3, 3, |stage| {
        slow_down_all(stage, 400 * MS);
        load(stage, 100 * MS, 5 * SECOND, |_| false);
        let first = stage.leader(A);
        let starts = stage.cluster.count(first, A, Event::LeadersStarted);
        stage.apply(Fault::Stop(first));
        stage.until("a new leader", |world| world.cluster.leader(A).is_some_and(|it| it.0 != first));
        assert_eq!(stage.cluster.count(first, A, Event::LeadersStarted), starts, "it has led again");
    });
}

#[test]
fn a_lead_goes_back_to_its_place_only_when_slow_syncs_would_not_stall_its_players() {
    play(3, 3, |stage| {
        let (first, second) = crash_the_leader(stage);
        slow_down_all(stage, 400 * MS);
        load(stage, 50 * MS, 3 * SECOND, |_| false);
        stage.apply(Fault::Start(first));
        assert!(!load(stage, 50 * MS, 30 * SECOND, |stage| handovers(stage, second) > 0));
        slow_down_all(stage, 500);
        stage.until("the lead to go back", |world| world.cluster.leader(A).is_some_and(|it| it.0 == first));
    });
}

#[test]
fn a_handover_that_keeps_failing_is_tried_ever_less_often() {
    play(3, 3, |stage| {
        let (first, second) = crash_the_leader(stage);
        let orders = Cut::between(&[first], &stage.others(first));
        let orders = stage.cut(Cut { only: Some("MsgTimeoutNow".into()), ..orders });
        stage.apply(Fault::Start(first));
        stage.run_for(60 * SECOND);
        assert!((2..=7).contains(&handovers(stage, second)), "{} handovers", handovers(stage, second));
        stage.apply(Fault::Heal(orders));
        stage.until("the lead to go back", |world| world.cluster.leader(A).is_some_and(|it| it.0 == first));
    });
}

#[test]
fn a_new_replica_gets_its_vote_though_each_write_to_its_log_takes_four_seconds() {
    play(3, 3, |stage| {
        let node = stage.others(stage.leader(A))[0];
        let (player, list) = (stage.player_in(A), stage.list_in(A, "load"));
        stage.apply(Fault::Damage(node, Damage::Empty));
        stage.apply(Fault::Start(node));
        let is_caught_up = (0..25).any(|_| {
            let end = stage.now() + 4 * SECOND;
            stage.apply(Fault::DiskHang(node, Hang::LogReplies, 4 * SECOND));
            while stage.now() < end {
                stage.send(player, &[&list], &[], None);
                stage.run_for(20 * MS);
            }
            is_counted(stage, node)
        });
        assert!(is_caught_up);
    });
}
