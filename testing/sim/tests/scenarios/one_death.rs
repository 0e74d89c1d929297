//! One node dies for good at an awkward moment, and the cell must go on without an operator.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use unzoned_cell::{CellId, NodeId, Role, Status};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup, World};

use crate::restarts::{await_strike, seats};
use crate::stage::{A, Stage, play, play_on};

pub const N1: NodeId = NodeId(1);
pub const N2: NodeId = NodeId(2);
pub const N3: NodeId = NodeId(3);
pub const N4: NodeId = NodeId(4);

/// Three founders, and a fourth node that has nothing until it is needed.
pub fn with_a_spare(seed: u64) -> Setup {
    let mut setup = Setup { nodes: 4, ..Setup::quiet(seed, 3, 3) };
    setup.policy.reshape_after = Duration::from_millis(100);
    setup.policy.replace_after = Duration::from_secs(10);
    setup
}

pub fn status(world: &World, node: NodeId, cell: CellId) -> Option<Status> {
    world.cluster.statuses().find(|(at, it)| *at == node && it.cell == cell).map(|(_, it)| it)
}

pub fn all(stage: &mut Stage, faults: impl IntoIterator<Item = Fault>) {
    faults.into_iter().for_each(|fault| stage.apply(fault));
}

pub fn reboot(stage: &mut Stage, node: NodeId) {
    all(stage, [Fault::PowerCut(node), Fault::Start(node)]);
}

/// Stands for the minutes that a large cell takes to reach a newcomer, whose disk is empty until then.
pub fn keep_blank(stage: &mut Stage, newcomer: NodeId, cell: CellId) -> u64 {
    let only = Some(format!("cell: {cell:?}, message: CellMessage(Replication(Raft(msg_type: MsgAppend "));
    stage.cut(Cut { only, ..Cut::one_way(&stage.others(newcomer), &[newcomer]) })
}

/// The cell must come to have a leader that runs, and commit.
#[track_caller]
pub fn must_go_on(stage: &mut Stage, cell: CellId, through: NodeId) {
    stage.run_for(20 * SECOND);
    let replicas = stage.cluster.statuses().filter(|(_, it)| it.cell == cell).map(|(node, it)| {
        let Status { role, applied, voters, vacant, trouble, .. } = it;
        format!("\n  n{node}: {role:?}, applied {applied}, voters {voters:?}, vacant {vacant:?}, {trouble:?}")
    });
    let replicas: String = replicas.collect();
    assert!(stage.cluster.leader(cell).is_some(), "cell {cell} finds no leader:{replicas}");
    let (player, x) = (stage.add_player(Some(through)), &stage.list_in(cell, "x"));
    stage.commit(player, &[x], &[x]);
}

/// Whatever the answer, the history must be sound.
pub fn read(stage: &mut Stage, through: NodeId, list: &str) {
    let reader = stage.add_player(Some(through));
    stage.send(reader, &[list], &[], None);
    stage.run_for(10 * SECOND);
}

#[test]
fn a_muster_during_a_drain_keeps_the_old_voter_until_the_newcomer_has_data() {
    play_on(with_a_spare, |stage| {
        let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Start(N4));
        stage.run_for(SECOND);
        let slow = keep_blank(stage, N4, A);
        all(stage, [Fault::Resize(N4, 1), Fault::Drain(N3, true)]);
        stage.until("a new seat", |world| world.cluster.layout().replicas(A).contains(&N4));
        stage.run_for(SECOND);
        [N1, N2, N3, N4].into_iter().for_each(|node| reboot(stage, node));
        stage.run_for(30 * SECOND);
        stage.commit(player, &[], &[x]);

        all(stage, [Fault::PowerCut(N2), Fault::Heal(slow)]);
        must_go_on(stage, A, N1);
    });
}

/// The simulator's seed 80482 found this.
#[test]
fn a_node_that_a_muster_did_without_can_stand_in_for_one_that_dies() {
    play(3, 3, |stage| {
        let ([first, away, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.add_player(Some(third));
        stage.apply(Fault::Pause(away));
        await_strike(stage, away);
        reboot(stage, first);
        stage.run_for(30 * SECOND);
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::PowerCut(first), Fault::Resume(away)]);
        must_go_on(stage, A, third);
    });
}

