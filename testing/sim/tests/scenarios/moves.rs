//! Cells whose seats move to other nodes while more goes wrong.

use unzoned_cell::NodeId;
use unzoned_sim::{Cut, Damage, Fault, SECOND};

use crate::stage::{A, play};

#[test]
fn a_muster_hears_a_seat_that_has_neither_its_disk_nor_a_place_in_the_layout() {
    play(4, 3, |stage| {
        let seats = stage.cluster.layout().replicas(A).to_vec();
        let spare: Vec<NodeId> =
            stage.cluster.node_ids().into_iter().filter(|id| !seats.contains(id)).collect();
        // The newcomer cannot catch up, so the seat does not change hands.
        stage.cut_unnoticed(Cut::between(&spare, &seats));
        stage.apply(Fault::Damage(seats[2], Damage::Empty));
        stage.until("a new layout", |world| !world.cluster.layout().replicas(A).contains(&seats[2]));
        stage.apply(Fault::PowerCut(seats[1]));
    });
}

#[test]
fn the_leftovers_of_a_cell_that_has_moved_do_not_found_a_second_one() {
    play(7, 3, |stage| {
        let old = stage.cluster.layout().replicas(A).to_vec();
        stage.apply(Fault::BackUp(old[1]));
        // Two come back with data from before the move. The third is dismissed, and erases its own.
        for fault in [Fault::PowerCut(old[0]), Fault::PowerCut(old[1]), Fault::Pause(old[2])] {
            let (Fault::PowerCut(node) | Fault::Pause(node)) = fault else { unreachable!() };
            stage.apply(fault);
            stage.await_new_layout(node);
            stage.settle();
        }
        stage.apply(Fault::Resume(old[2]));
        stage.until("a dismissal", |world| world.cluster.statuses().all(|(node, _)| node != old[2]));

        let rest: Vec<NodeId> = stage.cluster.node_ids().into_iter().filter(|id| !old.contains(id)).collect();
        stage.cut(Cut::between(&old, &rest));
        stage.apply(Fault::Damage(old[1], Damage::OldCopy));
        let founded = stage.coverage().times("musters_founded");
        old.iter().for_each(|&node| stage.apply(Fault::Start(node)));
        stage.run_for(10 * SECOND);
        assert_eq!(stage.coverage().times("musters_founded"), founded);
    });
}
