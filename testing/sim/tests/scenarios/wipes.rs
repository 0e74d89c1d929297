//! etcd is wiped, and the map that is put back knows nothing of the nodes that have the last commit.
//!
//! See moved-seat-forgotten.md, stand-ins-forgotten.md and erased-holder-taken-for-a-lost-disk.md in journal/bugs.

use unzoned_cell::{NodeId, Status, Wish};
use unzoned_sim::{Cut, Damage, ETCD, Fault, Latency, MS, MachineCopy, SECOND, Setup, World};

use crate::one_death::{N1, N2, N3, N4, all, keep_blank, must_go_on, read, reboot, status, with_a_spare};
use crate::restarts::{await_strike, seats};
use crate::rollbacks::{begin_a_rebuild, must_wait};
use crate::stage::{A, Stage, play};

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
        stage.run_while(1, |world| (!status(world, N1, A).is_some_and(is_joint)).then(|| "no swap".into()));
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

pub fn put_back(stage: &mut Stage, old: Wish) {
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

/// The nodes are replaced one by one, and the cell commits with their heirs, which then go down.
fn move_on(stage: &mut Stage, moves: &[(NodeId, NodeId)], through: NodeId, x: &str) {
    for &(gone, heir) in moves {
        all(stage, [Fault::Crash(gone), Fault::Start(heir)]);
        stage.until("a replacement", |world| !world.cluster.map().cells[&A].needs(gone));
    }
    let player = stage.add_player(Some(through));
    stage.commit(player, &[], &[x]);
    all(stage, moves.iter().map(|&(_, heir)| Fault::Crash(heir)));
}

/// The second node is moved to another machine, and goes back. The third has no part in the muster in between, and the
/// first, which could tell of it, has been replaced and erased.
fn forget_a_muster_and_its_witness(leave_first_machine: impl Fn(&mut Stage) -> MachineCopy) {
    let stage = &mut Stage::new(Setup { nodes: 5, ..with_a_spare(0) });
    let x = &stage.list_in(A, "x");
    let granted = stage.cluster.map().cells[&A].granted;
    let old_machine = leave_first_machine(stage);
    let cuts = ["Found", "Raft"]
        .map(|it| stage.cut(Cut { only: Some(it.into()), ..Cut::one_way(&[N1, N2], &[N3]) }));
    [N1, N2].into_iter().for_each(|node| reboot(stage, node));
    stage.until("a muster", |world| {
        world.cluster.map().cells[&A].granted != granted && world.cluster.leader(A).is_some()
    });
    all(stage, cuts.map(Fault::Heal).into_iter().chain([Fault::Crash(N3), Fault::Start(N4)]));
    stage.until("an heir", |world| !world.cluster.map().cells[&A].needs(N3));
    move_on(stage, &[(N1, N5)], N2, x);

    all(stage, [Fault::Crash(N4), Fault::Damage(N1, Damage::Empty)]);
    stage.cluster.go_back_to(N2, old_machine);
    stage.cluster.expect_two_leaders_in_a_term();
    all(stage, [N1, N2, N3].map(Fault::Start));
    stage.cluster.wipe_etcd();
    must_wait(
        stage,
        "a node that has gone back to its first machine is taken for proof that no seat has moved",
    );
    read_back(stage, &[N4, N5], x);
}

#[test]
fn a_machine_that_a_node_has_gone_back_to_is_no_proof_beside_a_voter_that_was_struck_off() {
    forget_a_muster_and_its_witness(|stage| {
        stage.apply(Fault::Crash(N3));
        await_strike(stage, N3);
        stage.apply(Fault::Crash(N2));
        stage.cluster.copy_machine(N2)
    });
}

/// The second node hears that the strike has committed, and says so, but crashes before its disk has that.
#[test]
fn nor_beside_one_whose_strike_that_machine_takes_for_a_mere_proposal() {
    forget_a_muster_and_its_witness(|stage| {
        let knows = |world: &World, node| status(world, node, A).is_some_and(|it| it.vacant == [N3]);
        stage.apply(Fault::Crash(N3));
        stage.run_while(10, |world| (!knows(world, N1)).then(|| "no strike".into()));
        assert!(!knows(stage, N2));
        stage.apply(Fault::DiskLatency(N2, Latency(3600 * SECOND)));
        let synced = stage.cluster.copy_machine(N2);
        stage.until("etcd's strike", |world| !world.cluster.map().cells[&A].roll.nodes.contains(&N3));
        all(stage, [Fault::Crash(N2), Fault::DiskLatency(N2, Latency(500))]);
        synced
    });
}

/// Of five, three have synced that the fifth is struck off. The fourth has logged the strike, and takes it for a proposal.
/// It and the third go back to the machines that they left then, which is after a muster.
#[test]
fn a_strike_that_is_only_proposed_is_heeded_though_a_majority_has_synced_that_it_committed() {
    let stage = &mut Stage::new(Setup::quiet(0, 5, 5));
    let (x, wish) = (&stage.list_in(A, "x"), |world: &World| world.cluster.map().cells[&A].clone());
    let knows = |world: &World, node| status(world, node, A).is_some_and(|it| it.vacant == [N5]);
    stage.apply(Fault::Crash(N5));
    stage.until("its absence", |world| wish(world).away.contains(&N5));
    stage.run_for(500 * MS);
    let acks = stage.cut(Cut { only: Some("MsgAppendResponse ".into()), ..Cut::one_way(&[N3], &[N1]) });
    stage.run_while(10, |world| (!knows(world, N1)).then(|| "no strike".into()));
    assert!(!knows(stage, N4));
    all(stage, [Fault::Crash(N4), Fault::Heal(acks)]);
    stage.run_while(10, |world| wish(world).roll.nodes.contains(&N5).then(|| "on the roll".into()));
    stage.apply(Fault::Crash(N3));
    let old_machines = [N3, N4].map(|node| (node, stage.cluster.copy_machine(node)));
    [N1, N2, N3, N4].into_iter().for_each(|node| reboot(stage, node));
    must_go_on(stage, A, N1);

    all(stage, [N1, N2].map(Fault::Crash));
    old_machines.into_iter().for_each(|(node, copy)| stage.cluster.go_back_to(node, copy));
    stage.cluster.expect_two_leaders_in_a_term();
    all(stage, [N3, N4, N5].map(Fault::Start));
    stage.cluster.wipe_etcd();
    must_wait(stage, "three of the five elect a leader that lacks the last commit");
    read_back(stage, &[N1, N2], x);
}

#[test]
fn nor_beside_one_that_has_joined_a_muster_and_never_heard_the_outcome() {
    forget_a_muster_and_its_witness(|stage| {
        stage.apply(Fault::Crash(N2));
        stage.cluster.copy_machine(N2)
    });
}

/// The first node's old machine and the third are a majority of the old voters, and have their identities. The muster in
/// between gave the fourth a vote, and the second never heard so.
#[test]
fn nor_is_a_majority_of_old_identities_proof_that_a_blank_learner_has_never_voted() {
    let (n6, stage) = (NodeId(6), &mut Stage::new(Setup { nodes: 6, ..with_a_spare(0) }));
    let (x, wish) = (&stage.list_in(A, "x"), |world: &World| world.cluster.map().cells[&A].clone());
    let (blank, granted) = (begin_a_rebuild(stage), wish(stage).granted);
    let cuts = ["Found", "Raft"]
        .map(|it| stage.cut(Cut { only: Some(it.into()), ..Cut::one_way(&[N1, N4], &[N2]) }));
    let old_machine = stage.cluster.copy_machine(N1);
    stage.apply(Fault::Heal(blank));
    stage.until("the learner's data", |world| wish(world).holders.contains(&N4));
    let from_etcd = stage.cut(Cut::between(&[N2], &[ETCD]));
    reboot(stage, N1);
    stage.until("a muster", |world| wish(world).granted != granted && world.cluster.leader(A).is_some());
    move_on(stage, &[(N2, N5), (N4, n6)], N1, x);

    stage.cluster.go_back_to(N1, old_machine);
    stage.cluster.expect_two_leaders_in_a_term();
    all(stage, [Fault::PowerCut(N2), Fault::Heal(from_etcd), Fault::Damage(N4, Damage::Empty)]);
    all(stage, cuts.map(Fault::Heal).into_iter().chain([N1, N2, N3, N4].map(Fault::Start)));
    stage.cluster.wipe_etcd();
    must_wait(stage, "a muster leaves out its check for a move because old identities are a majority");
    read_back(stage, &[N5, n6], x);
}

/// The cell is down to two voters. The second dies before it hears of the fourth, which stands in for it, and commits.
fn muster_a_stranger(stage: &mut Stage, x: &str) {
    shrink_to_two_voters(stage);
    stage.run_while(MS / 10, |world| (!world.cluster.map().cells[&A].needs(N4)).then(|| "no seat".into()));
    stage.apply(Fault::Crash(N2));
    stage.run_for(10 * SECOND);
    let player = stage.add_player(Some(N1));
    stage.commit(player, &[], &[x]);
    stage.cluster.expect_two_leaders_in_a_term();
}

/// The third node reboots while it is off the roll, and dies after its old vote has been taken away.
pub fn shrink_to_two_voters(stage: &mut Stage) {
    let slow = keep_blank(stage, N3, A);
    all(stage, [Fault::Start(N4), Fault::PowerCut(N3)]);
    await_strike(stage, N3);
    stage.apply(Fault::Start(N3));
    stage.until("two voters", |world| world.cluster.leader(A).is_some_and(|(_, it)| it.voters.len() == 2));
    stage.apply(Fault::Crash(N3));
    stage.run_for(SECOND);
    await_strike(stage, N3);
    all(stage, [Fault::BackUp(N1), Fault::Heal(slow)]);
}

#[test]
fn two_voters_of_three_seats_are_no_proof_that_a_stranger_has_not_stood_in() {
    let stage = &mut Stage::new(with_a_spare(0));
    let x = &stage.list_in(A, "x");
    muster_a_stranger(stage, x);
    all(stage, [Fault::Crash(N4), Fault::Damage(N1, Damage::OldCopy)]);
    all(stage, [N1, N2, N3].map(Fault::Start));
    stage.cluster.wipe_etcd();
    must_wait(stage, "the cell goes on without a stand-in that no log names");
    read_back(stage, &[N4], x);
}

#[test]
fn nor_does_a_wipe_hide_that_such_a_stranger_has_lost_its_disk_too() {
    let stage = &mut Stage::new(with_a_spare(0));
    let x = &stage.list_in(A, "x");
    muster_a_stranger(stage, x);
    let saved = stage.cluster.map().cells[&A].clone();
    all(stage, [N1, N4].map(|node| Fault::Damage(node, Damage::Empty)));
    put_back(stage, saved);
    all(stage, [N1, N2, N3, N4].map(Fault::Start));
    must_wait(stage, "the cell goes on without a commit that was on both empty disks");
}

/// The map that is put back names the learner as a holder, and the one that ends the doubt does not. It is cut off from
/// etcd, so it cannot say anew that it has data.
#[test]
fn a_learner_that_a_doubt_has_dropped_from_the_holders_gets_no_vote() {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
        let blank = begin_a_rebuild(stage);
        let is_holder = |world: &World| world.cluster.map().cells[&A].holders.contains(&N4);
        stage.apply(Fault::Heal(blank));
        stage.until("its data", |world| status(world, N4, A).is_some_and(|it| it.has_data));
        let acks = stage.cut(Cut::one_way(&[N4], &[N1, N2]));
        stage.until("a new holder", is_holder);
        stage.run_for(SECOND);
        let from_etcd = stage.cut(Cut::between(&[N4], &[ETCD]));
        let votes = |world: &World| world.cluster.leader(A).is_some_and(|(_, it)| it.voters.contains(&N4));
        stage.cluster.wipe_etcd();
        stage.until("the end of the doubt", |world| !world.cluster.map().cells[&A].doubted);
        let late = stage.cut(Cut::between(&[N1, N2], &[ETCD]));
        stage.apply(Fault::Heal(acks));
        stage.run_for(SECOND);
        assert!(is_holder(stage) || !votes(stage), "a disk has a vote, and would not be missed");
        all(stage, [late, from_etcd].map(Fault::Heal));
        stage.until("its vote", votes);
    }
}

