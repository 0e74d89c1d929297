//! A leader is down, and another node is back from a reboot that took it off the roll. One disk has forgotten a commit.
//!
//! See journal/bugs/death-and-reboot.md.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use unzoned_cell::{NodeId, Role};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup, World};

use crate::one_death::{N4, all, keep_blank, must_go_on, read, status, with_a_spare};
use crate::restarts::{await_strike, seats};
use crate::rollbacks::must_wait;
use crate::stage::{A, Stage, play};

/// Returns the leader, its follower, and a node that is down and off the roll.
fn strike_one_off(stage: &mut Stage, how: fn(NodeId) -> Fault) -> [NodeId; 3] {
    let nodes @ [.., away] = seats(stage, A);
    all(stage, [Fault::BackUp(away), how(away)]);
    await_strike(stage, away);
    stage.run_for(SECOND);
    nodes
}

/// Only the node that is `down` has the last commit, which is to `x`.
fn must_wait_for(stage: &mut Stage, down: NodeId, x: &str) {
    must_wait(stage, "the cell goes on without the only disk that has its last commit");
    stage.apply(Fault::Start(down));
    stage.cluster.offer_maps();
    must_go_on(stage, A, down);
    let reader = stage.add_player(Some(down));
    stage.commit(reader, &[x], &[]);
}

#[test]
fn an_old_disk_does_not_stand_in_on_the_word_of_an_etcd_that_is_restored_in_silence() {
    play(3, 3, |stage| {
        let ([leader, behind, away], x) = (strike_one_off(stage, Fault::Crash), &stage.list_in(A, "x"));
        let saved = stage.cluster.map().clone();
        all(stage, [Fault::Crash(behind), Fault::Start(away)]);
        stage.run_for(20 * SECOND);
        let player = stage.add_player(Some(leader));
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::Crash(leader), Fault::Damage(away, Damage::OldCopy)]);
        stage.cluster.restore_etcd(saved);
        all(stage, [Fault::Start(behind), Fault::Start(away)]);
        must_wait_for(stage, leader, x);
    });
}

#[test]
fn no_node_stands_in_beside_a_folder_that_has_gone_back_with_its_note() {
    play(3, 3, |stage| {
        let ([leader, second, away], x) = (strike_one_off(stage, Fault::PowerCut), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        let copy = stage.cluster.copy_machine(second);
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Crash(leader));
        stage.cluster.go_back_to(second, copy);
        all(stage, [Fault::Start(second), Fault::Start(away)]);
        must_wait_for(stage, leader, x);
    });
}

/// The second node's process is resumed from a snapshot that is one commit old. It takes its contact with etcd for unbroken.
fn resume_beside_a_stand_in(then: impl Fn(&mut Stage, [NodeId; 3])) {
    for seed in 0..4 {
        let [(mut stage, nodes @ [leader, second, _], player), (mut twin, ..)] = [(); 2].map(|()| {
            let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
            let (nodes, player) = (strike_one_off(&mut stage, Fault::PowerCut), stage.player_in(A));
            stage.run_for(SECOND);
            (stage, nodes, player)
        });
        twin.apply(Fault::Pause(second));
        twin.run_for(60 * MS);

        stage.cluster.set_unaware_of_losing_etcd(second, true);
        let x = &stage.list_in(A, "x");
        stage.commit(player, &[], &[x]);
        all(&mut stage, [Fault::Crash(leader), Fault::Pause(second)]);
        stage.run_for(60 * MS);
        stage.cluster.swap_paused(second, &mut twin.cluster);
        stage.apply(Fault::Resume(second));
        then(&mut stage, nodes);
        must_wait_for(&mut stage, leader, x);
        unzoned_check::check(&stage.history()).unwrap_or_else(|anomaly| panic!("{anomaly}"));
    }
}

/// See journal/bugs/memory-goes-back.md. It has not used its connection to etcd since the snapshot, so that still works.
#[test]
#[should_panic(expected = "the cell goes on without the only disk that has its last commit")]
fn known_bug_no_node_stands_in_beside_a_resumed_process_that_has_never_lost_etcd() {
    resume_beside_a_stand_in(|stage, [.., away]| stage.apply(Fault::Start(away)));
}

