//! A machine goes back to an earlier disk with the note that proves it, or etcd goes back.

use unzoned_cell::{NodeId, Role, Status};
use unzoned_control::ClusterMap;
use unzoned_sim::{Cluster, Cut, Damage, ETCD, Fault, MS, SECOND, Setup, World};

use crate::one_death::{N1, N2, N3, N4, all, keep_blank, must_go_on, read, reboot, status, with_a_spare};
use crate::restarts::{await_strike, seats};
use crate::stage::{A, B, C, D, Stage, play, play_on};

/// Any leader that the cell could find now would lack a commit.
pub fn must_wait(stage: &mut Stage, otherwise: &str) {
    let end = stage.now() + 20 * SECOND;
    stage.until("a leader", |world| world.cluster.leader(A).is_some() || world.now() >= end);
    assert!(stage.cluster.leader(A).is_none(), "{otherwise}");
}

#[test]
fn a_machine_that_goes_back_with_its_memory_is_set_right_by_its_leader() {
    play(3, 3, |stage| {
        let ([leader, second, _], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        let copy = stage.cluster.copy_machine(second);
        (0..5).for_each(|_| stage.commit(player, &[], &[x]));
        stage.run_for(SECOND);
        stage.cluster.go_back_to(second, copy);
        stage.apply(Fault::Start(second));
        must_go_on(stage, A, leader);
        assert_eq!(status(stage, second, A).map(|it| it.role), Some(Role::Follower));
    });
}

/// Nothing has happened in the other cells, so only the first can tell.
#[test]
fn a_machine_that_one_cell_finds_to_have_gone_back_loses_its_votes_in_all() {
    play(3, 3, |stage| {
        let ([_, second, _], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.run_for(2 * SECOND);
        let copy = stage.cluster.copy_machine(second);
        stage.commit(player, &[], &[x]);
        stage.run_for(100 * MS);
        stage.cluster.go_back_to(second, copy);
        let hellos = Cut::one_way(&[second], &stage.others(second));
        stage.cut(Cut { only: Some("Hello".into()), ..hellos });
        stage.apply(Fault::Start(second));
        stage.run_for(5 * SECOND);
        let roles = stage.cluster.statuses().filter(|(node, _)| *node == second).map(|(_, it)| it.role);
        assert_eq!(Vec::from_iter(roles), [Role::Recovering; 3]);
    });
}

/// The second node goes back to before a commit that the third has missed, and the leader is gone.
fn go_back_behind_a_commit(is_witnessed: bool) {
    play(3, 3, |stage| {
        let ([leader, second, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.commit(player, &[], &[x]);
        stage.run_for(SECOND);
        let copy = stage.cluster.copy_machine(second);
        if is_witnessed {
            stage.commit(player, &[], &[x]);
            stage.run_for(200 * MS);
        }
        let cut = stage.isolate(third);
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Crash(leader));
        stage.cluster.go_back_to(second, copy);
        all(stage, [Fault::Start(second), Fault::Heal(cut)]);
        must_wait(stage, "a vote that has forgotten has elected a leader");
    });
}

#[test]
fn a_machine_that_goes_back_loses_no_commit_if_a_follower_has_seen_it_further_on() {
    go_back_behind_a_commit(true);
}

#[test]
fn a_machine_that_goes_back_loses_no_commit_if_a_deposed_leader_has_seen_it_further_on() {
    play(3, 3, |stage| {
        let ([deposed, heir, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.run_for(SECOND);
        let copy = stage.cluster.copy_machine(third);
        stage.commit(player, &[], &[x]);
        stage.run_for(200 * MS);
        // Only this cell's messages pass afterwards, so that no other cell can tell.
        let cut = stage.isolate(deposed);
        stage.until("the heir", |world| world.cluster.leader(A).is_some_and(|(node, _)| node != deposed));
        stage.run_for(SECOND);
        for cell in [B, C] {
            stage.cut(Cut {
                only: Some(format!("cell: {cell:?}, message")),
                ..Cut::between(&[deposed], &[third])
            });
        }
        stage.apply(Fault::Crash(heir));
        stage.cluster.go_back_to(third, copy);
        all(stage, [Fault::Start(third), Fault::Heal(cut)]);
        must_wait(stage, "a vote that has forgotten has elected a leader");
    });
}

/// The leader's machine is resumed from a snapshot, from before five commits, and takes a task at once. It still leads, so
/// it gives that task the term and the index of one of the five. It has no heir only if the third node is down.
fn resume_a_leader(has_heir: bool, before_it_is_heard: impl Fn(&mut Stage, NodeId)) {
    for seed in 0..4 {
        let [(mut stage, players), (mut twin, _)] = [(); 2].map(|()| {
            let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
            let ([.., third], players) = (seats(&stage, A), [(); 2].map(|()| stage.player_in(A)));
            if !has_heir {
                stage.apply(Fault::Crash(third));
                await_strike(&mut stage, third);
            }
            stage.run_for(SECOND);
            (stage, players)
        });
        let [leader, ..] = seats(&stage, A);
        let lists = ["new", "a", "b", "c", "d", "e"].map(|family| stage.list_in(A, family));
        let all_lists @ [new, forgotten @ ..] = lists.each_ref().map(String::as_str);
        twin.apply(Fault::Pause(leader));
        twin.run_for(60 * MS);

        forgotten.into_iter().for_each(|list| stage.commit(players[0], &[], &[list]));
        stage.run_for(200 * MS);
        stage.apply(Fault::Pause(leader));
        stage.run_for(60 * MS);
        if has_heir {
            stage.until("an heir", |world| world.cluster.leader(A).is_some_and(|(node, _)| node != leader));
        }
        stage.cluster.swap_paused(leader, &mut twin.cluster);
        // Its links to the others take longer to come back than a player's.
        let cut = stage.isolate(leader);
        stage.apply(Fault::Resume(leader));
        stage.send(players[1], &[], &[new], None);
        stage.run_for(30 * MS);
        before_it_is_heard(&mut stage, leader);
        stage.apply(Fault::Heal(cut));
        must_go_on(&mut stage, A, leader);
        stage.commit(players[1], &all_lists, &[]);
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
}

#[test]
fn a_leader_that_is_resumed_in_its_own_term_commits_nothing_over_what_it_has_forgotten() {
    resume_a_leader(false, |_, _| {});
}

#[test]
fn a_leader_that_is_resumed_after_an_election_does_not_take_its_new_entries_for_its_old_ones() {
    resume_a_leader(true, |_, _| {});
}

#[test]
fn a_leader_that_is_resumed_and_then_restarted_does_not_take_its_new_entries_for_its_old_ones() {
    resume_a_leader(true, |stage, leader| all(stage, [Fault::Crash(leader), Fault::Start(leader)]));
}

/// See journal/bugs/memory-goes-back.md. It is all over too soon for etcd to have been told.
#[test]
#[should_panic(expected = "a vote that has forgotten has elected a leader")]
fn known_bug_a_machine_that_goes_back_loses_no_commit_though_nobody_has_seen_it_further_on() {
    go_back_behind_a_commit(false);
}

/// Any two majorities of four share two nodes, so one that has forgotten does no harm.
#[test]
fn with_four_replicas_a_machine_that_goes_back_loses_no_commit() {
    play(4, 4, |stage| {
        let ([leader, second, _, fourth], x) =
            (stage.cluster.layout().replicas(A).try_into().unwrap(), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.commit(player, &[], &[x]);
        let (copy, cut) = (stage.cluster.copy_machine(second), stage.isolate(fourth));
        stage.commit(player, &[], &[x]);
        stage.cluster.go_back_to(second, copy);
        stage.cluster.node_ids().into_iter().for_each(|node| stage.apply(Fault::Crash(node)));
        stage.others(leader).into_iter().for_each(|node| stage.apply(Fault::Start(node)));
        stage.apply(Fault::Heal(cut));
        must_go_on(stage, A, fourth);
    });
}

/// The remedy of docs/concepts/guarantees.md. A zone's machines may share a hypervisor, so they go back together. With three zones,
/// one of them has two of a cell's replicas.
#[test]
fn with_four_replicas_in_four_zones_a_whole_zone_can_go_back_and_another_be_lost() {
    let setup = |seed| unzoned_sim::Setup { zones: 4, ..unzoned_sim::Setup::quiet(seed, 8, 4) };
    crate::stage::play_on(setup, |stage| {
        let (nodes, x) = (stage.cluster.node_ids(), &stage.list_in(A, "x"));
        let zone_of =
            |node: &NodeId| Vec::from_iter(nodes.iter().copied().filter(|it| it.0 % 4 == node.0 % 4));
        let zones = Vec::from_iter(stage.cluster.layout().replicas(A).iter().map(zone_of));
        let [lost, resumed, _, behind] = zones.try_into().unwrap();
        let player = stage.player_in(A);
        stage.commit(player, &[], &[x]);
        stage.run_for(SECOND);
        let copies = Vec::from_iter(resumed.iter().map(|&node| (node, stage.cluster.copy_machine(node))));
        behind.iter().for_each(|&node| _ = stage.isolate(node));
        stage.commit(player, &[], &[x]);
        all(stage, lost.iter().copied().map(Fault::Crash));
        for (node, copy) in copies {
            stage.cluster.go_back_to(node, copy);
            stage.apply(Fault::Start(node));
        }
        stage.heal_all();
        // Until the lost zone is back the cell may wait, since the witness has cost the resumed node its vote.
        stage.run_for(20 * SECOND);
        let reader = stage.add_player(Some(behind[0]));
        stage.send(reader, &[x], &[], None);
        stage.run_for(10 * SECOND);
        all(stage, lost.iter().copied().map(Fault::Start));
        must_go_on(stage, A, behind[0]);
    });
}

/// A node is moved to another machine with an empty folder, and later goes back to the first.
#[test]
fn identities_from_before_a_muster_do_not_elect_a_leader_after_it() {
    play(3, 3, |stage| {
        let ([first, moved, away], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.add_player(Some(first));
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Crash(away));
        await_strike(stage, away);

        stage.apply(Fault::Crash(moved));
        let old_machine = stage.cluster.copy_machine(moved);
        all(stage, [Fault::Damage(moved, Damage::Empty), Fault::Start(moved)]);
        stage.run_for(10 * SECOND);
        stage.commit(player, &[], &[x]);

        // The first node, whose disk has everything, runs all along, and reaches everybody.
        stage.cluster.go_back_to(moved, old_machine);
        all(stage, [Fault::Start(moved), Fault::Start(away)]);
        stage.run_for(10 * SECOND);
        read(stage, away, x);
    });
}

/// The same, but the node that was away has the new group's roll in its log, and the old group's voters in force.
#[test]
fn nor_do_they_when_one_has_an_entry_from_after_the_muster() {
    play(3, 3, |stage| {
        let ([first, moved, away], x) = (seats(stage, A), &stage.list_in(A, "x"));
        stage.apply(Fault::Crash(away));
        await_strike(stage, away);

        let (old_machine, term) =
            (stage.cluster.copy_machine(moved), status(stage, first, A).unwrap().term + 2);
        let changes = Some(format!("EntryConfChange term: {term} "));
        let stalled = stage.cut(Cut { only: changes, ..Cut::one_way(&[first], &[moved]) });
        stage.cut(Cut { only: Some("Hello".into()), ..Cut::one_way(&[first], &[away]) });
        all(stage, [Fault::Damage(moved, Damage::Empty), Fault::Start(moved)]);
        stage.run_for(5 * SECOND);
        stage.apply(Fault::Start(away));
        let end = stage.cluster.log_end(first, A);
        assert_eq!(end.map(|(term, _)| term), Some(term));
        stage.run_while(10, |world| (world.cluster.log_end(away, A) < end).then(|| "no entries".into()));
        let cut = stage.isolate(away);
        stage.apply(Fault::Heal(stalled));
        let player = stage.add_player(Some(first));
        stage.commit(player, &[], &[x]);

        stage.apply(Fault::Crash(first));
        stage.cluster.go_back_to(moved, old_machine);
        all(stage, [Fault::Start(moved), Fault::Heal(cut)]);
        must_wait(stage, "identities from before a muster have elected a leader");
        stage.apply(Fault::Start(first));
    });
}

/// It is given an old map.
type LoseEtcd = fn(&mut Cluster, ClusterMap);

/// etcd goes back to a roll of two. One of those loses its disk, and the other has missed the last commit.
fn lose_a_disk_and_etcd(lose_etcd: LoseEtcd, damage: Damage) {
    play(3, 3, |stage| {
        let ([leader, behind, struck], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.apply(Fault::Crash(struck));
        await_strike(stage, struck);
        stage.commit(player, &[], &[x]);
        stage.run_for(SECOND);

        let saved = stage.cluster.map().clone();
        all(stage, [Fault::BackUp(leader), Fault::Crash(behind), Fault::Start(struck)]);
        stage.run_for(1500 * MS);
        let player = stage.add_player(Some(leader));
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::Crash(struck), Fault::Damage(leader, damage), Fault::Start(behind)]);
        lose_etcd(&mut stage.cluster, saved);
        stage.apply(Fault::Start(leader));
        must_wait(stage, "the cell goes on without the only disk that has its last commit");
        stage.apply(Fault::Start(struck));
        stage.cluster.offer_maps();
    });
}

#[test]
fn one_empty_disk_and_a_wiped_etcd_lose_no_commit() {
    lose_a_disk_and_etcd(|cluster, _| cluster.wipe_etcd(), Damage::Empty);
}

#[test]
fn one_empty_disk_and_an_etcd_that_is_restored_in_silence_lose_no_commit() {
    lose_a_disk_and_etcd(Cluster::restore_etcd, Damage::Empty);
}

#[test]
fn one_old_disk_and_an_etcd_that_is_restored_in_silence_lose_no_commit() {
    lose_a_disk_and_etcd(Cluster::restore_etcd, Damage::OldCopy);
}

/// See journal/bugs/memory-goes-back.md. etcd holds no election then.
#[test]
#[should_panic(expected = "the cell goes on without the only disk that has its last commit")]
fn known_bug_an_etcd_that_is_resumed_with_its_memory_and_one_bad_disk_lose_a_commit() {
    lose_a_disk_and_etcd(Cluster::resume_etcd, Damage::Empty);
}

/// One node is dead and off the roll, and another loses power. Returns the one whose process has only crashed, and the dead one.
fn cut_the_power_beside_a_dead_node(stage: &mut Stage, and_etcd: Option<Fault>) -> [NodeId; 2] {
    let ([first, second, dead], x) = (seats(stage, A), &stage.list_in(A, "x"));
    let player = stage.player_in(A);
    stage.apply(Fault::Crash(dead));
    await_strike(stage, dead);
    stage.commit(player, &[], &[x]);
    all(stage, [Fault::PowerCut(first), Fault::Crash(second)].into_iter().chain(and_etcd));
    all(stage, [Fault::Start(first), Fault::Start(second)]);
    [second, dead]
}

fn must_wait_for_the_dead_until_recover(stage: &mut Stage, through: NodeId, dead: NodeId) {
    must_wait(stage, "the cell goes on though etcd may have forgotten that the dead node was back");
    let trouble = status(stage, through, A).and_then(|it| it.trouble).unwrap_or_default();
    assert!(trouble.contains(&format!("waits for the nodes with ids [{}]", dead.0)), "{trouble}");
    assert!(stage.recovers_in_place(vec![dead]));
    must_go_on(stage, A, through);
}

/// To the two nodes and to etcd, this is the same as an old disk and a restore.
#[test]
fn a_cell_with_a_dead_node_needs_recover_after_a_power_cut_that_etcd_shares_and_loses_nothing() {
    play(3, 3, |stage| {
        let [second, dead] = cut_the_power_beside_a_dead_node(stage, Some(Fault::EtcdElection));
        must_wait_for_the_dead_until_recover(stage, second, dead);
    });
}

#[test]
fn a_cell_with_a_dead_node_outlives_a_power_cut_that_etcd_does_not_share() {
    play(3, 3, |stage| {
        let [second, _] = cut_the_power_beside_a_dead_node(stage, None);
        must_go_on(stage, A, second);
    });
}

/// This is how long an election in etcd costs anything.
#[test]
fn a_cell_with_a_dead_node_outlives_a_power_cut_two_seconds_after_an_election_in_etcd() {
    play(3, 3, |stage| {
        let [first, second, dead] = seats(stage, A);
        stage.apply(Fault::Crash(dead));
        await_strike(stage, dead);
        stage.apply(Fault::EtcdElection);
        stage.run_for(2 * SECOND);
        all(stage, [Fault::PowerCut, Fault::Start].map(|fault| [first, second].map(fault)).concat());
        must_go_on(stage, A, second);
    });
}

#[test]
fn a_power_cut_of_every_node_and_of_etcd_needs_no_operator() {
    play(3, 3, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        all(stage, [N1, N2, N3].map(Fault::PowerCut).into_iter().chain([Fault::EtcdElection]));
        all(stage, [N1, N2, N3].map(Fault::Start));
        must_go_on(stage, A, N1);
    });
}

/// Before the restore, etcd's elections have taken the editions further than one doubt does.
#[test]
fn a_cell_goes_on_though_a_restored_etcd_has_forgotten_many_elections() {
    play(3, 3, |stage| {
        let (mut saved, x) = (stage.cluster.map().clone(), &stage.list_in(A, "x"));
        for _ in 0..8 {
            stage.apply(Fault::EtcdElection);
            stage.run_for(SECOND);
        }
        let player = stage.player_in(A);
        stage.commit(player, &[], &[x]);
        all(stage, [N1, N2, N3].map(Fault::PowerCut));
        // So the nodes take it, as if they had lost their own.
        saved.version = stage.cluster.map().version + 1;
        stage.cluster.restore_etcd(saved);
        all(stage, [N1, N2, N3].map(Fault::Start));
        must_go_on(stage, A, N1);
    });
}

#[test]
fn a_cell_goes_on_from_a_restarted_node_beside_a_dead_one_and_an_emptied_one() {
    play(3, 3, |stage| {
        let ([first, second, dead], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.apply(Fault::Crash(dead));
        await_strike(stage, dead);
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::Damage(first, Damage::Empty), Fault::PowerCut(second)]);
        all(stage, [Fault::Start(first), Fault::Start(second)]);
        must_go_on(stage, A, second);
    });
}

/// Here the node that is behind runs all along, but is cut off.
#[test]
fn a_restored_etcd_loses_no_commit_beside_a_node_that_has_been_cut_off() {
    play(3, 3, |stage| {
        let ([leader, behind, struck], x) = (seats(stage, A), &stage.list_in(A, "x"));
        stage.apply(Fault::Crash(struck));
        await_strike(stage, struck);
        stage.run_for(SECOND);
        let (saved, cuts) = (
            stage.cluster.map().clone(),
            [stage.isolate(behind), stage.cut(Cut::between(&[behind], &[ETCD]))],
        );
        stage.apply(Fault::Start(struck));
        let player = stage.add_player(Some(leader));
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::Crash(struck), Fault::Damage(leader, Damage::Empty)]);
        stage.cluster.restore_etcd(saved);
        all(stage, cuts.map(Fault::Heal));
        stage.apply(Fault::Start(leader));
        must_wait(stage, "the cell goes on without the only disk that has its last commit");
        stage.apply(Fault::Start(struck));
        stage.cluster.offer_maps();
        stage.recover_if_asked();
    });
}

/// The node that is behind was suspended. To it, no time has passed since it had a leader, and etcd.
#[test]
fn a_restored_etcd_loses_no_commit_beside_a_node_that_does_not_know_that_it_has_lost_etcd() {
    play(3, 3, |stage| {
        let ([leader, behind, struck], x) = (seats(stage, A), &stage.list_in(A, "x"));
        stage.apply(Fault::Crash(struck));
        await_strike(stage, struck);
        stage.run_for(SECOND);
        let saved = stage.cluster.map().clone();
        stage.cluster.set_unaware_of_losing_etcd(behind, true);
        let (from_nodes, from_etcd) = (stage.isolate(behind), stage.cut(Cut::between(&[behind], &[ETCD])));
        stage.apply(Fault::Start(struck));
        let player = stage.add_player(Some(leader));
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::Crash(struck), Fault::Damage(leader, Damage::Empty)]);
        stage.cluster.restore_etcd(saved);
        all(stage, [Fault::Heal(from_nodes), Fault::Start(leader)]);
        stage.run_for(1500 * MS);
        stage.cluster.set_unaware_of_losing_etcd(behind, false);
        stage.run_for(300 * MS);
        stage.apply(Fault::Heal(from_etcd));
        must_wait(stage, "the cell goes on without the only disk that has its last commit");
        stage.apply(Fault::Start(struck));
        stage.cluster.offer_maps();
        stage.recover_if_asked();
    });
}

