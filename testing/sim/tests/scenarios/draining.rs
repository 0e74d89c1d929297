//! What could keep a drain from ending, or end it too soon.

use std::time::Duration;

use unzoned_cell::{CellId, NodeId};
use unzoned_check::Answer;
use unzoned_sim::{Cut, ETCD, Fault, Latency, MS, SECOND, Setup, World};

use crate::stage::{A, B, C, D, Stage, play, play_on};

#[test]
fn a_cell_retires_though_the_others_never_stop_reading_one_of_its_objects() {
    play(4, 3, |stage| {
        let (node, list) = (stage.leader(D), stage.list_in(D, "rules"));
        let readers = [A, B, C].map(|cell| stage.player_in(cell));
        // Once it is known to be read, it is copied, and no reader keeps it.
        let owner = stage.player_in(D);
        stage.commit(owner, &[], &[&list]);
        (0..100).for_each(|_| stage.commit(owner, &[&list], &[]));
        // Each reader asks for a new copy before it has committed the end of the last.
        stage
            .others(node)
            .into_iter()
            .for_each(|other| stage.apply(Fault::DiskLatency(other, Latency(10 * MS))));
        stage.apply(Fault::Drain(node, true));
        let give_up = stage.now() + 20 * SECOND;
        while stage.cluster.layout().stage(D).is_some() {
            assert!(stage.now() < give_up, "the cell is still there: {:?}", stage.cluster.layout());
            readers.iter().for_each(|&reader| _ = stage.send(reader, &[&list], &[], None));
            stage.run_for(MS);
        }
    });
}

/// The cell has about 400 idle keys and may move 20 a second. Each task makes one more, in any of four cells.
fn drain_while_players_make_keys(tasks_per_s: u64) {
    let mut setup = Setup::quiet(0, 4, 3);
    (setup.cell.move_bytes_per_s, setup.cell.handover_keys) = (20 << 10, 10);
    let mut stage = Stage::new(setup);
    let players = [A, B, C].map(|cell| stage.player_in(cell));
    let mut ids = 0..;
    let mut make_key = |stage: &mut Stage| {
        let id = ids.next().unwrap();
        stage.send(players[id % 3], &[], &[], Some(&id.to_string()));
        stage.run_for(SECOND / tasks_per_s);
    };
    (0..1600).for_each(|_| make_key(&mut stage));
    // Keys that are in use hold no slot back, and those made before the drain begins cannot outrun it.
    stage.run_for(10 * SECOND);
    stage.apply(Fault::Drain(stage.leader(D), true));
    stage.until("the drain to begin", |world| !world.cluster.layout().moves.is_empty());
    let (began, give_up) = (stage.now(), stage.now() + 40 * SECOND);
    while stage.cluster.layout().stage(D).is_some() {
        assert!(stage.now() < give_up, "the players have outrun the drain");
        make_key(&mut stage);
    }
    assert!(stage.now() - began > 15 * SECOND, "the idle keys have gone faster than they may");
    stage.finish();
}

#[test]
fn a_drain_ends_though_its_cell_gains_keys_as_fast_as_it_may_move_them() {
    drain_while_players_make_keys(80);
}

/// See journal/bugs/drain-is-outrun.md.
#[test]
fn a_drain_ends_though_its_cell_gains_keys_ten_times_as_fast_as_it_may_move_them() {
    drain_while_players_make_keys(800);
}

#[test]
fn a_power_cut_just_after_a_drain_does_not_make_a_muster_wait_for_the_node_that_has_left() {
    play(4, 3, |stage| {
        let node = stage.leader(D);
        let others = stage.others(node);
        // Its cell goes first, so that the last step is a change of membership.
        stage.apply(Fault::Resize(node, 0));
        stage.until("the cell to go", |world| world.cluster.layout().is_gone(D));
        stage.apply(Fault::Drain(node, true));
        others.iter().for_each(|&other| stage.apply(Fault::DiskLatency(other, Latency(SECOND))));
        stage.until("the node to leave", |world| {
            world.cluster.map().member(node).is_none_or(|it| !it.draining)
        });

        // The simulator puts an empty spare in its place, which would answer for it.
        stage.apply(Fault::PowerCut(node));
        for &other in &others {
            stage.apply(Fault::PowerCut(other));
            stage.apply(Fault::DiskLatency(other, Latency(MS)));
            stage.apply(Fault::Start(other));
        }
        let is_led = |world: &World, cell: CellId| world.cluster.leader(cell).is_some();
        stage.until("every cell to have a leader", |world| [A, B, C].iter().all(|&cell| is_led(world, cell)));
    });
}

#[test]
fn the_players_of_a_node_that_never_heard_that_a_cell_has_gone_are_served_elsewhere() {
    let setup = |seed| {
        let mut setup = Setup { nodes: 5, ..Setup::quiet(seed, 4, 3) };
        setup.policy.reshape_after = Duration::from_millis(100);
        setup
    };
    play_on(setup, |stage| {
        let (stale, list) = (NodeId(5), stage.list_in(D, "x"));
        stage.apply(Fault::Start(stale));
        stage.run_for(SECOND);
        stage.cut(Cut::between(&[stale], &[ETCD]));
        let mut players = Vec::from_iter((0..30).map(|_| stage.add_player(None)));
        players.iter().for_each(|&player| stage.commit(player, &[], &[&list]));
        stage.apply(Fault::Resize(stage.leader(D), 0));
        stage.until("the cell to go", |world| world.cluster.layout().is_gone(D));
        stage.run_for(SECOND);

        players.extend((0..30).map(|_| stage.add_player(None)));
        let marks = Vec::from_iter(players.iter().map(|&player| stage.send(player, &[], &[&list], None)));
        let sent_at = stage.now();
        for mark in marks {
            let answer = stage.await_answer(mark);
            assert!(matches!(answer, Answer::Committed(_)), "{answer:?}");
        }
        // They are sent away when the gateway gives up on an answer, and may try the same node again.
        let patience = stage.cluster.setup.gateway.answer_deadline.as_micros() as u64;
        assert!(stage.now() - sent_at < 2 * patience, "it took {} µs", stage.now() - sent_at);
    });
}

#[test]
fn a_leader_that_is_cut_off_from_etcd_serves_on_while_a_cell_retires() {
    play(4, 3, |stage| {
        let (player, stale) = (stage.player_in(A), stage.leader(A));
        let lists = Vec::from_iter((0..160).map(|n| stage.list_in(D, &format!("x{n}"))));
        stage.apply(Fault::Resize(stage.leader(D), 0));
        stage.until("slots to move", |world| !world.cluster.layout().moves.is_empty());
        stage.cut(Cut::between(&[stale], &[ETCD]));
        for list in &lists {
            stage.commit(player, &[], &[list]);
            stage.run_for(250 * MS);
        }
        assert!(!stage.cluster.layout().is_gone(D), "it has gone without that leader's farewell");
    });
}