/// A muster's membership is in no log, so entries alone do not tell it who the voters are now.
#[test]
fn a_node_that_a_muster_did_without_can_lead_if_it_has_the_best_log() {
    play(3, 3, |stage| {
        let [first, away, third] = seats(stage, A);
        stage.apply(Fault::Pause(away));
        await_strike(stage, away);
        let appends = format!("cell: {A:?}, message: CellMessage(Replication(Raft(msg_type: MsgAppend ");
        stage.cut(Cut { only: Some(appends), ..Cut::between(&[first], &[third]) });
        // The next leader's first entry commits with its help. No later change of the membership reaches it.
        let next_term = stage.cluster.leader(A).expect("two are up").1.term + 2;
        let changes = Some(format!("EntryConfChange term: {next_term} "));
        stage.cut(Cut { only: changes, ..Cut::one_way(&[first, third], &[away]) });
        let granted = stage.cluster.map().cells[&A].granted;
        reboot(stage, first);
        stage.until("a muster", |world| world.cluster.map().cells[&A].granted != granted);
        stage.run_for(SECOND / 2);
        stage.apply(Fault::Resume(away));
        stage.until("a commit", |world| world.cluster.leader(A).is_some_and(|(_, it)| it.roll.is_some()));
        let dead = stage.leader(A);
        stage.apply(Fault::PowerCut(dead));
        stage.until("another leader", |world| world.cluster.leader(A).is_some());
        assert_eq!(stage.leader(A), away);
    });
}

#[test]
fn a_node_whose_seat_has_gone_to_a_newcomer_with_no_data_can_stand_in_after_a_muster() {
    play_on(with_a_spare, |stage| {
        let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
        let slow = keep_blank(stage, N4, A);
        all(stage, [Fault::Start(N4), Fault::Pause(N3)]);
        stage.await_new_layout(N3);
        reboot(stage, N2);
        stage.run_for(30 * SECOND);
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::PowerCut(N2), Fault::Resume(N3), Fault::Heal(slow)]);
        must_go_on(stage, A, N1);
    });
}

/// The simulator's seed 2007402439 found this.
#[test]
fn a_cell_outlives_a_death_at_each_step_of_the_replacement_of_a_voter() {
    for steps in 0..3 {
        play_on(with_a_spare, |stage| {
            let (player, x) = (stage.add_player(Some(N2)), &stage.list_in(A, "x"));
            stage.commit(player, &[], &[x]);
            all(stage, [Fault::Start(N4), Fault::Pause(N3)]);
            stage.until("a new seat", |world| world.cluster.layout().replicas(A).contains(&N4));
            let voters = |world: &World| status(world, N1, A).map(|it| it.voters);
            for _ in 0..steps {
                let (before, end) = (voters(stage), stage.now() + 2 * SECOND);
                stage.until("a change", |world| voters(world) != before || world.now() >= end);
            }
            all(stage, [Fault::PowerCut(N1), Fault::Resume(N3)]);
            must_go_on(stage, A, N2);
        });
    }
}

/// See journal/bugs/death-and-reboot.md. All that has committed since the strike is on the third node, which never stops.
#[test]
fn a_node_that_rebooted_while_it_was_off_the_roll_can_stand_in_for_one_that_dies() {
    play(3, 3, |stage| {
        let ([first, away, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.add_player(Some(third));
        stage.apply(Fault::PowerCut(away));
        await_strike(stage, away);
        stage.run_for(30 * SECOND);
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::PowerCut(first), Fault::Start(away)]);
        must_go_on(stage, A, third);
    });
}

/// Returns the leader, a node that is down and off the roll, and the third.
fn strike_one_off(stage: &mut Stage, x: &str) -> [NodeId; 3] {
    let [first, away, third] = seats(stage, A);
    let player = stage.add_player(Some(third));
    stage.commit(player, &[], &[x]);
    all(stage, [Fault::BackUp(away), Fault::Crash(away)]);
    await_strike(stage, away);
    stage.commit(player, &[], &[x]);
    [first, away, third]
}

