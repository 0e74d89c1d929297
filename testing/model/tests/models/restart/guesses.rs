//! The five commits that were lost while musters guessed who must be heard. Each is lost here under the guess of
//! its day, and none under the roll.

use expect_test::{Expect, expect};
use unzoned_model::explore::{check, shortest};
use unzoned_model::restart::{Guess, NOT_LOST, Size};

use super::{MOVE, after, with_every_rule};
use crate::finds;

/// While n2 hears nothing, n3's replica moves to n4. Only n1 and n4 have entry 4.
const MOVED: &str = "
    the planner moves n3's seat to n4
    n1 proposes entry 2: voters n1+n2+n3+n4, roll n1+n2+n3+n4, edition 1
    n3 acknowledges entry 2
    n1 proposes entry 3: voters n1+n2+n4, roll n1+n2+n3+n4, edition 1
    n3 acknowledges entry 3
    n4 acknowledges entry 3
    n1 proposes entry 4: voters n1+n2+n4, roll n1+n2+n4, edition 1
    n4 acknowledges entry 4
    the planner strikes n3, on a report of entry 4
";

/// The move, with every kind of fault still to come.
const MOVE_AND_FAULTS: Size = Size {
    elections: 0,
    proposals: 3,
    slow_musters: true,
    old_disks: true,
    strays: true,
    erasures: true,
    ..MOVE
};
const MOVE_BACK: Size = Size { moves: 2, ..MOVE_AND_FAULTS };

/// After the move and `forgetting`, the guess loses the commit. Nothing that can follow does so under the guess
/// that took its place, or under the roll.
#[track_caller]
fn loses(size: Size, guess: Guess, mended_by: Option<Guess>, forgetting: &str, ending: Expect) {
    let model = |size| after(&format!("{MOVED}{forgetting}"), with_every_rule(size));
    finds(model(Size { guess: Some(guess), ..size }), NOT_LOST, &[], ending);
    if mended_by.is_some() {
        assert_eq!(shortest(model(Size { guess: mended_by, ..size }), NOT_LOST, &[]), None);
    }
    let verdict = check(model(Size { elections: 1, late_hellos: true, ..size }), 2);
    assert!(verdict.passed(), "{verdict}");
}

#[test]
fn the_old_node_erases_its_replica() {
    let forgetting = "
        n3 erases its replica, as edition 2 tells it to
        n1 gets an old disk, which ends at entry 1
    ";
    loses(
        MOVE_AND_FAULTS,
        Guess::MostSeats,
        Some(Guess::AllSeats),
        forgetting,
        expect![[r#"
            muster 1 is called on edition 2
            n1 reports to muster 1
            n2 reports to muster 1
            n3 reports to muster 1
            muster 1 founds the cell at n1+n2
            n1 is elected by n2, and appends entry 5
        "#]],
    );
}

#[test]
fn the_old_node_is_drained_and_added_again_and_its_seat_is_wished_back() {
    let forgetting = "
        n2's lease lapses
        n3 is drained, and added again
        n2 is enrolled again
        the planner moves n4's seat to n3
        n1 gets an old disk, which ends at entry 1
    ";
    loses(
        Size { lapses: 1, ..MOVE_BACK },
        Guess::AllSeats,
        Some(Guess::PlannedFrom),
        forgetting,
        expect![[r#"
            muster 1 is called on edition 5
            n1 reports to muster 1
            n2 reports to muster 1
            n3 reports to muster 1
            muster 1 founds the cell at n1+n2
            n1 is elected by n2, and appends entry 5
        "#]],
    );
}

#[test]
fn the_old_nodes_disk_is_emptied_and_its_seat_is_wished_back() {
    let forgetting = "
        n3 gets an empty disk
        the planner moves n4's seat to n3
        n1 gets an old disk, which ends at entry 1
    ";
    loses(
        MOVE_BACK,
        Guess::AllSeats,
        Some(Guess::PlannedFrom),
        forgetting,
        expect![[r#"
            muster 1 is called on edition 3
            n1 reports to muster 1
            n2 reports to muster 1
            n3 reports to muster 1
            muster 1 founds the cell at n1+n2
            n1 is elected by n2, and appends entry 5
        "#]],
    );
}

#[test]
fn the_old_node_gets_an_old_disk() {
    let forgetting = "
        n3 gets an old disk, which ends at entry 1
        n1 gets an old disk, which ends at entry 1
    ";
    loses(
        MOVE_AND_FAULTS,
        Guess::AllSeats,
        Some(Guess::PlannedFrom),
        forgetting,
        expect![[r#"
            muster 1 is called on edition 2
            n1 reports to muster 1
            n2 reports to muster 1
            n3 reports to muster 1
            muster 1 founds the cell at n1+n2
            n1 is elected by n2, and appends entry 5
        "#]],
    );
}

#[test]
fn a_late_hello_stands_in_for_the_new_node() {
    let forgetting = "
        n3 is drained, and added again
        n1 gets an old disk, which ends at entry 1
    ";
    loses(
        Size { late_hellos: true, ..MOVE_AND_FAULTS },
        Guess::PlannedFrom,
        None,
        forgetting,
        expect![[r#"
            muster 1 is called on edition 2
            n1 reports to muster 1
            n2 reports to muster 1
            n3 reports to muster 1
            an old hello from n4 reaches muster 1
            muster 1 founds the cell at n1+n2
            n1 is elected by n2, and appends entry 5
        "#]],
    );
}
