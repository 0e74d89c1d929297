//! Backups by a tool whose layout lacks a cell.

use std::time::Duration;

use unzoned_backup::Verdict;
use unzoned_cell::{CellId, Config, Era, NodeId, Role, Stage::Closing, Stage::Open, Status};
use unzoned_sim::{Cut, Damage, Fault, Hang, MS, SECOND, Setup};

use crate::one_death::{N1, N2, N3, N4, all, must_go_on, reboot};
use crate::rollbacks::must_wait;
use crate::stage::{A, B, C, D, Stage, play};

fn grow(stage: &mut Stage) {
    stage.apply(Fault::Resize(NodeId(3), 2));
    stage.until("a new cell", |world| world.cluster.layout().stage(D) == Some(Open));
    stage.settle();
}

#[track_caller]
fn assert_refused_for(stage: &mut Stage, CellId(cell): CellId) {
    let refusal = stage.try_backup().expect_err("the backup lacks a cell").to_string();
    assert!(refusal.contains(&format!("has dealings with cell {cell}, which was not copied")), "{refusal}");
}

#[test]
fn a_backup_is_refused_if_a_copied_cell_has_written_to_one_that_the_tool_does_not_know() {
    play(3, 3, |stage| {
        stage.keep_maps_from_tools();
        stage.try_backup().unwrap();
        grow(stage);
        assert_refused_for(stage, D);
    });
}

#[test]
fn a_backup_is_refused_though_the_unknown_cell_has_no_slots_and_all_have_said_farewell_to_it() {
    play(3, 3, |stage| {
        stage.keep_maps_from_tools();
        grow(stage);
        stage.hold(A, "Farewell");
        stage.apply(Fault::Resize(NodeId(3), 1));
        stage.until("all farewells", |world| world.coverage().times("farewells") >= 3);
        assert_refused_for(stage, D);
        assert_eq!(stage.cluster.layout().stage(D), Some(Closing));
    });
}

#[test]
fn a_backup_does_without_a_cell_that_is_known_to_be_gone() {
    play(3, 3, |stage| {
        grow(stage);
        stage.apply(Fault::Resize(NodeId(3), 1));
        stage.until("the cell to go", |world| world.cluster.layout().is_gone(D));
        stage.settle();
        stage.try_backup().unwrap();
    });
}

#[test]
fn survivors_that_lack_what_another_cell_has_read_remotely_do_not_go_on_in_place() {
    for is_read in [false, true] {
        let mut stage = Stage::new(Setup::quiet(0, 6, 3));
        let [x, y] = &["x", "y"].map(|family| stage.list_in(A, family));
        let [writer, reader] = [A, D].map(|cell| stage.player_in(cell));
        stage.commit(writer, &[], &[x]);
        stage.commit(reader, &[y], &[]);
        stage.run_for(30 * MS);

        let mut lost = stage.cluster.layout().replicas(A).to_vec();
        let survivor = lost.split_off(2);
        let only = Some(format!("{A:?}, message: CellMessage(Replication"));
        let lag = stage.cut(Cut { only, ..Cut::between(&lost, &survivor) });
        stage.commit(writer, &[], &[x]);
        if is_read {
            stage.commit(reader, &[x], &[]);
            assert_eq!(stage.coverage().times("remote_reads"), 1);
        }
        lost.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
        stage.apply(Fault::Heal(lag));
        assert_eq!(stage.recovers_in_place(lost), !is_read);
    }
}