#[test]
fn a_node_that_was_off_the_roll_can_stand_in_with_any_disk_at_any_moment_of_its_return() {
    for delay_ms in [0, 100, 200, 300, 500, 1000, 3000] {
        let damages = [None, Some(Damage::OldCopy), Some(Damage::Empty)];
        for (seed, damage) in (delay_ms..).zip(damages) {
            let mut stage = Stage::new(Setup::quiet(seed, 3, 3));
            let x = &stage.list_in(A, "x");
            let [first, away, third] = strike_one_off(&mut stage, x);
            let slow = keep_blank(&mut stage, away, A);
            all(
                &mut stage,
                [damage.map_or(Fault::PowerCut(away), |it| Fault::Damage(away, it)), Fault::Start(away)],
            );
            stage.run_for(delay_ms * MS);
            all(&mut stage, [Fault::PowerCut(first), Fault::Heal(slow)]);
            must_go_on(&mut stage, A, third);
            stage.finish();
        }
    }
}

#[test]
fn a_late_answer_from_its_old_self_does_not_keep_a_node_from_standing_in() {
    for delay_ms in (200..500).step_by(50) {
        let mut stage = Stage::new(Setup::quiet(delay_ms, 3, 3));
        let [first, away, third] = seats(&stage, A);
        let only = Some("MsgHeartbeatResponse".into());
        let late = stage.cut(Cut { holds: true, only, ..Cut::one_way(&[away], &[first]) });
        stage.run_for(200 * MS);
        stage.apply(Fault::PowerCut(away));
        await_strike(&mut stage, away);
        all(&mut stage, [Fault::PowerCut(third), Fault::Start(away)]);
        stage.run_for(delay_ms * MS);
        stage.apply(Fault::Heal(late));
        must_go_on(&mut stage, A, first);
        stage.finish();
    }
}

#[test]
fn a_node_that_has_been_counted_since_its_return_cannot_stand_in_with_an_old_disk() {
    play(3, 3, |stage| {
        let x = &stage.list_in(A, "x");
        let [first, away, third] = strike_one_off(stage, x);
        reboot(stage, away);
        stage.run_for(5 * SECOND);
        let (cut, player) = (stage.isolate(third), stage.player_in(A));
        stage.commit(player, &[], &[x]);
        all(stage, [Fault::PowerCut(first), Fault::Damage(away, Damage::OldCopy)]);
        all(stage, [Fault::Start(away), Fault::Heal(cut)]);
        stage.run_for(20 * SECOND);
        assert!(stage.cluster.leader(A).is_none(), "the cell goes on without its last commit");
    });
}

/// The node that the muster did without keeps its identity, and so does the machine that the stand-in has left.
#[test]
fn a_stand_in_that_goes_back_to_its_first_machine_elects_no_leader_with_the_node_that_was_left_out() {
    play(3, 3, |stage| {
        let x = &stage.list_in(A, "x");
        let [first, moved, third] = strike_one_off(stage, x);
        let old_machine = stage.cluster.copy_machine(moved);
        let cut = stage.isolate(first);
        all(stage, [Fault::Damage(moved, Damage::Empty), Fault::Start(moved)]);
        stage.run_for(SECOND);
        stage.cut(Cut::between(&[first], &[ETCD]));
        must_go_on(stage, A, third);

        stage.cluster.go_back_to(moved, old_machine);
        stage.cut(Cut::between(&[first, moved], &[third, ETCD]));
        all(stage, [Fault::Heal(cut), Fault::Start(moved)]);
        stage.run_for(10 * SECOND);
        assert!([first, moved].iter().all(|&node| status(stage, node, A).unwrap().leader.is_none()));
    });
}