/// It gets the leader's heartbeats and no entries, as when its disk is slow. So its log knows nothing of the later roll.
#[test]
fn a_restored_etcd_loses_no_commit_beside_a_node_that_has_lagged_since_before() {
    play(3, 3, |stage| {
        let ([leader, behind, struck], x) = (seats(stage, A), &stage.list_in(A, "x"));
        stage.apply(Fault::Crash(struck));
        await_strike(stage, struck);
        stage.run_for(SECOND);
        let saved = stage.cluster.map().clone();
        let entries = Cut { only: Some("MsgAppend ".into()), ..Cut::one_way(&[leader, struck], &[behind]) };
        let (entries, from_etcd) = (stage.cut(entries), stage.cut(Cut::between(&[behind], &[ETCD])));
        stage.apply(Fault::Start(struck));
        let player = stage.add_player(Some(leader));
        stage.commit(player, &[], &[x]);

        stage.apply(Fault::Crash(struck));
        let leaders_cut = stage.cut(Cut::between(&[leader], &[ETCD]));
        stage.cluster.restore_etcd(saved);
        stage.apply(Fault::Heal(from_etcd));
        stage.run_for(500 * MS);
        stage.apply(Fault::Damage(leader, Damage::Empty));
        stage.run_for(SECOND);
        all(stage, [Fault::Heal(entries), Fault::Heal(leaders_cut), Fault::Start(leader)]);
        must_wait(stage, "the cell goes on without the only disk that has its last commit");
        stage.apply(Fault::Start(struck));
        stage.cluster.offer_maps();
        stage.recover_if_asked();
    });
}

