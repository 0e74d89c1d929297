//! A leader whose own disk lags, with no follower to hold it back. What it has not written stays in its memory.

use unzoned_cell::{CellId, Config, NodeId};
use unzoned_check::Answer;
use unzoned_sim::{Fault, Hang, Latency, MS, SECOND, Setup, World};

use crate::stage::{A, B, Stage, play_on, play_with};

/// Some tens of tasks fill either.
fn small_backlog() -> Config {
    Config { checkpoint_bytes: 2000, max_backlog_bytes: 2000, ..Config::default() }
}

/// A player whose session is in `cell` writes one list of the lagging cell after another.
fn the_log_stops_growing(hang: Hang, cell: CellId) {
    play_with(small_backlog(), 3, 3, |stage| {
        // It is hot, so the tasks stay with it.
        let (player, own) = (stage.player_in(cell), stage.list_in(cell, "own"));
        (0..200).for_each(|_| stage.commit(player, &[], &[&own]));
        let logged = |world: &World| {
            let replicas = world.cluster.statuses().filter(|(_, status)| status.cell == A);
            replicas.map(|(_, status)| status.applied).max().unwrap()
        };
        let (leader, before, mut last) = (stage.leader(A), logged(stage), None);
        stage.apply(Fault::DiskHang(leader, hang, 4 * SECOND));
        let end = stage.now() + 3 * SECOND;
        while stage.now() < end {
            if last.is_none_or(|mark| stage.answer(mark).is_some()) {
                let list = stage.list_in(A, &stage.now().to_string());
                last = Some(stage.send(player, &[], &[&own, &list], None));
            }
            stage.run_for(5 * MS);
        }
        let entries = logged(stage) - before;
        assert!(entries < 100, "the leader logged {entries} entries that it could not write");
        assert!(matches!(stage.await_answer(last.unwrap()), Answer::Committed(_)));
    });
}

#[test]
fn a_leader_takes_on_no_tasks_while_its_checkpoint_is_far_behind() {
    the_log_stops_growing(Hang::Store, A);
}

#[test]
fn a_leader_takes_on_no_tasks_while_its_own_log_is_far_behind() {
    the_log_stops_growing(Hang::Log, A);
}

#[test]
fn a_leader_lends_nothing_while_its_checkpoint_is_far_behind() {
    the_log_stops_growing(Hang::Store, B);
}

/// Each heartbeat that it answers lets the leader send it more.
#[test]
fn a_follower_whose_log_hangs_takes_no_more_entries_than_its_backlog_allows() {
    play_with(Config { max_backlog_bytes: 20_000, ..Config::default() }, 3, 3, |stage| {
        let (player, list) = (stage.player_in(A), stage.list_in(A, "x"));
        let follower = stage.others(stage.leader(A))[0];
        stage.apply(Fault::DiskHang(follower, Hang::Log, 20 * SECOND));
        let end = stage.now() + 18 * SECOND;
        while stage.now() < end {
            stage.commit(player, &[], &[&list]);
            stage.run_for(10 * MS);
        }
        // The first long write is of what has gathered. Later ones catch up.
        stage.run_while(MS / 10, |world| {
            (world.cluster.longest_append(follower, A) < 20).then(|| "the log hangs".into())
        });
        let gathered = stage.cluster.longest_append(follower, A);
        assert!(gathered < 200, "{gathered} entries gathered behind one write");
    });
}

#[test]
fn a_leader_that_stays_ahead_of_its_disk_hands_over_and_its_cell_goes_on() {
    play_with(small_backlog(), 3, 3, |stage| {
        let (player, leader) = (stage.player_in(A), stage.leader(A));
        stage.apply(Fault::DiskHang(leader, Hang::Store, 40 * SECOND));
        let end = stage.now() + 30 * SECOND;
        for n in 0..300 {
            let list = stage.list_in(A, &n.to_string());
            stage.commit(player, &[], &[&list]);
            assert!(stage.now() < end, "the cell waited for one slow disk");
        }
        assert_ne!(stage.leader(A), leader);
    });
}