#[test]
fn no_node_stands_in_beside_a_resumed_process_that_loses_etcd_at_any_moment_before_the_grant() {
    let lose_etcd = |stage: &mut Stage, node| {
        let cut = stage.cut(Cut::between(&[node], &[ETCD]));
        stage.cluster.set_unaware_of_losing_etcd(node, false);
        stage.run_for(500 * MS);
        stage.apply(Fault::Heal(cut));
    };
    resume_beside_a_stand_in(|stage, [_, second, away]| {
        lose_etcd(stage, second);
        stage.apply(Fault::Start(away));
    });
    resume_beside_a_stand_in(|stage, [_, second, away]| {
        let reports =
            Cut { holds: true, only: Some("Report { nonce".into()), ..Cut::one_way(&[away], &[second]) };
        let reports = stage.cut(reports);
        stage.apply(Fault::Start(away));
        stage.until("a muster", |world| {
            status(world, second, A).is_some_and(|it| it.role == Role::Recovering)
        });
        lose_etcd(stage, second);
        stage.apply(Fault::Heal(reports));
    });
}

/// The fifth node vouches for etcd, but has missed the commit.
#[test]
fn of_five_replicas_each_voter_that_a_muster_relies_on_must_have_run_all_along() {
    play(5, 5, |stage| {
        let ([leader, second, third, away, behind], x) =
            (stage.cluster.layout().replicas(A).try_into().unwrap(), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.apply(Fault::PowerCut(away));
        await_strike(stage, away);
        stage.run_for(SECOND);
        let (copy, cut) = (stage.cluster.copy_machine(third), stage.isolate(behind));
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::Crash(leader), Fault::Crash(second)]);
        stage.cluster.go_back_to(third, copy);
        all(stage, [Fault::Start(third), Fault::Start(away), Fault::Heal(cut)]);
        must_wait(stage, "the cell goes on without the only disks that have its last commit");
        all(stage, [Fault::Start(leader), Fault::Start(second)]);
    });
}

#[test]
fn a_leader_that_was_left_out_while_it_was_only_paused_or_cut_off_comes_back_and_does_no_harm() {
    for (is_paused, has_etcd_again) in [(true, true), (true, false), (false, true), (false, false)] {
        play(3, 3, |stage| {
            let ([leader, second, away], x) =
                (strike_one_off(stage, Fault::PowerCut), &stage.list_in(A, "x"));
            let players = [stage.player_in(A), stage.add_player(Some(second))];
            stage.commit(players[0], &[], &[x]);
            let cuts = [stage.isolate(leader), stage.cut(Cut::between(&[leader], &[ETCD]))];
            stage.send(players[0], &[x], &[x], None);
            stage.run_for(5 * MS);
            all(stage, is_paused.then_some(Fault::Pause(leader)));
            stage.apply(Fault::Start(away));
            stage.until("a stand-in", |world| {
                world
                    .cluster
                    .statuses()
                    .any(|(node, it)| node != leader && it.cell == A && it.role == Role::Leader)
            });
            stage.send(players[1], &[x], &[x], None);
            all(stage, [Fault::Resume(leader), Fault::Heal(cuts[0])]);
            all(stage, has_etcd_again.then_some(Fault::Heal(cuts[1])));
            stage.send(players[0], &[x], &[x], None);
            must_go_on(stage, A, leader);
        });
    }
}

#[test]
fn a_node_can_stand_in_once_a_recovered_cell_has_grown_again() {
    play(3, 3, |stage| {
        let ([first, lost @ ..], x) = (seats(stage, A), &stage.list_in(A, "x"));
        all(stage, lost.map(|it| Fault::Damage(it, Damage::Empty)));
        assert!(stage.recovers_in_place(lost.into()));
        all(stage, lost.map(Fault::Start));
        must_go_on(stage, A, first);
        all(stage, [Fault::BackUp(lost[0]), Fault::Crash(lost[0])]);
        await_strike(stage, lost[0]);
        let player = stage.add_player(Some(first));
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::PowerCut(first), Fault::Damage(lost[0], Damage::OldCopy), Fault::Start(lost[0])]);
        must_go_on(stage, A, lost[1]);
    });
}

/// Until then one replica commits alone, and etcd trusts the disks that `recover` has given up.
#[test]
fn no_node_stands_in_for_the_survivor_of_a_recovery_before_it_has_the_data() {
    for delay_ms in [0, 200, 400, 700, 1500] {
        play(3, 3, |stage| {
            let ([first, lost @ ..], x) = (seats(stage, A), &stage.list_in(A, "x"));
            all(stage, lost.map(Fault::Crash));
            assert!(stage.recovers_in_place(lost.into()));
            let player = stage.add_player(Some(first));
            stage.commit(player, &[], &[x]);
            all(stage, lost.map(Fault::Start));
            stage.run_for(delay_ms * MS);
            stage.send(player, &[], &[x], None);
            stage.run_for(20 * MS);
            stage.apply(Fault::Crash(first));
            stage.run_for(10 * SECOND);
            read(stage, lost[0], x);
            stage.apply(Fault::Start(first));
        });
    }
}