/// It lacks only the later roll, which cannot commit until the node that was struck off has caught up.
#[test]
fn a_restored_etcd_loses_no_commit_beside_a_node_that_lacks_a_roll_that_has_yet_to_commit() {
    play(3, 3, |stage| {
        let ([leader, behind, struck], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.apply(Fault::Crash(struck));
        await_strike(stage, struck);
        stage.run_for(SECOND);
        let saved = stage.cluster.map().clone();
        let (slow, entries) = (keep_blank(stage, struck, A), keep_blank(stage, behind, A));
        let from_etcd = stage.cut(Cut::between(&[behind], &[ETCD]));
        stage.apply(Fault::Start(struck));
        stage.run_for(SECOND);

        let others_cut = stage.cut(Cut::between(&[leader, struck], &[ETCD]));
        stage.cluster.restore_etcd(saved);
        stage.apply(Fault::Heal(from_etcd));
        stage.run_for(500 * MS);
        stage.apply(Fault::Heal(slow));
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::Crash(struck), Fault::Damage(leader, Damage::Empty)]);
        stage.run_for(SECOND);
        all(stage, [Fault::Heal(entries), Fault::Heal(others_cut), Fault::Start(leader)]);
        must_wait(stage, "the cell goes on without the only disk that has its last commit");
        stage.apply(Fault::Start(struck));
        stage.cluster.offer_maps();
        stage.recover_if_asked();
    });
}

