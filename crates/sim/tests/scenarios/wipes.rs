//! etcd is wiped, and the map that is put back knows nothing of the nodes that have the last commit.
//!
//! See moved-seat-forgotten.md, stand-ins-forgotten.md and erased-holder-taken-for-a-lost-disk.md in journal/bugs.

use unzoned_cell::{NodeId, Status, Wish};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup};

use crate::one_death::{N1, N2, N3, N4, all, keep_blank, must_go_on, read, status, with_a_spare};
use crate::rollbacks::must_wait;
use crate::stage::{A, Stage};

const N5: NodeId = NodeId(5);

/// Starts the nodes that have the last commit, which is to `x`, and reads that.
fn read_back(stage: &mut Stage, nodes: &[NodeId], x: &str) {
    all(stage, nodes.iter().copied().map(Fault::Start));
    stage.cluster.offer_maps();
    stage.until("a leader", |world| world.cluster.leader(A).is_some());
    let reader = stage.add_player(Some(nodes[0]));
    stage.commit(reader, &[x], &[x]);
    unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
}

/// The second node has the entry that swaps the third for the fourth, and goes down before it hears that this has committed.
#[test]
fn voters_of_the_outgoing_set_elect_no_second_leader_after_a_wipe() {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
        let x = &stage.list_in(A, "x");
        let player = stage.add_player(Some(N1));
        all(stage, [Fault::Start(N4), Fault::Crash(N3)]);
        let is_joint = |it: Status| it.voters.contains(&N4);
        stage.run_while(10, |world| (!status(world, N1, A).is_some_and(is_joint)).then(|| "no swap".into()));
        let cut = stage.isolate(N2);
        stage.run_for(20 * MS);
        assert!(!status(stage, N2, A).is_some_and(is_joint));
        stage.apply(Fault::Crash(N2));
        stage.run_for(8 * SECOND);
        stage.send(player, &[], &[x], None);
        stage.run_for(SECOND);

        all(
            stage,
            [Fault::Crash(N1), Fault::Crash(N4), Fault::Heal(cut), Fault::Start(N2), Fault::Start(N3)],
        );
        stage.cluster.wipe_etcd();
        stage.run_for(10 * SECOND);
        read(stage, N2, x);
        read_back(stage, &[N1, N4], x);
        stage.finish();
    }
}

/// The fifth node is off the roll. The third and fourth go down before they hear that the sixth has been given a vote.
#[test]
fn three_voters_of_five_elect_no_second_leader_after_a_wipe_though_they_are_only_half_of_six() {
    let (n6, mut setup) = (NodeId(6), Setup { nodes: 6, ..Setup::quiet(0, 5, 5) });
    setup.policy.reshape_after = with_a_spare(0).policy.reshape_after;
    let stage = &mut Stage::new(setup);
    let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
    stage.apply(Fault::Start(n6));
    stage.run_for(SECOND);
    let slow = keep_blank(stage, n6, A);
    all(stage, [Fault::Resize(n6, 1), Fault::Drain(N4, true)]);
    stage.until("a new seat", |world| world.cluster.layout().replicas(A).contains(&n6));
    stage.apply(Fault::Crash(N5));
    stage.until("the strike", |world| !world.cluster.map().cells[&A].roll.nodes.contains(&N5));
    stage.apply(Fault::Heal(slow));
    let has_six = |it: Status| it.voters.len() == 6;
    stage.run_while(10, |world| (!status(world, N1, A).is_some_and(has_six)).then(|| "no sixth".into()));
    let cut = stage.cut(Cut::between(&[N3, N4], &[N1, N2, n6]));
    stage.run_for(20 * MS);
    assert!([N3, N4].iter().all(|&it| !status(stage, it, A).is_some_and(has_six)));
    all(stage, [N3, N4].map(Fault::Crash));
    stage.run_for(8 * SECOND);
    stage.send(player, &[], &[x], None);
    stage.run_for(SECOND);

    all(stage, [N1, N2, n6].map(Fault::Crash));
    all(stage, [Fault::Heal(cut), Fault::Start(N3), Fault::Start(N4), Fault::Start(N5)]);
    stage.cluster.wipe_etcd();
    stage.run_for(10 * SECOND);
    read(stage, N3, x);
    read_back(stage, &[N1, N2, n6], x);
}

