//! What must go on working while a fault lasts. Random seeds demand progress only after it.

use std::collections::BTreeSet;

use unzoned_cell::{CellId, Config, NodeId, Status};
use unzoned_check::Answer;
use unzoned_sim::{Cut, Damage, Fault, Latency, MS, Micros, SECOND, Setup};

use crate::stage::{A, B, C, Stage, play, play_on, play_with};

#[test]
fn only_tasks_that_need_a_cell_without_a_majority_fail() {
    play(5, 3, |stage| {
        let layout = stage.cluster.layout();
        let dead = &layout.replicas(A)[..2];
        let survives =
            |&cell: &_| layout.replicas(cell).iter().filter(|node| dead.contains(node)).count() < 2;
        let living: Vec<_> = layout.cell_ids().filter(survives).collect();
        let home = *living.iter().find(|&&cell| !dead.contains(&stage.leader(cell))).unwrap();
        let [needy, carefree] = [(); 2].map(|()| stage.player_in(home));
        let lost = &stage.list_in(A, "lost");
        let lists: Vec<String> = living.iter().map(|&cell| stage.list_in(cell, "x")).collect();
        let lists: Vec<&str> = lists.iter().map(String::as_str).collect();

        dead.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
        let doomed = stage.send(needy, &[], &[lists[0], lost], None);
        stage.commit(carefree, &[], &lists);
        assert!(matches!(stage.await_answer(doomed), Answer::Rejected { code, .. } if code == "unavailable"));
        stage.commit(needy, &[], &lists);

        let node = stage.leader(home);
        let newcomer = stage.add_player(Some(node));
        stage.commit(newcomer, &[], &lists);
    });
}

#[test]
fn a_lost_cell_stops_little_more_than_its_share_and_keeps_nobody_waiting() {
    let blast = unzoned_sim::blast::measure(unzoned_sim::scale::Plan::of(12));
    assert_eq!((blast.cells_lost, blast.cells), (2, 12));
    assert!(blast.committed_within_tick > 0.6 && blast.answered_late < 0.02, "{blast:?}");
}

/// So many of A's nodes lose power. Later a cell that has never dealt with A needs it, under a leader that
/// `is_new` or not.
fn first_need_of_a_lost_cell(stage: &mut Stage, deaths: usize, later: Micros, is_new: bool) {
    let layout = stage.cluster.layout();
    first_need_after_the_death_of(stage, &layout.replicas(A)[..deaths], later, is_new);
}

fn first_need_after_the_death_of(stage: &mut Stage, dead: &[NodeId], later: Micros, is_new: bool) {
    let layout = stage.cluster.layout();
    let is_involved = |node| layout.replicas(A).contains(node) || dead.contains(node);
    let is_apart = |&cell: &CellId| !layout.replicas(cell).iter().any(is_involved);
    let home = layout.cell_ids().find(is_apart).expect("some cell shares no node with A");
    let (asker, lost, leader) = (stage.player_in(home), stage.list_in(A, "lost"), stage.leader(home));
    let follower = *layout.replicas(home).iter().find(|&&node| node != leader).expect("it has one");
    stage.move_player(asker, follower);
    stage.commit(asker, &[], &[]);

    dead.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
    stage.run_for(later);
    if is_new {
        stage.apply(Fault::Crash(leader));
        stage.until("a successor", |world| world.cluster.leader(home).is_some());
        stage.run_for(500 * MS);
    }
    let doomed = stage.send(asker, &[], &[&lost], None);
    stage.run_for(50 * MS);
    let answer = stage.answer(doomed);
    assert!(
        matches!(answer, Some(Answer::Rejected { code, .. }) if code == "unavailable"),
        "the first task to need a lost cell is not rejected at once: {answer:?}"
    );
}

