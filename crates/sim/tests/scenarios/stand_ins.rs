//! A leader is down, and another node is back from a reboot that took it off the roll. One disk has forgotten a commit.
//!
//! See journal/bugs/death-and-reboot.md.

use unzoned_cell::{NodeId, Role};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup};

use crate::one_death::{all, must_go_on, read, status};
use crate::restarts::{await_strike, seats};
use crate::rollbacks::must_wait;
use crate::stage::{A, Stage, play};

/// Returns the leader, its follower, and a node that is down and off the roll.
fn strike_one_off(stage: &mut Stage, how: fn(NodeId) -> Fault) -> [NodeId; 3] {
    let nodes @ [.., away] = seats(stage, A);
    all(stage, [Fault::BackUp(away), how(away)]);
    await_strike(stage, away);
    stage.run_for(SECOND);
    nodes
}

/// Only the node that is `down` has the last commit, which is to `x`.
fn must_wait_for(stage: &mut Stage, down: NodeId, x: &str) {
    must_wait(stage, "the cell goes on without the only disk that has its last commit");
    stage.apply(Fault::Start(down));
    stage.cluster.offer_maps();
    must_go_on(stage, A, down);
    let reader = stage.add_player(Some(down));
    stage.commit(reader, &[x], &[]);
}

#[test]
fn an_old_disk_does_not_stand_in_on_the_word_of_an_etcd_that_is_restored_in_silence() {
    play(3, 3, |stage| {
        let ([leader, behind, away], x) = (strike_one_off(stage, Fault::Crash), &stage.list_in(A, "x"));
        let saved = stage.cluster.map().clone();
        all(stage, [Fault::Crash(behind), Fault::Start(away)]);
        stage.run_for(20 * SECOND);
        let player = stage.add_player(Some(leader));
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::Crash(leader), Fault::Damage(away, Damage::OldCopy)]);
        stage.cluster.restore_etcd(saved);
        all(stage, [Fault::Start(behind), Fault::Start(away)]);
        must_wait_for(stage, leader, x);
    });
}

#[test]
fn no_node_stands_in_beside_a_folder_that_has_gone_back_with_its_note() {
    play(3, 3, |stage| {
        let ([leader, second, away], x) = (strike_one_off(stage, Fault::PowerCut), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        let copy = stage.cluster.copy_machine(second);
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Crash(leader));
        stage.cluster.go_back_to(second, copy);
        all(stage, [Fault::Start(second), Fault::Start(away)]);
        must_wait_for(stage, leader, x);
    });
}

/// The second node's process is resumed from a snapshot that is one commit old. It takes its contact with etcd for unbroken.
fn resume_beside_a_stand_in(then: impl Fn(&mut Stage, [NodeId; 3])) {
    for seed in 0..4 {
        let [(mut stage, nodes @ [leader, second, _], player), (mut twin, ..)] = [(); 2].map(|()| {
            let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
            let (nodes, player) = (strike_one_off(&mut stage, Fault::PowerCut), stage.player_in(A));
            stage.run_for(SECOND);
            (stage, nodes, player)
        });
        twin.apply(Fault::Pause(second));
        twin.run_for(60 * MS);

        stage.cluster.set_unaware_of_losing_etcd(second, true);
        let x = &stage.list_in(A, "x");
        stage.commit(player, &[], &[x]);
        all(&mut stage, [Fault::Crash(leader), Fault::Pause(second)]);
        stage.run_for(60 * MS);
        stage.cluster.swap_paused(second, &mut twin.cluster);
        stage.apply(Fault::Resume(second));
        then(&mut stage, nodes);
        must_wait_for(&mut stage, leader, x);
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
}

/// See journal/bugs/memory-goes-back.md. It has not used its connection to etcd since the snapshot, so that still works.
#[test]
#[should_panic(expected = "the cell goes on without the only disk that has its last commit")]
fn no_node_stands_in_beside_a_resumed_process_that_has_never_lost_etcd() {
    resume_beside_a_stand_in(|stage, [.., away]| stage.apply(Fault::Start(away)));
}

#[test]
fn no_node_stands_in_beside_a_resumed_process_that_loses_etcd_at_any_moment_before_the_grant() {
    let lose_etcd = |stage: &mut Stage, node| {
        let cut = stage.cut(Cut::between(&[node], &[ETCD]));
        stage.cluster.set_unaware_of_losing_etcd(node, false);
        stage.run_for(500 * MS);
        stage.apply(Fault::Heal(cut));
    };
    resume_beside_a_stand_in(|stage, [_, second, away]| {
        lose_etcd(stage, second);
        stage.apply(Fault::Start(away));
    });
    resume_beside_a_stand_in(|stage, [_, second, away]| {
        let reports =
            Cut { holds: true, only: Some("Report { nonce".into()), ..Cut::one_way(&[away], &[second]) };
        let reports = stage.cut(reports);
        stage.apply(Fault::Start(away));
        stage.until("a muster", |world| {
            status(world, second, A).is_some_and(|it| it.role == Role::Recovering)
        });
        lose_etcd(stage, second);
        stage.apply(Fault::Heal(reports));
    });
}

/// The fifth node vouches for etcd, but has missed the commit.
#[test]
fn of_five_replicas_each_voter_that_a_muster_relies_on_must_have_run_all_along() {
    play(5, 5, |stage| {
        let ([leader, second, third, away, behind], x) =
            (stage.cluster.layout().replicas(A).try_into().unwrap(), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.apply(Fault::PowerCut(away));
        await_strike(stage, away);
        stage.run_for(SECOND);
        let (copy, cut) = (stage.cluster.copy_machine(third), stage.isolate(behind));
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::Crash(leader), Fault::Crash(second)]);
        stage.cluster.go_back_to(third, copy);
        all(stage, [Fault::Start(third), Fault::Start(away), Fault::Heal(cut)]);
        must_wait(stage, "the cell goes on without the only disks that have its last commit");
        all(stage, [Fault::Start(leader), Fault::Start(second)]);
    });
}

