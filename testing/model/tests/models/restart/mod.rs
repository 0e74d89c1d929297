//! Restarts, the roll and musters, with every rule in.

mod edges;
mod eras;
mod guesses;
mod holders;
mod musters;
mod newcomers;
mod restores;
mod roll;
mod stand_ins;
mod vigil;

use expect_test::expect;
use unzoned_model::restart::{Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use crate::holds;

/// Three nodes, one bad disk and a muster.
const FIXED: Size = Size {
    replicas: 3,
    nodes: 3,
    elections: 1,
    proposals: 1,
    moves: 0,
    leaving: false,
    lapses: 0,
    musters: 1,
    slow_musters: false,
    disk_faults: 1,
    old_disks: false,
    strays: false,
    reboots: false,
    learners: false,
    erasures: false,
    late_hellos: false,
    guess: None,
};
const LAPSE: Size = Size { lapses: 1, ..FIXED };
const MOVE: Size = Size { nodes: 4, moves: 1, proposals: 2, ..FIXED };

fn with_every_rule(size: Size) -> Restart {
    Restart::new(size, Rules::ALL)
}

fn without(rule: Rule, size: Size) -> Restart {
    Restart::new(size, Rules::ALL.without(rule))
}

/// Spares a test the search for the first steps of a long execution.
#[track_caller]
fn after(opening: &str, model: Restart) -> Restart {
    model.after(opening).unwrap()
}

#[test]
fn a_move_and_a_strike_and_a_second_enrolment_lose_nothing() {
    let size = Size { elections: 0, lapses: 1, strays: true, old_disks: true, ..MOVE };
    holds(with_every_rule(size), expect!["1538749 states"]);
}

#[test]
fn a_new_leader_in_the_middle_of_a_move_loses_nothing() {
    holds(with_every_rule(Size { strays: true, erasures: true, ..MOVE }), expect!["667925 states"]);
}

#[test]
fn a_slow_muster_in_the_middle_of_a_move_loses_nothing() {
    holds(
        with_every_rule(Size { elections: 0, leaving: true, slow_musters: true, ..MOVE }),
        expect!["1200575 states"],
    );
}

#[test]
fn swapping_in_new_ids_loses_nothing() {
    let size = Size { proposals: 3, musters: 0, disk_faults: 2, reboots: true, learners: true, ..FIXED };
    holds(with_every_rule(size), expect!["521148 states"]);
}

#[test]
fn two_musters_at_once_lose_nothing() {
    holds(
        with_every_rule(Size { proposals: 0, musters: 2, slow_musters: true, ..FIXED }),
        expect!["55451 states"],
    );
}

#[test]
fn a_disk_from_before_a_muster_does_no_harm_after_it() {
    holds(
        with_every_rule(Size { musters: 2, disk_faults: 2, old_disks: true, ..LAPSE }),
        expect!["768505 states"],
    );
}
