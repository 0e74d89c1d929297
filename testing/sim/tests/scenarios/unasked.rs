//! `recover` goes on from an old disk and its map, and has not asked the nodes that have the last commit.
//!
//! See unasked-node-erased.md in journal/bugs. The simulator never joins two maps, so these are the cases in which no
//! map stops those nodes.

use unzoned_cell::NodeId;
use unzoned_sim::{Cut, Damage, ETCD, Fault, SECOND, Setup};

use crate::one_death::{N1, N2, N3, N4, all, keep_blank, must_go_on, status, with_a_spare};
use crate::stage::{A, Stage};

const N5: NodeId = NodeId(5);

/// Two seats move to newcomers, which commit and go down. The first node gets its old disk, and etcd its old map.
fn forget_the_newcomers(mut stage: Stage) -> Stage {
    let (mut old, x) = (stage.cluster.map().clone(), &stage.list_in(A, "x"));
    all(&mut stage, [Fault::BackUp(N1), Fault::Start(N4), Fault::Start(N5)]);
    for node in [N2, N3] {
        stage.apply(Fault::Crash(node));
        stage.until("a move", |world| !world.cluster.map().cells.values().any(|it| it.needs(node)));
    }
    let player = stage.add_player(Some(N1));
    stage.commit(player, &[], &[x]);
    stage.lose_players();
    all(&mut stage, [Fault::Crash(N4), Fault::Crash(N5), Fault::Damage(N1, Damage::OldCopy)]);
    // So the newcomers take it when they reach etcd, as if they had lost their own.
    old.version = stage.cluster.map().version + 1;
    stage.cluster.resume_etcd(old);
    stage.apply(Fault::Start(N1));
    stage
}

fn five_nodes() -> Stage {
    Stage::new(Setup { nodes: 5, ..with_a_spare(0) })
}

