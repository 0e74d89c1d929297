//! Disks that have a size. See journal/630-one-account-of-a-disk.md.

use unzoned_cell::{CellId, Config, Event, NodeId};
use unzoned_check::Mark;
use unzoned_sim::{Fault, MS, SECOND, Setup, World};

use crate::catching_up::{cramped, fill, is_counted};
use crate::stage::{A, B, Stage, play_on, play_with};

const ROOM_BYTES: u64 = 100_000;

/// Has the player make lists in `home` until it gets no answer. Returns that task.
fn grow_until_refused(stage: &mut Stage, player: usize, home: CellId, small: NodeId) -> Mark {
    stage.apply(Fault::DiskRoom(small, Some(ROOM_BYTES)));
    let size = stage.cluster.disk(small).used_bytes() + ROOM_BYTES;
    for n in 0.. {
        let list = stage.list_in(home, &format!("{n:x<200}-{n}"));
        let mark = stage.send(player, &[], &[&list], None);
        let give_up_at = stage.now() + 10 * SECOND;
        stage.run_for(50 * MS);
        stage.until("an answer", |world| world.answer(mark).is_some() || world.now() > give_up_at);
        assert!(stage.cluster.disk(small).used_bytes() < size - size / 10, "it has gone into its reserve");
        if stage.answer(mark).is_none() {
            assert!(stage.cluster.disk(small).used_bytes() > size / 2, "it has refused data that fits");
            return mark;
        }
    }
    unreachable!()
}

#[test]
fn a_cell_whose_follower_is_full_adds_no_data_and_goes_on_reading() {
    play_with(Config::default(), 3, 3, |stage| {
        let (writer, reader, list) = (stage.player_in(A), stage.player_in(A), stage.list_in(A, "x"));
        stage.commit(writer, &[], &[&list]);
        let small = stage.others(stage.leader(A))[0];
        let refused = grow_until_refused(stage, writer, A, small);
        stage.commit(reader, &[&list], &[]);
        assert!(is_counted(stage, small));
        stage.apply(Fault::DiskRoom(small, None));
        stage.await_answer(refused);
    });
}

#[test]
fn reads_with_ids_are_refused_before_their_ids_fill_the_reserve() {
    play_with(Config::default(), 1, 1, |stage| {
        let ([writer, asker, reader], node) = ([(); 3].map(|()| stage.player_in(A)), stage.leader(A));
        let (list, size) = (stage.list_in(A, "x"), stage.cluster.disk(node).used_bytes() + ROOM_BYTES);
        grow_until_refused(stage, writer, A, node);
        let is_refused = |n: usize| {
            let mark = stage.send(asker, &[&list], &[], Some(&format!("{n:x<50}-{n}")));
            stage.run_for(2 * SECOND);
            assert!(stage.cluster.disk(node).used_bytes() < size - size / 10, "it has gone into its reserve");
            stage.answer(mark).is_none()
        };
        assert!((0..1000).any(is_refused));
        stage.commit(reader, &[&list], &[]);
        stage.apply(Fault::DiskRoom(node, None));
    });
}

#[test]
fn logins_are_refused_before_their_sessions_fill_the_disk() {
    play_with(Config::default(), 1, 1, |stage| {
        let ([writer, reader], node) = ([(); 2].map(|()| stage.player_in(A)), stage.leader(A));
        let (list, size) = (stage.list_in(A, "x"), stage.cluster.disk(node).used_bytes() + ROOM_BYTES);
        grow_until_refused(stage, writer, A, node);
        let is_refused = |_| {
            let player = stage.add_player(Some(node));
            stage.run_for(2 * SECOND);
            stage.session_name(player).is_none()
        };
        assert!((0..1000).any(is_refused));
        assert!(stage.cluster.disk(node).used_bytes() < size - size / 25, "it has too little left to delete");
        let operator = stage.add_guest("dev-operator:op");
        for _ in 0..2000 {
            stage.poll_guests();
            stage.run_for(MS);
        }
        assert!(stage.guest(operator).session.name().is_some(), "an operator cannot log in");
        stage.commit(reader, &[&list], &[]);
        stage.apply(Fault::DiskRoom(node, None));
    });
}

#[test]
fn a_task_adds_nothing_to_what_it_has_borrowed_from_a_cell_that_is_full() {
    play_on(
        |seed| Setup::quiet(seed, 2, 1),
        |stage| {
            let (player, small) = (stage.player_in(A), stage.leader(B));
            let refused = grow_until_refused(stage, player, B, small);
            stage.apply(Fault::DiskRoom(small, None));
            stage.await_answer(refused);
        },
    );
}