#[test]
fn two_voters_that_reboot_beside_a_wiped_etcd_can_be_recovered() {
    let stage = &mut Stage::new(with_a_spare(0));
    let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
    stage.commit(player, &[], &[x]);
    shrink_to_two_voters(stage);
    stage.run_for(SECOND);
    [N1, N2, N3].into_iter().for_each(|node| reboot(stage, node));
    stage.cluster.wipe_etcd();
    must_wait(stage, "the cell goes on though a stranger may have stood in");
    assert!(stage.recovers_in_place(Vec::new()));
    read_back(stage, &[N1], x);
}

/// The leader wakes to find both others silent, and etcd has missed only the third.
#[test]
fn a_leader_that_has_lost_its_majority_proposes_no_strike_that_would_stop_the_cell_after_a_wipe() {
    play(3, 3, |stage| {
        let ([leader, emptied, away], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.add_player(Some(leader));
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Crash(away));
        stage.until("its absence", |world| world.cluster.map().cells[&A].away.contains(&away));
        stage.run_for(100 * MS);
        all(stage, [Fault::Pause(leader), Fault::Damage(emptied, Damage::Empty)]);
        stage.run_for(5 * SECOND);
        stage.apply(Fault::Resume(leader));
        stage.run_for(SECOND);
        all(stage, [emptied, away].map(Fault::Start));
        stage.cluster.wipe_etcd();
        must_go_on(stage, A, leader);
    });
}

