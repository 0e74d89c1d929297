//! Who takes over a cell, and what it has in memory when it does.

use unzoned_cell::{Config, NodeId, Role};
use unzoned_sim::{Fault, Hang, MS, SECOND, Setup, World};

use crate::stage::{A, Stage, play_on, play_with};

/// Checkpoints come often, so the objects are in the store and not in the overlay.
fn play(scenario: impl Fn(&mut Stage, usize, &[String])) {
    play_with(Config { checkpoint_bytes: 2000, ..Config::default() }, 3, 3, |stage| {
        let player = stage.player_in(A);
        let elsewhere = stage.others(stage.leader(A))[0];
        stage.move_player(player, elsewhere);
        let lists = Vec::from_iter((0..100).map(|n| stage.list_in(A, &format!("list{n}"))));
        keep_using(stage, player, &lists);
        scenario(stage, player, &lists);
    });
}

/// Twice, and for long enough that the followers do a lap after that.
fn keep_using(stage: &mut Stage, player: usize, lists: &[String]) {
    for _ in 0..2 {
        lists.iter().for_each(|list| stage.commit(player, &[], &[list]));
        stage.run_for(6 * SECOND);
    }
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
        keep_using(stage, player, lists);
        stage.apply(Fault::Start(first));
        stage.until("the lead to go back", |world| leads(world, |node| node == first));
        assert_eq!(use_all(stage, player, lists), 0, "after a handover");
    });
}

#[test]
fn followers_do_not_keep_what_was_used_only_once() {
    play(|stage, player, lists| {
        let once = Vec::from_iter((0..20).map(|n| stage.list_in(A, &format!("once{n}"))));
        use_all(stage, player, &once);
        keep_using(stage, player, lists);
        stage.apply(Fault::Crash(stage.leader(A)));
        assert_eq!(use_all(stage, player, &once), 20);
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

/// For 20 to 80 ms, three times a second.
fn stall(stage: &mut Stage, nodes: &[NodeId], seconds: u64) {
    for lasts in (0..3 * seconds).map(|n| (20 + n % 3 * 30) * MS) {
        nodes.iter().for_each(|&node| stage.apply(Fault::Pause(node)));
        stage.run_for(lasts);
        nodes.iter().for_each(|&node| stage.apply(Fault::Resume(node)));
        stage.run_for(SECOND / 3 - lasts);
    }
}

fn leads_by_node(world: &World) -> Vec<usize> {
    let led_by =
        |node| world.cluster.statuses().filter(|(at, it)| *at == node && it.role == Role::Leader).count();
    world.cluster.node_ids().into_iter().map(led_by).collect()
}

fn with_four_cells_each(scenario: impl Fn(&mut Stage)) {
    let setup = |seed| Setup { shares: vec![4; 3], ..Setup::quiet(seed, 3, 3) };
    play_on(setup, |stage| {
        stage.until("the leads to be in place", |world| leads_by_node(world) == [4, 4, 4]);
        stage.run_for(10 * SECOND);
        scenario(stage)
    });
}

#[test]
fn a_machine_that_keeps_stalling_shares_out_its_leads_within_five_seconds_and_gets_them_back_once_it_is_steady()
 {
    with_four_cells_each(|stage| {
        for _ in 0..12 {
            stall(stage, &[NodeId(1)], 5);
            assert_eq!(leads_by_node(stage), [0, 6, 6]);
        }
        stage.until("the leads to go back", |world| leads_by_node(world) == [4, 4, 4]);
    });
}

#[test]
fn no_lead_moves_while_all_machines_stall_alike() {
    with_four_cells_each(|stage| {
        let (nodes, leaders) = (stage.cluster.node_ids(), stage.coverage().times("leaders_started"));
        stall(stage, &nodes, 20);
        assert_eq!(stage.coverage().times("leaders_started"), leaders);
    });
}

#[test]
fn a_node_that_has_just_restarted_does_not_pass_for_steadier_than_the_others() {
    with_four_cells_each(|stage| {
        let nodes = stage.cluster.node_ids();
        stall(stage, &nodes, 30);
        crate::forks::restart(stage, nodes[0]);
        for _ in 0..30 {
            stall(stage, &nodes, 1);
            assert!(leads_by_node(stage)[0] <= 4);
        }
    });
}

/// A real node whose disk hangs tells its replicas the same as one that is stopping.
#[test]
fn a_leader_whose_log_hangs_before_its_first_entry_gives_up_the_lead() {
    play(|stage, player, lists| {
        let first = stage.leader(A);
        stage.apply(Fault::Crash(first));
        stage.run_while(1, |world| world.cluster.leader(A).is_none().then(|| "no election".into()));
        let hung = stage.leader(A);
        stage.apply(Fault::DiskHang(hung, Hang::Log, 10 * SECOND));
        stage.apply(Fault::Stop(hung));
        stage.apply(Fault::Start(first));
        stage.run_for(5 * SECOND);
        assert_ne!(stage.leader(A), hung);
        stage.move_player(player, first);
        use_all(stage, player, lists);
    });
}
