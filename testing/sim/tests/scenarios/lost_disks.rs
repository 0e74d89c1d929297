//! A muster must tell a disk that has been emptied from one that never had the cell's data.

use std::time::Duration;

use unzoned_cell::NodeId;
use unzoned_check::{Answer, Mark};
use unzoned_sim::{Cut, Damage, ETCD, Fault, Hang, MS, SECOND, Setup, World};

use crate::catching_up::cramped;
use crate::one_death::{N1, N2, N3, N4, all, keep_blank, must_go_on, reboot, status, with_a_spare};
use crate::restarts::await_strike;
use crate::rollbacks::must_wait;
use crate::stage::{A, Stage, play, play_on};

#[test]
fn one_empty_disk_is_not_taken_for_two_if_its_process_restarts_in_the_muster() {
    play_on(with_a_spare, |stage| {
        let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        let slow = keep_blank(stage, N4, A);
        all(stage, [Fault::Start(N4), Fault::Pause(N3)]);
        stage.await_new_layout(N3);
        stage.run_for(2 * SECOND);

        // The only disk that is ever harmed.
        all(stage, [Fault::Damage(N2, Damage::Empty), Fault::Start(N2)]);
        let only = Some(format!("cell: {A:?}, message: CellMessage(Replication(Found {{"));
        let found = stage.cut(Cut { holds: true, only, ..Cut::one_way(&[N1], &[N2]) });
        stage.until("a founding", |world| world.held(found) > 0);
        all(stage, [Fault::Crash(N2), Fault::Start(N2), Fault::Heal(found)]);
        stage.run_for(5 * SECOND);
        all(stage, [Fault::Heal(slow), Fault::Resume(N3)]);
        must_go_on(stage, A, N1);
    });
}

/// The fourth node stands in for a while. It is given a seat again just as it erases what it had then.
#[test]
fn a_replica_that_its_cell_has_dismissed_is_not_taken_for_a_lost_disk() {
    play_on(with_a_spare, |stage| {
        all(stage, [Fault::Start(N4), Fault::Crash(N3)]);
        stage.until("a stand-in", |world| status(world, N1, A).is_some_and(|it| it.voters.contains(&N4)));
        let only = Some("Dismissed".into());
        let dismissal = stage.cut(Cut { only, ..Cut::one_way(&stage.others(N4), &[N4]) });
        stage.apply(Fault::Start(N3));
        stage.until("its leave", |world| !world.cluster.map().cells[&A].needs(N4));
        stage.run_for(SECOND);

        let (from_etcd, slow) = (stage.cut(Cut::between(&[N4], &[ETCD])), keep_blank(stage, N4, A));
        stage.apply(Fault::Heal(dismissal));
        stage.until("the erasure", |world| status(world, N4, A).is_none());
        all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
        stage.until("a new seat", |world| world.cluster.layout().replicas(A).contains(&N4));

        // The only disk that is ever harmed.
        all(stage, [Fault::Heal(from_etcd), Fault::Damage(N1, Damage::Empty), Fault::Start(N1)]);
        reboot(stage, N2);
        stage.run_for(5 * SECOND);
        stage.apply(Fault::Heal(slow));
        must_go_on(stage, A, N2);
    });
}

/// The third node's seat is given to the fourth while the second hears nothing. `moving` ends with the loss of the
/// first's disk and the fourth's. The cell is left waiting for an operator, so the usual end of a scenario cannot follow.
fn lose_two_disks_in_a_move(moving: impl Fn(&mut Stage, usize, &str)) {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Start(N4));
        stage.run_for(SECOND);
        let cut = stage.isolate(N2);
        moving(stage, player, x);
        all(stage, [N1, N4].map(|node| Fault::Damage(node, Damage::Empty)));
        all(stage, [Fault::Start(N1), Fault::Start(N4), Fault::Heal(cut)]);
        stage.run_for(10 * SECOND);
        let leader = stage.cluster.leader(A).map(|(node, _)| node);
        assert_eq!(leader, None, "the cell goes on without a commit that was on both empty disks");
        let trouble = status(stage, N2, A).and_then(|it| it.trouble);
        assert!(trouble.as_ref().is_some_and(|it| it.contains("empty disks")), "{trouble:?}");
    }
}