/// The two executions that the second and third nodes cannot tell apart.
fn a_death_and_a_reboot(hides_a_commit: bool, then: impl Fn(&mut Stage, NodeId, &str)) {
    play(3, 3, |stage| {
        let ([first, second, third], x) = (seats(stage, A), &stage.list_in(A, "x"));
        let player = stage.player_in(A);
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::BackUp(second));
        let cut = stage.isolate(third);
        if hides_a_commit {
            stage.commit(player, &[], &[x]);
        }
        let fault =
            if hides_a_commit { Fault::Damage(second, Damage::OldCopy) } else { Fault::PowerCut(second) };
        all(stage, [Fault::PowerCut(first), fault, Fault::Start(second), Fault::Heal(cut)]);
        then(stage, third, x);
    });
}

/// See journal/bugs/death-and-reboot.md. It cannot pass together with the next test.
#[test]
#[should_panic(expected = "it has lost its majority, and waits for the nodes with ids [1]:")]
fn known_bug_a_cell_outlives_a_death_and_a_reboot_at_once() {
    a_death_and_a_reboot(false, |stage, third, _| must_go_on(stage, A, third));
}

#[test]
fn a_death_and_an_old_disk_at_once_lose_nothing() {
    a_death_and_a_reboot(true, |stage, third, x| {
        stage.run_for(20 * SECOND);
        read(stage, third, x)
    });
}

/// Pauses, crashes, cuts and drains, aimed at changes of cell A's voters. Then one node dies for good and all else is
/// mended. No disk is harmed, and every node that has rebooted has had its votes back before.
fn die_at_random(seed: u64) {
    let dice = &mut SmallRng::seed_from_u64(seed);
    let replicas = *[3, 3, 3, 3, 3, 5, 4].choose(dice).unwrap();
    let mut setup =
        Setup { nodes: replicas + dice.random_range(0..=2), ..Setup::quiet(seed, replicas, replicas) };
    setup.policy.reshape_after = Duration::from_millis(100);
    setup.policy.replace_after = Duration::from_millis(dice.random_range(500..6000));
    setup.notices_deaths = dice.random_bool(0.5);
    let stage = &mut Stage::new(setup);
    let (nodes, x) = (stage.cluster.node_ids(), &stage.list_in(A, "x"));
    all(stage, nodes.iter().copied().map(Fault::Start));
    let players = Vec::from_iter(nodes.iter().map(|&node| stage.add_player(Some(node))));
    stage.run_for(SECOND);
    if dice.random_bool(0.3) {
        let away = *nodes[..replicas].choose(dice).unwrap();
        stage.apply(Fault::Pause(away));
        await_strike(stage, away);
        stage.others(away).into_iter().for_each(|node| reboot(stage, node));
        stage.run_for(10 * SECOND);
    }

    let mut cuts = Vec::new();
    let words = ["MsgAppend ", "MsgAppendResponse", "Hello", "MsgRequestVote", "MsgHeartbeat ", "Raft"];
    for _ in 0..dice.random_range(1..14) {
        let [node, other] = [(); 2].map(|()| *nodes.choose(dice).unwrap());
        match dice.random_range(0..14) {
            0 => all(stage, [Fault::Crash(node), Fault::Start(node)]),
            1 | 2 => stage.apply(Fault::Pause(node)),
            3 => stage.apply(Fault::Crash(node)),
            4 | 5 => all(stage, [Fault::Resume(node), Fault::Start(node)]),
            6 | 7 => all(stage, [Fault::Resize(node, 1), Fault::Drain(other, true)]),
            8 => stage.apply(Fault::Drain(node, false)),
            9 => {
                let (only, holds) = (words.choose(dice).map(|&it| it.into()), dice.random_bool(0.5));
                cuts.push(stage.cut(Cut { only, holds, ..Cut::one_way(&nodes, &[node]) }));
            }
            10 if dice.random_bool(0.5) => cuts.push(stage.cut(Cut::between(&[node], &[ETCD]))),
            10 => cuts.push(stage.isolate(node)),
            _ => all(stage, cuts.pop().map(Fault::Heal)),
        }
        stage.send(*players.choose(dice).unwrap(), &[x], &[x], None);
        let view = |world: &World| {
            let replicas = world.cluster.statuses().filter(|(_, it)| it.cell == A);
            Vec::from_iter(replicas.map(|(node, it)| (node, it.voters, it.roll, it.term)))
        };
        for _ in 0..dice.random_range(1..8) {
            let (before, end) = (view(stage), stage.now() + 2 * SECOND);
            stage.until("a change", |world| view(world) != before || world.now() >= end);
        }
    }

    let dead = *nodes.choose(dice).unwrap();
    stage.apply(Fault::PowerCut(dead));
    all(stage, cuts.into_iter().map(Fault::Heal));
    stage.others(dead).into_iter().for_each(|node| all(stage, [Fault::Resume(node), Fault::Start(node)]));
    stage.run_for(10 * SECOND);
    stage.until("a leader for each cell", |world| {
        let is_new = |cell| world.cluster.map().cells[&cell].stage == unzoned_cell::Stage::Founding;
        world.cluster.layout().cell_ids().all(|cell| is_new(cell) || world.cluster.leader(cell).is_some())
    });
}