#[test]
fn a_survivor_whose_objects_are_ahead_of_its_log_does_not_go_on_in_place() {
    for (has_caught_up, restarts) in [(false, false), (false, true), (true, true)] {
        let mut setup = Setup::quiet(0, 3, 3);
        setup.cell = Config {
            checkpoint_bytes: 2000,
            retained_log_bytes: 500,
            snapshot_chunk_bytes: 200,
            snapshot_bytes_per_s: 2000,
            snapshots_keep_pace: false,
            ..setup.cell
        };
        let mut stage = Stage::new(setup);
        let lists = Vec::from_iter((0..40).map(|number| stage.list_in(A, &format!("x{number}-"))));
        let (lists, player) = (Vec::from_iter(lists.iter().map(String::as_str)), stage.player_in(A));
        let survivor = stage.others(stage.leader(A))[0];
        let lost = stage.others(survivor);
        stage.apply(Fault::Pause(survivor));
        stage.run_for(2 * SECOND);
        lists.iter().for_each(|list| stage.commit(player, &[], &[list]));
        stage.apply(Fault::Resume(survivor));
        stage.run_for(SECOND);
        (0..10).for_each(|_| stage.commit(player, &[], &lists));
        while stage.coverage().times("snapshots_installed") == 0 {
            stage.run_for(50);
        }
        stage.run_for(if has_caught_up { 20 * SECOND } else { 0 });
        lost.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
        stage.run_for(SECOND);
        if restarts {
            all(&mut stage, [Fault::Crash(survivor), Fault::Start(survivor)]);
        }
        match stage.tries_to_recover(lost).unwrap() {
            Verdict::InPlace(_) => assert!(has_caught_up),
            Verdict::Torn(why) => assert!(!has_caught_up && why[0].contains("was being rebuilt"), "{why:?}"),
        }
    }
}

#[test]
fn a_recovery_includes_a_cell_whose_leader_is_slow_to_step_down() {
    for seconds in [3, 10] {
        let mut setup = Setup::quiet(0, 3, 3);
        setup.cell.election_timeout = Duration::from_secs(seconds);
        let mut stage = Stage::new(setup);
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        let lost = stage.others(stage.leader(A));
        lost.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
        let wrecks = stage.surveys(lost.clone()).unwrap();
        assert_eq!(Vec::from_iter(wrecks.iter().map(|it| it.cell)), [A, B, C], "a cell was passed over");
        assert!(stage.recovers_in_place(lost));
    }
}

/// Two nodes of three are given up, and only the `spares` are started. The survivor commits, and reboots a minute later.
fn reboot_after_recover(seed: u64, spares: &[NodeId], has_etcd: bool) -> Stage {
    let mut stage = Stage::new(Setup { nodes: 3 + spares.len(), ..Setup::quiet(seed, 3, 3) });
    let x = &stage.list_in(A, "x");
    stage.run_for(500 * MS);
    all(&mut stage, (!has_etcd).then_some(Fault::EtcdDown(true)));
    all(&mut stage, [N2, N3].map(Fault::PowerCut));
    assert!(stage.recovers_in_place(vec![N2, N3]));
    all(&mut stage, spares.iter().copied().map(Fault::Start));
    let player = stage.add_player(Some(N1));
    stage.commit(player, &[], &[x]);
    stage.run_for(60 * SECOND);
    stage.commit(player, &[], &[x]);
    reboot(&mut stage, N1);
    all(&mut stage, (!has_etcd).then_some(Fault::EtcdDown(false)));
    stage
}

#[test]
fn a_survivor_that_reboots_does_not_wait_for_the_nodes_that_were_given_up() {
    for seed in 0..4 {
        let mut stage = reboot_after_recover(seed, &[], true);
        must_go_on(&mut stage, A, N1);
        all(&mut stage, [N2, N3].map(Fault::Start));
        must_go_on(&mut stage, A, N2);
        stage.finish();
    }
}

#[test]
fn a_survivor_whose_disk_goes_back_to_before_the_recovery_waits_for_them() {
    let mut stage = Stage::new(Setup::quiet(0, 3, 3));
    stage.run_for(500 * MS);
    all(&mut stage, [Fault::BackUp(N1), Fault::PowerCut(N2), Fault::PowerCut(N3)]);
    assert!(stage.recovers_in_place(vec![N2, N3]));
    must_go_on(&mut stage, A, N1);
    all(&mut stage, [Fault::Damage(N1, Damage::OldCopy), Fault::Start(N1)]);
    must_wait(&mut stage, "an old disk has gone on alone");
}

