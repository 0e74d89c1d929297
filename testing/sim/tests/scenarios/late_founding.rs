//! n1 calls a muster with n2, which does without n3. Packets of that muster come late, or never.
//!
//! See journal/bugs/found-comes-late.md and journal/bugs/late-hello-ends-a-stand-in.md.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use unzoned_cell::{NodeId, Role};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup, Weather, World};

use crate::one_death::{N1, N2, N3, N4, all, must_go_on, status};
use crate::restarts::await_strike;
use crate::stage::{A, Stage, play};

const N5: NodeId = NodeId(5);

/// The stand-in misses a commit while it is off the roll, and returns as n3 stops.
fn stand_in_for_n3(stage: &mut Stage, stand_in: NodeId) {
    let (player, x) = (stage.add_player(Some(N3)), &stage.list_in(A, "x"));
    stage.run_for(SECOND);
    stage.apply(Fault::PowerCut(stand_in));
    await_strike(stage, stand_in);
    stage.run_for(SECOND);
    stage.commit(player, &[], &[x]);
    all(stage, [Fault::Crash(N3), Fault::Start(stand_in)]);
}

fn only(kind: &str, from: NodeId, to: NodeId) -> Cut {
    let only = Some(format!("cell: {A:?}, message: CellMessage(Replication({kind}"));
    Cut { holds: true, only, ..Cut::one_way(&[from], &[to]) }
}

fn await_packet(stage: &mut Stage, cut: u64) {
    stage.until("a packet behind the cut", |world| world.held(cut) > 0);
}

/// Returns once n1 has founded the cell. Its word to n2 waits behind the cut.
fn hold_found(stage: &mut Stage, stand_in: NodeId) -> u64 {
    let cut = stage.cut(only("Found", N1, N2));
    stand_in_for_n3(stage, stand_in);
    await_packet(stage, cut);
    cut
}

/// See journal/bugs/muster-summons-the-gone.md.
#[test]
fn a_muster_that_a_new_edition_has_ended_is_called_again_at_once() {
    for later_ms in [0, 25, 50] {
        play(3, 3, |stage| {
            stage.run_for(SECOND);
            let reports = stage.cut(only("Report", N3, N1));
            all(stage, [N1, N2, N3].map(Fault::PowerCut));
            all(stage, [N1, N2, N3].map(Fault::Start));
            await_packet(stage, reports);
            stage.run_for(later_ms * MS);
            stage.apply(Fault::EtcdElection);
            stage.run_for(100 * MS);
            stage.apply(Fault::Heal(reports));
            stage.run_for(2 * SECOND);
            assert!(stage.cluster.leader(A).is_some(), "the muster waits out its patience");
        });
    }
}

#[test]
fn a_stand_in_takes_its_vote_though_word_of_the_founding_comes_late() {
    for delay in [3 * SECOND, 3200 * MS, 5 * SECOND, 30 * SECOND] {
        play(3, 3, |stage| {
            let cut = hold_found(stage, N2);
            stage.run_for(delay);
            stage.apply(Fault::Heal(cut));
            must_go_on(stage, A, N1);
        });
    }
}

#[test]
fn so_it_does_if_that_word_is_lost_for_as_long_as_the_muster_lasts() {
    play(3, 3, |stage| {
        let cut = stage.cut(Cut { holds: false, ..only("Found", N1, N2) });
        stand_in_for_n3(stage, N2);
        stage.run_for(15 * SECOND);
        assert!(stage.cluster.leader(A).is_none());
        stage.apply(Fault::Heal(cut));
        must_go_on(stage, A, N1);
    });
}

/// n2 has given up waiting, so its hellos let the stand-in call a second muster, which the late word may overtake.
#[test]
fn a_late_founding_and_a_second_muster_do_not_undo_each_other() {
    for lead_ms in [0, 40, 80, 160] {
        play(3, 3, |stage| {
            let found = hold_found(stage, N1);
            let summons = stage.cut(only("Muster", N1, N2));
            await_packet(stage, summons);
            stage.apply(Fault::Heal(found));
            stage.run_for(lead_ms * MS);
            stage.apply(Fault::Heal(summons));
            must_go_on(stage, A, N1);
        });
    }
}

