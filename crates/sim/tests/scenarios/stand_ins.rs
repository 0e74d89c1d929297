//! A leader is down, and another node is back from a reboot that took it off the roll. One disk has forgotten a commit.
//!
//! A muster that did without the leader lost that commit. See journal/bugs/death-and-reboot.md.

use unzoned_cell::NodeId;
use unzoned_sim::{Damage, Fault, MS, SECOND, Setup};

use crate::one_death::{all, must_go_on};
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

/// It is all over between two renewals of its lease, so to etcd and to itself the second node has run all along.
#[test]
fn no_node_stands_in_beside_a_process_that_is_resumed_from_a_snapshot() {
    for seed in 0..4 {
        let [(mut stage, [leader, second, away], player), (mut twin, ..)] = [(); 2].map(|()| {
            let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
            let (nodes, player) = (strike_one_off(&mut stage, Fault::PowerCut), stage.player_in(A));
            stage.run_for(SECOND);
            (stage, nodes, player)
        });
        twin.apply(Fault::Pause(second));
        twin.run_for(60 * MS);

        let x = &stage.list_in(A, "x");
        stage.commit(player, &[], &[x]);
        all(&mut stage, [Fault::Crash(leader), Fault::Pause(second)]);
        stage.run_for(60 * MS);
        stage.cluster.swap_paused(second, &mut twin.cluster);
        all(&mut stage, [Fault::Resume(second), Fault::Start(away)]);
        must_wait_for(&mut stage, leader, x);
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
}