#[test]
fn a_survivor_that_reboots_does_not_wait_if_as_many_nodes_have_run_as_are_away() {
    for seed in 0..4 {
        must_go_on(&mut reboot_after_recover(seed, &[N4], true), A, N1);
    }
}

#[test]
fn it_waits_if_etcd_was_down_and_a_second_recovery_or_empty_nodes_end_that_and_lose_nothing() {
    for (seed, recovers) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut stage = reboot_after_recover(seed, &[], false);
        must_wait(&mut stage, "the survivor has not waited");
        if recovers {
            assert!(stage.recovers_in_place(vec![N2, N3]));
            must_go_on(&mut stage, A, N1);
        }
        all(&mut stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
        all(&mut stage, [N2, N3].map(Fault::Start));
        must_go_on(&mut stage, A, N1);
        stage.finish();
    }
}

fn wrecks(stage: &mut Stage, lost: &[NodeId]) -> Vec<CellId> {
    stage.surveys(lost.to_vec()).unwrap().iter().map(|it| it.cell).collect()
}

#[test]
fn a_preview_leaves_a_held_cell_held() {
    play(3, 3, |stage| {
        stage.run_for(500 * MS);
        all(stage, [Fault::EtcdDown(true), Fault::PowerCut(N2), Fault::PowerCut(N3)]);
        stage.leave_held(A, vec![N2, N3]);
        assert!(!wrecks(stage, &[N2, N3]).contains(&A));
        let verdict = stage.tries_to_recover(vec![N2, N3]);
        assert_eq!(verdict, Ok(Verdict::InPlace(vec![A, B, C])));
        all(stage, [Fault::EtcdDown(false), Fault::Start(N2), Fault::Start(N3)]);
        must_go_on(stage, A, N1);
    });
}

#[test]
fn a_preview_costs_nothing_if_the_lost_nodes_return() {
    let mut setup = Setup::quiet(0, 3, 3);
    setup.cell.election_timeout = Duration::from_secs(3);
    let mut stage = Stage::new(setup);
    let (player, x, leader) = (stage.player_in(A), &stage.list_in(A, "x"), stage.leader(A));
    stage.commit(player, &[], &[x]);
    let (lost, before) = (stage.others(leader), stage.cluster.log_end(leader, A));
    lost.iter().for_each(|&node| stage.apply(Fault::PowerCut(node)));
    assert_eq!(wrecks(&mut stage, &lost), [A, B, C]);
    assert!(stage.cluster.log_end(leader, A) > before, "the leader was not left with a note");
    lost.iter().for_each(|&node| stage.apply(Fault::Start(node)));
    stage.run_for(30 * SECOND);
    must_go_on(&mut stage, A, leader);
    stage.finish();
}

#[test]
fn a_survey_passes_a_cell_that_is_closing() {
    play(3, 3, |stage| {
        grow(stage);
        stage.hold(A, "Farewell");
        stage.apply(Fault::Resize(N3, 1));
        stage.until("all farewells", |world| world.coverage().times("farewells") >= 3);
        assert_eq!(wrecks(stage, &[]), []);
        assert_eq!(stage.cluster.layout().stage(D), Some(Closing));
    });
}

/// Its commits take longer than the tool waits for an answer.
#[test]
fn a_survey_waits_for_a_cell_whose_logs_hang_and_does_not_give_it_up() {
    for seconds in [4, 9, 30] {
        play(3, 3, |stage| {
            stage.apply(Fault::PowerCut(N3));
            stage.run_for(3 * SECOND);
            let end = stage.now() + seconds * SECOND;
            all(stage, [N1, N2].map(|node| Fault::DiskHang(node, Hang::Log, seconds * SECOND)));
            assert_eq!(wrecks(stage, &[N3]), []);
            assert!(stage.now() >= end, "a leader was believed on its word");
            stage.apply(Fault::Start(N3));
        });
    }
}

