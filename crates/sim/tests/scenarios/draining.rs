//! What could keep a drain from ending, or end it too soon.

use unzoned_cell::CellId;
use unzoned_sim::{Fault, Latency, MS, SECOND, World};

use crate::stage::{A, B, C, D, play};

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
        stage.apply(Fault::Crash(node));
        for &other in &others {
            stage.apply(Fault::Crash(other));
            stage.apply(Fault::DiskLatency(other, Latency(MS)));
            stage.apply(Fault::Start(other));
        }
        let is_led = |world: &World, cell: CellId| world.cluster.leader(cell).is_some();
        stage.until("every cell to have a leader", |world| [A, B, C].iter().all(|&cell| is_led(world, cell)));
    });
}