/// etcd forgets that a node is back on the roll. Only the `witness` reaches it afterwards, and had not seen the later map.
/// The other two then commit without it, and one of them loses its disk.
fn forget_an_enrolment(witness_leads: bool) {
    play(3, 3, |stage| {
        let ([mut witness, mut other, struck], x) = (seats(stage, A), &stage.list_in(A, "x"));
        if !witness_leads {
            std::mem::swap(&mut witness, &mut other);
        }
        stage.apply(Fault::Crash(struck));
        await_strike(stage, struck);
        stage.run_for(SECOND);
        let (saved, from_etcd) = (stage.cluster.map().clone(), stage.cut(Cut::between(&[witness], &[ETCD])));
        stage.apply(Fault::Start(struck));
        stage.until("its return", |world| world.cluster.map().cells[&A].roll.nodes.contains(&struck));
        stage.run_for(SECOND);

        let others_cut = stage.cut(Cut::between(&[other, struck], &[ETCD]));
        stage.cluster.restore_etcd(saved);
        stage.apply(Fault::Heal(from_etcd));
        stage.run_for(8 * SECOND);
        let (cut, player) = (stage.isolate(witness), stage.add_player(Some(other)));
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::Crash(struck), Fault::Damage(other, Damage::Empty)]);
        stage.run_for(SECOND);
        all(stage, [Fault::Heal(cut), Fault::Heal(others_cut), Fault::Start(other)]);
        must_wait(stage, "the cell goes on without the only disk that has its last commit");
        stage.apply(Fault::Start(struck));
        stage.cluster.offer_maps();
    });
}