#[test]
fn a_leader_whose_disk_stalls_again_and_again_hands_over() {
    play_with(small_backlog(), 3, 3, |stage| {
        let (player, leader) = (stage.player_in(A), stage.leader(A));
        let (end, mut next_stall) = (stage.now() + 30 * SECOND, stage.now());
        for n in 0..300 {
            if stage.now() >= next_stall {
                stage.apply(Fault::DiskHang(leader, Hang::Store, 4 * SECOND));
                next_stall = stage.now() + 4 * SECOND + 20 * MS;
            }
            let list = stage.list_in(A, &n.to_string());
            stage.commit(player, &[], &[&list]);
            assert!(stage.now() < end, "the cell waited for one slow disk");
        }
    });
}

/// For so long, a player writes new lists while these stores stall for 4 s at a time, with `gap` in between.
fn stall_again_and_again(
    stage: &mut Stage,
    (player, cell): (usize, CellId),
    nodes: &[NodeId],
    gap: u64,
    lasting: u64,
) {
    let (start, mut last) = (stage.now(), None);
    let mut stalls = Vec::from_iter((0..nodes.len() as u64).map(|n| start + n * 1300 * MS));
    while stage.now() < start + lasting {
        for (&node, at) in nodes.iter().zip(&mut stalls) {
            if stage.now() >= *at {
                stage.apply(Fault::DiskHang(node, Hang::Store, 4 * SECOND));
                *at += 4 * SECOND + gap;
            }
        }
        if last.is_none_or(|mark| stage.answer(mark).is_some()) {
            let list = stage.list_in(cell, &stage.now().to_string());
            last = Some(stage.send(player, &[], &[&list], None));
        }
        stage.run_for(20 * MS);
    }
}

fn term(stage: &Stage) -> u64 {
    let replicas = stage.cluster.statuses().filter(|(_, status)| status.cell == A);
    replicas.map(|(_, status)| status.term).max().unwrap()
}

#[test]
fn a_leader_whose_disk_stalls_for_half_of_the_time_hands_over_once_and_gets_the_lead_back_when_it_is_well() {
    play_with(small_backlog(), 3, 3, |stage| {
        let (player, leader, before) = (stage.player_in(A), stage.leader(A), term(stage));
        stall_again_and_again(stage, (player, A), &[leader], 4 * SECOND, 60 * SECOND);
        assert!(stage.leader(A) != leader && term(stage) == before + 1, "{} terms", term(stage) - before);
        stage.until("the lead to return", |world| world.cluster.leader(A).is_some_and(|it| it.0 == leader));
    });
}

/// A player writes for 30 s, which keeps the followers' sound disks busy. The leader's gets `fault` twice a second.
fn the_lead_leaves_for_a_busy_disk(fault: fn(NodeId) -> Fault) {
    play_with(small_backlog(), 3, 3, |stage| {
        let (player, leader) = (stage.player_in(A), stage.leader(A));
        for node in stage.others(leader) {
            stage.apply(Fault::DiskLatency(node, Latency(16 * MS)));
        }
        let mut last = None;
        for step in 0..6000 {
            if step % 100 == 0 {
                stage.apply(fault(leader));
            }
            if last.is_none_or(|mark| stage.answer(mark).is_some()) {
                let list = stage.list_in(A, &format!("{step:x<100}"));
                last = Some(stage.send(player, &[], &[&list], None));
            }
            stage.run_for(5 * MS);
        }
        assert!(stage.leader(A) != leader, "the slow disk still leads");
    });
}

/// A known bug: `journal/bugs/slow-disk-is-not-shunned.md`.
#[test]
#[should_panic(expected = "the slow disk still leads")]
fn known_bug_a_leader_whose_syncs_are_far_slower_hands_over_though_its_followers_are_always_writing_too() {
    the_lead_leaves_for_a_busy_disk(|leader| Fault::DiskLatency(leader, Latency(600 * MS)));
}

#[test]
fn a_leader_whose_log_stalls_twice_a_second_hands_over_though_its_followers_are_busy() {
    the_lead_leaves_for_a_busy_disk(|leader| Fault::DiskHang(leader, Hang::Log, 480 * MS));
}

#[test]
fn the_lead_does_not_go_round_while_all_disks_stall_but_leaves_one_that_hangs() {
    play_with(small_backlog(), 3, 3, |stage| {
        let (player, nodes, before) = (stage.player_in(A), stage.cluster.node_ids(), term(stage));
        stall_again_and_again(stage, (player, A), &nodes, SECOND, 90 * SECOND);
        assert!(term(stage) <= before + 2, "the lead moved {} times", term(stage) - before);

        let leader = stage.leader(A);
        stage.apply(Fault::DiskHang(leader, Hang::Store, 20 * SECOND));
        let others = stage.others(leader);
        stall_again_and_again(stage, (player, A), &others, SECOND, 19 * SECOND);
        assert_ne!(stage.leader(A), leader);
        // The audit wants the faults to be over.
        stage.run_for(5 * SECOND);
    });
}