#[test]
fn no_cell_needs_an_operator_after_one_death() {
    let stuck =
        (0..100).filter_map(|seed| Some((seed, unzoned_sim::trace::catch(|| die_at_random(seed)).err()?)));
    let (seeds, words): (Vec<u64>, Vec<String>) = stuck.unzip();
    assert!(seeds.is_empty(), "seeds {seeds:?} fail. The first: {}", words[0]);
}

/// Two voters of four are away, and the other two have a spare. One of those dies the moment that a muster is granted, or
/// else after a while. See journal/bugs/death-in-a-muster.md.
#[test]
fn a_cell_outlives_a_death_while_half_of_its_voters_are_away() {
    for seconds in [30, 4, 6, 9] {
        let (spare, mut setup) = (NodeId(5), Setup { nodes: 5, ..Setup::quiet(0, 4, 4) });
        setup.policy.replace_after = with_a_spare(0).policy.replace_after;
        let stage = &mut Stage::new(setup);
        all(stage, [Fault::Start(spare), Fault::Crash(N4)]);
        stage.until("a stand-in", |world| status(world, spare, A).is_some_and(|it| it.vouches_for_etcd));
        stage.apply(Fault::Pause(N3));
        let (granted, end) = (stage.cluster.map().cells[&A].granted, stage.now() + seconds * SECOND);
        stage.run_while(1, |world| {
            (world.cluster.map().cells[&A].granted == granted && world.now() < end)
                .then(|| "no muster".into())
        });
        stage.apply(Fault::PowerCut(N2));
        stage.run_for(12 * SECOND);
        all(stage, [Fault::Resume(N3), Fault::Start(N4)]);
        must_go_on(stage, A, N1);
    }
}