fn lose_two_disks(stage: &mut Stage) {
    all(stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
    assert!(stage.recovers_in_place(vec![N2, N3]));
    all(stage, [N2, N3].map(Fault::Start));
    stage.settle();
}

/// The fourth node comes back, and hears of the new era before it hears of any map.
fn must_keep_its_data(stage: &mut Stage) {
    stage.cut(Cut::between(&[N4], &[ETCD]));
    stage.apply(Fault::Start(N4));
    stage.run_for(10 * SECOND);
    assert!(stage.cluster.has_data(N4, A), "the last copy of a commit is erased");
    let trouble = status(stage, N4, A).and_then(|it| it.trouble).unwrap_or_default();
    assert!(trouble.contains("keeps its data"), "{trouble}");
}

#[test]
fn a_replica_that_no_operator_has_given_up_keeps_its_data() {
    let stage = &mut forget_the_newcomers(five_nodes());
    assert!(stage.recovers_in_place(vec![N2, N3]));
    must_keep_its_data(stage);
    must_go_on(stage, A, N1);
}

#[test]
fn so_it_does_while_the_cell_is_held() {
    let stage = &mut forget_the_newcomers(five_nodes());
    stage.leave_held(A, vec![N2, N3]);
    stage.apply(Fault::Start(N4));
    stage.run_for(10 * SECOND);
    assert!(stage.cluster.has_data(N4, A), "the last copy of a commit is erased");
}

#[test]
fn so_it_does_though_an_earlier_recovery_is_known_to_have_come_first() {
    let mut stage = five_nodes();
    lose_two_disks(&mut stage);
    let stage = &mut forget_the_newcomers(stage);
    assert!(stage.recovers_in_place(vec![N2, N3]));
    must_keep_its_data(stage);
}

#[test]
fn a_replica_with_the_last_copy_of_a_commit_keeps_it_though_it_has_missed_two_recoveries() {
    let stage = &mut forget_the_newcomers(five_nodes());
    let kept = stage.cluster.log_on_disk(N4, A);
    (0..2).for_each(|_| lose_two_disks(stage));
    must_keep_its_data(stage);
    assert!(stage.cluster.log_on_disk(N4, A) == kept);
}

#[test]
fn so_does_the_true_disk_of_a_node_that_has_survived_with_an_old_copy() {
    let stage = &mut Stage::new(Setup::quiet(0, 5, 5));
    let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
    let old = [N1, N2, N4].map(|it| (it, stage.cluster.copy_machine(it)));
    stage.commit(player, &[], &[x]);
    stage.run_for(SECOND);
    stage.lose_players();
    let true_disk = stage.cluster.copy_machine(N4);
    all(stage, [N3, N5].map(|it| Fault::Damage(it, Damage::Empty)));
    old.into_iter().for_each(|(node, copy)| stage.cluster.go_back_to(node, copy));
    all(stage, [N1, N2, N4].map(|it| [Fault::PowerCut(it), Fault::Start(it)]).concat());
    assert!(stage.recovers_in_place(vec![N3, N5]));
    stage.cluster.go_back_to(N4, true_disk);
    let end = stage.cluster.log_end(N4, A);
    must_keep_its_data(stage);
    assert_eq!(stage.cluster.log_end(N4, A), end);
}

/// The old disks go on from their own logs, and soon look further on than the one that has the commit.
#[test]
fn so_it_does_though_old_disks_had_elected_a_leader_before_recover_ran() {
    for elections in [0, 4] {
        let stage = &mut Stage::new(Setup::quiet(0, 5, 5));
        let (player, x, y) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"), &stage.list_in(A, "y"));
        let nodes = [N1, N2, N3, N4, N5];
        stage.cluster.expect_a_fork();
        stage.cluster.expect_two_leaders_in_a_term();
        let old = nodes.map(|it| (it, stage.cluster.copy_machine(it)));
        let reboot_all = |stage: &mut Stage| {
            all(stage, [Fault::PowerCut, Fault::Start].map(|fault| nodes.map(fault)).concat());
            stage.run_for(10 * SECOND);
        };
        reboot_all(stage);
        stage.commit(player, &[], &[x]);
        stage.run_for(SECOND);
        stage.lose_players();
        let (true_disk, end) = (stage.cluster.copy_machine(N4), stage.cluster.log_end(N4, A));
        old.into_iter().for_each(|(node, copy)| stage.cluster.go_back_to(node, copy));
        (0..=elections).for_each(|_| reboot_all(stage));
        let player = stage.add_player(Some(N1));
        (0..20).for_each(|_| stage.commit(player, &[], &[y]));
        stage.lose_players();
        let terms = [end, stage.cluster.log_end(N4, A)].map(|it| it.unwrap().0);
        assert_eq!(terms[0] == terms[1], elections == 0, "{terms:?}");
        all(stage, [N3, N5].map(|it| Fault::Damage(it, Damage::Empty)));
        all(stage, [N1, N2, N4].map(|it| [Fault::PowerCut(it), Fault::Start(it)]).concat());
        assert!(stage.recovers_in_place(vec![N3, N5]));
        stage.cluster.go_back_to(N4, true_disk);
        let true_log = stage.cluster.log_on_disk(N4, A);
        must_keep_its_data(stage);
        assert!(stage.cluster.log_on_disk(N4, A) == true_log);
    }
}

/// The old map has given the fourth id to a node with an empty disk, and it is that one which the operator names.
#[test]
fn so_it_does_though_its_id_has_been_given_out_again_and_named_as_lost() {
    let stage = &mut forget_the_newcomers(five_nodes());
    let first_owner = stage.cluster.copy_machine(N4);
    all(stage, [Fault::Damage(N4, Damage::Empty), Fault::Start(N4)]);
    stage.until("a second owner", |world| world.cluster.map().member(N4).is_some());
    stage.apply(Fault::Crash(N4));
    assert!(stage.recovers_in_place(vec![N2, N3, N4]));
    stage.cluster.go_back_to(N4, first_owner);
    must_keep_its_data(stage);
}

#[test]
fn a_disk_that_has_nothing_which_the_survivors_lacked_joins_by_itself() {
    let stage = &mut Stage::new(Setup::quiet(0, 5, 5));
    let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
    stage.apply(Fault::BackUp(N4));
    stage.commit(player, &[], &[x]);
    all(stage, [N3, N5].map(|it| Fault::Damage(it, Damage::Empty)));
    all(stage, [N1, N2, N4].map(|it| [Fault::PowerCut(it), Fault::Start(it)]).concat());
    assert!(stage.recovers_in_place(vec![N3, N5]));
    stage.apply(Fault::Damage(N4, Damage::OldCopy));
    all(stage, [N3, N4, N5].map(Fault::Start));
    stage.finish();
}

/// It has a term of the first recovery's era, so a lost replica of that era tells it to stop.
#[test]
fn so_does_a_learner_that_was_still_blank_at_a_second_recovery() {
    let stage = &mut Stage::new(with_a_spare(0));
    lose_two_disks(stage);
    keep_blank(stage, N4, A);
    all(stage, [Fault::Start(N4), Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
    stage.until("a learner", |world| status(world, N4, A).is_some_and(|it| it.leader.is_some()));
    all(stage, [N2, N3].map(Fault::Crash));
    let only = Some(format!("cell: {A:?}, message: CellMessage(Replication"));
    stage.cut(Cut { only, ..Cut::between(&[N1], &[N4]) });
    assert!(stage.recovers_in_place(vec![N2, N3]));
    stage.cut(Cut { only: Some("GivenUp".into()), ..Cut::between(&[N1], &[N2, N3]) });
    all(stage, [N2, N3].map(Fault::Start));
    stage.until("it to stop", |world| status(world, N4, A).is_none_or(|it| is_stopped(it.trouble)));
    stage.heal_all();
    stage.run_for(20 * SECOND);
    assert!(stage.cluster.has_data(N4, A), "{:?}", status(stage, N4, A).map(|it| it.trouble));
}

fn is_stopped(trouble: Option<String>) -> bool {
    trouble.is_some_and(|it| it.contains("keeps its data"))
}

#[test]
fn a_disk_from_before_two_recoveries_that_has_nothing_of_its_own_joins_by_itself() {
    let stage = &mut Stage::new(with_a_spare(0));
    stage.apply(Fault::BackUp(N1));
    (0..2).for_each(|_| lose_two_disks(stage));
    all(stage, [Fault::Damage(N1, Damage::OldCopy), Fault::Start(N1)]);
    must_go_on(stage, A, N2);
    stage.finish();
}