#[test]
fn the_first_task_to_need_a_cell_that_has_lost_its_majority_is_rejected_at_once() {
    for (later, is_new) in [(1500 * MS, false), (4 * SECOND, true)] {
        play(9, 3, |stage| {
            stage.apply(Fault::EtcdDown(true));
            first_need_of_a_lost_cell(stage, 2, later, is_new);
        });
    }
}

#[test]
fn the_first_task_to_need_a_cell_with_no_replica_left_is_rejected_at_once_when_the_map_says_so() {
    for is_new in [false, true] {
        play(9, 3, |stage| first_need_of_a_lost_cell(stage, 3, 8 * SECOND, is_new));
    }
}

#[test]
fn the_first_task_to_need_a_cell_with_no_replica_left_is_rejected_at_once_without_etcd() {
    play(9, 3, |stage| {
        stage.apply(Fault::EtcdDown(true));
        first_need_of_a_lost_cell(stage, 3, 8 * SECOND, false);
    });
}

#[test]
fn nor_does_it_wait_if_the_cells_that_shared_a_majority_with_that_one_have_no_replica_left_either() {
    play(12, 3, |stage| {
        stage.apply(Fault::EtcdDown(true));
        let layout = stage.cluster.layout();
        let is_shared = |node: &&NodeId| layout.replicas(A).contains(node);
        let close = layout.cells.values().filter(|wish| wish.seats.iter().filter(is_shared).count() >= 2);
        let dead = BTreeSet::from_iter(close.flat_map(|wish| wish.seats.iter().copied()));
        first_need_after_the_death_of(stage, &Vec::from_iter(dead), 8 * SECOND, false);
    });
}

#[test]
fn a_lost_cell_in_the_midst_of_nine_dead_nodes_is_known_after_a_second_and_a_half() {
    play(16, 3, |stage| {
        stage.apply(Fault::EtcdDown(true));
        let nodes = stage.cluster.node_ids();
        // The nodes stand in a ring, and A has the first three.
        let dead = [&nodes[13..], &nodes[..6]].concat();
        first_need_after_the_death_of(stage, &dead, 1500 * MS, false);
    });
}

/// A world of three nodes grows by these batches. Then etcd goes down, and the first three die.
fn after_growth(batches: &[&[u16]]) {
    let setup = |seed| {
        let mut setup = Setup::quiet(seed, 3 + batches.concat().len(), 3);
        (setup.policy.nodes, setup.shares) = (3, vec![1; 3]);
        setup
    };
    play_on(setup, |stage| {
        let mut cells = 3;
        for batch in batches {
            for node in batch.iter().copied().map(NodeId) {
                stage.apply(Fault::Resize(node, 1));
                stage.apply(Fault::Start(node));
            }
            cells += batch.len();
            stage.until("their cells", |world| world.cluster.layout().open_cells().count() == cells);
            stage.settle();
        }
        stage.apply(Fault::EtcdDown(true));
        first_need_of_a_lost_cell(stage, 3, 8 * SECOND, false);
    });
}

/// A known bug: `journal/bugs/not-rejected-at-once.md`. Three nodes that join together get cells of their own.
#[test]
#[should_panic(expected = "the first task to need a lost cell is not rejected at once")]
fn known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_nodes_shared_no_cell_with_the_living()
 {
    after_growth(&[&[4, 5, 6]]);
}

/// The same bug. The last two cells each have one seat on the first three nodes.
#[test]
#[should_panic(expected = "the first task to need a lost cell is not rejected at once")]
fn known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_neighbours_keep_their_majority()
 {
    after_growth(&[&[4, 5, 6], &[7, 8]]);
}

/// The same bug.
#[test]
#[should_panic(expected = "the first task to need a lost cell is not rejected at once")]
fn known_bug_the_first_task_to_need_a_lost_cell_is_rejected_at_once_though_its_neighbours_were_lost_earlier()
{
    play(12, 3, |stage| {
        stage.apply(Fault::EtcdDown(true));
        // The nodes stand in a ring, and A has the first three. These are the two on either side.
        [4, 5, 11, 12].into_iter().for_each(|node| stage.apply(Fault::PowerCut(NodeId(node))));
        stage.run_for(20 * SECOND);
        let dead = [1, 2, 3, 4, 5, 11, 12].map(NodeId);
        first_need_after_the_death_of(stage, &dead, 1500 * MS, false);
    });
}

