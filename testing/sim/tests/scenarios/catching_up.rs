//! Replicas that need a snapshot, while their cell's log runs away from them.

use unzoned_api::host::STAMP_BYTES;
use unzoned_cell::{Config, Event, NodeId};
use unzoned_sim::{Cut, Damage, Fault, Hang, MS, SECOND, World};

use crate::stage::{A, Stage, play_with};

/// A snapshot of the cell takes many seconds, and a hundred tasks fill the log that is kept for it.
pub fn cramped() -> Config {
    Config {
        checkpoint_bytes: 2000,
        max_backlog_bytes: 2000,
        retained_log_bytes: 0,
        snapshot_chunk_bytes: 1000,
        snapshot_bytes_per_s: 2000,
        ..Config::default()
    }
}

/// Returns a player, a list and a follower of A.
pub fn fill(stage: &mut Stage) -> (usize, String, NodeId) {
    let player = stage.player_in(A);
    let lists = Vec::from_iter((0..500).map(|n| stage.list_in(A, &format!("{n:x<100}-{n}"))));
    lists.iter().for_each(|list| stage.commit(player, &[], &[list]));
    (player, lists[0].clone(), stage.others(stage.leader(A))[0])
}

pub fn is_counted(world: &World, node: NodeId) -> bool {
    world.cluster.statuses().any(|(on, status)| on == node && status.cell == A && status.is_counted)
}

#[test]
fn a_snapshot_that_a_burst_has_made_useless_is_not_pulled_to_its_end() {
    play_with(cramped(), 3, 3, |stage| {
        let (player, list, node) = fill(stage);
        stage.apply(Fault::Damage(node, Damage::Empty));
        stage.apply(Fault::Start(node));
        stage.run_for(2 * SECOND);
        // Reading fills the log, and leaves the snapshot as large as it is.
        (0..300).for_each(|_| stage.commit(player, &[&list], &[]));
        let counts = |world: &World| {
            ["started", "installed"].map(|it| world.coverage().times(&format!("snapshots_{it}")))
        };
        let [started, installed] = counts(stage);
        assert_eq!(started, installed + 1, "only this cell's snapshot is still on its way");
        stage.settle();
        assert_eq!(counts(stage), [started + 1, installed + 1], "started, and installed");
    });
}

#[test]
fn a_snapshot_keeps_pace_with_a_log_that_grows_faster_than_the_usual_rate_of_snapshots() {
    play_with(Config { snapshots_keep_pace: true, ..cramped() }, 3, 3, |stage| {
        let (player, list, node) = fill(stage);
        stage.apply(Fault::Damage(node, Damage::Empty));
        stage.apply(Fault::Start(node));
        for _ in 0..1000 {
            stage.commit(player, &[&list], &[]);
            stage.run_for(10 * MS);
        }
        assert!(is_counted(stage, node), "it has not caught up");
        assert_eq!(stage.cluster.count(node, A, Event::SnapshotsStarted), 1);
    });
}

/// It can take no snapshot while its checkpoint hangs, so the leader offers one again and again.
#[test]
fn a_replica_that_is_slower_than_the_log_is_not_counted_and_catches_up_once_it_is_not() {
    play_with(cramped(), 3, 3, |stage| {
        let (player, list, node) = fill(stage);
        stage.until("the follower to be counted", |world| is_counted(world, node));
        stage.apply(Fault::DiskHang(node, Hang::Store, 20 * SECOND));
        (0..500).for_each(|_| stage.commit(player, &[&list], &[]));
        stage.run_for(3 * SECOND);
        for _ in 0..100 {
            stage.commit(player, &[&list], &[]);
            stage.run_for(100 * MS);
            assert!(!is_counted(stage, node), "it passes for ready, and needs a snapshot");
        }
        stage.until("it to catch up", |world| is_counted(world, node));
    });
}

