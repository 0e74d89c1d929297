//! Loans, keeps, copies and homes.

use expect_test::expect;
use unzoned_model::cells::{Cells, Deposed, Size};
use unzoned_model::objects::Objects;
use unzoned_model::objects::properties::{DOOMED_CONTRADICTION, NOT_DIRTY, NOT_LOST, NOT_STALE, POINTER};
use unzoned_model::rules::{Rule, Rules};

use crate::{finds, holds};

const THREE_CELLS: Size = Size { cells: 3, ahead: 1, deposed: Deposed::Never };
const TWO_CELLS: Size = Size { cells: 2, ahead: 2, deposed: Deposed::WhileElectable };

fn model(size: Size, loans: u8, copies: u8, without: &[Rule]) -> Cells<Objects> {
    let rules = without.iter().copied().fold(Rules::ALL, Rules::without);
    Cells {
        protocol: Objects { loans, copies, writes: 1, moves: 0, closes: false, backup: false },
        size,
        rules,
    }
}

#[test]
fn three_loans_among_three_cells_are_safe() {
    holds(model(THREE_CELLS, 3, 0, &[]), expect!["340705 states"]);
}

#[test]
fn loans_and_copies_are_safe_together() {
    holds(model(THREE_CELLS, 2, 1, &[]), expect!["275589 states"]);
}

#[test]
fn loans_are_safe_under_leaders_that_run_ahead_and_are_deposed() {
    holds(model(Size { cells: 3, ..TWO_CELLS }, 2, 0, &[]), expect!["285396 states"]);
}

#[test]
fn copies_are_safe_under_leaders_that_run_ahead_and_are_deposed() {
    holds(model(TWO_CELLS, 1, 2, &[]), expect!["162835 states"]);
}

#[test]
fn a_leader_that_never_learns_that_it_was_deposed_does_no_harm() {
    holds(
        model(Size { ahead: 1, deposed: Deposed::Forever, ..TWO_CELLS }, 1, 1, &[]),
        expect!["194114 states"],
    );
}