#[test]
fn recover_does_not_pass_over_a_silent_node_to_which_a_seat_may_have_moved() {
    let stage = &mut Stage::new(with_a_spare(0));
    let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
    stage.apply(Fault::Start(N4));
    stage.run_for(SECOND);
    stage.apply(Fault::BackUp(N1));
    let cuts = [stage.cut(Cut::between(&[N2], &[ETCD])), stage.isolate(N2)];
    all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
    stage.until("the move", |world| {
        status(world, N1, A).is_some_and(|it| it.voters.contains(&N4) && !it.voters.contains(&N3))
    });
    stage.commit(player, &[], &[x]);

    all(stage, [Fault::Crash(N4), Fault::Damage(N1, Damage::OldCopy), Fault::Damage(N3, Damage::Empty)]);
    all(stage, cuts.map(Fault::Heal));
    stage.cluster.wipe_etcd();
    all(stage, [Fault::Start(N1), Fault::Start(N3)]);
    must_wait(stage, "the cell goes on without the seat that has moved");
    let refusal = stage.surveys(Vec::new()).expect_err("`recover` would go on without the fourth node");
    assert!(refusal.contains("may have moved to") && refusal.contains('4'), "{refusal}");
    assert!(stage.surveys(vec![N4]).is_ok());
    read_back(stage, &[N4], x);
}

/// Two disks are lost, and `recover` goes on from the first. That is copied while it is the only voter.
fn recover_from_one(seed: u64) -> Stage {
    let mut stage = Stage::new(Setup { nodes: 5, ..with_a_spare(seed) });
    all(&mut stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
    assert!(stage.recovers_in_place(vec![N2, N3]));
    stage.run_for(SECOND);
    stage.apply(Fault::BackUp(N1));
    stage
}

#[test]
fn an_old_disk_from_just_after_a_recovery_does_not_go_on_without_those_that_it_has_grown_to() {
    for seed in 0..4 {
        let stage = &mut recover_from_one(seed);
        let x = &stage.list_in(A, "x");
        all(stage, [Fault::Start(N4), Fault::Start(N5)]);
        stage.until("new seats", |world| {
            world.cluster.leader(A).is_some_and(|(_, it)| [N4, N5].iter().all(|n| it.voters.contains(n)))
        });
        let player = stage.add_player(Some(N1));
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::Crash(N4), Fault::Crash(N5), Fault::Damage(N1, Damage::OldCopy)]);
        all(stage, [N1, N2, N3].map(Fault::Start));
        stage.cluster.wipe_etcd();
        must_wait(stage, "the cell goes on without the seats that it has grown to");
        read_back(stage, &[N4, N5], x);
    }
}

/// To the three nodes and to etcd, this is the same as the last.
#[test]
fn a_lone_survivor_that_reboots_beside_a_wiped_etcd_can_be_recovered_again() {
    let stage = &mut recover_from_one(0);
    let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
    stage.commit(player, &[], &[x]);
    stage.apply(Fault::PowerCut(N1));
    all(stage, [N1, N2, N3, N4, N5].map(Fault::Start));
    stage.cluster.wipe_etcd();
    must_wait(stage, "the cell goes on though it may have grown");
    assert!(stage.recovers_in_place(Vec::new()));
    read_back(stage, &[N1], x);
    stage.finish();
}