/// The third node returns from a long reboot, and the others lose power just as they have taken its old vote away.
#[test]
fn a_returning_node_leaves_no_room_for_a_stranger_when_its_old_vote_goes() {
    play(3, 3, |stage| {
        let ([leader, second, back], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.add_player(Some(leader));
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::PowerCut(back));
        await_strike(stage, back);
        stage.apply(Fault::Start(back));
        let has_two = |it: Status| it.voters.len() == 2;
        stage.run_while(10, |world| (!status(world, leader, A).is_some_and(has_two)).then(|| "three".into()));
        [leader, second].into_iter().for_each(|node| reboot(stage, node));
        stage.cluster.wipe_etcd();
        must_go_on(stage, A, leader);
    });
}

/// See journal/bugs/waits-after-a-wipe.md.
#[test]
#[should_panic(expected = "its replica may have been moved")]
fn known_bug_a_cell_with_two_whole_disks_of_three_needs_no_operator_after_a_wipe() {
    let stage = &mut Stage::new(Setup::quiet(0, 3, 3));
    let (player, x) = (stage.add_player(Some(N2)), &stage.list_in(A, "x"));
    stage.commit(player, &[], &[x]);
    all(stage, [Fault::Damage(N1, Damage::Empty), Fault::PowerCut(N2), Fault::Start(N1), Fault::Start(N2)]);
    stage.cluster.wipe_etcd();
    must_go_on(stage, A, N2);
}