fn in_the_midst_of_thirty_three_dead_nodes(cell: Config) {
    let mut stage = Stage::new(Setup { cell, ..Setup::quiet(0, 40, 3) });
    stage.apply(Fault::EtcdDown(true));
    let nodes = stage.cluster.node_ids();
    first_need_after_the_death_of(&mut stage, &[&nodes[25..], &nodes[..18]].concat(), 1500 * MS, false);
}

#[test]
fn a_lost_cell_in_the_midst_of_thirty_three_dead_nodes_is_known_after_a_second_and_a_half() {
    in_the_midst_of_thirty_three_dead_nodes(Config::default());
}

/// A known bug: `journal/bugs/not-rejected-at-once.md`.
#[test]
#[should_panic(expected = "the first task to need a lost cell is not rejected at once")]
fn known_bug_a_lost_cell_in_the_midst_of_many_dead_nodes_is_known_after_a_second_and_a_half_in_a_large_world()
{
    in_the_midst_of_thirty_three_dead_nodes(Config { all_get_news: 32, ..Config::default() });
}

#[test]
fn a_lost_cell_in_the_midst_of_seventeen_dead_nodes_is_known_after_a_second_and_a_half() {
    play(24, 3, |stage| {
        stage.apply(Fault::EtcdDown(true));
        let nodes = stage.cluster.node_ids();
        let dead = [&nodes[17..], &nodes[..10]].concat();
        first_need_after_the_death_of(stage, &dead, 1500 * MS, false);
    });
}

#[test]
fn a_replica_that_is_cut_from_its_own_cell_gets_no_task_rejected() {
    play(9, 3, |stage| {
        let (seats, leader) = (stage.cluster.layout().replicas(A).to_vec(), stage.leader(A));
        let (lonely, rest): (Vec<_>, Vec<_>) = seats.iter().partition(|&&node| node == seats[2]);
        assert_ne!(lonely, [leader]);
        let players = Vec::from_iter((4..7).map(|cell| stage.player_in(CellId(cell))));
        let cut = stage.cut(Cut::between(&lonely, &rest));
        for round in 0..30 {
            stage.run_for(150 * MS);
            let list = stage.list_in(A, &format!("sound{round}"));
            stage.commit(players[round % 3], &[], &[&list]);
        }
        // The cut has also parted some leaders from each other.
        stage.apply(Fault::Heal(cut));
        stage.run_for(600 * MS);
    });
}

/// The simulator has no relays, so no third node joins the two.
#[test]
fn leaders_that_cannot_reach_each_other_refuse_what_needs_both_and_commit_the_rest() {
    play(9, 3, |stage| {
        let far = CellId(4);
        let (player, own, theirs) = (stage.player_in(A), stage.list_in(A, "x"), stage.list_in(far, "x"));
        let layout = stage.cluster.layout();
        let cut = stage.cut(Cut::between(layout.replicas(A), layout.replicas(far)));
        let doomed = stage.send(player, &[], &[&own, &theirs], None);
        assert!(matches!(stage.await_answer(doomed), Answer::Rejected { code, .. } if code == "unavailable"));
        stage.commit(player, &[], &[&own]);

        stage.apply(Fault::Heal(cut));
        stage.run_for(600 * MS);
        stage.commit(player, &[], &[&own, &theirs]);
    });
}