#[test]
fn a_lead_does_not_go_back_to_its_place_while_a_snapshot_is_pulled_from_it() {
    play_with(cramped(), 3, 3, |stage| {
        fill(stage);
        let first = stage.leader(A);
        stage.apply(Fault::Crash(first));
        stage.until("a new leader", |world| world.cluster.leader(A).is_some_and(|(node, _)| node != first));
        stage.apply(Fault::Start(first));
        stage.until("the first leader to be counted", |world| is_counted(world, first));
        let second = stage.leader(A);
        assert_ne!(second, first);
        let third = stage.others(first).into_iter().find(|&node| node != second).unwrap();
        stage.apply(Fault::Damage(third, Damage::Empty));
        stage.apply(Fault::Start(third));
        stage.settle();
        let counts = ["started", "installed"].map(|it| stage.coverage().times(&format!("snapshots_{it}")));
        assert_eq!(counts[0], counts[1], "a snapshot was begun and not installed");
        stage.until("the lead to go back", |world| world.cluster.leader(A).is_some_and(|it| it.0 == first));
    });
}

/// Returns the node that should lead A, and the follower whose store hangs. The third node leads.
fn misplace_the_lead_beside_a_hung_store(stage: &mut Stage) -> (NodeId, NodeId) {
    let (player, list, _) = fill(stage);
    let first = stage.leader(A);
    stage.apply(Fault::Crash(first));
    stage.until("a new leader", |world| world.cluster.leader(A).is_some_and(|(node, _)| node != first));
    let seats = stage.cluster.layout().replicas(A).to_vec();
    let hung = seats.into_iter().find(|&node| node != first && node != stage.leader(A)).unwrap();
    let orders =
        stage.cut(Cut { only: Some("MsgTimeoutNow".into()), ..Cut::between(&[first], &stage.others(first)) });
    stage.apply(Fault::Start(first));
    stage.until("the first leader to be counted", |world| is_counted(world, first));
    stage.apply(Fault::DiskHang(hung, Hang::Store, 80 * SECOND));
    (0..500).for_each(|_| stage.commit(player, &[&list], &[]));
    stage.run_for(3 * SECOND);
    assert!(!is_counted(stage, hung) && stage.leader(A) != first);
    stage.apply(Fault::Heal(orders));
    (first, hung)
}

#[test]
fn a_lead_goes_back_to_its_place_though_a_snapshot_is_offered_that_nobody_pulls() {
    play_with(cramped(), 3, 3, |stage| {
        let (first, hung) = misplace_the_lead_beside_a_hung_store(stage);
        stage.run_for(20 * SECOND);
        assert!(!is_counted(stage, hung), "it still needs a snapshot");
        assert_eq!(stage.leader(A), first);
        stage.until("it to catch up", |world| is_counted(world, hung));
    });
}

/// Otherwise no snapshot ever begins in a cell that makes a checkpoint in every round trip.
#[test]
fn a_snapshot_can_be_pulled_though_a_checkpoint_has_followed_its_offer() {
    play_with(cramped(), 3, 3, |stage| {
        let (player, list, node) = fill(stage);
        let pulls = Cut::between(&[node], &stage.others(node));
        let pulls = stage.cut(Cut { only: Some("PullBooks".into()), holds: true, ..pulls });
        stage.apply(Fault::Damage(node, Damage::Empty));
        stage.apply(Fault::Start(node));
        let times = |world: &World, event| world.coverage().times(event);
        stage.until("an offer", |world| times(world, "snapshots_started") > 0);
        stage.run_for(200 * MS);
        // One for each of the two replicas that have data.
        let checkpoints = times(stage, "checkpoints") + 2;
        while times(stage, "checkpoints") < checkpoints {
            stage.commit(player, &[&list], &[]);
        }
        stage.run_for(100 * MS);
        stage.apply(Fault::Heal(pulls));
        stage.settle();
        let counts = ["snapshots_started", "snapshots_installed"].map(|it| times(stage, it));
        assert_eq!(counts[0], counts[1], "a snapshot was begun and not installed");
    });
}

