//! Nodes go back to folders and machines that they had left, whose old notes still vouch for them.

use unzoned_cell::NodeId;
use unzoned_sim::{Cut, Damage, ETCD, Fault, MachineCopy, SECOND};

use crate::one_death::{all, must_go_on, reboot};
use crate::restarts::{await_strike, seats};
use crate::rollbacks::must_wait;
use crate::stage::{A, Stage, play};

/// It moves the second node, and leaves the first and the second to commit without the third. Returns what it has left.
type Move = fn(&mut Stage, [NodeId; 3]) -> MachineCopy;

fn leave(stage: &mut Stage, node: NodeId) -> MachineCopy {
    stage.apply(Fault::Crash(node));
    let left = stage.cluster.copy_machine(node);
    reboot(stage, node);
    left
}

fn one_node_returns(move_it: Move) {
    for is_wiped in [false, true] {
        play(3, 3, |stage| {
            let (nodes @ [first, moved, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
            stage.run_for(SECOND);
            let old_machine = move_it(stage, nodes);
            stage.run_for(10 * SECOND);
            let player = stage.add_player(Some(first));
            stage.commit(player, &[], &[x]);

            all(stage, [first, third].map(Fault::Crash));
            stage.cluster.go_back_to(moved, old_machine);
            stage.heal_all();
            all(stage, [Fault::EtcdDown(!is_wiped), Fault::Start(moved), Fault::Start(third)]);
            if is_wiped {
                stage.cluster.wipe_etcd();
            }
            must_wait(stage, "an old folder has elected a leader");
            all(stage, [Fault::EtcdDown(false), Fault::Start(first)]);
            stage.cluster.offer_maps();
            stage.recover_if_asked();
            must_go_on(stage, A, first);
        });
    }
}

#[test]
fn one_that_was_moved_by_a_muster_loses_nothing_without_etcd() {
    one_node_returns(|stage, [_, moved, third]| {
        stage.apply(Fault::Crash(third));
        await_strike(stage, third);
        leave(stage, moved)
    });
}

#[test]
fn nor_does_one_that_was_moved_as_a_stand_in() {
    one_node_returns(|stage, [_, moved, third]| {
        stage.apply(Fault::Crash(moved));
        await_strike(stage, moved);
        let left = stage.cluster.copy_machine(moved);
        stage.isolate(third);
        all(stage, [Fault::Damage(moved, Damage::Empty), Fault::Start(moved)]);
        stage.run_for(SECOND);
        stage.cut(Cut::between(&[third], &[ETCD]));
        left
    });
}

#[test]
fn nor_one_that_was_moved_by_an_ordinary_change() {
    one_node_returns(|stage, [_, moved, third]| {
        let left = leave(stage, moved);
        stage.run_for(5 * SECOND);
        stage.apply(Fault::Crash(third));
        left
    });
}

/// See journal/bugs/return-to-left-folders.md.
#[test]
#[should_panic(expected = "the old state is served")]
fn known_bug_two_nodes_that_return_together_to_folders_that_they_had_left_serve_no_old_state() {
    play(3, 3, |stage| {
        let ([first, second, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let old_machines = [second, third].map(|node| (node, leave(stage, node)));
        must_go_on(stage, A, first);
        let player = stage.add_player(Some(first));
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::Crash(first), Fault::EtcdDown(true)]);
        stage.cluster.expect_two_leaders_in_a_term();
        old_machines.into_iter().for_each(|(node, machine)| stage.cluster.go_back_to(node, machine));
        all(stage, [second, third].map(Fault::Start));
        must_wait(stage, "the old state is served");
    });
}

/// If a note alone gave no vote, this would need an operator.
#[test]
fn a_restarted_process_counts_beside_a_dead_planner_though_the_roll_is_doubted() {
    play(3, 3, |stage| {
        let dead = stage.cluster.planner().expect("one is elected");
        let [slow, quick] = stage.others(dead).try_into().unwrap();
        all(stage, [Fault::PowerCut(dead), Fault::Crash(slow), Fault::EtcdElection]);
        stage.run_for(8 * SECOND);
        assert!(stage.cluster.map().cells[&A].doubted);
        stage.apply(Fault::Start(slow));
        must_go_on(stage, A, quick);
    });
}