#[test]
fn two_empty_disks_are_noticed_though_the_third_has_missed_a_move() {
    lose_two_disks_in_a_move(|stage, player, x| {
        all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
        stage.until("the move", |world| !world.cluster.map().cells[&A].needs(N3));
        stage.run_for(SECOND);
        stage.commit(player, &[], &[x]);
    });
}

/// etcd knows that the newcomer has had data, but not that its leader has never heard so.
#[test]
fn recover_ends_the_wait_for_the_empty_disks_of_a_voter_and_a_learner() {
    let stage = &mut Stage::new(with_a_spare(0));
    let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
    stage.commit(player, &[], &[x]);
    let slow = keep_blank(stage, N4, A);
    stage.apply(Fault::Start(N4));
    stage.run_for(SECOND);
    all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
    stage.until("a new seat", |world| world.cluster.layout().replicas(A).contains(&N4));
    stage.run_for(SECOND);
    stage.apply(Fault::Heal(slow));
    let is_holder = |world: &World| world.cluster.map().cells[&A].holders.contains(&N4);
    stage.run_while(MS / 10, |world| (!is_holder(world)).then(|| "no new holder".into()));
    all(stage, [N1, N4].map(|node| Fault::Damage(node, Damage::Empty)));
    all(stage, [Fault::PowerCut(N2), Fault::Start(N1), Fault::Start(N2), Fault::Start(N4)]);
    must_wait(stage, "the cell goes on though two holders have empty disks");
    let trouble = status(stage, N2, A).and_then(|it| it.trouble).unwrap_or_default();
    assert!(trouble.contains("empty disks"), "{trouble}");
    assert!(stage.recovers_in_place(Vec::new()));
    must_go_on(stage, A, N2);
    unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
}

#[test]
fn a_newcomer_gets_no_vote_until_etcd_knows_that_it_has_data() {
    play_on(with_a_spare, |stage| {
        stage.apply(Fault::Start(N4));
        stage.run_for(SECOND);
        let slow = keep_blank(stage, N4, A);
        all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
        stage.until("a new seat", |world| world.cluster.layout().replicas(A).contains(&N4));
        stage.run_for(SECOND);
        let cut = stage.cut(Cut::between(&stage.cluster.node_ids(), &[ETCD]));
        stage.apply(Fault::Heal(slow));
        stage.run_for(5 * SECOND);
        let votes = |world: &unzoned_sim::World| {
            world.cluster.leader(A).is_some_and(|(_, it)| it.voters.contains(&N4))
        };
        assert!(status(stage, N4, A).is_some_and(|it| it.applied > 0));
        assert!(!votes(stage), "it votes, and a muster would not know if its disk were emptied");
        stage.apply(Fault::Heal(cut));
        stage.until("its vote", votes);
    });
}

#[test]
fn disks_that_an_operator_has_given_up_are_not_missed_again_when_the_survivor_reboots() {
    play(3, 3, |stage| {
        all(stage, [N2, N3].map(|node| Fault::Damage(node, Damage::Empty)));
        stage.run_for(SECOND);
        assert!(stage.recovers_in_place(vec![N2, N3]));
        let slow = [N2, N3].map(|node| keep_blank(stage, node, A));
        all(stage, [N2, N3].map(Fault::Start));
        stage.run_for(3 * SECOND);
        reboot(stage, N1);
        all(stage, slow.map(Fault::Heal));
        must_go_on(stage, A, N1);
    });
}