#[test]
fn a_timer_that_would_add_data_to_a_full_disk_stays_pending() {
    play_with(Config::default(), 1, 1, |stage| {
        let (player, list, node) = (stage.player_in(A), stage.list_in(A, "x"), stage.leader(A));
        let armed = stage.repeat(player, &list, 2000);
        stage.await_answer(armed);
        stage.apply(Fault::DiskFull(node, true));
        stage.run_for(10 * SECOND);
        let count = |world: &World, event| world.cluster.count(node, A, event);
        assert!(count(stage, Event::TasksWithoutRoom) > 0 && count(stage, Event::TimersFired) == 0);
        stage.apply(Fault::DiskFull(node, false));
        stage.until("all of its runs", |world| count(world, Event::TimersFired) >= 5);
    });
}

#[test]
fn a_cell_goes_on_without_a_leader_whose_disk_other_files_have_filled() {
    play_with(Config::default(), 3, 3, |stage| {
        let (player, list, leader) = (stage.player_in(A), stage.list_in(A, "x"), stage.leader(A));
        stage.apply(Fault::DiskFull(leader, true));
        stage.run_for(SECOND);
        stage.commit(player, &[], &[&list]);
        assert_ne!(stage.leader(A), leader);
    });
}

#[test]
fn a_voter_begins_a_snapshot_only_once_it_fits_and_says_what_it_lacks() {
    play_with(Config { snapshot_bytes_per_s: 100_000, ..cramped() }, 3, 3, |stage| {
        let (player, list, node) = fill(stage);
        let bytes = stage.cluster.disk(node).volumes[&A].stored_bytes();
        stage.apply(Fault::Crash(node));
        stage.apply(Fault::DiskRoom(node, Some(bytes * 3 / 4)));
        (0..200).for_each(|_| stage.commit(player, &[&list], &[]));
        stage.apply(Fault::Start(node));
        stage.run_for(20 * SECOND);
        let (_, status) = stage.cluster.statuses().find(|(on, it)| *on == node && it.cell == A).unwrap();
        assert!(status.lacks_bytes.is_some_and(|it| (bytes / 4..bytes).contains(&it)), "{status:?}");
        assert_eq!(stage.cluster.count(node, A, Event::SnapshotsStarted), 0);
        stage.commit(player, &[], &[&list]);

        // Most of the reserve is needed too.
        stage.apply(Fault::DiskRoom(node, Some(bytes * 3 / 2)));
        stage.until("it to catch up", |world| is_counted(world, node));
        assert_eq!(stage.cluster.count(node, A, Event::SnapshotsStarted), 1);
        stage.apply(Fault::DiskRoom(node, None));
    });
}

#[test]
fn a_leader_gives_up_the_log_that_it_keeps_for_a_laggard_before_it_refuses_anything() {
    play_with(Config { checkpoint_bytes: 100_000, max_backlog_bytes: 100_000, ..cramped() }, 3, 3, |stage| {
        let (player, list, laggard) = fill(stage);
        let leader = stage.leader(A);
        stage.apply(Fault::Damage(laggard, unzoned_sim::Damage::Empty));
        (0..1000).for_each(|_| stage.commit(player, &[&list], &[]));
        stage.apply(Fault::Start(laggard));
        stage.until("a snapshot", |world| world.cluster.count(laggard, A, Event::SnapshotsStarted) > 0);
        let kept = |world: &World| {
            let volume = &world.cluster.disk(leader).volumes[&A];
            volume.entries().iter().filter(|it| it.index < volume.last_checkpoint_begun).count()
        };
        let checkpoints = stage.cluster.count(leader, A, Event::Checkpoints);
        while stage.cluster.count(leader, A, Event::Checkpoints) == checkpoints {
            stage.commit(player, &[&list], &[]);
        }
        stage.commit(player, &[&list], &[]);
        assert!(kept(stage) > 100, "no log is kept");
        let used = stage.cluster.disk(leader).used_bytes();
        stage.apply(Fault::DiskRoom(leader, Some(used / 3)));
        stage.run_for(SECOND);
        stage.commit(player, &[], &[&list]);
        assert_eq!((kept(stage), stage.cluster.count(leader, A, Event::TasksWithoutRoom)), (0, 0));
        stage.apply(Fault::DiskRoom(leader, None));
    });
}
