//! When a leader may advance an object.

use expect_test::expect;
use unzoned_model::objects::properties::{CAN_THAW, NOT_DIRTY, NOT_STALE, ONE_USER};
use unzoned_model::objects::{Advances, Objects};
use unzoned_model::rules::Rule;

use super::{AHEAD, HURRIED, ONE_ELECTION, ONE_LOAN, without};
use crate::finds;

#[test]
fn an_advance_without_a_line_is_one_that_no_successor_asks_about() {
    let model = without(Rule::AdvanceOnLine, HURRIED, ONE_LOAN, Advances { line_changes: 1, ..ONE_ELECTION });
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A closes its line to B
        A advances x to B, and its leader crashes before that commits
        A writes x = 2
        B takes A's advance of x = 1
        B reads x = 1
    "#]],
    );
}

#[test]
fn an_advance_on_a_line_that_has_not_committed_is_as_bad() {
    let model = without(Rule::LineSettled, AHEAD, ONE_LOAN, Advances { line_changes: 2, ..ONE_ELECTION });
    finds(
        model,
        ONE_USER,
        &[],
        expect![[r#"
        A writes x = 1
        A commits
        A closes its line to B
        A commits
        A opens its line to B
        A advances x to B
        A's leader crashes, and what it ran ahead is lost
        B takes A's advance of x = 1
    "#]],
    );
}

#[test]
fn an_absent_object_that_is_advanced_can_be_made_twice() {
    let model = without(Rule::AdvanceWhatExists, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &["B writes x = 1", "A writes x = 1"],
        expect![[r#"
        A advances x to B, and its leader crashes before that commits
        B takes A's advance of x = 0
        B writes x = 1
        A writes x = 1
    "#]],
    );
}

#[test]
fn an_advance_of_an_unsettled_object_carries_a_write_that_never_commits() {
    let model = without(Rule::ObjectSettled, AHEAD, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_DIRTY,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B
        A's leader crashes, and what it ran ahead is lost
        B takes A's advance of x = 1
        B commits
        B reads x = 1
        B commits
    "#]],
    );
}

#[test]
fn a_successor_that_still_has_a_copy_on_record_does_not_freeze_the_object() {
    let model = without(Rule::RevokeSettled, AHEAD, Objects { copies: 1, ..ONE_LOAN }, ONE_ELECTION);
    finds(
        model,
        ONE_USER,
        &[],
        expect![[r#"
        A writes x = 1
        A commits
        A copies x to B
        A commits
        A revokes B's copy
        A commits
        B takes A's Copy of x = 1
        B commits
        A hears that B has its Copy of x = 1
        A commits
        B takes A's Revoke
        B commits
        A hears that B has its Revoke
        A advances x to B
        A's leader crashes, and what it ran ahead is lost
        B takes A's advance of x = 1
    "#]],
    );
}

#[test]
fn a_return_that_changed_nothing_is_taken_again_and_thaws_a_second_lost_advance() {
    let model = without(Rule::OrphanSettled, AHEAD, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        ONE_USER,
        &[],
        expect![[r#"
        A writes x = 1
        A commits
        A advances x to B
        A's leader crashes, and what it ran ahead is lost
        A fences, in term 1
        A commits
        B takes A's advance of x = 1
        B commits
        B takes A's Fence of term 1
        B commits
        A takes B's Return of x + 0
        A advances x to B
        A's leader crashes, and what it ran ahead is lost
        A takes B's Return of x + 0
        B takes A's advance of x = 1
    "#]],
    );
}

#[test]
fn a_line_that_outlives_a_farewell_could_never_be_answered() {
    let model = without(
        Rule::CloseBeforeFarewell,
        HURRIED,
        Objects { moves: 1, closes: true, ..ONE_LOAN },
        Advances { lenders: 2, ..ONE_ELECTION },
    );
    finds(
        model,
        CAN_THAW,
        &[],
        expect![[r#"
        A hands the slot to B, with no title
        B takes A's slot, with no title
        B says farewell to A
        A takes B's Farewell
        A goes
    "#]],
    );
}