#[test]
fn a_stalled_cell_holds_up_the_recovery_of_another_only_while_it_stalls() {
    let mut stage = Stage::new(Setup::quiet(0, 6, 3));
    let layout = stage.cluster.layout();
    let (lost, stalled) = (&layout.replicas(A)[..2], layout.replicas(D));
    assert!(lost.iter().all(|node| !stalled.contains(node)));
    stage.run_for(500 * MS);
    all(&mut stage, stalled.iter().map(|&node| Fault::DiskHang(node, Hang::Log, 40 * SECOND)));
    all(&mut stage, lost.iter().map(|&node| Fault::PowerCut(node)));
    let wrecks = wrecks(&mut stage, lost);
    assert!(wrecks.contains(&A) && !wrecks.contains(&D), "{wrecks:?}");
    assert!(stage.recovers_in_place(lost.to_vec()));
}

#[test]
fn a_second_recovery_outranks_a_first_of_which_its_survivor_knows_nothing() {
    let mut stage = Stage::new(Setup::quiet(0, 3, 3));
    let [n1, n2, n3] = [1, 2, 3].map(NodeId);
    let era = |stage: &Stage| Era::of(stage.cluster.statuses().map(|(_, it)| it.term).max().unwrap());
    stage.run_for(500 * MS);
    [n2, n3].into_iter().for_each(|node| stage.apply(Fault::PowerCut(node)));
    assert!(stage.recovers_in_place(vec![n2, n3]));
    let first = era(&stage);

    stage.apply(Fault::PowerCut(n1));
    stage.apply(Fault::Start(n2));
    assert!(stage.recovers_in_place(vec![n1, n3]));
    assert!(era(&stage) > first, "both recoveries chose {first:?}");
    stage.apply(Fault::Start(n1));
    stage.until("n1 to catch up", |world| {
        let is_current = |it: &Status| Era::of(it.term) > first && it.role != Role::Recovering;
        world.cluster.statuses().filter(|(node, it)| *node == n1 && is_current(it)).count() == 3
    });
    assert_eq!(stage.coverage().times("sim_replicas_dismissed"), 3);
}

/// Numbers skip only for an era that is above all others. The tools have no clock, so a survivor's id would decide that.
#[test]
fn a_recovery_goes_above_that_of_other_cells_though_etcd_has_heard_of_neither() {
    for order in [[A, D], [D, A]] {
        let mut stage = Stage::new(Setup::quiet(0, 6, 3));
        stage.run_for(500 * MS);
        stage.apply(Fault::EtcdDown(true));
        let [first, second] = order.map(|cell| {
            let lost = stage.cluster.layout().replicas(cell)[..2].to_vec();
            all(&mut stage, lost.iter().map(|&node| Fault::PowerCut(node)));
            let is_up = |node: &NodeId| stage.cluster.statuses().any(|(it, _)| it == *node);
            let down = Vec::from_iter((1..=6).map(NodeId).filter(|node| !is_up(node)));
            assert!(stage.recovers_in_place(down));
            let terms = stage.cluster.statuses().filter(|(_, it)| it.cell == cell).map(|(_, it)| it.term);
            Era::of(terms.max().unwrap())
        });
        assert!(second > first, "{second:?} follows {first:?}");
    }
}