#[test]
fn a_leader_that_was_left_out_while_it_was_only_paused_or_cut_off_comes_back_and_does_no_harm() {
    for (is_paused, has_etcd_again) in [(true, true), (true, false), (false, true), (false, false)] {
        play(3, 3, |stage| {
            let ([leader, second, away], x) =
                (strike_one_off(stage, Fault::PowerCut), &stage.list_in(A, "x"));
            let players = [stage.player_in(A), stage.add_player(Some(second))];
            stage.commit(players[0], &[], &[x]);
            let cuts = [stage.isolate(leader), stage.cut(Cut::between(&[leader], &[ETCD]))];
            stage.send(players[0], &[x], &[x], None);
            stage.run_for(5 * MS);
            all(stage, is_paused.then_some(Fault::Pause(leader)));
            stage.apply(Fault::Start(away));
            stage.until("a stand-in", |world| {
                world
                    .cluster
                    .statuses()
                    .any(|(node, it)| node != leader && it.cell == A && it.role == Role::Leader)
            });
            stage.send(players[1], &[x], &[x], None);
            all(stage, [Fault::Resume(leader), Fault::Heal(cuts[0])]);
            all(stage, has_etcd_again.then_some(Fault::Heal(cuts[1])));
            stage.send(players[0], &[x], &[x], None);
            must_go_on(stage, A, leader);
        });
    }
}

#[test]
fn a_node_can_stand_in_once_a_recovered_cell_has_grown_again() {
    play(3, 3, |stage| {
        let ([first, lost @ ..], x) = (seats(stage, A), &stage.list_in(A, "x"));
        all(stage, lost.map(|it| Fault::Damage(it, Damage::Empty)));
        assert!(stage.recovers_in_place(lost.into()));
        all(stage, lost.map(Fault::Start));
        must_go_on(stage, A, first);
        all(stage, [Fault::BackUp(lost[0]), Fault::Crash(lost[0])]);
        await_strike(stage, lost[0]);
        let player = stage.add_player(Some(first));
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::PowerCut(first), Fault::Damage(lost[0], Damage::OldCopy), Fault::Start(lost[0])]);
        must_go_on(stage, A, lost[1]);
    });
}

/// Until then one replica commits alone, and etcd trusts the disks that `recover` has given up.
#[test]
fn no_node_stands_in_for_the_survivor_of_a_recovery_before_it_has_the_data() {
    for delay_ms in [0, 200, 400, 700, 1500] {
        play(3, 3, |stage| {
            let ([first, lost @ ..], x) = (seats(stage, A), &stage.list_in(A, "x"));
            all(stage, lost.map(Fault::Crash));
            assert!(stage.recovers_in_place(lost.into()));
            let player = stage.add_player(Some(first));
            stage.commit(player, &[], &[x]);
            all(stage, lost.map(Fault::Start));
            stage.run_for(delay_ms * MS);
            stage.send(player, &[], &[x], None);
            stage.run_for(20 * MS);
            stage.apply(Fault::Crash(first));
            stage.run_for(10 * SECOND);
            read(stage, lost[0], x);
            stage.apply(Fault::Start(first));
        });
    }
}