/// The third node is drained and its folder is thrown away. The power fails before the others hear that it has left the
/// roll, and that costs etcd's data and the fourth's disk. The simulator's seed 708386118005 found this.
#[test]
fn a_drained_node_that_an_old_map_takes_for_a_holder_is_not_reported_as_a_lost_disk() {
    let stage = &mut Stage::new(with_a_spare(0));
    let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
    stage.commit(player, &[], &[x]);
    stage.apply(Fault::Start(N4));
    stage.run_for(SECOND);
    all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
    stage.run_while(MS / 10, |world| world.cluster.map().cells[&A].needs(N3).then(|| "no move".into()));
    all(stage, [N1, N2].map(Fault::PowerCut));
    all(stage, [N3, N4].map(|it| Fault::Damage(it, Damage::Empty)));
    all(stage, [N1, N2, N3, N4].map(Fault::Start));
    stage.cluster.wipe_etcd();
    assert_eq!(stage.cluster.map().cells[&A].holders, [N1, N2, N3, N4].into());
    must_wait(stage, "the cell goes on though a seat may have moved");
    let trouble = status(stage, N1, A).and_then(|it| it.trouble).unwrap_or_default();
    assert!(trouble.contains("the node with id 4 has none of this cell"), "{trouble}");
    assert!(stage.recovers_in_place(Vec::new()));
    read_back(stage, &[N1], x);
}

/// Two seats move, and their replicas are erased. Then the first cell's wish goes back to before the moves.
fn forget_two_moves() -> Stage {
    let mut stage = Stage::new(Setup { nodes: 5, ..with_a_spare(0) });
    let old = stage.cluster.map().cells[&A].clone();
    all(&mut stage, [Fault::Start(N4), Fault::Start(N5), Fault::Crash(N2)]);
    stage.until("one move", |world| !world.cluster.map().cells[&A].needs(N2));
    stage.apply(Fault::Crash(N3));
    stage.until("another", |world| !world.cluster.map().cells[&A].needs(N3));
    stage.run_for(SECOND);
    all(&mut stage, [N2, N3].map(|it| Fault::Damage(it, Damage::Empty)));
    put_back(&mut stage, old);
    stage
}

fn put_back(stage: &mut Stage, old: Wish) {
    let mut map = stage.cluster.map().clone();
    map.cells.insert(A, old);
    stage.cluster.restore_etcd(map.put_back_with(None, 0));
}

#[test]
fn nor_do_two_of_them_stop_a_cell_whose_voters_have_all_their_data() {
    let stage = &mut forget_two_moves();
    all(stage, [N1, N4, N5].map(Fault::PowerCut));
    all(stage, [N1, N2, N3, N4, N5].map(Fault::Start));
    must_go_on(stage, A, N1);
}

#[test]
fn nor_after_a_leader_has_ended_the_doubt() {
    let stage = &mut forget_two_moves();
    let slow = [N2, N3].map(|it| keep_blank(stage, it, A));
    all(stage, [N2, N3].map(Fault::Start));
    stage.until("the doubt to end", |world| !world.cluster.map().cells[&A].doubted);
    all(stage, [N1, N4, N5].map(Fault::PowerCut));
    all(stage, slow.map(Fault::Heal));
    all(stage, [N1, N4, N5].map(Fault::Start));
    must_go_on(stage, A, N1);
}

/// The fourth node has a vote, but is off the log's roll. The old wish gives it no seat, so etcd will never enrol it.
#[test]
fn no_muster_is_put_off_for_an_election_that_needs_a_voter_which_the_old_wish_does_not_seat() {
    let stage = &mut Stage::new(with_a_spare(0));
    let old = stage.cluster.map().cells[&A].clone();
    all(stage, [Fault::Start(N4), Fault::Crash(N3)]);
    stage.until("the move", |world| !world.cluster.map().cells[&A].needs(N3));
    stage.apply(Fault::Crash(N4));
    stage.until("the strike", |world| !world.cluster.map().cells[&A].roll.nodes.contains(&N4));
    stage.run_for(SECOND);
    stage.apply(Fault::PowerCut(N1));
    put_back(stage, old);
    all(stage, [N1, N3, N4].map(Fault::Start));
    must_go_on(stage, A, N2);
}