/// The third node was a learner just after `recover`, and has heard nothing since. All the voters that it knows are gone.
#[test]
fn empty_disks_are_noticed_though_the_only_data_is_from_just_after_a_recovery() {
    for seed in 0..2 {
        let stage = &mut Stage::new(Setup { nodes: 5, ..with_a_spare(seed) });
        let (n5, x) = (NodeId(5), &stage.list_in(A, "x"));
        let vote = |nodes: [NodeId; 3]| {
            move |world: &World| {
                world
                    .cluster
                    .leader(A)
                    .is_some_and(|(_, it)| nodes.iter().all(|node| it.voters.contains(node)))
            }
        };
        all(stage, [N2, N3].map(|node| Fault::Damage(node, Damage::Empty)));
        stage.run_for(SECOND);
        assert!(stage.recovers_in_place(vec![N2, N3]));
        stage.apply(Fault::Start(N3));
        stage.until("a learner", |world| world.cluster.log_end(N3, A).is_some());
        all(stage, [Fault::Crash(N3), Fault::Start(N2), Fault::Start(N4), Fault::Resize(N4, 1)]);
        stage.until("a new voter", vote([N1, N2, N4]));
        all(stage, [Fault::Start(n5), Fault::Resize(n5, 1)]);
        stage.run_for(SECOND);
        stage.apply(Fault::Crash(N1));
        stage.until("the move", |world| !world.cluster.map().cells[&A].needs(N1));
        let player = stage.add_player(Some(N2));
        stage.commit(player, &[], &[x]);

        let cut = Cut::between(&[N3], &stage.others(N3));
        let cut = stage.cut_unnoticed(cut);
        all(stage, [Fault::Start(N3), Fault::Crash(n5)]);
        stage.until("its seat", |world| world.cluster.map().cells[&A].roll.nodes.contains(&N3));
        all(stage, [N2, N4, n5].map(|node| Fault::Damage(node, Damage::Empty)));
        all(stage, [Fault::Start(N2), Fault::Start(N4), Fault::Start(n5), Fault::Heal(cut)]);
        must_wait(stage, "the cell goes on without a commit that was on the empty disks");
        let trouble = status(stage, N3, A).and_then(|it| it.trouble);
        assert!(trouble.as_ref().is_some_and(|it| it.contains("empty disks")), "{trouble:?}");
    }
}

/// The second node dies, and the fourth's empty disk gets a vote in its place. That node loses etcd before it has any data.
/// Returns a task that was sent then, and the cut.
fn muster_a_newcomer(stage: &mut Stage) -> (Mark, u64) {
    let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
    (0..50).for_each(|_| stage.commit(player, &[], &[x]));
    let only = Some(format!("cell: {A:?}, message: CellMessage(Replication(Raft(msg_type: MsgSnapshot "));
    let offers = stage.cut(Cut { only, ..Cut::one_way(&[N1, N2], &[N3, N4]) });
    let slow = [keep_blank(stage, N3, A), keep_blank(stage, N4, A), offers];
    all(stage, [Fault::Start(N4), Fault::PowerCut(N3)]);
    await_strike(stage, N3);
    stage.apply(Fault::Start(N3));
    stage.until("two voters", |world| world.cluster.leader(A).is_some_and(|(_, it)| it.voters.len() == 2));
    stage.apply(Fault::Crash(N3));
    stage.await_new_layout(N3);
    stage.run_for(5 * SECOND);

    let only = Some(format!("cell: {A:?}, message: CellMessage(Replication(Found {{"));
    let found = stage.cut(Cut { holds: true, only, ..Cut::one_way(&[N1], &[N4]) });
    stage.apply(Fault::Crash(N2));
    stage.until("a founding", |world| world.held(found) > 0);
    let from_etcd = stage.cut(Cut::between(&[N4], &[ETCD]));
    all(stage, slow.into_iter().chain([found]).map(Fault::Heal));
    stage.until("its data", |world| status(world, N4, A).is_some_and(|it| it.new_holder.is_some()));
    stage.run_for(2 * SECOND);
    let mark = stage.send(player, &[], &[x], None);
    stage.run_for(2 * SECOND);
    (mark, from_etcd)
}