/// Its log has the later roll.
#[test]
fn a_restored_etcd_loses_no_commit_though_only_a_follower_reaches_it() {
    forget_an_enrolment(false);
}

/// No log has the later roll. It is only in the others' maps, by which they count each other.
#[test]
fn a_restored_etcd_loses_no_commit_though_only_a_leader_that_lacks_the_later_roll_reaches_it() {
    forget_an_enrolment(true);
}

/// A node is moved to another machine, and goes back to the first. Only etcd and the node that is now down knew of the
/// muster in between. etcd is wiped, or else restored to what it was before.
fn forget_a_muster(is_noticed: bool) {
    play(3, 3, |stage| {
        let ([first, moved, away], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.add_player(Some(first));
        stage.apply(Fault::Crash(away));
        await_strike(stage, away);
        stage.apply(Fault::Crash(moved));
        let (old_machine, saved) = (stage.cluster.copy_machine(moved), stage.cluster.map().clone());
        all(stage, [Fault::Damage(moved, Damage::Empty), Fault::Start(moved)]);
        stage.run_for(10 * SECOND);
        stage.commit(player, &[], &[x]);

        stage.apply(Fault::Crash(first));
        stage.cluster.go_back_to(moved, old_machine);
        stage.cluster.expect_two_leaders_in_a_term();
        all(stage, [Fault::Start(moved), Fault::Start(away)]);
        if is_noticed {
            stage.cluster.wipe_etcd()
        } else {
            stage.cluster.restore_etcd(saved)
        }
        must_wait(stage, "identities from before a forgotten muster have elected a leader");
        stage.apply(Fault::Start(first));
        stage.cluster.offer_maps();
        must_go_on(stage, A, away);
    });
}

#[test]
fn identities_from_before_a_muster_elect_no_leader_though_etcd_has_forgotten_it() {
    forget_a_muster(true);
}

#[test]
fn identities_from_before_a_muster_elect_no_leader_though_etcd_is_restored_in_silence() {
    forget_a_muster(false);
}

/// Only the second machine has a map that knows of the muster, and it never reaches the wiped etcd. The new group confirms
/// the roll, so that the node that was struck off is enrolled again in earnest.
#[test]
fn nor_do_they_elect_one_after_the_doubt_has_ended() {
    play(3, 3, |stage| {
        let (player, x) = (stage.add_player(Some(N2)), &stage.list_in(A, "x"));
        all(stage, [Fault::BackUp(N1), Fault::Crash(N3)]);
        await_strike(stage, N3);
        stage.run_for(SECOND);
        let (from_etcd, old_machine) =
            (stage.cut(Cut::between(&[N2], &[ETCD])), stage.cluster.copy_machine(N1));
        stage.cut(Cut { only: Some("MsgTimeoutNow".into()), ..Cut::one_way(&[N2], &[N1]) });
        all(stage, [Fault::Damage(N1, Damage::OldCopy), Fault::Start(N1)]);
        stage.run_for(10 * SECOND);
        stage.commit(player, &[], &[x]);

        stage.apply(Fault::Heal(from_etcd));
        let from_etcd = stage.cut(Cut::between(&[N1], &[ETCD]));
        stage.cluster.wipe_etcd();
        stage.until("a confirmed roll", |world| !world.cluster.map().cells[&A].doubted);
        stage.apply(Fault::Crash(N2));
        stage.cluster.go_back_to(N1, old_machine);
        stage.cluster.expect_two_leaders_in_a_term();
        all(stage, [Fault::Heal(from_etcd), Fault::Start(N1), Fault::Start(N3)]);
        must_wait(stage, "identities from before a forgotten muster have elected a leader");
        stage.apply(Fault::Start(N2));
        must_go_on(stage, A, N3);
    });
}

/// There has been no muster. The leader dies, and the node that was struck off returns.
fn return_after_the_leaders_death(stage: &mut Stage) -> [NodeId; 3] {
    let (nodes @ [first, second, away], x) = (seats(stage, A), &stage.list_in(A, "x"));
    let player = stage.add_player(Some(first));
    stage.apply(Fault::Crash(away));
    await_strike(stage, away);
    stage.commit(player, &[], &[x]);
    all(stage, [Fault::Crash(second), Fault::Crash(first), Fault::Start(second), Fault::Start(away)]);
    nodes
}

#[test]
fn a_node_that_was_struck_off_takes_a_dead_ones_place_while_etcds_term_lasts() {
    play(3, 3, |stage| {
        let [_, second, _] = return_after_the_leaders_death(stage);
        must_go_on(stage, A, second);
    });
}

/// To the two nodes and to etcd, this is the same as a forgotten muster.
#[test]
fn after_a_wipe_or_an_election_in_etcd_it_says_whom_it_waits_for_and_recover_then_loses_nothing() {
    for is_wiped in [true, false] {
        play(3, 3, |stage| {
            let [first, second, _] = return_after_the_leaders_death(stage);
            if is_wiped {
                stage.cluster.wipe_etcd()
            } else {
                stage.apply(Fault::EtcdElection)
            }
            must_wait_for_the_dead_until_recover(stage, second, first);
        });
    }
}

/// All nodes run, but the disks are as they would be if a seat had moved and been forgotten.
fn must_ask_for_recover(stage: &mut Stage, through: NodeId) {
    must_wait(stage, "the cell goes on though a seat may have moved");
    let trouble = status(stage, through, A).and_then(|it| it.trouble).unwrap_or_default();
    assert!(trouble.contains("may have been moved"), "{trouble}");
    assert!(stage.recovers_in_place(Vec::new()));
}

/// The election would need the vote that the doubt withholds.
#[test]
fn after_a_wipe_a_cell_that_needs_a_node_that_was_struck_off_holds_a_muster() {
    play(3, 3, |stage| {
        let [first, second, _] = return_after_the_leaders_death(stage);
        reboot(stage, first);
        stage.cluster.wipe_etcd();
        must_go_on(stage, A, second);
    });
}

#[test]
fn a_wipe_and_a_reboot_lose_nothing_beside_a_node_that_was_struck_off_and_its_blank_heir() {
    play_on(with_a_spare, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        let blank = begin_a_rebuild(stage);
        stage.commit(player, &[], &[x]);
        stage.run_for(SECOND);
        all(stage, [Fault::PowerCut(N1), Fault::Crash(N2)]);
        all(stage, [N1, N2, N3].map(Fault::Start));
        stage.cluster.wipe_etcd();
        stage.apply(Fault::Heal(blank));
        must_ask_for_recover(stage, N2);
        must_go_on(stage, A, N2);
    });
}