/// So the runtime must not assert, when it takes a letter, that the letter fits its books.
#[test]
fn with_every_rule_in_a_deposed_leader_can_be_lent_what_it_thinks_it_owns() {
    let size = Size { deposed: Deposed::Forever, ..THREE_CELLS };
    finds(
        model(size, 2, 0, &[]),
        DOOMED_CONTRADICTION,
        &["A's old leader takes B's Loan of x = 0"],
        expect![[r#"
            A elects a new leader, and the old one runs on
            A lends x to B
            A commits
            B takes A's Loan of x = 0
            B commits
            B keeps x
            B commits
            A's old leader takes B's Kept
            A's old leader takes B's Moved to B
            B lends x to A
            B commits
            A's old leader takes B's Loan of x = 0
        "#]],
    );
}

#[test]
fn a_slow_notice_of_a_keep_makes_the_old_owner_drop_the_only_copy() {
    let model = model(THREE_CELLS, 3, 0, &[Rule::SettleBeforeKeep, Rule::NameTheLoan]);
    finds(
        model,
        NOT_LOST,
        &["B keeps x", "C keeps x", "A keeps x", "A takes B's Kept"],
        expect![[r#"
            A lends x to B
            A commits
            B takes A's Loan of x = 0
            B commits
            B keeps x
            B commits
            B lends x to C
            B commits
            C takes B's Loan of x = 0
            C commits
            C keeps x
            C commits
            A takes C's Moved to C
            A commits
            C lends x to A
            C commits
            A takes C's Loan of x = 0
            A commits
            A writes x = 1
            A commits
            A keeps x
            A commits
            A takes B's Kept
            A commits
        "#]],
    );
}

#[test]
fn naming_loans_is_not_enough_without_settling_each_move() {
    finds(
        model(THREE_CELLS, 3, 0, &[Rule::SettleBeforeKeep]),
        POINTER,
        &[],
        expect![[r#"
            A lends x to B
            A commits
            B takes A's Loan of x = 0
            B commits
            A hears that B has its Loan of x = 0
            A commits
            B keeps x
            B commits
            B lends x to C
            B commits
            C takes B's Loan of x = 0
            C commits
            B hears that C has its Loan of x = 0
            B commits
            C keeps x
            C commits
            A takes C's Moved to C
            A commits
            A takes B's Kept
            A commits
            A takes B's Moved to B
            A commits
            B takes C's Kept
            B commits
            B hears that A has its Kept
            B commits
            B hears that A has its Moved to B
            B commits
            C hears that A has its Moved to C
            C commits
            C hears that B has its Kept
            C commits
        "#]],
    );
}

#[test]
fn settling_each_move_is_enough_without_naming_loans() {
    holds(model(THREE_CELLS, 3, 0, &[Rule::NameTheLoan]), expect!["340705 states"]);
}

#[test]
fn an_early_acknowledgement_lets_a_reelected_leader_commit_a_stale_read() {
    finds(
        model(TWO_CELLS, 0, 1, &[Rule::AcksAfterCommit]),
        NOT_STALE,
        &[],
        expect![[r#"
        A copies x to B
        A commits
        A revokes B's copy
        A commits
        B takes A's Copy of x = 0
        A hears that B has its Copy of x = 0
        A commits
        B commits
        B elects a new leader, and the old one runs on
        B takes A's Revoke
        A hears that B has its Revoke
        A commits
        A writes x = 1
        A commits
        B's old leader reads x = 0
        B elects its old leader again
        B commits
    "#]],
    );
}

#[test]
fn a_revoke_that_overtakes_its_copy_leaves_a_stale_copy() {
    finds(
        model(TWO_CELLS, 0, 1, &[Rule::LettersInOrder]),
        NOT_STALE,
        &[],
        expect![[r#"
        A copies x to B
        A commits
        A revokes B's copy
        A commits
        B takes A's Revoke
        B commits
        A hears that B has its Revoke
        A commits
        A writes x = 1
        A commits
        B takes A's Copy of x = 0
        B commits
        B reads x = 0
        B commits
    "#]],
    );
}

#[test]
fn lending_while_copies_are_out_leaves_a_stale_copy() {
    finds(
        model(THREE_CELLS, 1, 1, &[Rule::RevokeBeforeLend]),
        NOT_STALE,
        &[],
        expect![[r#"
        A copies x to B
        A commits
        A lends x to C
        A commits
        B takes A's Copy of x = 0
        B commits
        C takes A's Loan of x = 0
        C commits
        C writes x = 1
        C commits
        B reads x = 0
        B commits
    "#]],
    );
}

#[test]
fn writing_while_copies_are_out_leaves_a_stale_copy() {
    finds(
        model(TWO_CELLS, 0, 1, &[Rule::RevokeBeforeWrite]),
        NOT_STALE,
        &[],
        expect![[r#"
        A copies x to B
        A commits
        A writes x = 1
        A commits
        B takes A's Copy of x = 0
        B commits
        B reads x = 0
        B commits
    "#]],
    );
}

#[test]
fn forgetting_a_holder_that_was_granted_again_leaves_a_stale_copy() {
    finds(
        model(TWO_CELLS, 0, 2, &[Rule::RememberRegrant]),
        NOT_STALE,
        &[],
        expect![[r#"
        A copies x to B
        A commits
        A revokes B's copy
        A commits
        A copies x to B
        A commits
        B takes A's Copy of x = 0
        B commits
        A hears that B has its Copy of x = 0
        A commits
        B takes A's Revoke
        B commits
        A hears that B has its Revoke
        A commits
        A writes x = 1
        A commits
        B takes A's Copy of x = 0
        B commits
        B reads x = 0
        B commits
    "#]],
    );
}

#[test]
fn a_loan_taken_twice_brings_back_an_old_value() {
    finds(
        model(TWO_CELLS, 1, 0, &[Rule::DropRepeats]),
        NOT_STALE,
        &[],
        expect![[r#"
        A lends x to B
        A commits
        B takes A's Loan of x = 0
        B commits
        B writes x = 1
        B commits
        B takes A's Loan of x = 0
        B commits
        B reads x = 0
        B commits
    "#]],
    );
}

#[test]
fn a_loan_that_leaves_early_carries_a_write_that_never_commits() {
    finds(
        model(TWO_CELLS, 1, 0, &[Rule::LettersAfterCommit]),
        NOT_DIRTY,
        &[],
        expect![[r#"
        A writes x = 1
        A lends x to B
        A's leader crashes, and what it ran ahead is lost
        B takes A's Loan of x = 1
        B commits
        B reads x = 1
        B commits
    "#]],
    );
}

#[test]
fn a_paused_leader_that_answers_reads_at_once_answers_from_an_old_value() {
    let size = Size { deposed: Deposed::Forever, ..TWO_CELLS };
    finds(
        model(size, 0, 0, &[Rule::ReadsAfterCommit]),
        NOT_STALE,
        &[],
        expect![[r#"
        A elects a new leader, and the old one runs on
        A writes x = 1
        A commits
        A's old leader reads x = 0
    "#]],
    );
}