/// The second era is chosen as a muster does it, by its own clock and a map that lacks the first.
#[test]
fn numbers_skip_in_old_cells_and_new_for_an_era_that_is_below_another_cells() {
    let stage = &mut Stage::new(Setup::quiet(0, 6, 3));
    let start_in = |stage: &mut Stage, cell| {
        let leader = stage.leader(cell);
        stage.start_of_numbers(leader, cell)
    };
    stage.run_for(500 * MS);
    stage.apply(Fault::EtcdDown(true));
    let (cells, mut down) = (Vec::from_iter(stage.cluster.layout().cell_ids()), Vec::new());
    let [first, second] = [(A, 1_800_003_600), (D, 1_800_000_060)].map(|(cell, unix_s)| {
        let lost = stage.cluster.layout().replicas(cell)[..2].to_vec();
        all(stage, lost.iter().map(|&node| Fault::PowerCut(node)));
        down.extend(lost);
        let mut wrecks = stage.surveys(down.clone()).unwrap();
        wrecks.iter_mut().for_each(|it| it.origin.era = Era(0).next(unix_s, it.survivors[0]));
        assert!(stage.recovers(wrecks, down.clone()));
        let start = start_in(stage, cell);
        assert!(cells.iter().all(|&cell| start_in(stage, cell) == start), "the cells differ");
        start
    });
    assert!(second > first + 1_000_000, "no number is skipped");

    stage.apply(Fault::EtcdDown(false));
    let (node, newborn) = (stage.leader(A), CellId(cells.len() as u32));
    stage.apply(Fault::Resize(node, 8));
    all(stage, down.iter().flat_map(|&node| [Fault::Damage(node, Damage::Empty), Fault::Start(node)]));
    stage.until("a new cell", |world| world.cluster.layout().stage(newborn) == Some(Open));
    stage.settle();
    assert_eq!(start_in(stage, newborn), second, "a new cell goes by the map");
    let recoveries = stage.recoveries_in_a_backup();
    assert!(recoveries.contains(&first) && recoveries.contains(&second), "a backup lacks a start");
}

/// The simulator's tools have no clock. The first recovery has the higher era in one order, and the lower in the other.
#[test]
fn two_recoveries_that_share_neither_etcd_nor_a_clock_both_stop_and_keep_their_data() {
    for (first, second, has_etcd_at_last) in [(1, 2, false), (2, 1, false), (1, 2, true), (2, 1, true)] {
        let mut stage = Stage::new(Setup::quiet(0, 3, 3));
        let ([first, second, third], x) = ([first, second, 3].map(NodeId), &stage.list_in(A, "x"));
        stage.run_for(500 * MS);
        all(&mut stage, [Fault::EtcdDown(true), Fault::PowerCut(second), Fault::PowerCut(third)]);
        assert!(stage.recovers_in_place(vec![second, third]));
        all(&mut stage, [Fault::Crash(first), Fault::Start(second)]);
        assert!(stage.recovers_in_place(vec![first, third]));
        let player = stage.add_player(Some(second));
        stage.commit(player, &[], &[x]);

        all(&mut stage, [Fault::Start(first), Fault::EtcdDown(!has_etcd_at_last)]);
        stage.run_for(20 * SECOND);
        assert_eq!(stage.cluster.statuses().count(), 6);
        for (_, it) in stage.cluster.statuses() {
            let has_stopped = it.trouble.as_ref().is_some_and(|it| it.contains("which was the later"));
            assert!(has_stopped && it.leader.is_none() && it.has_data, "{it:?}");
        }

        // The operator does as the message says, and the history must then hold the second's task.
        all(&mut stage, [Fault::Crash(second), Fault::Damage(first, Damage::Empty)]);
        all(&mut stage, [Fault::Damage(third, Damage::Empty), Fault::EtcdDown(false)]);
        stage.run_for(SECOND);
        all(&mut stage, [first, second, third].map(Fault::Start));
        must_go_on(&mut stage, A, first);
        stage.finish();
    }
}

/// Each side goes on from one node, and has no other in its group.
fn two_rivals(seed: u64, [first, second]: [NodeId; 2]) -> Stage {
    let mut setup = Setup { nodes: 5, ..Setup::quiet(seed, 3, 3) };
    setup.policy.replace_after = Duration::from_secs(10);
    let mut stage = Stage::new(setup);
    let others = |node| Vec::from_iter((1..=5).map(NodeId).filter(|&it| it != node));
    stage.run_for(500 * MS);
    stage.apply(Fault::EtcdDown(true));
    all(&mut stage, others(first).into_iter().map(Fault::PowerCut));
    assert!(stage.recovers_in_place(others(first)));
    stage.apply(Fault::Crash(first));
    stage.run_for(10 * MS);
    stage.apply(Fault::Start(second));
    assert!(stage.recovers_in_place(others(second)));
    stage
}