#[test]
fn without_the_reboot_they_need_no_operator() {
    play_on(with_a_spare, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        let blank = begin_a_rebuild(stage);
        stage.commit(player, &[], &[x]);
        stage.run_for(SECOND);
        all(stage, [N1, N2].map(Fault::Crash));
        all(stage, [N1, N2, N3].map(Fault::Start));
        stage.cluster.wipe_etcd();
        stage.apply(Fault::Heal(blank));
        must_go_on(stage, A, N2);
    });
}

/// The map that is put back has never heard of the seat that holds the last commit.
#[test]
fn a_muster_on_a_map_that_was_put_back_hears_the_voters_that_the_logs_name() {
    play_on(with_a_spare, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        stage.apply(Fault::Start(N4));
        stage.run_for(SECOND);
        let from_etcd = stage.cut(Cut::between(&[N2], &[ETCD]));
        all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
        stage.until("the move", |world| {
            status(world, N2, A).is_some_and(|it| it.voters.contains(&N4) && !it.voters.contains(&N3))
        });
        let cut = stage.isolate(N2);
        stage.commit(player, &[], &[x]);

        stage.cut(Cut::between(&[N3], &[ETCD]));
        all(
            stage,
            [Fault::Crash(N3), Fault::Crash(N4), Fault::Damage(N1, Damage::Empty), Fault::Heal(from_etcd)],
        );
        stage.cluster.wipe_etcd();
        all(stage, [Fault::Start(N1), Fault::Start(N3), Fault::Heal(cut)]);
        stage.run_for(10 * SECOND);
        read(stage, N2, x);
        stage.apply(Fault::Start(N4));
        stage.cluster.offer_maps();
    });
}