#[test]
fn a_hello_from_before_the_muster_does_not_cost_the_stand_in_its_vote() {
    play(3, 3, |stage| {
        let summons = stage.cut(only("Muster", N1, N2));
        stand_in_for_n3(stage, N1);
        await_packet(stage, summons);
        let old_hellos = stage.cut(only("Hello", N2, N1));
        await_packet(stage, old_hellos);
        // The first cut that matches takes a packet, so this one keeps later hellos out of the other.
        let silence = Fault::Cut(0, Cut { holds: false, ..only("Hello", N2, N1) });
        stage.cut(Cut { holds: false, ..only("Raft", N2, N1) });
        all(stage, [silence.clone(), Fault::Heal(summons)]);
        stage.run_for(5 * SECOND);

        all(stage, [Fault::Heal(0), Fault::Heal(old_hellos)]);
        stage.run_for(2 * MS);
        stage.apply(silence);
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(0));
        stage.heal_all();
        must_go_on(stage, A, N1);
    });
}

/// n3 returns, and the cell goes on. n2 has a vote under another identity when the word comes.
#[test]
fn a_replica_that_has_joined_otherwise_ignores_a_late_founding() {
    play(3, 3, |stage| {
        let cut = hold_found(stage, N2);
        stage.run_for(5 * SECOND);
        stage.apply(Fault::Start(N3));
        must_go_on(stage, A, N1);
        stage.apply(Fault::Crash(N3));
        stage.until("n3 to be away", |world| world.cluster.map().cells[&A].away.contains(&N3));
        stage.run_for(200 * MS);
        stage.apply(Fault::Heal(cut));
        stage.run_for(10 * MS);
        assert_ne!(status(stage, N2, A).unwrap().role, Role::Recovering);
        stage.apply(Fault::Start(N3));
    });
}

/// Only n1 took up the first muster's term, and its disk forgets that. n3 has heard of that muster's membership.
///
/// See journal/bugs/two-musters-one-term.md.
#[test]
fn a_voter_that_has_heard_of_a_forgotten_muster_takes_up_the_next() {
    play(3, 3, |stage| {
        stage.apply(Fault::BackUp(N1));
        stage.cut(Cut { holds: false, ..only("Found", N1, N2) });
        stage.cut(Cut { holds: false, ..only("Raft", N1, N3) });
        stand_in_for_n3(stage, N1);
        let term = status(stage, N2, A).unwrap().term;
        stage.until("a muster", |world| status(world, N1, A).is_some_and(|it| it.term > term));
        stage.apply(Fault::Start(N3));
        stage.run_for(SECOND);
        all(stage, [Fault::Damage(N1, Damage::OldCopy), Fault::Start(N1)]);
        stage.run_for(100 * MS);
        stage.heal_all();
        must_go_on(stage, A, N1);
        assert_ne!(status(stage, N3, A).unwrap().role, Role::Recovering);
    });
}

/// n3 returns at times, links are cut, and one disk may go back. The word arrives at some point among all that.
#[test]
fn a_late_founding_loses_no_commit_among_other_faults() {
    for seed in 0..20 {
        let (dice, nodes) = (&mut SmallRng::seed_from_u64(seed), [N1, N2, N3]);
        let stage = &mut Stage::new(Setup::quiet(seed, 3, 3));
        let (x, harmed) = (&stage.list_in(A, "x"), *nodes.choose(dice).unwrap());
        let found = hold_found(stage, if dice.random() { N1 } else { N2 });
        stage.apply(Fault::BackUp(harmed));
        stage.run_for(dice.random_range(2 * SECOND..5 * SECOND));
        let arrives_in = dice.random_range(0..6);
        for step in 0..10 {
            all(stage, (step == arrives_in).then_some(Fault::Heal(found)));
            let [node, other] = [(); 2].map(|()| *nodes.choose(dice).unwrap());
            match dice.random_range(0..8) {
                0 | 1 => stage.apply(Fault::Start(N3)),
                2 => all(stage, [Fault::Crash(node), Fault::Start(node)]),
                3 => all(stage, [Fault::Damage(harmed, Damage::OldCopy), Fault::Start(harmed)]),
                4 => _ = stage.cut(Cut { holds: dice.random(), ..Cut::one_way(&[node], &[other]) }),
                5 => _ = stage.cut(Cut::between(&[node], &[ETCD])),
                _ => (found + 1..found + 10).for_each(|cut| stage.apply(Fault::Heal(cut))),
            }
            let player = stage.add_player(Some(other));
            stage.send(player, &[x], &[x], None);
            stage.run_for(dice.random_range(0..2 * SECOND));
        }
        stage.heal_all();
        stage.apply(Fault::Start(N3));
        stage.run_for(5 * SECOND);
        stage.finish();
    }
}

