//! A world that began on one node grows to three replicas. See journal/bugs/one-replica-for-good.md.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use unzoned_sim::{Cut, Damage, ETCD, Fault, MS, SECOND, Setup, World};

use crate::one_death::{N1, N2, N3, all, must_go_on, read, reboot};
use crate::stage::{A, Stage, play_on};

fn on_one_node(seed: u64) -> Setup {
    let mut setup = Setup { nodes: 3, ..Setup::quiet(seed, 1, 3) };
    setup.policy.reshape_after = Duration::from_millis(100);
    setup
}

fn add_nodes(stage: &mut Stage) {
    all(stage, [Fault::Resize(N2, 1), Fault::Resize(N3, 1), Fault::Start(N2), Fault::Start(N3)]);
}

fn has_grown(world: &World) -> bool {
    world.cluster.layout().cells.values().all(|wish| wish.seats.len() == 3)
        && world.cluster.unhealthy().is_none()
}

/// Cuts the first cell's newcomers off, so long `after` they have got their first data, and commits to `x` without them.
/// Returns false if one had a vote by then.
fn commit_ahead_of_the_newcomers(stage: &mut Stage, x: &str, after: u64) -> bool {
    let player = stage.add_player(Some(N1));
    stage.commit(player, &[], &[x]);
    // So that they get as many seats as the planner will give, before any has a vote.
    let apart = stage.isolate(N1);
    add_nodes(stage);
    stage.run_for(5 * SECOND);
    stage.apply(Fault::Heal(apart));
    stage.until("newcomers with data", |World { cluster, .. }| {
        cluster.layout().replicas(A).iter().all(|&node| cluster.has_data(node, A))
    });
    stage.run_for(after);
    let raft = Some(format!("cell: {A:?}, message: CellMessage(Replication(Raft("));
    stage.cut(Cut { only: raft.clone(), ..Cut::one_way(&[N2, N3], &[N1]) });
    stage.cut(Cut { only: raft.map(|it| it + "msg_type: MsgAppend "), ..Cut::one_way(&[N1], &[N2, N3]) });
    stage.run_for(200 * MS);
    let is_alone = stage.cluster.leader(A).is_some_and(|(_, it)| it.voters == [N1]);
    if is_alone {
        stage.commit(player, &[], &[x]);
    }
    is_alone
}

#[test]
fn a_world_that_began_on_one_node_outlives_that_nodes_disk_once_it_has_grown() {
    play_on(on_one_node, |stage| {
        let (player, x) = (stage.add_player(Some(N1)), &stage.list_in(A, "x"));
        stage.commit(player, &[], &[x]);
        add_nodes(stage);
        stage.until("three replicas", has_grown);
        stage.apply(Fault::Damage(N1, Damage::Empty));
        must_go_on(stage, A, N2);
        stage.apply(Fault::Start(N1));
    });
}

#[test]
fn newcomers_do_not_go_on_without_the_only_voter_of_a_cell_that_grows() {
    let mut staged = 0;
    for step in 0..40 {
        let stage = &mut Stage::new(on_one_node(step));
        let x = &stage.list_in(A, "x");
        if !commit_ahead_of_the_newcomers(stage, x, step * 5 * MS) {
            continue;
        }
        staged += 1;
        stage.apply(Fault::PowerCut(N1));
        stage.heal_all();
        stage.run_for(20 * SECOND);
        assert!(stage.cluster.leader(A).is_none(), "the cell goes on without its last commits");
        stage.apply(Fault::Start(N1));
        stage.until("three replicas", has_grown);
        read(stage, N2, x);
        stage.finish();
    }
    assert!(staged >= 10, "only {staged} runs have caught the cell with one voter");
}

#[test]
fn a_cell_that_grows_stops_if_its_only_full_disk_is_lost_just_after_a_muster() {
    for seed in 0..4 {
        let stage = &mut Stage::new(on_one_node(seed));
        let x = &stage.list_in(A, "x");
        assert!(commit_ahead_of_the_newcomers(stage, x, 0));
        let granted = stage.cluster.map().cells[&A].granted;
        reboot(stage, N1);
        stage.until("a muster", |world| world.cluster.map().cells[&A].granted != granted);
        stage.run_for(2 * SECOND);
        all(stage, [Fault::Damage(N1, Damage::Empty), Fault::Start(N1)]);
        stage.heal_all();
        stage.run_for(20 * SECOND);
        assert!(stage.cluster.leader(A).is_none(), "the cell goes on without its last commits");
    }
}

/// Only a newcomer's disk is ever lost, since at first the founder has the only copy.
#[test]
fn a_world_grows_under_load_though_nodes_crash_reboot_and_are_cut_off() {
    for seed in 0..40 {
        let (stage, mut dice) = (&mut Stage::new(on_one_node(seed)), SmallRng::seed_from_u64(seed));
        let players = [(); 3].map(|()| stage.add_player(None));
        let may_lose_its_disk = *[N2, N3].choose(&mut dice).unwrap();
        let play = |stage: &mut Stage, dice: &mut SmallRng| {
            for _ in 0..dice.random_range(1..20) {
                let [read, written] = [(); 2].map(|()| format!("list-{}", dice.random_range(0..6)));
                stage.send(*players.choose(dice).unwrap(), &[&read], &[&written], None);
                stage.run_for(dice.random_range(MS..100 * MS));
            }
        };
        play(stage, &mut dice);
        add_nodes(stage);
        for _ in 0..8 {
            play(stage, &mut dice);
            let node = *[N1, N1, N2, N3].choose(&mut dice).unwrap();
            match dice.random_range(0..6) {
                0 => stage.apply(Fault::Crash(node)),
                1 => stage.apply(Fault::PowerCut(node)),
                2 => all(stage, [N1, N2, N3].map(Fault::PowerCut)),
                3 => _ = stage.isolate(node),
                4 => _ = stage.cut(Cut::between(&[node], &[ETCD])),
                _ => stage.apply(Fault::Damage(may_lose_its_disk, Damage::Empty)),
            }
            play(stage, &mut dice);
            stage.run_for(dice.random_range(0..4 * SECOND));
            stage.heal_all();
            all(stage, [N1, N2, N3].map(Fault::Start));
        }
        stage.until("three replicas", has_grown);
        stage.finish();
    }
}