#[test]
fn what_is_lent_to_a_silent_cell_is_refused_at_once_wherever_it_is_asked_for() {
    play(7, 3, |stage| {
        let layout = stage.cluster.layout();
        let dead = &layout.replicas(A)[..2];
        let is_spared = |&cell: &CellId| layout.replicas(cell).iter().all(|node| !dead.contains(node));
        let spared = Vec::from_iter(layout.cell_ids().filter(is_spared));
        let x = &stage.list_in(spared[0], "x");
        let (borrower, askers) =
            (stage.player_in(A), [spared[0], spared[1]].map(|cell| stage.player_in(cell)));
        let hold = stage.hold(A, "Return {");
        stage.provoke(hold, borrower, &[], &[x]);
        dead.iter().for_each(|&node| stage.apply(Fault::Crash(node)));

        for (patience, asker) in [(2 * SECOND, askers[0]), (20 * MS, askers[0]), (20 * MS, askers[1])] {
            let doomed = stage.send(asker, &[], &[x], None);
            stage.run_for(patience);
            assert!(
                matches!(stage.answer(doomed), Some(Answer::Rejected { code, .. }) if code == "unavailable")
            );
        }
    });
}

#[test]
fn the_smaller_side_of_a_split_commits_nothing_and_the_larger_goes_on() {
    play(3, 3, |stage| {
        let x = &stage.list_in(A, "x");
        let [inside, outside] = [A, B].map(|cell| stage.player_in(cell));
        stage.commit(inside, &[], &[x]);
        let node = stage.leader(A);
        stage.isolate(node);

        let stranded = stage.send(inside, &[], &[x], None);
        stage.commit(outside, &[], &[x]);
        stage.run_for(20 * SECOND);
        assert_eq!(stage.answer(stranded), None);
    });
}

#[test]
fn leaders_fail_over_and_nodes_rejoin_while_etcd_is_down() {
    play(3, 3, |stage| {
        let (x, player) = (&stage.list_in(A, "x"), stage.player_in(B));
        let node = stage.leader(A);
        stage.apply(Fault::EtcdDown(true));
        stage.apply(Fault::PowerCut(node));
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Start(node));
        stage.settle();
    });
}

#[test]
fn five_replicas_go_on_without_two() {
    play(5, 5, |stage| {
        let (x, player) = (&stage.list_in(A, "x"), stage.player_in(B));
        stage.commit(player, &[], &[x]);
        for node in [stage.leader(A), stage.others(stage.leader(B))[3]] {
            stage.apply(Fault::Damage(node, Damage::Empty));
        }
        stage.commit(player, &[], &[x]);
    });
}

#[test]
fn the_replicas_of_a_node_that_stays_away_are_rebuilt_and_can_then_stand_another_loss() {
    play(4, 3, |stage| {
        let x = &stage.list_in(A, "x");
        let (gone, player) = (stage.leader(A), stage.add_player(None));
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::PowerCut(gone));
        stage.await_new_layout(gone);
        stage.settle();

        let next = stage.leader(A);
        stage.apply(Fault::PowerCut(next));
        stage.commit(player, &[], &[x]);
    });
}

#[test]
fn an_id_still_commits_only_once_after_every_node_lost_power() {
    play(3, 3, |stage| {
        let x = &stage.list_in(A, "x");
        // The first two players share an account.
        let [first, second] = [(); 2].map(|()| stage.add_player(None));
        let original = stage.send(first, &[], &[x], Some("gift"));
        let answer = stage.await_answer(original);

        let nodes = stage.cluster.node_ids();
        nodes.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
        nodes.iter().for_each(|&node| stage.apply(Fault::Start(node)));
        let repeat = stage.send(second, &[], &[x], Some("gift"));
        assert_eq!(stage.await_answer(repeat), answer);
    });
}