/// The word arrives when the pledge has lapsed, just ahead of the summons to a second muster.
fn hold_all_until_a_second_muster(stage: &mut Stage, found: u64, caller: NodeId, to: NodeId) {
    await_packet(stage, found);
    let summons = stage.cut(only("Muster", caller, to));
    await_packet(stage, summons);
    stage.run_for(200 * MS);
    stage.apply(Fault::Heal(found));
    stage.run_for(10 * MS);
    stage.apply(Fault::Heal(summons));
}

fn strike_off(stage: &mut Stage, node: NodeId) {
    stage.run_for(SECOND);
    stage.apply(Fault::PowerCut(node));
    await_strike(stage, node);
    stage.run_for(SECOND);
    assert_eq!(stage.leader(A), N1);
}

/// n1 dies. n3 is a learner that cannot vouch yet, and has an entry that n2 lacks. So a second muster is possible.
#[test]
fn a_stand_in_with_the_best_log_does_not_leave_a_second_muster_for_a_late_founding() {
    play(3, 3, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        strike_off(stage, N3);
        let slow = stage.cut(Cut { holds: false, ..only("Raft(msg_type: MsgHeartbeatResponse", N3, N1) });
        stage.apply(Fault::Start(N3));
        stage.until("a learner", |world| world.cluster.log_end(N3, A) == world.cluster.log_end(N1, A));
        stage.cut(Cut { holds: false, ..only("Raft", N1, N2) });
        stage.send(player, &[], &[x], None);
        stage.until("an entry", |world| world.cluster.log_end(N3, A) > world.cluster.log_end(N2, A));
        let found = stage.cut(only("Found", N2, N3));
        all(stage, [Fault::Crash(N1), Fault::Heal(slow)]);
        hold_all_until_a_second_muster(stage, found, N2, N3);
        must_go_on(stage, A, N2);
    });
}

/// n1 and n2 die, and n5 stands in. n3 calls the muster, and only n4 has the last commit.
fn stand_in_among_five(stage: &mut Stage) {
    let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
    strike_off(stage, N5);
    let behind = stage.cut(Cut { holds: false, ..only("Raft", N1, N3) });
    stage.commit(player, &[], &[x]);
    all(stage, [Fault::Crash(N1), Fault::Crash(N2)]);
    stage.run_for(10 * MS);
    all(stage, [Fault::Heal(behind), Fault::Start(N5)]);
}

#[test]
fn nor_does_the_only_one_of_five_replicas_that_has_the_best_log() {
    play(5, 5, |stage| {
        let found = stage.cut(only("Found", N3, N4));
        stand_in_among_five(stage);
        hold_all_until_a_second_muster(stage, found, N3, N4);
        must_go_on(stage, A, N3);
    });
}

/// See journal/bugs/death-and-reboot.md. The pledge was in memory only.
#[test]
#[should_panic(expected = "it has lost its majority, and waits for the nodes with ids [3]:")]
fn known_bug_a_cell_outlives_a_death_though_the_stand_in_restarts_before_word_of_the_founding() {
    play(3, 3, |stage| {
        let found = hold_found(stage, N2);
        all(stage, [Fault::Crash(N2), Fault::Start(N2), Fault::Heal(found)]);
        must_go_on(stage, A, N1);
    });
}

