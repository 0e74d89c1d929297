//! A seat moves while one replica hears nothing of it, and then the only other old replica forgets.

use std::time::Duration;

use unzoned_cell::{CellId, NodeId};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup};

use crate::stage::{A, B, Stage, play_on};

const LEADER: NodeId = NodeId(1);
const IGNORANT: NodeId = NodeId(2);
const OLD: NodeId = NodeId(3);
const NEW: NodeId = NodeId(4);

fn with_a_newcomer(seed: u64) -> Setup {
    let mut setup = Setup { nodes: 4, ..Setup::quiet(seed, 3, 3) };
    setup.policy.reshape_after = Duration::from_millis(100);
    setup
}

fn move_the_seat(stage: &mut Stage, cell: CellId) {
    stage.apply(Fault::Start(NEW));
    stage.run_for(SECOND);
    [Fault::Resize(NEW, 1), Fault::Drain(OLD, true)].into_iter().for_each(|fault| stage.apply(fault));
    stage.until("the move", |world| {
        world.cluster.leader(cell).is_some_and(|(_, it)| !it.voters.contains(&OLD))
    });
    // Ample for the old replica to be erased, if it is going to be.
    stage.run_for(3 * SECOND);
}

/// The three old seats are all there for a muster, and none has the commit or knows who does.
fn forget_a_move(meanwhile: impl Fn(&mut Stage)) {
    play_on(with_a_newcomer, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        stage.run_for(SECOND);
        [LEADER, OLD].into_iter().for_each(|node| stage.apply(Fault::BackUp(node)));
        let cut = stage.isolate(IGNORANT);
        move_the_seat(stage, A);
        stage.commit(player, &[], &[x]);
        meanwhile(stage);
        for fault in [Fault::PowerCut(NEW), Fault::Damage(LEADER, Damage::OldCopy), Fault::Start(LEADER)] {
            stage.apply(fault);
        }
        stage.apply(Fault::Heal(cut));
        let reader = stage.add_player(Some(LEADER));
        stage.send(reader, &[x], &[], None);
        stage.run_for(15 * SECOND);
    });
}

#[test]
fn the_old_seats_do_not_found_a_cell_again_without_the_node_that_has_replaced_one_of_them() {
    forget_a_move(|_| {});
}

#[test]
fn a_seat_is_not_moved_back_while_a_replica_does_not_know_that_it_moved() {
    forget_a_move(wish_the_seat_back);
}

#[test]
fn a_node_that_was_drained_and_added_again_does_not_help_the_old_seats_to_found_a_cell() {
    forget_a_move(|stage| {
        // Nobody tells the planner that the old node is still needed, so it is let go, disk and all.
        let cut = stage.cut(Cut::between(&[IGNORANT], &[ETCD]));
        stage.until("the drain", |world| world.cluster.map().member(OLD).is_some_and(|it| !it.draining));
        stage.apply(Fault::Heal(cut));
        stage.apply(Fault::Resize(OLD, 1));
        stage.run_for(150 * MS);
        wish_the_seat_back(stage);
    });
}

#[test]
fn a_node_that_lost_its_disk_when_it_had_no_seat_does_not_help_the_old_seats_to_found_a_cell() {
    forget_a_move(|stage| {
        [Fault::Damage(OLD, Damage::Empty), Fault::Start(OLD)].into_iter().for_each(|it| stage.apply(it));
        stage.run_for(SECOND);
        wish_the_seat_back(stage);
    });
}

#[test]
fn a_node_that_got_an_old_disk_when_it_had_no_seat_does_not_help_the_old_seats_to_found_a_cell() {
    forget_a_move(|stage| {
        [Fault::Damage(OLD, Damage::OldCopy), Fault::Start(OLD)].into_iter().for_each(|it| stage.apply(it));
        stage.run_for(SECOND);
    });
}

/// The old node hears of it, but cannot catch up.
fn wish_the_seat_back(stage: &mut Stage) {
    let cut = stage.isolate(OLD);
    [Fault::Drain(OLD, false), Fault::Drain(NEW, true)].into_iter().for_each(|fault| stage.apply(fault));
    stage.run_for(3 * SECOND);
    stage.apply(Fault::Heal(cut));
}

#[test]
fn late_hellos_from_the_new_node_do_not_stand_in_for_it() {
    play_on(with_a_newcomer, |stage| {
        // The lowest node calls the muster, so that is the one to keep ignorant.
        let (ignorant, leader) = (LEADER, stage.leader(B));
        let (player, x) = (stage.player_in(B), &stage.list_in(B, "x"));
        stage.commit(player, &[], &[x]);
        stage.run_for(SECOND);
        stage.apply(Fault::BackUp(leader));
        let hellos =
            stage.cut(Cut { holds: true, only: Some("Hello".into()), ..Cut::one_way(&[NEW], &[ignorant]) });
        let cut = stage.isolate(ignorant);
        move_the_seat(stage, B);
        stage.commit(player, &[], &[x]);
        stage.until("the drain", |world| world.cluster.map().member(OLD).is_some_and(|it| !it.draining));

        stage.cut(Cut::between(&[NEW], &[leader, OLD]));
        stage.cut(Cut::one_way(&[ignorant], &[NEW]));
        stage.apply(Fault::Pause(NEW));
        for fault in [Fault::Damage(leader, Damage::OldCopy), Fault::Start(leader), Fault::Heal(cut)] {
            stage.apply(fault);
        }
        stage.run_for(3 * SECOND);
        assert!(stage.held(hellos) > 0);
        stage.apply(Fault::Heal(hellos));
        let reader = stage.add_player(Some(leader));
        stage.send(reader, &[x], &[], None);
        stage.run_for(15 * SECOND);
        assert!(
            stage.cluster.statuses().all(|(node, it)| it.cell != B || node == NEW || it.leader.is_none())
        );
    });
}
