//! Backups that take long, while the world goes on and the nodes that copy it fail.

use unzoned_cell::{Config, NodeId, Stage::Open};
use unzoned_sim::{Fault, Latency, MS, SECOND};

use crate::stage::{A, D, Stage, play_with};

const LISTS: usize = 40;
/// For each list, so that a backup takes many seconds.
const SLOW_BYTES_PER_S: u64 = 5;

/// A replica keeps only its last few entries.
fn short_logs() -> Config {
    Config { checkpoint_bytes: 2000, retained_log_bytes: 500, ..Config::default() }
}

/// Begins a backup in the middle of which each list gets its second entry, and then `meanwhile` happens. Returns
/// how many entries each list has in the backup.
fn entries_after(stage: &mut Stage, lists: Vec<String>, meanwhile: impl FnOnce(&mut Stage)) -> Vec<usize> {
    let player = stage.player_in(A);
    lists.iter().for_each(|list| stage.commit(player, &[], &[list]));
    stage.begin_backup(SLOW_BYTES_PER_S * lists.len() as u64);
    stage.run_for(SECOND);
    lists.iter().for_each(|list| stage.commit(player, &[], &[list]));
    assert!(stage.is_backing_up(), "the backup was over too soon");
    meanwhile(stage);
    let cut = stage.finish_backup();
    lists.iter().map(|list| cut.lists[list.as_str()].len()).collect()
}

fn lists_in(stage: &Stage, cell: unzoned_cell::CellId) -> Vec<String> {
    (0..LISTS).map(|number| stage.list_in(cell, &format!("x{number}-"))).collect()
}

#[test]
fn a_slow_backup_keeps_its_moment_though_every_replica_has_long_dropped_that_log() {
    play_with(short_logs(), 3, 3, |stage| {
        let lists = lists_in(stage, A);
        let busy = |stage: &mut Stage| {
            let (player, list, before) =
                (stage.player_in(A), stage.list_in(A, "busy"), stage.coverage().times("checkpoints"));
            (0..300).for_each(|_| stage.commit(player, &[], &[&list]));
            assert!(stage.is_backing_up() && stage.coverage().times("checkpoints") > before + 30);
        };
        assert_eq!(entries_after(stage, lists, busy), [1; LISTS]);
    });
}

#[test]
fn a_backup_keeps_its_moment_while_any_one_of_a_cells_nodes_stays_up() {
    for survivor in [1, 2, 3].map(NodeId) {
        for [loss, back] in [[Fault::Crash, Fault::Start], [Fault::Pause, Fault::Resume]] {
            play_with(short_logs(), 3, 3, |stage| {
                let (lists, others) = (lists_in(stage, A), stage.others(survivor));
                let lose = |stage: &mut Stage| others.iter().for_each(|&node| stage.apply(loss(node)));
                assert_eq!(entries_after(stage, lists, lose), [1; LISTS]);
                others.iter().for_each(|&node| stage.apply(back(node)));
            });
        }
    }
}

#[test]
fn a_backup_takes_a_later_moment_once_all_of_a_cells_nodes_have_restarted() {
    play_with(short_logs(), 3, 3, |stage| {
        let lists = lists_in(stage, A);
        let restart = |stage: &mut Stage| {
            for fault in [Fault::Crash, Fault::Start] {
                (1..=3).for_each(|node| stage.apply(fault(NodeId(node))));
                stage.run_for(10 * MS);
            }
        };
        assert_eq!(entries_after(stage, lists, restart), [2; LISTS]);
    });
}

#[test]
fn a_backup_keeps_its_moment_though_a_cell_is_retired_before_it_has_been_copied() {
    play_with(short_logs(), 3, 3, |stage| {
        stage.apply(Fault::Resize(NodeId(3), 2));
        stage.until("a new cell", |world| world.cluster.layout().stage(D) == Some(Open));
        stage.settle();
        let lists = (0..10 * LISTS).map(|number| stage.list_in(D, &format!("x{number}-"))).collect();
        let retire = |stage: &mut Stage| {
            stage.apply(Fault::Resize(NodeId(3), 1));
            stage.until("the cell to go", |world| world.cluster.layout().is_gone(D));
            assert!(stage.is_backing_up(), "the backup was over too soon");
        };
        assert_eq!(entries_after(stage, lists, retire), [1; 10 * LISTS]);
    });
}

#[test]
fn a_backup_keeps_its_moment_though_a_replica_that_holds_it_is_filled_from_the_leaders_store_meanwhile() {
    let slow = Config {
        snapshot_chunk_bytes: 200,
        snapshot_bytes_per_s: 2000,
        snapshots_keep_pace: false,
        ..short_logs()
    };
    for follower in 0..2 {
        play_with(slow.clone(), 3, 3, |stage| {
            let (lists, player) = (lists_in(stage, A), stage.player_in(A));
            let behind = stage.others(stage.leader(A))[follower];
            stage.apply(Fault::Pause(behind));
            stage.run_for(2 * SECOND);
            lists.iter().for_each(|list| stage.commit(player, &[], &[list]));
            let installed = stage.coverage().times("snapshots_installed");
            stage.apply(Fault::DiskLatency(behind, Latency(30 * MS)));
            stage.apply(Fault::Resume(behind));
            stage.run_for(300 * MS);
            stage.begin_backup(u64::MAX);
            stage.run_for(300 * MS);
            stage.commit(player, &[], &Vec::from_iter(lists.iter().map(String::as_str)));
            let cut = stage.finish_backup();
            assert_eq!(Vec::from_iter(lists.iter().map(|list| cut.lists[list.as_str()].len())), [1; LISTS]);
            stage.until("a snapshot", |world| world.coverage().times("snapshots_installed") > installed);
        });
    }
}