#[track_caller]
fn assert_all_stop(stage: &mut Stage, replicas: usize) {
    stage.run_for(20 * SECOND);
    assert_eq!(stage.cluster.statuses().count(), replicas);
    for (node, it) in stage.cluster.statuses() {
        let has_stopped = it.trouble.as_ref().is_some_and(|it| it.contains("which was the later"));
        assert!(has_stopped && it.leader.is_none() && it.has_data, "n{node} has not stopped: {it:?}");
    }
}

#[test]
fn a_recovery_that_has_gained_replicas_stops_them_all_when_it_meets_a_rival() {
    for (seed, [first, second]) in [(0, [N1, N2]), (1, [N2, N1]), (2, [N1, N2]), (3, [N2, N1])] {
        let mut stage = two_rivals(seed, [first, second]);
        all(&mut stage, [Fault::Crash(second), Fault::EtcdDown(false)]);
        stage.run_for(10 * MS);
        all(&mut stage, [first, N4, NodeId(5)].map(Fault::Start));
        stage.until("three voters in each cell", |world| {
            world.cluster.statuses().filter(|(_, it)| it.is_counted && it.voters.len() == 3).count() == 9
        });
        stage.apply(Fault::Start(second));
        assert_all_stop(&mut stage, 12);
    }
}

#[test]
fn rivals_that_missed_each_others_elections_still_meet() {
    for [first, second] in [[N1, N2], [N2, N1]] {
        let mut stage = two_rivals(0, [first, second]);
        let wall = stage.isolate(first);
        stage.apply(Fault::Start(first));
        stage.run_for(10 * SECOND);
        stage.apply(Fault::Heal(wall));
        assert_all_stop(&mut stage, 6);
    }
}

/// Without a leader, it does not even know that it was released.
#[test]
fn a_leader_stops_for_a_rival_that_has_rebooted_and_waits_for_etcd() {
    let mut stage = two_rivals(0, [N1, N2]);
    stage.apply(Fault::PowerCut(N2));
    stage.run_for(10 * MS);
    all(&mut stage, [N1, N2].map(Fault::Start));
    stage.run_for(20 * SECOND);
    assert!(stage.cluster.statuses().all(|(_, it)| it.leader.is_none() && it.has_data), "one side serves");
}

#[test]
fn a_lost_majority_is_erased_by_a_survivor_that_has_rebooted_and_waits_for_etcd() {
    for [loss, back] in
        [[Fault::Pause, Fault::Resume], [Fault::Crash, Fault::Start], [Fault::PowerCut, Fault::Start]]
    {
        let mut stage = Stage::new(Setup::quiet(0, 3, 3));
        let x = &stage.list_in(A, "x");
        stage.run_for(500 * MS);
        all(&mut stage, [N2, N3].map(loss));
        assert!(stage.recovers_in_place(vec![N2, N3]));
        let player = stage.add_player(Some(N1));
        stage.commit(player, &[], &[x]);
        all(&mut stage, [Fault::EtcdDown(true), Fault::PowerCut(N1)]);
        all(&mut stage, [N2, N3].map(back));
        stage.run_for(5 * SECOND);
        stage.apply(Fault::Start(N1));
        stage.run_for(10 * SECOND);
        assert!(stage.cluster.statuses().all(|(_, it)| it.role != Role::Leader), "the lost majority leads");
        // Only etcd can tell them that they are the nodes which the operator has named. A restart does not revive them.
        for _ in 0..2 {
            let lost = Vec::from_iter(stage.cluster.statuses().filter(|(node, _)| *node != N1));
            assert_eq!(lost.len(), 6);
            for (node, it) in lost {
                let has_stopped = it.trouble.as_ref().is_some_and(|it| it.contains("it has stopped"));
                let is_out = has_stopped && it.role == Role::Recovering && it.leader.is_none();
                assert!(is_out, "n{node} was given up, and still takes part: {it:?}");
            }
            all(&mut stage, [Fault::Crash, Fault::Start].map(|fault| [N2, N3].map(fault)).concat());
            for _ in 0..3000 {
                stage.run_for(MS);
                assert!(stage.cluster.statuses().all(|(_, it)| it.role != Role::Leader), "it leads again");
            }
        }
        stage.apply(Fault::EtcdDown(false));
        stage.run_for(2 * SECOND);
        assert_eq!(stage.coverage().times("sim_replicas_dismissed"), 6);
        for (node, it) in stage.cluster.statuses() {
            let era = |term| unzoned_cell::Era::of(term);
            let end = stage.cluster.log_end(node, it.cell);
            assert!(end.is_none_or(|(term, _)| era(term) > era(0)), "n{node} still has its old log: {it:?}");
        }
        must_go_on(&mut stage, A, N2);
        stage.finish();
    }
}

