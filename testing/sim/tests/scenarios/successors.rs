//! Who takes over a cell, and what it has in memory when it does.

use unzoned_cell::{Config, NodeId};
use unzoned_sim::{Fault, Hang, SECOND, World};

use crate::stage::{A, Stage, play_with};

/// Checkpoints come often, so the objects are in the store and not in the overlay.
fn play(scenario: impl Fn(&mut Stage, usize, &[String])) {
    play_with(Config { checkpoint_bytes: 2000, ..Config::default() }, 3, 3, |stage| {
        let player = stage.player_in(A);
        let elsewhere = stage.others(stage.leader(A))[0];
        stage.move_player(player, elsewhere);
        let lists = Vec::from_iter((0..100).map(|n| stage.list_in(A, &format!("list{n}"))));
        lists.iter().for_each(|list| stage.commit(player, &[], &[list]));
        stage.run_for(6 * SECOND);
        scenario(stage, player, &lists);
    });
}

/// Writes half of the lists, and only reads the rest. Returns how many objects had to come from disk.
fn use_all(stage: &mut Stage, player: usize, lists: &[String]) -> u64 {
    let before = stage.coverage().times("objects_loaded");
    lists.chunks(2).for_each(|pair| stage.commit(player, &[&pair[0]], &[&pair[1]]));
    stage.coverage().times("objects_loaded") - before
}

fn leads(world: &World, is_meant: impl Fn(NodeId) -> bool) -> bool {
    world.cluster.leader(A).is_some_and(|(node, _)| is_meant(node))
}

#[test]
fn a_new_leader_reads_nothing_from_disk_that_the_last_one_had_in_use() {
    play(|stage, player, lists| {
        let first = stage.leader(A);
        // These changes come after the followers' lap.
        use_all(stage, player, lists);
        stage.apply(Fault::Crash(first));
        stage.until("a new leader", |world| leads(world, |node| node != first));
        assert_eq!(use_all(stage, player, lists), 0, "after a failover");
        stage.apply(Fault::Start(first));
        stage.until("the lead to go back", |world| leads(world, |node| node == first));
        assert_eq!(use_all(stage, player, lists), 0, "after a handover");
    });
}

#[test]
fn a_node_that_returns_gets_no_lead_until_it_has_read_what_is_in_use() {
    play(|stage, player, lists| {
        let first = stage.leader(A);
        stage.apply(Fault::Crash(first));
        use_all(stage, player, lists);
        stage.apply(Fault::DiskHang(first, Hang::Reads, 21 * SECOND));
        stage.apply(Fault::Start(first));
        stage.run_for(20 * SECOND);
        assert_ne!(stage.leader(A), first);
        stage.until("the lead to go back", |world| leads(world, |node| node == first));
    });
}
