//! n1 calls a muster with n2, which does without n3. Packets of that muster come late, or never.
//!
//! See journal/bugs/found-comes-late.md and journal/bugs/late-hello-ends-a-stand-in.md.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use unzoned_cell::{NodeId, Role};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup};

use crate::one_death::{N1, N2, N3, all, must_go_on, status};
use crate::restarts::await_strike;
use crate::stage::{A, Stage, play};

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