#[test]
fn nothing_commits_on_a_disk_that_has_its_vote_from_a_muster_and_would_not_be_missed() {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
        let (mark, from_etcd) = muster_a_newcomer(stage);
        let has_committed = matches!(stage.answer(mark), Some(Answer::Committed(_)));
        all(stage, [N1, N4].map(|node| Fault::Damage(node, Damage::Empty)));
        all(stage, [Fault::Start(N1), Fault::Start(N2), Fault::Start(N4), Fault::Heal(from_etcd)]);
        if has_committed {
            must_wait(stage, "the cell goes on without a commit that was on both empty disks");
        }
    }
}

#[test]
fn a_cell_that_has_mustered_a_newcomer_goes_on_once_etcd_knows_that_it_has_data() {
    // With half of the seeds the newcomer needs a snapshot.
    let setup = |seed| match seed % 2 {
        0 => with_a_spare(seed),
        _ => Setup { cell: cramped(), ..with_a_spare(seed) },
    };
    play_on(setup, |stage| {
        let (_, from_etcd) = muster_a_newcomer(stage);
        stage.apply(Fault::Heal(from_etcd));
        must_go_on(stage, A, N1);
        all(stage, [N2, N3].map(Fault::Start));
    });
}

/// See journal/bugs/a-cell-is-not-back.md.
#[test]
fn a_newcomer_is_not_missed_for_data_that_never_reached_its_disk() {
    let setup = |seed| {
        let mut setup = Setup { nodes: 2, ..Setup::quiet(seed, 1, 1) };
        setup.policy.reshape_after = Duration::from_millis(100);
        setup
    };
    play_on(setup, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Start(N2));
        stage.run_for(SECOND);
        let entries = stage.hold(A, "entries {term: 2 index: 1}");
        all(stage, [Fault::Resize(N2, 1), Fault::Drain(N1, true)]);
        stage.run_while(MS / 10, |world| (world.held(entries) == 0).then(|| "no entries".into()));
        all(stage, [Fault::DiskHang(N2, Hang::Log, 20 * SECOND), Fault::Heal(entries)]);
        stage.run_for(SECOND);
        // The muster gives the newcomer another identity, with the log that it has in memory.
        reboot(stage, N1);
        stage.run_for(5 * SECOND);
        // As a power cut does that keeps none of what was not synced.
        all(stage, [Fault::Damage(N2, Damage::Empty), Fault::Start(N2)]);
        must_go_on(stage, A, N1);
    });
}

/// With an even number of voters, a node's new identity gets its vote before the old one is removed.
/// See journal/bugs/one-empty-disk-counts-twice.md.
#[test]
fn two_empty_disks_of_five_are_not_taken_for_three_while_one_of_their_nodes_has_two_votes() {
    const N5: NodeId = NodeId(5);
    for (seed, emptied) in (0..4).flat_map(|seed| [(seed, &[N4, N5][..]), (seed, &[N2, N4, N5])]) {
        let stage = &mut Stage::new(Setup::quiet(seed, 5, 5));
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        let voters = |world: &World| status(world, N1, A).map_or(Vec::new(), |it| it.voters);
        stage.commit(player, &[], &[x]);
        reboot(stage, N3);
        stage.until("four voters", |world| !voters(world).contains(&N3));
        // Its next identity must catch up afresh.
        let slow = keep_blank(stage, N3, A);
        reboot(stage, N3);
        stage.commit(player, &[], &[x]);
        reboot(stage, N5);
        stage.until("two votes", |world| voters(world).iter().filter(|&&it| it == N5).count() == 2);
        stage.run_for(10 * MS);
        reboot(stage, N1);
        emptied.iter().for_each(|&it| all(stage, [Fault::Damage(it, Damage::Empty), Fault::Start(it)]));
        stage.apply(Fault::Heal(slow));
        if emptied.len() == 2 {
            must_go_on(stage, A, N1);
            stage.finish();
        } else {
            must_wait(stage, "the cell goes on though most of its disks are empty");
        }
    }
}