/// The same, but the entry that names the new seat is gone: one disk that had it is old, and the other was drained.
#[test]
fn a_muster_on_a_map_that_was_put_back_takes_no_drained_node_for_a_witness() {
    for seed in 0..4 {
        let stage = &mut Stage::new(with_a_spare(seed));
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
        stage.apply(Fault::Start(N4));
        stage.cluster.offer_maps();
        // The other cells had not left the third node yet. They have lost two disks of three, and stay down.
        stage.until("a leader", |world| world.cluster.leader(A).is_some());
        stage.commit(player, &[x], &[x]);
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
}

/// The third node is dead, and the fourth is to replace it. That is a learner, and stays blank until the cut is healed.
pub fn begin_a_rebuild(stage: &mut Stage) -> u64 {
    let blank = keep_blank(stage, N4, A);
    all(stage, [Fault::Start(N4), Fault::Crash(N3)]);
    stage.until("a seat for the spare", |world| world.cluster.layout().replicas(A).contains(&N4));
    stage.run_for(2 * SECOND);
    blank
}

/// The same, but the erased node got its vote from a muster whose outcome the second never heard. To that one it is a
/// learner for good.
#[test]
fn nor_does_it_take_a_learner_for_one_if_a_muster_may_have_given_that_a_vote() {
    let (n5, n6) = (NodeId(5), NodeId(6));
    for seed in 0..4 {
        let stage = &mut Stage::new(Setup { nodes: 6, ..with_a_spare(seed) });
        let (x, wish) = (&stage.list_in(A, "x"), |world: &World| world.cluster.map().cells[&A].clone());
        let (blank, before) = (begin_a_rebuild(stage), wish(stage).granted);
        let cuts = ["Found", "Raft"]
            .map(|it| stage.cut(Cut { only: Some(it.into()), ..Cut::one_way(&[N1, N4], &[N2]) }));
        all(stage, [Fault::BackUp(N1), Fault::Heal(blank)]);
        stage.until("the learner's data", |world| wish(world).holders.contains(&N4));
        all(stage, [Fault::PowerCut(N1), Fault::Start(N1)]);
        stage.until("a muster", |world| wish(world).granted != before && world.cluster.leader(A).is_some());
        for (heir, gone) in [(n5, N2), (n6, N4)] {
            all(stage, [Fault::Crash(gone), Fault::Start(heir)]);
            stage.until("a replacement", |world| !wish(world).needs(gone) && !wish(world).needs(N3));
        }
        let player = stage.add_player(Some(N1));
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::Crash(n5), Fault::Crash(n6)]);
        all(stage, [Fault::Damage(N1, Damage::OldCopy), Fault::Damage(N4, Damage::Empty)]);
        all(stage, cuts.map(Fault::Heal).into_iter().chain([N1, N2, N3, N4].map(Fault::Start)));
        stage.cluster.wipe_etcd();
        must_wait(stage, "the cell goes on without the seats that a learner has moved to");
        all(stage, [n5, n6].map(Fault::Start));
        stage.cluster.offer_maps();
        stage.until("a leader", |world| world.cluster.leader(A).is_some());
        stage.commit(player, &[x], &[x]);
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
}