/// The first pull waits while the log runs on, and later offers are lost. If there are any before the last checkpoint,
/// their books replace those that it asks for. If not, it installs a snapshot whose log is gone.
#[test]
fn a_replica_catches_up_though_its_first_pull_comes_after_many_checkpoints() {
    for (rounds, installs) in [(1, 1), (3, 0)] {
        play_with(cramped(), 3, 3, |stage| {
            let (player, list, node) = fill(stage);
            let links = Cut::between(&[node], &stage.others(node));
            let pulls = stage.cut(Cut { only: Some("PullBooks".into()), holds: true, ..links.clone() });
            stage.apply(Fault::Damage(node, Damage::Empty));
            stage.apply(Fault::Start(node));
            let count = |world: &World, event| world.cluster.count(node, A, event);
            stage.until("an offer", |world| count(world, Event::SnapshotsStarted) > 0);
            stage.run_for(200 * MS);
            let offers = stage.cut(Cut { only: Some("MsgSnapshot".into()), ..links });
            for round in 0..rounds {
                stage.run_for(if round == 0 { 0 } else { 2 * SECOND });
                (0..100).for_each(|_| stage.commit(player, &[], &[&list]));
            }
            stage.apply(Fault::Heal(pulls));
            // The rate limit counts the stamps of the 500 lists too.
            stage.run_for(20 * SECOND + 500 * STAMP_BYTES as u64 * SECOND / cramped().snapshot_bytes_per_s);
            assert_eq!(count(stage, Event::SnapshotsInstalled), installs);
            assert!(!is_counted(stage, node), "it passes for ready, and needs a snapshot");
            stage.apply(Fault::Heal(offers));
            stage.until("it to catch up", |world| is_counted(world, node));
            assert_eq!(stage.coverage().times("replicas_preserved"), 0, "it has kept a copy of a snapshot");
        });
    }
}

#[test]
fn a_snapshot_that_takes_seconds_to_install_is_followed_by_the_log_and_not_by_another() {
    play_with(Config { snapshot_bytes_per_s: 20_000, ..cramped() }, 3, 3, |stage| {
        let (player, list, node) = fill(stage);
        stage.apply(Fault::Damage(node, Damage::Empty));
        stage.apply(Fault::Start(node));
        let count = |world: &World, event| world.cluster.count(node, A, event);
        stage.until("the snapshot to be pulled", |world| count(world, Event::SnapshotsInstalled) > 0);
        stage.apply(Fault::DiskHang(node, Hang::Log, 8 * SECOND));
        let checkpoints = stage.coverage().times("checkpoints");
        for _ in 0..100 {
            stage.commit(player, &[&list], &[]);
            stage.run_for(35 * MS);
        }
        assert!(stage.coverage().times("checkpoints") >= checkpoints + 4, "the log has not moved on");
        assert!(!is_counted(stage, node), "the install has not hung");
        stage.until("it to catch up", |world| is_counted(world, node));
        assert_eq!(count(stage, Event::SnapshotsStarted), 1);
        assert_eq!(stage.coverage().times("replicas_preserved"), 0, "it has kept a copy of a snapshot");
    });
}

#[test]
fn a_replica_whose_disk_is_nearly_full_gives_up_its_snapshot_frees_the_space_and_waits_for_room() {
    play_with(cramped(), 3, 3, |stage| {
        let (player, list, node) = fill(stage);
        stage.apply(Fault::Damage(node, Damage::Empty));
        stage.apply(Fault::Start(node));
        let staged =
            |world: &World| world.cluster.disk(node).volumes.get(&A).map_or(0, |it| it.staged_objects());
        stage.until("a part of the snapshot", |world| staged(world) > 0);
        stage.apply(Fault::DiskFull(node, true));
        stage.run_for(5 * SECOND);
        stage.commit(player, &[], &[&list]);
        assert_eq!(staged(stage), 0);
        let (_, status) = stage.cluster.statuses().find(|(on, it)| *on == node && it.cell == A).unwrap();
        assert!(status.trouble.is_some_and(|it| it.contains("nearly full")));
        stage.apply(Fault::DiskFull(node, false));
        stage.until("it to catch up", |world| is_counted(world, node));
    });
}

#[test]
fn a_nearly_full_disk_takes_the_log_of_a_voter_and_not_that_of_a_new_replica() {
    for (is_new, is_fed) in [(false, true), (true, false)] {
        play_with(Config::default(), 3, 3, |stage| {
            let (player, node) = (stage.player_in(A), stage.others(stage.leader(A))[0]);
            stage.apply(if is_new { Fault::Damage(node, Damage::Empty) } else { Fault::PowerCut(node) });
            stage.apply(Fault::DiskFull(node, true));
            stage.apply(Fault::Start(node));
            stage.commit(player, &[], &[&stage.list_in(A, "x")]);
            stage.run_for(10 * SECOND);
            assert_eq!(is_counted(stage, node), is_fed);
            stage.apply(Fault::DiskFull(node, false));
            stage.until("it to catch up", |world| is_counted(world, node));
        });
    }
}