#[test]
fn a_new_leader_of_a_home_finds_an_owner_whose_first_replica_is_dead() {
    play(5, 5, |stage| {
        let x = &stage.list_in(C, "x");
        let keeper = stage.player_in(A);
        let notice = stage.hold(A, "Kept {");
        stage.provoke(notice, keeper, &[], &[x]);
        stage.apply(Fault::Heal(notice));
        stage.run_for(SECOND);

        // The home's next leader starts too late to hear who leads A now.
        let [owner, home] = [A, C].map(|cell| stage.leader(cell));
        stage.apply(Fault::PowerCut(owner));
        stage.run_for(SECOND);
        stage.apply(Fault::PowerCut(home));
        stage.run_for(SECOND);
        let stranger = stage.player_in(CellId(4));
        stage.commit(stranger, &[], &[x]);
    });
}

#[test]
fn a_leader_whose_own_disk_hangs_still_trades_with_other_cells() {
    play(3, 3, |stage| {
        let (player, node) = (stage.player_in(A), stage.leader(A));
        let (writer, x) = (stage.player_in(B), &stage.list_in(B, "x"));
        let copy = stage.hold(B, "Copy {");
        stage.provoke(copy, player, &[x], &[]);
        stage.apply(Fault::Heal(copy));
        stage.commit(player, &[x], &[]);

        stage.apply(Fault::DiskLatency(node, Latency(30 * SECOND)));
        stage.commit(writer, &[], &[x]);
        stage.commit(player, &[x], &[]);
        // A restart ends the writes that hang.
        stage.apply(Fault::PowerCut(node));
    });
}

#[test]
fn a_muster_does_not_wait_for_a_replaced_node_though_only_the_leader_knew_of_that() {
    play(4, 3, |stage| {
        let (leader, gone) = (stage.leader(A), stage.cluster.layout().replicas(A)[1]);
        stage.apply(Fault::PowerCut(gone));
        stage.until("a new layout", |world| !world.cluster.layout().replicas(A).contains(&gone));
        // Ask after every step, to cut the leader off before its news of the commit arrives.
        stage.run_while(1, |world| {
            let voters = world.cluster.leader(A).expect("a majority is up").1.voters;
            (voters.len() < 3 || voters.contains(&gone)).then(|| "waiting for the replacement".into())
        });
        let cut = stage.isolate(leader);
        stage.run_for(50 * MS);
        let knowing = |(_, status): &(_, Status)| {
            status.cell == A && status.voters.len() == 3 && !status.voters.contains(&gone)
        };
        assert_eq!(stage.cluster.statuses().filter(knowing).count(), 1, "only the leader should know");

        let living = stage.others(gone);
        living.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
        stage.apply(Fault::Heal(cut));
        living.iter().for_each(|&node| stage.apply(Fault::Start(node)));
        stage.until("a leader", |world| world.cluster.leader(A).is_some());
    });
}

#[test]
fn a_replica_catches_up_though_the_log_turns_over_many_times_during_its_snapshot() {
    catch_up_under_load(500, 2000);
}

#[test]
fn a_snapshot_goes_on_though_its_rate_limit_leaves_seconds_between_chunks() {
    catch_up_under_load(4000, 2000);
}

fn catch_up_under_load(snapshot_chunk_bytes: usize, snapshot_bytes_per_s: u64) {
    let cramped = Config {
        checkpoint_bytes: 4000,
        retained_log_bytes: 2000,
        snapshot_chunk_bytes,
        snapshot_bytes_per_s,
        ..Config::default()
    };
    play_with(cramped, 3, 3, |stage| {
        let player = stage.player_in(A);
        let lists: Vec<String> = (0..200).map(|n| stage.list_in(A, &format!("x{n}"))).collect();
        lists.iter().for_each(|list| stage.commit(player, &[], &[list]));

        let node = stage.others(stage.leader(A))[0];
        stage.apply(Fault::Damage(node, Damage::Empty));
        stage.apply(Fault::Start(node));
        stage.run_for(SECOND);
        // Reading fills the log, and leaves the snapshot as large as it is.
        let caught_up = (0..20_000).any(|_| {
            stage.commit(player, &[&lists[0]], &[]);
            stage.cluster.unhealthy().is_none()
        });
        assert!(caught_up, "{:?}", stage.cluster.unhealthy());
    });
}