/// No disk is harmed. The second and third nodes keep their identities, and only etcd would know that a muster of the
/// other two had ended their group.
#[test]
fn two_voters_of_three_that_were_away_lose_no_commit_when_they_return_to_a_wiped_etcd() {
    play_on(with_a_spare, |stage| {
        let (x, blank) = (&stage.list_in(A, "x"), begin_a_rebuild(stage));
        let player = stage.add_player(Some(N1));
        all(stage, [Fault::Crash(N2), Fault::Heal(blank)]);
        stage.run_for(8 * SECOND);
        stage.send(player, &[], &[x], None);
        stage.run_for(SECOND);

        all(stage, [Fault::Crash(N1), Fault::Crash(N4), Fault::Start(N2), Fault::Start(N3)]);
        stage.cluster.wipe_etcd();
        stage.run_for(10 * SECOND);
        read(stage, N2, x);
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
        all(stage, [N1, N4].map(Fault::Start));
        stage.cluster.offer_maps();
    });
}

/// To the three nodes and to etcd, this is the same as the drained node's story.
#[test]
fn a_power_cut_that_costs_a_disk_and_etcds_data_is_explained_and_recover_then_loses_nothing() {
    play(3, 3, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::PowerCut(N1), Fault::PowerCut(N2), Fault::Damage(N3, Damage::Empty)]);
        all(stage, [N1, N2, N3].map(Fault::Start));
        stage.cluster.wipe_etcd();
        must_wait(stage, "the cell goes on though its seat may have moved");
        for node in [N1, N2, N3] {
            let trouble = status(stage, node, A).and_then(|it| it.trouble).unwrap_or_default();
            assert!(trouble.contains("the node with id 3 has none of this cell"), "{trouble}");
        }
        assert!(stage.recovers_in_place(Vec::new()));
        must_go_on(stage, A, N1);
    });
}

/// Whole disks need no operator, wherever a move has got to.
#[test]
fn a_power_cut_that_costs_only_etcds_data_stops_no_cell_in_the_middle_of_a_drain() {
    for steps in 0..12 {
        play_on(with_a_spare, |stage| {
            let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
            stage.apply(Fault::Start(N4));
            stage.commit(player, &[], &[x]);
            stage.run_for(SECOND);
            all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
            stage.until("the plan", |world| world.cluster.layout().replicas(A).contains(&N4));
            stage.run_for(steps * 100 * MS);
            all(stage, [N1, N2, N3, N4].map(Fault::PowerCut));
            all(stage, [N1, N2, N3, N4].map(Fault::Start));
            stage.cluster.wipe_etcd();
            must_go_on(stage, A, N1);
        });
    }
}

/// A new cell leaves `Founding`, and only the node without a seat in it hears so. Then the power fails and etcd is wiped,
/// so the seats hold a second muster. That node stops if the two maps have two cells of that number.
fn assert_births_differ(is_a_disk_lost: bool) {
    play_on(with_a_spare, |stage| {
        let lives = |world: &World| world.cluster.layout().stage(D) > Some(unzoned_cell::Stage::Founding);
        let birth = |world: &World| {
            let mut map = world.cluster.map().clone();
            map.mark(0, 0);
            map.birth(D).unwrap()
        };
        all(stage, [Fault::Start(N4), Fault::Resize(N4, 1)]);
        stage.run_while(MS / 10, |world| (!lives(world)).then(|| "no new cell".into()));
        let (first, seats) = (birth(stage), stage.cluster.layout().replicas(D).to_vec());
        let bystander = [N1, N2, N3].into_iter().find(|node| !seats.contains(node)).unwrap();
        all(stage, seats.iter().copied().map(Fault::PowerCut));
        stage.run_for(300 * MS);
        stage.apply(Fault::PowerCut(bystander));
        all(stage, is_a_disk_lost.then_some(Fault::Damage(N4, Damage::Empty)));
        all(stage, seats.iter().copied().map(Fault::Start));
        stage.cluster.wipe_etcd();
        assert!(!lives(stage));
        stage.until("the cell to live again", lives);
        assert_eq!(birth(stage).excludes(first), is_a_disk_lost, "whether the maps have parted ways");
        stage.apply(Fault::Start(bystander));
    });
}

#[test]
fn a_new_cell_that_is_mustered_again_with_all_its_data_is_the_same_cell() {
    assert_births_differ(false);
}

/// The blank disk may have been erased in a history in which the cell has lived and moved on.
#[test]
fn one_that_is_mustered_again_beside_a_blank_disk_is_another() {
    assert_births_differ(true);
}

#[test]
fn a_cell_elects_or_musters_though_etcd_has_gone_back_behind_its_log() {
    for is_noticed in [true, false] {
        play(3, 3, |stage| {
            let ([leader, second, struck], x) = (seats(stage, A), &stage.list_in(A, "x"));
            let player = stage.player_in(A);
            stage.commit(player, &[], &[x]);
            // The second node loses etcd just before the third is missed, so only the leader gets the newer maps.
            let saved = stage.cluster.map().clone();
            stage.apply(Fault::Crash(struck));
            stage.run_for(1700 * MS);
            let cut = stage.cut(Cut::between(&[second], &[ETCD]));
            let is_struck = |it: Status| it.roll.is_some_and(|roll| !roll.nodes.contains(&struck));
            stage.until("a strike", |world| status(world, leader, A).is_some_and(is_struck));

            all(stage, [Fault::Damage(leader, Damage::Empty), Fault::Start(struck), Fault::Heal(cut)]);
            if is_noticed {
                stage.cluster.wipe_etcd()
            } else {
                stage.cluster.resume_etcd(saved)
            }
            stage.apply(Fault::Start(leader));
            if is_noticed {
                must_ask_for_recover(stage, second);
            }
            must_go_on(stage, A, second);
        });
    }
}
