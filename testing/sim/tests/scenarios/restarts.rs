//! One node is gone for good, and another restarts. Or a muster is held, or should not be.

use unzoned_cell::{CellId, NodeId};
use unzoned_sim::{Cut, Damage, ETCD, Fault, Latency, MS, SECOND};

use crate::one_death::{must_go_on, status};
use crate::stage::{A, Stage, play};

pub fn seats(stage: &Stage, cell: CellId) -> [NodeId; 3] {
    stage.cluster.layout().replicas(cell).try_into().expect("it has three replicas")
}

pub fn await_strike(stage: &mut Stage, node: NodeId) {
    let is_struck = |it: &unzoned_cell::Wish| !it.roll.nodes.contains(&node);
    stage.until("a strike", |world| world.cluster.map().cells.values().all(is_struck));
}

/// Commits to a list before and after the faults, with nobody to mend them.
fn survives(nodes: usize, faults: impl Fn(&mut Stage, [NodeId; 3])) {
    play(nodes, 3, |stage| {
        let (player, x) = (stage.add_player(None), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        faults(stage, seats(stage, A));
        stage.until("a leader for each cell", |world| {
            world.cluster.layout().cell_ids().all(|cell| world.cluster.leader(cell).is_some())
        });
        stage.run_for(2 * SECOND);
        stage.commit(player, &[], &[x]);
    });
}

#[test]
fn a_process_that_restarts_just_as_another_node_dies_keeps_its_vote() {
    for (dead, restarted) in [(0, 1), (1, 0), (1, 2)] {
        survives(3, |stage, seats| {
            stage.apply(Fault::EtcdDown(true));
            stage.apply(Fault::Crash(seats[restarted]));
            stage.apply(Fault::PowerCut(seats[dead]));
            stage.apply(Fault::Start(seats[restarted]));
        });
    }
}

#[test]
fn a_node_that_has_been_dead_for_seconds_is_not_waited_for_after_a_power_cut() {
    survives(3, |stage, [dead, second, third]| {
        let died_at = stage.now();
        stage.apply(Fault::PowerCut(dead));
        await_strike(stage, dead);
        assert!(stage.now() - died_at < 5 * SECOND);
        [second, third].into_iter().for_each(|node| stage.apply(Fault::PowerCut(node)));
        [second, third].into_iter().for_each(|node| stage.apply(Fault::Start(node)));
    });
}

#[test]
fn with_a_node_off_the_roll_the_two_others_can_still_bear_an_old_disk() {
    survives(3, |stage, [leader, dead, third]| {
        stage.apply(Fault::BackUp(leader));
        stage.apply(Fault::PowerCut(dead));
        await_strike(stage, dead);
        let (player, y) = (stage.add_player(Some(third)), &stage.list_in(A, "y"));
        stage.commit(player, &[], &[y]);
        [Fault::Damage(leader, Damage::OldCopy), Fault::Start(leader)]
            .into_iter()
            .for_each(|it| stage.apply(it));
    });
}

#[test]
fn a_node_that_is_off_the_roll_can_stand_in_at_once_for_one_that_dies() {
    survives(3, |stage, [leader, paused, _]| {
        stage.apply(Fault::Pause(paused));
        await_strike(stage, paused);
        stage.apply(Fault::PowerCut(leader));
        stage.apply(Fault::Resume(paused));
    });
}

#[test]
fn nothing_is_lost_if_a_second_node_dies_before_one_that_a_muster_did_without_has_caught_up() {
    play(3, 3, |stage| {
        let ([first, away, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.add_player(Some(third));
        stage.apply(Fault::Pause(away));
        await_strike(stage, away);
        [Fault::PowerCut(first), Fault::Start(first)].into_iter().for_each(|it| stage.apply(it));
        stage.until("a muster", |world| world.cluster.leader(A).is_some_and(|(_, it)| it.vacant == [away]));
        stage.run_for(2 * SECOND);
        stage.commit(player, &[], &[x]);

        stage.apply(Fault::Damage(first, Damage::Empty));
        stage.apply(Fault::Resume(away));
        let stale = stage.add_player(Some(away));
        [player, stale].into_iter().for_each(|it| _ = stage.send(it, &[x], &[x], None));
        stage.run_for(10 * SECOND);
        must_go_on(stage, A, away);
    });
}

#[test]
fn three_of_five_found_their_cell_again_though_one_has_an_empty_disk() {
    play(5, 5, |stage| {
        let (player, x) = (stage.add_player(Some(NodeId(1))), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        for dead in [4, 5].map(NodeId) {
            stage.apply(Fault::PowerCut(dead));
            await_strike(stage, dead);
        }
        stage.apply(Fault::Damage(NodeId(3), Damage::Empty));
        stage.apply(Fault::Start(NodeId(3)));
        stage.run_for(5 * SECOND);
        stage.commit(player, &[], &[x]);
    });
}

#[test]
fn a_node_whose_seat_has_been_given_away_can_stand_in_until_its_successor_votes() {
    survives(4, |stage, [leader, paused, third]| {
        let newcomer = stage.cluster.node_ids().into_iter().find(|it| ![leader, paused, third].contains(it));
        let newcomer = newcomer.expect("there are four nodes");
        stage.apply(Fault::Pause(paused));
        stage.until("a new seat", |world| world.cluster.layout().replicas(A).contains(&newcomer));
        stage.apply(Fault::PowerCut(leader));
        stage.apply(Fault::Resume(paused));
    });
}

#[test]
fn a_cell_outlives_a_newcomer_that_dies_just_as_it_gets_its_vote() {
    survives(5, |stage, [_, dead, _]| {
        let old = seats(stage, A);
        stage.apply(Fault::PowerCut(dead));
        stage.until("a new voter", |world| {
            world.cluster.leader(A).is_some_and(|(_, it)| it.voters.iter().any(|id| !old.contains(id)))
        });
        let newcomer = seats(stage, A).into_iter().find(|id| !old.contains(id)).expect("it has a seat");
        stage.apply(Fault::PowerCut(newcomer));
        stage.run_for(5 * SECOND);
        let statuses = Vec::from_iter(stage.cluster.statuses().filter(|(_, it)| it.cell == A));
        assert!(stage.cluster.leader(A).is_some(), "{statuses:?}");
        stage.apply(Fault::Start(newcomer));
    });
}

#[test]
fn no_muster_is_held_while_a_slow_majority_could_still_elect() {
    survives(4, |stage, seats| {
        let musters = stage.coverage().times("musters_joined");
        seats.into_iter().for_each(|node| stage.apply(Fault::DiskLatency(node, Latency(500 * MS))));
        stage.apply(Fault::Pause(seats[0]));
        stage.run_for(SECOND);
        stage.apply(Fault::Resume(seats[0]));
        stage.run_for(60 * SECOND);
        assert_eq!(stage.coverage().times("musters_joined"), musters);
        seats.into_iter().for_each(|node| stage.apply(Fault::DiskLatency(node, Latency(500))));
        stage.apply(Fault::PowerCut(seats[0]));
    });
}

#[test]
fn a_muster_waits_for_etcd_however_long_that_takes() {
    survives(3, |stage, seats| {
        stage.apply(Fault::EtcdDown(true));
        seats.into_iter().for_each(|node| stage.apply(Fault::PowerCut(node)));
        seats.into_iter().for_each(|node| stage.apply(Fault::Start(node)));
        stage.run_for(20 * SECOND);
        let mut troubles = stage.cluster.statuses().filter_map(|(_, status)| status.trouble);
        assert!(stage.cluster.leader(A).is_none() && troubles.any(|it| it.contains("needs etcd")));
        drop(troubles);
        stage.apply(Fault::EtcdDown(false));
    });
}

#[test]
fn every_replica_in_a_muster_says_that_it_needs_etcd_and_none_blames_a_node_that_runs() {
    survives(3, |stage, seats| {
        stage.apply(Fault::EtcdDown(true));
        seats.into_iter().for_each(|node| stage.apply(Fault::PowerCut(node)));
        for node in seats.into_iter().rev() {
            stage.apply(Fault::Start(node));
            stage.run_for(SECOND);
        }
        for _ in 0..20 {
            stage.run_for(SECOND);
            let troubles =
                Vec::from_iter(stage.cluster.statuses().map(|(_, it)| it.trouble.unwrap_or_default()));
            assert!(troubles.iter().all(|it| it.contains("needs etcd")), "{troubles:?}");
        }
        stage.apply(Fault::EtcdDown(false));
    });
}

#[test]
fn every_process_can_restart_at_once_without_etcd() {
    survives(3, |stage, seats| {
        stage.apply(Fault::EtcdDown(true));
        seats.into_iter().for_each(|node| stage.apply(Fault::Crash(node)));
        seats.into_iter().for_each(|node| stage.apply(Fault::Start(node)));
    });
}

#[test]
pub fn a_node_that_is_back_counts_for_nothing_until_etcd_has_it_on_the_roll_again() {
    play(3, 3, |stage| {
        let ([leader, struck, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.cut(Cut::between(&[struck], &[ETCD]));
        stage.apply(Fault::Pause(struck));
        await_strike(stage, struck);
        [Fault::BackUp(leader), Fault::Resume(struck)].into_iter().for_each(|fault| stage.apply(fault));
        stage.run_for(SECOND);

        // If this committed, the next muster would not hear the only sound disk that has it.
        let cut = stage.isolate(third);
        stage.send(player, &[], &[x], None);
        stage.run_for(100 * MS);
        for fault in [Fault::Pause(struck), Fault::Damage(leader, Damage::OldCopy), Fault::Start(leader)] {
            stage.apply(fault);
        }
        stage.apply(Fault::Heal(cut));
        stage.run_for(5 * SECOND);
    });
}

#[test]
pub fn a_replica_that_restarts_does_not_vote_twice_in_one_term() {
    play(3, 3, |stage| {
        let [leader, first, second] = seats(stage, A);
        // Both followers stand in the same term, and only the old leader can choose between them.
        stage.cut(Cut::between(&[first], &[second]));
        let only = |text: &str| Some(text.into());
        let [to_first, to_second] = [first, second].map(|candidate| {
            stage.cut(Cut {
                holds: true,
                only: only("MsgRequestVote "),
                ..Cut::one_way(&[candidate], &[leader])
            })
        });
        let pre_votes = Cut::one_way(&[leader], &[first, second]);
        let pre_votes = stage.cut(Cut { holds: true, only: only("MsgRequestPreVoteResponse"), ..pre_votes });
        stage.cut(Cut { only: only("MsgRequestPreVote "), ..Cut::one_way(&[leader], &[first, second]) });
        stage.cut(Cut { only: only("MsgAppend "), ..Cut::one_way(&[first], &[leader]) });
        stage.cut(Cut { only: only("MsgHeartbeat "), ..Cut::one_way(&[first], &[leader]) });
        restart(stage, leader);
        stage.run_for(2 * SECOND);
        stage.apply(Fault::Heal(pre_votes));
        stage.run_for(5 * MS);
        assert!(stage.held(to_first) > 0 && stage.held(to_second) > 0);

        stage.apply(Fault::Heal(to_first));
        stage.run_for(10 * MS);
        restart(stage, leader);
        stage.apply(Fault::Heal(to_second));
        stage.run_for(SECOND);
    });
}

#[test]
pub fn a_caller_with_an_old_disk_and_an_old_roll_is_not_granted_its_muster() {
    muster_on_an_old_roll(false);
}

/// It becomes the planner, so it sees its own petition before it sees the newer roll.
#[test]
pub fn a_caller_with_an_old_roll_does_not_grant_its_own_muster_when_etcd_returns() {
    muster_on_an_old_roll(true);
}

fn muster_on_an_old_roll(stops_etcd: bool) {
    play(4, 3, |stage| {
        let cell = stage.cluster.layout().cell_ids().find(|&cell| stage.leader(cell) == NodeId(1)).unwrap();
        let ([caller, behind, replaced], x) = (seats(stage, cell), &stage.list_in(cell, "x"));
        let player = stage.player_in(cell);
        stage.apply(Fault::BackUp(caller));
        stage.apply(Fault::Crash(replaced));
        stage.await_new_layout(replaced);
        stage.settle();
        let newcomer = seats(stage, cell)[2];

        let cut = stage.isolate(behind);
        stage.commit(player, &[], &[x]);
        let [from_etcd, _] = [caller, replaced].map(|node| stage.cut(Cut::between(&[node], &[ETCD])));
        stage.apply(Fault::EtcdDown(stops_etcd));
        stage.apply(Fault::Pause(newcomer));
        stage.apply(Fault::Damage(caller, Damage::OldCopy));
        [Fault::Start(caller), Fault::Start(replaced), Fault::Heal(cut)]
            .into_iter()
            .for_each(|it| stage.apply(it));
        stage.run_for(5 * SECOND);
        let own = status(stage, caller, cell).expect("it runs");
        let is_at_work = own.objection.is_some() || own.petition.is_some() || own.leader.is_some();
        assert!(is_at_work, "the scenario no longer has the caller act on its old roll: {own:?}");
        stage.apply(Fault::Heal(from_etcd));
        stage.apply(Fault::EtcdDown(false));
        stage.run_for(5 * SECOND);
    });
}

#[test]
pub fn a_muster_on_an_old_roll_costs_no_vote_of_a_replica_that_knows_better() {
    play(4, 3, |stage| {
        let cell = stage.cluster.layout().cell_ids().find(|&cell| stage.leader(cell) == NodeId(1)).unwrap();
        let [caller, behind, replaced] = seats(stage, cell);
        stage.apply(Fault::BackUp(caller));
        stage.apply(Fault::Crash(replaced));
        stage.await_new_layout(replaced);
        stage.settle();
        let newcomer = seats(stage, cell)[2];

        let cut = stage.cut(Cut::between(&[newcomer], &[caller, behind, replaced]));
        stage.cut(Cut::between(&[caller, replaced], &[ETCD]));
        stage.apply(Fault::Damage(caller, Damage::OldCopy));
        [caller, replaced].into_iter().for_each(|node| stage.apply(Fault::Start(node)));
        stage.run_for(5 * SECOND);
        [Fault::Crash(caller), Fault::Heal(cut)].into_iter().for_each(|fault| stage.apply(fault));
        stage.run_for(5 * SECOND);
        assert!(stage.cluster.leader(cell).is_some());
    });
}

#[test]
pub fn a_new_leader_with_an_old_wish_does_not_count_a_node_that_has_been_struck_off() {
    play(3, 3, |stage| {
        let [leader, struck, heir] = seats(stage, A);
        stage.apply(Fault::Pause(struck));
        stage.run_for(SECOND);
        // The heir never hears that the node is away, and the planner hears of no other leader.
        let cut = stage.cut(Cut::between(&[heir], &[ETCD]));
        stage.until("a strike", |world| !world.cluster.map().cells[&A].roll.nodes.contains(&struck));
        stage.cut(Cut { only: Some("MsgRequestPreVote ".into()), ..Cut::one_way(&[leader], &[heir]) });
        restart(stage, leader);
        stage.until("the heir", |world| world.cluster.leader(A).is_some_and(|(node, _)| node == heir));
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(cut));
    });
}

#[test]
pub fn a_report_from_before_a_node_came_back_does_not_strike_it_off_again() {
    play(5, 3, |stage| {
        let planner = stage.cluster.planner().expect("one is elected");
        let layout = stage.cluster.layout();
        let cell = layout.cell_ids().find(|&cell| !layout.replicas(cell).contains(&planner)).unwrap();
        let [leader, struck, _] = seats(stage, cell);
        stage.apply(Fault::Pause(struck));
        await_strike(stage, struck);
        stage.run_for(SECOND);
        stage.apply(Fault::Resume(struck));
        stage.until("its return", |world| world.cluster.map().cells[&cell].roll.nodes.contains(&struck));
        stage.apply(Fault::Pause(struck));
        // The leader is sent the new wish, but its last report is from before that commits, and outlasts the other's lease.
        let held = stage.hold(cell, "MsgAppend ");
        stage.run_for(200 * MS);
        assert!(stage.held(held) > 0, "the scenario no longer holds an append");
        stage.cut(Cut::between(&[leader], &[ETCD]));
        stage.apply(Fault::Heal(held));
        stage.run_for(5 * SECOND);
        assert!(stage.cluster.map().cells[&cell].roll.nodes.contains(&struck), "it is struck off again");
    });
}

fn restart(stage: &mut Stage, node: NodeId) {
    [Fault::Crash(node), Fault::Start(node)].into_iter().for_each(|fault| stage.apply(fault));
}

/// The bits above the lowest 24 of a term are its era. One replica misses it all.
#[test]
fn a_cell_whose_term_runs_over_into_an_era_says_so_and_loses_nothing_by_recover() {
    survives(3, |stage, seats @ [first, second, late]| {
        seats.into_iter().for_each(|node| stage.apply(Fault::Crash(node)));
        seats.into_iter().for_each(|node| stage.cluster.set_term(node, A, (1 << 24) - 1));
        [first, second].into_iter().for_each(|node| stage.apply(Fault::Start(node)));
        stage.run_for(2 * SECOND);
        let trouble = stage.cluster.leader(A).and_then(|(_, it)| it.trouble).unwrap_or_default();
        assert!(trouble.contains("runs nothing until `recover` has finished"), "{trouble}");
        assert!(stage.recovers_in_place(vec![late]));
        stage.apply(Fault::Start(late));
    });
}