/// The survivor is held, so it must not have them erased. One that has missed the release is in the same state.
#[test]
fn a_lost_majority_does_not_take_in_a_survivor_and_its_era() {
    let mut stage = Stage::new(Setup::quiet(0, 6, 3));
    let x = &stage.list_in(A, "x");
    let [writer, reader] = [A, D].map(|cell| stage.player_in(cell));
    let mut lost = stage.cluster.layout().replicas(A).to_vec();
    let survivor = lost.remove(2);
    let only = Some(format!("{A:?}, message: CellMessage(Replication"));
    let lag = stage.cut(Cut { only, ..Cut::between(&lost, &[survivor]) });
    stage.commit(writer, &[], &[x]);
    stage.commit(reader, &[x], &[]);
    stage.apply(Fault::EtcdDown(true));
    all(&mut stage, lost.iter().copied().map(Fault::Pause).chain([Fault::Heal(lag)]));
    assert!(!stage.recovers_in_place(lost.clone()));

    stage.apply(Fault::PowerCut(survivor));
    stage.run_for(SECOND);
    all(&mut stage, lost.iter().copied().map(Fault::Resume));
    stage.run_for(5 * SECOND);
    stage.apply(Fault::Start(survivor));
    stage.run_for(10 * SECOND);
    for node in &lost {
        let (_, it) = stage.cluster.statuses().find(|(at, it)| at == node && it.cell == A).unwrap();
        assert!(it.has_data && Era::of(it.term) == Era(0), "the lost log passes for the survivor's: {it:?}");
    }

    // What `docs/operate/recovery.md` says to do if the lost nodes turn up.
    let held = stage.cluster.statuses().filter(|(_, it)| Era::of(it.term) > Era(0));
    let survivors = Vec::from_iter(held.map(|(node, _)| node));
    all(&mut stage, survivors.iter().map(|&node| Fault::Damage(node, Damage::Empty)));
    stage.run_for(SECOND);
    all(&mut stage, survivors.into_iter().map(Fault::Start).chain([Fault::EtcdDown(false)]));
    must_go_on(&mut stage, A, lost[0]);
    stage.finish();
}

#[test]
fn replicas_that_a_recovery_has_erased_unseen_by_etcd_are_not_taken_for_lost_disks() {
    let mut stage = Stage::new(Setup::quiet(0, 3, 3));
    let x = &stage.list_in(A, "x");
    stage.run_for(500 * MS);
    all(&mut stage, [Fault::EtcdDown(true), Fault::PowerCut(N2), Fault::PowerCut(N3)]);
    assert!(stage.recovers_in_place(vec![N2, N3]));
    let player = stage.add_player(Some(N1));
    stage.commit(player, &[], &[x]);
    stage.apply(Fault::PowerCut(N1));
    stage.run_for(10 * MS);
    all(&mut stage, [N1, N2, N3].map(Fault::Start));
    stage.run_for(5 * SECOND);
    stage.apply(Fault::EtcdDown(false));
    must_go_on(&mut stage, A, N2);
    stage.finish();
}

