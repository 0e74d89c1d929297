//! Nodes that were taken for lost come back, with commits that the survivor lacks.

use unzoned_backup::Verdict;
use unzoned_cell::{Era, NodeId};
use unzoned_sim::{Fault, SECOND, Setup};

use crate::one_death::{N1, N2, N3, all, must_go_on, reboot};
use crate::stage::{A, B, C, Stage};

const LOSSES: [fn(NodeId) -> Fault; 2] = [Fault::Crash, Fault::PowerCut];

/// n2 and n3 are down. n1 runs, and lacks a task that has touched every cell.
fn survivor_is_behind(seed: u64, loss: fn(NodeId) -> Fault) -> Stage {
    let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
    let [x, y, z] = &[A, B, C].map(|cell| stage.list_in(cell, "x"));
    stage.run_for(SECOND);
    stage.apply(Fault::Crash(N1));
    stage.run_for(SECOND);
    let player = stage.add_player(Some(N2));
    stage.commit(player, &[], &[x, y, z]);
    stage.lose_players();
    all(&mut stage, [loss(N2), loss(N3), Fault::Start(N1)]);
    stage
}

/// `recover` has died with n1's cells held.
fn cut_short() -> impl Iterator<Item = Stage> {
    (0..4).flat_map(|seed| LOSSES.map(|loss| (seed, loss))).map(|(seed, loss)| {
        let mut stage = survivor_is_behind(seed, loss);
        stage.leave_held(A, vec![N2, N3]);
        stage.run_for(2 * SECOND);
        if seed % 2 == 1 {
            reboot(&mut stage, N1);
        }
        stage
    })
}

/// `finish` checks that the history has every task that was acknowledged.
fn must_be_whole(mut stage: Stage) {
    [A, B, C].into_iter().for_each(|cell| must_go_on(&mut stage, cell, N1));
    stage.finish();
}

#[test]
fn a_second_recover_refuses_to_give_up_a_node_that_has_returned_and_then_goes_on_from_its_log() {
    for mut stage in cut_short() {
        stage.apply(Fault::Start(N2));
        let refusal = stage.tries_to_recover(vec![N2, N3]).unwrap_err();
        assert!(refusal.contains("is not lost"), "{refusal}");
        assert_eq!(stage.tries_to_recover(vec![N3]), Ok(Verdict::InPlace(vec![A, B, C])));
        stage.apply(Fault::Start(N3));
        must_be_whole(stage);
    }
}

#[test]
fn a_second_recover_gives_up_no_node_that_it_has_not_named() {
    for mut stage in cut_short() {
        let refusal = stage.tries_to_recover(vec![N3]).unwrap_err();
        assert!(refusal.contains("could still recover"), "{refusal}");
    }
}

#[test]
fn a_held_survivor_gives_way_to_a_majority_that_has_returned() {
    for mut stage in cut_short() {
        all(&mut stage, [N2, N3].map(Fault::Start));
        stage.run_for(10 * SECOND);
        // Those that have rebooted elect nobody by themselves.
        let verdict = stage.tries_to_recover(Vec::new());
        assert!(matches!(verdict, Ok(Verdict::InPlace(_))), "{verdict:?}");
        must_be_whole(stage);
    }
}

#[test]
fn a_held_survivor_needs_no_operator_to_give_way_to_a_majority_that_serves() {
    let mut stage = cut_short().next().unwrap();
    all(&mut stage, [N2, N3].map(Fault::Start));
    stage.run_for(10 * SECOND);
    assert!(stage.cluster.statuses().all(|(_, it)| Era::of(it.term) == Era(0)), "a cell has two eras");
    must_be_whole(stage);
}

#[test]
fn a_node_that_returns_while_recover_runs_is_not_given_up() {
    let mut stage = survivor_is_behind(0, Fault::Crash);
    let verdict = stage.tries_to_recover_while(vec![N2, N3], |world| world.cluster.apply(Fault::Start(N2)));
    assert!(verdict.as_ref().is_err_and(|it| it.contains("is not lost")), "{verdict:?}");
}

#[test]
fn a_node_that_was_given_up_preserves_the_commits_that_its_cells_lack() {
    for loss in LOSSES {
        let mut stage = survivor_is_behind(0, loss);
        assert!(stage.recovers_in_place(vec![N2, N3]));
        stage.apply(Fault::Start(N2));
        must_go_on(&mut stage, A, N2);
        assert_eq!(stage.coverage().times("sim_replicas_dismissed"), 3);
        assert_eq!(stage.coverage().times("replicas_preserved"), 3);
    }
}