/// A node reboots while it is off the roll. Crashes, pauses, cuts and outages of etcd come before and after another's
/// death, which is at any moment that the simulator calls fair. If that is before the first votes again, the cell may wait only
/// if a survivor cannot vouch for etcd, and one of the faults gives it cause. It then returns whether the cell went on without
/// the dead node. With `only_cuts` there is never a cause.
fn die_beside_a_reboot(seed: u64, only_cuts: bool) -> Option<bool> {
    let dice = &mut SmallRng::seed_from_u64(seed);
    let replicas = *[3, 3, 3, 3, 5].choose(dice).unwrap();
    let mut setup =
        Setup { nodes: replicas + dice.random_range(0..=1), ..Setup::quiet(seed, replicas, replicas) };
    setup.policy.replace_after = Duration::from_millis(dice.random_range(3000..30_000));
    let stage = &mut Stage::new(setup);
    let (nodes, x) = (stage.cluster.node_ids(), &stage.list_in(A, "x"));
    all(stage, nodes.iter().copied().map(Fault::Start));
    let players = Vec::from_iter(nodes.iter().map(|&node| stage.add_player(Some(node))));
    let [away, victim] = nodes[..replicas].choose_multiple_array(dice).unwrap();
    stage.run_for(SECOND);
    stage.apply(Fault::PowerCut(away));
    await_strike(stage, away);

    let (returns_at, dies_at) = (dice.random_range(0..4), dice.random_range(0..6));
    let (mut undo, mut is_dead, mut early_in) = (Vec::new(), false, Vec::new());
    // A survivor may have restarted or lost etcd, since the cell last had all its nodes and a while of peace.
    let mut has_cause = false;
    for step in 0..12 {
        if step == returns_at {
            stage.apply(Fault::Start(away));
        }
        if step >= dies_at
            && !is_dead
            && (stage.cluster.may_retire(victim) || stage.cluster.has_stand_ins(victim))
        {
            let is_early =
                |&cell: &CellId| status(stage, away, cell).is_none_or(|it| it.role == Role::Recovering);
            early_in = stage.cluster.layout().cells_on(away).filter(is_early).collect();
            stage.apply(Fault::PowerCut(victim));
            is_dead = true;
        }
        let node = *stage.others(victim).choose(dice).unwrap();
        let word = ["MsgAppend", "Hello", "Found", "Report", "MsgRequestVote"].choose(dice).unwrap();
        let held = Cut { holds: true, only: Some(word.to_string()), ..Cut::one_way(&nodes, &[node]) };
        let (fault, runs) = (dice.random_range(0..10), node != away || step >= returns_at);
        has_cause |= !only_cuts && (fault == 4 || fault < 2 && runs);
        match fault {
            0 | 1 | 4 if only_cuts => {}
            0 if runs => all(stage, [Fault::Crash(node), Fault::Start(node)]),
            1 => {
                stage.apply(Fault::Pause(node));
                undo.push(Fault::Resume(node));
            }
            2 => undo.push(Fault::Heal(stage.isolate(*nodes.choose(dice).unwrap()))),
            3 => undo.push(Fault::Heal(stage.cut(held))),
            4 => {
                stage.apply(Fault::EtcdDown(true));
                undo.push(Fault::EtcdDown(false));
            }
            5..8 => all(stage, std::mem::take(&mut undo)),
            _ => {}
        }
        stage.send(*players.choose(dice).unwrap(), &[x], &[x], None);
        let longest = *[20 * MS, 300 * MS, 3 * SECOND].choose(dice).unwrap();
        let lasts = dice.random_range(0..longest);
        stage.run_for(lasts);
        has_cause &= is_dead || !undo.is_empty() || lasts < 1500 * MS;
    }
    all(stage, undo);
    stage.run_for(10 * SECOND);
    // Once its old vote has been taken out, the rebooted node may have a new one in somebody's log.
    let is_exempt = |node, it: &Status| node == away && it.voters.contains(&away);
    let is_excused = |(node, it): (_, Status)| {
        let waits = early_in.contains(&it.cell) && stage.cluster.leader(it.cell).is_none();
        waits && !it.vouches_for_etcd && !is_exempt(node, &it)
    };
    let may_wait = has_cause && stage.cluster.statuses().any(is_excused);
    if may_wait {
        stage.apply(Fault::Start(victim));
    }
    must_go_on(stage, A, away);
    stage.finish();
    early_in.contains(&A).then_some(!may_wait)
}

#[test]
fn no_cell_needs_an_operator_after_a_death_beside_a_node_that_rebooted_off_the_roll() {
    let early = Vec::from_iter((0..40).filter_map(|seed| {
        let outcome = std::panic::catch_unwind(|| die_beside_a_reboot(seed, false));
        outcome.unwrap_or_else(|_| panic!("seed {seed} failed"))
    }));
    assert!(early.len() >= 15, "too few deaths come before the rebooted node has its vote again");
    assert!(early.iter().filter(|&&went_on| went_on).count() >= 5, "too few survivors vouch for etcd");
}

#[test]
fn nor_does_any_wait_for_the_dead_node_if_the_others_have_only_been_cut_off_from_each_other() {
    let early = (0..30).filter_map(|seed| {
        let outcome = std::panic::catch_unwind(|| die_beside_a_reboot(seed, true));
        outcome.unwrap_or_else(|_| panic!("seed {seed} failed"))
    });
    assert!(early.count() >= 15, "too few deaths come before the rebooted node has its vote again");
}