fn of_cell_a(kind: &str) -> Option<String> {
    Some(format!("cell: {A:?}, message: CellMessage(Replication(Raft(msg_type: {kind}"))
}

/// The entry that gives it a vote is in both logs, and only the leader could have known whether it has committed.
#[test]
fn a_node_can_stand_in_for_one_that_dies_just_as_it_gives_it_a_vote() {
    play(3, 3, |stage| {
        let [leader, second, away] = strike_one_off(stage, Fault::PowerCut);
        let slow = keep_blank(stage, away, A);
        stage.apply(Fault::Start(away));
        stage.run_for(2 * SECOND);
        let end = stage.cluster.log_end(second, A);
        stage.cut(Cut { only: of_cell_a("MsgAppendResponse"), ..Cut::one_way(&[second], &[leader]) });
        stage.apply(Fault::Heal(slow));
        stage.until("its vote", |world| world.cluster.log_end(second, A) > end);
        assert_eq!(status(stage, second, A).unwrap().voters.len(), 2);
        stage.apply(Fault::PowerCut(leader));
        must_go_on(stage, A, second);
    });
}

/// The spare has its copy shortly before the strike. A vote for it would commit just as that is due.
#[test]
fn a_node_can_stand_in_for_one_that_dies_just_as_a_spare_takes_its_seat() {
    let phases_ms = (0..100).step_by(20);
    for (phase_ms, wait_ms) in phases_ms.flat_map(|phase| [600, 700, 800, 900].map(|wait| (phase, wait))) {
        let mut setup = with_a_spare(0);
        setup.policy.replace_after = Duration::from_millis(wait_ms);
        let mut stage = Stage::new(setup);
        stage.apply(Fault::Start(N4));
        stage.run_for(SECOND + phase_ms * MS);
        let [leader, second, away] = seats(&stage, A);
        stage.apply(Fault::PowerCut(away));
        let due_at = stage.now() + 3 * SECOND;
        stage.until("the spare's copy", |world| world.cluster.map().cells[&A].holders.contains(&N4));
        let only = of_cell_a("MsgAppendResponse");
        let slow = stage.cut(Cut { holds: true, only, ..Cut::one_way(&[second], &[leader]) });
        stage.until("the strike to be due", |world| world.now() >= due_at);
        stage.apply(Fault::Heal(slow));
        stage.until("the strike", |world| !world.cluster.map().cells[&A].roll.nodes.contains(&away));
        all(&mut stage, [Fault::PowerCut(leader), Fault::Start(away)]);
        must_go_on(&mut stage, A, second);
    }
}

/// All voters seem well when the newcomer has its copy. It is then not counted until one of them is due to be struck off.
#[test]
fn a_node_can_stand_in_for_one_that_dies_just_as_a_newcomer_takes_its_seat_in_a_drain() {
    for (seed, due_ms) in (0..4).flat_map(|seed| [2950, 3000, 3050, 3100].map(|due| (seed, due))) {
        let mut stage = Stage::new(with_a_spare(seed));
        stage.apply(Fault::Start(N4));
        stage.run_for(SECOND);
        let [leader, second, away] = seats(&stage, A);
        all(&mut stage, [Fault::Resize(N4, 1), Fault::Drain(away, true)]);
        stage.until("the newcomer's copy", |world| world.cluster.map().cells[&A].holders.contains(&N4));
        stage.apply(Fault::PowerCut(away));
        let cuts = [
            Cut { holds: true, only: of_cell_a("MsgAppendResponse"), ..Cut::one_way(&[second], &[leader]) },
            Cut { only: of_cell_a("MsgHeartbeat "), ..Cut::one_way(&[leader], &[N4]) },
        ];
        let cuts = cuts.map(|it| stage.cut(it));
        stage.run_for(due_ms * MS);
        all(&mut stage, cuts.map(Fault::Heal));
        stage.until("the strike", |world| !world.cluster.map().cells[&A].roll.nodes.contains(&away));
        all(&mut stage, [Fault::PowerCut(leader), Fault::Start(away)]);
        must_go_on(&mut stage, A, second);
    }
}

