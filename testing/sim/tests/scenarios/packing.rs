//! The load is packed into as few cells as it needs. A task is said to cost 2 ms here, so a cell is full at 420 a second.

use std::time::Duration;

use unzoned_cell::CellId;
use unzoned_sim::{Fault, MS, SECOND, Setup};

use crate::stage::{A, Stage, play_on};

fn play_packed(nodes: usize, scenario: impl Fn(&mut Stage)) {
    let setup = |seed| {
        let mut setup = Setup { packs: true, ..Setup::quiet(seed, nodes, 3) };
        setup.cell.task_overhead = Duration::from_millis(2);
        setup
    };
    play_on(setup, scenario)
}

/// Players who are connected all over the cluster, each with the list that it writes. So many share one.
fn crowd(stage: &mut Stage, players: usize, sharing: usize) -> Vec<(usize, String)> {
    let nodes = stage.cluster.node_ids();
    let add = |n: usize| (stage.add_player(Some(nodes[n % nodes.len()])), format!("room-{}", n / sharing));
    (0..players).map(add).collect()
}

/// The players take turns, with so many tasks a second in all.
fn play_for(stage: &mut Stage, crowd: &[(usize, String)], seconds: u64, tasks_per_s: u64) {
    for (player, list) in crowd.iter().cycle().take((seconds * tasks_per_s) as usize) {
        stage.toggle(*player, list);
        stage.run_for(SECOND / tasks_per_s);
    }
}

/// The tasks a second of the cells that run any, busiest first.
fn loads(stage: &Stage) -> Vec<u64> {
    let led =
        stage.cluster.layout().cell_ids().filter_map(|cell| stage.cluster.leader(cell)).collect::<Vec<_>>();
    let mut loads = Vec::from_iter(led.iter().map(|(_, status)| status.tasks_per_s).filter(|&it| it > 2));
    loads.sort_by(|a, b| b.cmp(a));
    loads
}

#[test]
fn a_light_load_ends_up_in_one_cell_and_needs_no_more_loans() {
    play_packed(6, |stage| {
        let crowd = crowd(stage, 24, 4);
        play_for(stage, &crowd, 6, 200);
        let loans = stage.coverage().times("loans_granted");
        play_for(stage, &crowd, 2, 200);
        assert_eq!((loads(stage).len(), stage.coverage().times("loans_granted")), (1, loans));
    });
}

#[test]
fn a_growing_load_is_split_between_rooms_and_gathers_again_when_it_shrinks() {
    play_packed(6, |stage| {
        let crowd = crowd(stage, 48, 4);
        play_for(stage, &crowd, 5, 100);
        play_for(stage, &crowd, 6, 800);
        let waited = stage.coverage().times("tasks_waited");
        play_for(stage, &crowd, 1, 800);
        let spread = loads(stage);
        assert!(spread.len() >= 3 && spread[0] < 420, "{spread:?}");
        assert!(stage.coverage().times("tasks_waited") - waited < 40, "a room was torn apart");
        play_for(stage, &crowd, 12, 100);
        assert_eq!(loads(stage).len(), 1);
    });
}

/// See `journal/bugs/split-takes-every-cell.md`.
#[test]
fn a_load_that_needs_three_cells_is_not_spread_over_all_six() {
    play_packed(6, |stage| {
        let crowd = crowd(stage, 48, 4);
        play_for(stage, &crowd, 5, 100);
        play_for(stage, &crowd, 7, 800);
        let works = |&cell: &CellId| stage.cluster.leader(cell).is_some_and(|(_, status)| !status.rests);
        let working = stage.cluster.layout().cell_ids().filter(works).count();
        assert!(working < 6, "three cells are enough for {:?}", loads(stage));
    });
}

#[test]
fn a_full_cell_is_not_split_if_all_its_tasks_need_one_object() {
    play_packed(4, |stage| {
        let crowd = crowd(stage, 24, 24);
        play_for(stage, &crowd, 5, 100);
        play_for(stage, &crowd, 4, 600);
        assert_eq!((loads(stage).len(), stage.coverage().times("spreads")), (1, 0));
    });
}

#[test]
fn timers_spread_when_they_fill_a_cell() {
    play_packed(4, |stage| {
        let player = stage.player_in(A);
        for creature in 0..1600 {
            stage.repeat(player, &format!("creature-{creature}"), 2000);
            stage.run_for(1250);
        }
        stage.run_for(7 * SECOND);
        let spread = loads(stage);
        assert!(spread.len() >= 3 && spread[0] < 500, "{spread:?}");
    });
}

#[test]
fn a_new_leader_of_the_first_cell_learns_how_far_the_load_has_spread() {
    play_packed(6, |stage| {
        let crowd = crowd(stage, 48, 4);
        play_for(stage, &crowd, 6, 800);
        let (gatherings, leader) = (stage.coverage().times("gatherings"), stage.leader(A));
        [Fault::Crash(leader), Fault::Start(leader)].into_iter().for_each(|fault| stage.apply(fault));
        for _ in 0..6 {
            play_for(stage, &crowd, 1, 800);
            assert!(loads(stage).len() >= 2, "{:?}", loads(stage));
        }
        assert!(stage.coverage().times("gatherings") <= gatherings + 1 && loads(stage)[0] < 420);
    });
}

#[test]
fn the_next_cell_takes_the_load_while_the_first_has_no_majority() {
    play_packed(9, |stage| {
        let layout = stage.cluster.layout();
        let lost = layout.replicas(A)[..2].to_vec();
        let is_sound = |cell: &CellId| layout.replicas(*cell).iter().all(|node| !lost.contains(node));
        let sound = Vec::from_iter(layout.cell_ids().filter(is_sound));
        let crowd =
            Vec::from_iter(sound.iter().map(|&cell| (stage.player_in(cell), stage.list_in(cell, "own"))));
        lost.iter().for_each(|&node| stage.apply(Fault::Pause(node)));
        stage.run_for(3 * SECOND);
        for _ in 0..50 {
            crowd.iter().for_each(|(player, list)| stage.commit(*player, &[], &[list]));
            stage.run_for(100 * MS);
        }
    });
}