/// See journal/bugs/death-and-reboot.md. An old hello of n4 makes n3 call it. n5 joins it, and n4 does not.
#[test]
#[should_panic(expected = "it has lost its majority, and waits for the nodes with ids [1, 2]:")]
fn known_bug_five_replicas_outlive_two_deaths_though_only_some_join_a_second_muster() {
    play(5, 5, |stage| {
        let summons = stage.cut(only("Muster", N3, N4));
        stand_in_among_five(stage);
        await_packet(stage, summons);
        let old_hellos = stage.cut(only("Hello", N4, N3));
        await_packet(stage, old_hellos);
        let silence = Fault::Cut(0, Cut { holds: false, ..only("Hello", N4, N3) });
        stage.cut(Cut { holds: false, ..only("Raft", N4, N3) });
        all(stage, [silence.clone(), Fault::Heal(summons)]);
        stage.run_for(5 * SECOND);
        assert!(status(stage, N3, A).unwrap().term > 1, "the first muster has not founded the cell");

        all(stage, [Fault::Heal(0), Fault::Heal(old_hellos)]);
        stage.run_for(2 * MS);
        stage.apply(silence);
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(0));
        stage.heal_all();
        must_go_on(stage, A, N3);
    });
}

/// Each packet behind the cut arrives at a time of its own, within a minute.
fn scatter(world: &mut World, cut: u64) {
    let faults = [
        Fault::Weather(Weather { late: 1.0, ..Weather::FAIR }),
        Fault::Heal(cut),
        Fault::Weather(Weather::FAIR),
    ];
    faults.into_iter().for_each(|fault| world.cluster.apply(fault));
}

/// The copies arrive one by one among other faults, and so after votes, restarts and other musters.
#[test]
fn copies_of_a_late_founding_lose_no_commit_with_three_or_five_replicas() {
    for seed in 0..16 {
        let dice = &mut SmallRng::seed_from_u64(seed);
        let size = if seed % 2 == 0 { 3 } else { 5 };
        let stage = &mut Stage::new(Setup::quiet(seed, size, size));
        let (x, nodes) = (&stage.list_in(A, "x"), &stage.cluster.node_ids());
        let harmed = *nodes.choose(dice).unwrap();
        stage.apply(Fault::BackUp(harmed));
        let late = match size {
            3 => &[N2][..],
            _ => *[&[N4][..], &[N5], &[N4, N5]].choose(dice).unwrap(),
        };
        let caller = if size == 3 { N1 } else { N3 };
        let found = Cut { holds: true, only: only("Found", N1, N2).only, ..Cut::one_way(&[caller], late) };
        stage.apply(Fault::Cut(0, found));
        match size {
            3 => stand_in_for_n3(stage, *[N1, N2].choose(dice).unwrap()),
            _ => stand_in_among_five(stage),
        }
        await_packet(stage, 0);
        stage.run_for(dice.random_range(2500 * MS..5 * SECOND));
        stage.apply(Fault::BackUp(harmed));
        for _ in 0..16 {
            let [node, other] = [(); 2].map(|()| *nodes.choose(dice).unwrap());
            match dice.random_range(0..14) {
                0..4 => scatter(stage, 0),
                4 | 5 => all(stage, [Fault::Start(node), Fault::Start(other)]),
                6 => all(stage, [Fault::Crash(node), Fault::Start(node)]),
                7 => all(stage, [Fault::Damage(harmed, Damage::OldCopy), Fault::Start(harmed)]),
                8 => _ = stage.cut(Cut { holds: dice.random(), ..Cut::one_way(&[node], &[other]) }),
                9 => _ = stage.cut(Cut::between(&[node], &[ETCD])),
                10 => _ = stage.isolate(node),
                11 => {
                    stage.heal_all();
                    stage.cluster.wipe_etcd()
                }
                _ => stage.heal_all(),
            }
            let player = stage.add_player(Some(other));
            stage.send(player, &[x], &[x], None);
            stage.run_for(dice.random_range(0..2 * SECOND));
        }
        stage.heal_all();
        all(stage, nodes.iter().map(|&node| Fault::Start(node)).chain([Fault::Heal(0)]));
        stage.run_for(5 * SECOND);
        stage.finish();
    }
}

#[test]
fn a_late_founding_does_no_harm_before_during_or_after_a_decree() {
    for delay_ms in [0, 20, 50, 100, 150, 200, 400, 1500] {
        play(3, 3, |stage| {
            let found = hold_found(stage, N2);
            stage.run_for(4 * SECOND);
            let verdict = stage.tries_to_recover_while(vec![N3], |world| {
                world.run_for(delay_ms * MS);
                scatter(world, found);
            });
            verdict.unwrap();
            must_go_on(stage, A, N1);
            stage.apply(Fault::Start(N3));
            must_go_on(stage, A, N2);
        });
    }
}