#[test]
fn a_third_recovery_outranks_the_first_if_etcd_has_seen_them_all() {
    let mut stage = Stage::new(Setup::quiet(0, 3, 3));
    stage.run_for(500 * MS);
    for survivor in [N1, N2, N3] {
        let lost = stage.others(survivor);
        all(&mut stage, lost.iter().copied().map(Fault::PowerCut));
        stage.apply(Fault::Start(survivor));
        assert!(stage.recovers_in_place(lost));
    }
    let (player, x) = (stage.add_player(Some(N3)), &stage.list_in(A, "x"));
    stage.commit(player, &[], &[x]);
    stage.apply(Fault::Start(N1));
    must_go_on(&mut stage, A, N1);
    assert_eq!(stage.coverage().times("sim_replicas_dismissed"), 3);
    stage.apply(Fault::Start(N2));
    must_go_on(&mut stage, A, N2);
    stage.finish();
}

/// It cannot tell that from the operator's choice of its side.
#[test]
fn a_rival_that_is_restarted_serves_only_until_it_hears_of_the_other_again() {
    for (restarted, is_cut_off) in [(N1, false), (N2, false), (N1, true), (N2, true)] {
        let mut stage = two_rivals(0, [N1, N2]);
        stage.apply(Fault::Start(N1));
        assert_all_stop(&mut stage, 6);
        let wall = is_cut_off.then(|| stage.isolate(restarted));
        stage.apply(Fault::Crash(restarted));
        stage.run_for(10 * MS);
        stage.apply(Fault::Start(restarted));
        stage.run_for(5 * SECOND);
        assert_eq!(stage.cluster.leader(A).map(|it| it.0), wall.map(|_| restarted));
        all(&mut stage, wall.map(Fault::Heal));
        assert_all_stop(&mut stage, 6);
    }
}

/// docs/operate/recovery.md offers this when the world cannot go on. n2 has missed a task of cell B, which n3 and a survivor have.
#[test]
fn lost_nodes_that_turn_up_after_a_recovery_has_failed_lose_nothing() {
    for (loss, early) in [Fault::Crash, Fault::PowerCut].into_iter().flat_map(|it| [(it, N2), (it, N3)]) {
        let mut stage = Stage::new(Setup::quiet(0, 6, 3));
        let [x, y, z] = &[(A, "x"), (A, "y"), (B, "z")].map(|(cell, family)| stage.list_in(cell, family));
        let [writer, reader, other] = [A, D, B].map(|cell| stage.player_in(cell));
        stage.commit(writer, &[], &[x]);
        stage.commit(reader, &[y], &[]);
        stage.run_for(30 * MS);
        let lags = [(A, N1), (B, N2)].map(|(cell, node)| {
            let only = Some(format!("{cell:?}, message: CellMessage(Replication"));
            stage.cut(Cut { only, ..Cut::between(&[node], &stage.others(node)) })
        });
        stage.commit(other, &[], &[z]);
        stage.commit(writer, &[], &[x]);
        stage.commit(reader, &[x], &[]);
        all(&mut stage, [N2, N3].map(loss));
        all(&mut stage, lags.map(Fault::Heal));
        assert!(!stage.recovers_in_place(vec![N2, N3]));
        stage.run_for(10 * SECOND);

        all(&mut stage, [N1, N4].map(|node| Fault::Damage(node, Damage::Empty)));
        stage.run_for(SECOND);
        all(&mut stage, [N1, N4, early].map(Fault::Start));
        stage.run_for(30 * SECOND);
        stage.apply(Fault::Start(if early == N2 { N3 } else { N2 }));
        must_go_on(&mut stage, A, N1);
        stage.commit(other, &[z], &[z]);
        stage.finish();
    }
}