/// The cell's turn to change its leader comes late, so its newest replica lags too by then.
#[test]
fn a_node_that_is_drained_gives_up_a_lead_though_all_other_disks_stall() {
    let setup = |seed| Setup { cell: small_backlog(), shares: vec![8, 1, 1, 1], ..Setup::quiet(seed, 4, 3) };
    play_on(setup, |stage| {
        // The last cells have only just opened, and the gateways have yet to hear of that.
        stage.run_for(2 * SECOND);
        let layout = stage.cluster.layout();
        let cell = layout.cell_ids().filter(|cell| layout.cells[cell].seats[0] == NodeId(1)).last().unwrap();
        let (writer, node) = ((stage.player_in(cell), cell), layout.cells[&cell].seats[1]);
        let others = stage.others(node);
        stall_again_and_again(stage, writer, &others, SECOND, 30 * SECOND);
        assert_eq!(stage.leader(cell), node, "the only sound disk leads");
        stage.apply(Fault::Drain(node, true));
        stall_again_and_again(stage, writer, &others, SECOND, 60 * SECOND);
        assert!(!stage.cluster.layout().cells[&cell].seats.contains(&node));
        assert_ne!(stage.leader(cell), node, "the drain waits for the other disks");
        stage.run_for(5 * SECOND);
    });
}

#[test]
fn timers_wait_while_checkpoints_are_far_behind_and_all_run_afterwards() {
    play_with(small_backlog(), 1, 1, |stage| {
        let (player, list) = (stage.player_in(A), stage.list_in(A, "x"));
        for _ in 0..100 {
            let mark = stage.repeat(player, &list, 3000);
            stage.await_answer(mark);
        }
        let (leader, before) = (stage.leader(A), stage.coverage().times("tasks_committed"));
        stage.apply(Fault::DiskHang(leader, Hang::Store, 20 * SECOND));
        stage.run_for(19 * SECOND);
        let ran = stage.coverage().times("tasks_committed") - before;
        assert!(ran < 150, "{ran} timers ran");
    });
}

#[test]
fn a_leader_whose_heartbeats_are_answered_and_whose_entries_do_not_commit_reports_trouble() {
    play_with(Config::default(), 3, 3, |stage| {
        let (player, list) = (stage.player_in(A), stage.list_in(A, "x"));
        let trouble = |world: &World| world.cluster.leader(A).and_then(|(_, status)| status.trouble);
        for follower in stage.others(stage.leader(A)) {
            stage.apply(Fault::DiskHang(follower, Hang::Log, 4 * SECOND));
        }
        let mark = stage.send(player, &[], &[&list], None);
        stage.run_for(3500 * MS);
        assert!(trouble(stage).is_some_and(|it| it.contains("commits nothing")), "{:?}", trouble(stage));
        stage.await_answer(mark);
        stage.until("the trouble to pass", |world| trouble(world).is_none());
    });
}

#[test]
fn a_quiet_cell_frees_the_space_of_what_it_has_given_to_new_cells() {
    let setup = |seed| {
        let mut setup = Setup { nodes: 4, ..Setup::quiet(seed, 1, 1) };
        setup.cell.checkpoint_bytes = 400_000;
        setup
    };
    play_on(setup, |stage| {
        let stored = |world: &World| {
            let volume = &world.cluster.disk(NodeId(1)).volumes[&A];
            volume.keys().filter(|key| key.as_str().contains("kept-")).count()
        };
        let (player, other) = (stage.player_in(A), stage.list_in(A, &"x".repeat(100)));
        (0..100).for_each(|n| stage.commit(player, &[], &[&format!("kept-{n}")]));
        while stored(stage) < 100 {
            stage.commit(player, &[], &[&other]);
        }
        for node in (2..=4).map(NodeId) {
            stage.apply(Fault::Start(node));
            stage.apply(Fault::Resize(node, 1));
        }
        stage.until("the space to be freed", |world| stored(world) < 50);
    });
}