/// The follower has the strike, and for a while hears nothing of its commit.
#[test]
fn a_node_can_stand_in_for_one_that_dies_as_soon_as_etcd_has_struck_it_off() {
    play(3, 3, |stage| {
        let [leader, second, away] = seats(stage, A);
        stage.run_for(SECOND);
        stage.apply(Fault::PowerCut(away));
        // Each word of a change's commit is lost for a while.
        let is_struck = |world: &World| !world.cluster.map().cells[&A].roll.nodes.contains(&away);
        let mut news = None;
        while !is_struck(stage) {
            let end = stage.cluster.log_end(second, A);
            let has_entry = |world: &World| world.cluster.log_end(second, A) > end;
            all(stage, news.take().map(Fault::Heal));
            stage.run_while(10, |it| (!has_entry(it) && !is_struck(it)).then(|| "no change".into()));
            news = Some(stage.cut(Cut { only: of_cell_a(""), ..Cut::one_way(&[leader], &[second]) }));
            let end = stage.now() + 250 * MS;
            stage.until("a while", |world| is_struck(world) || world.now() >= end);
        }
        await_strike(stage, away);
        all(stage, [Fault::PowerCut(leader), Fault::Start(away), Fault::Heal(news.unwrap())]);
        must_go_on(stage, A, second);
    });
}

/// A node is paused, and started on a second machine with an empty folder. Some time later that machine stops, and the
/// first wakes, with only one other node in reach and no etcd. Returns whether a task had committed meanwhile.
fn wake_a_twin(seed: u64, lineages_collide: bool) -> bool {
    let dice = &mut SmallRng::seed_from_u64(seed);
    let [mut stage, mut twin] = [(); 2].map(|()| {
        let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
        stage.run_for(SECOND);
        stage
    });
    let (stage, mut nodes) = (&mut stage, seats(&twin, A));
    nodes.shuffle(dice);
    let ([moved, left_out, third], x) = (nodes, &stage.list_in(A, "x"));
    for stage in [&mut *stage, &mut twin] {
        stage.apply(Fault::Pause(moved));
        stage.run_for(60 * MS);
    }
    stage.cluster.swap_machines(moved, &mut twin.cluster);
    stage.apply(Fault::Crash(moved));
    if dice.random_bool(0.7) {
        await_strike(stage, moved);
    }
    if lineages_collide {
        stage.cluster.let_lineages_collide(moved);
    }
    all(stage, [Fault::Damage(moved, Damage::Empty), Fault::Start(moved)]);
    // The node that is left out misses all from some change of the membership on.
    let view =
        |world: &World| (world.cluster.log_end(left_out, A), status(world, left_out, A).map(|it| it.voters));
    for _ in 0..dice.random_range(0..8) {
        let (before, end) = (view(stage), stage.now() + SECOND);
        stage.run_while(50, |world| (view(world) == before && world.now() < end).then(|| "no change".into()));
    }
    let deaf = stage.cut(Cut::one_way(&[moved, third], &[left_out]));
    stage.run_for(5 * MS);
    let cut = stage.isolate(left_out);
    stage.apply(Fault::Heal(deaf));
    stage.run_for(dice.random_range(0..500 * MS));
    stage.cut(Cut::between(&[left_out], &[ETCD]));
    stage.run_for(15 * SECOND);
    let goes_on = stage.cluster.leader(A).is_some_and(|(_, it)| it.roll.is_some());
    if goes_on {
        let player = stage.add_player(Some(third));
        stage.commit(player, &[], &[x]);
    }

    stage.apply(Fault::Pause(moved));
    stage.run_for(60 * MS);
    stage.cluster.swap_machines(moved, &mut twin.cluster);
    stage.cut(Cut::between(&[left_out, moved], &[third, ETCD]));
    all(stage, [Fault::Heal(cut), Fault::Resume(moved)]);
    stage.run_for(3 * SECOND);
    let leads = |node| status(stage, node, A).is_some_and(|it| it.role == Role::Leader);
    assert!(
        !(goes_on && (leads(left_out) || leads(moved))),
        "the twin has helped to elect a leader that lacks a commit"
    );
    goes_on
}

#[test]
fn a_paused_twin_that_wakes_on_the_first_machine_elects_no_leader_that_lacks_a_commit() {
    for collides in [false, true] {
        let went_on = (0..20).filter(|&seed| wake_a_twin(seed, collides)).count();
        assert!(went_on >= 4, "the cell went on in {went_on} runs only");
    }
}
