//! Which advances a cell may take, and what it may do with them.

use expect_test::expect;
use unzoned_model::objects::properties::{LOAN_ARRIVES, NO_CONTRADICTION, NOT_STALE, ONE_USER};
use unzoned_model::objects::{Advances, Objects};
use unzoned_model::rules::Rule;

use super::{AHEAD, HURRIED, ONE_ELECTION, ONE_LOAN, TWO_LOANS, without};
use crate::finds;

/// Its number must be beyond the Fence's, so another letter must be lost with it.
#[test]
fn an_advance_from_before_the_fence_is_taken_after_the_answer() {
    let model = without(Rule::RefuseOldTerms, AHEAD, Objects { moves: 1, ..ONE_LOAN }, ONE_ELECTION);
    finds(
        model,
        ONE_USER,
        &[],
        expect![[r#"
        A writes x = 1
        A commits
        A hands the slot to B
        A advances x to B
        A's leader crashes, and what it ran ahead is lost
        A fences, in term 1
        A commits
        B takes A's Fence of term 1
        B commits
        A takes B's answer to term 1
        B takes A's advance of x = 1
    "#]],
    );
}

#[test]
fn an_advance_that_overtakes_its_own_fence_is_returned_and_then_taken_again() {
    let model = without(Rule::RefuseNewTerms, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        ONE_USER,
        &[],
        expect![[r#"
        A's leader crashes, and what it ran ahead is lost
        A writes x = 1
        A fences, in term 1
        A advances x to B, and its leader crashes before that commits
        B takes A's advance of x = 1
        B takes A's Fence of term 1
        A takes B's Return of x + 0
        B takes A's advance of x = 1
    "#]],
    );
}

#[test]
fn an_advance_that_comes_after_its_letter_is_a_second_loan() {
    let model = without(Rule::RefuseAfterLetter, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B
        B takes A's Loan of x = 1
        B writes x = 2
        B returns x
        B takes A's advance of x = 1
        B reads x = 1
    "#]],
    );
}

#[test]
fn an_advance_that_comes_twice_brings_back_an_old_value() {
    let model = without(Rule::RefuseRepeats, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        B takes A's advance of x = 1
        B writes x = 2
        B returns x
        B takes A's advance of x = 1
        B reads x = 1
    "#]],
    );
}

/// The model has room for a loan each way, and comes to no harm. The runtime's books have room for one.
#[test]
fn an_advance_overtakes_the_notice_of_a_keep_and_finds_the_object_lent() {
    let model =
        without(Rule::RefuseUnlessElsewhere, HURRIED, TWO_LOANS, Advances { lenders: 2, ..ONE_ELECTION });
    finds(
        model,
        NO_CONTRADICTION,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B
        B takes A's Loan of x = 1
        B keeps x
        B advances x to A, and its leader crashes before that commits
        A takes B's advance of x = 1
    "#]],
    );
}

#[test]
fn a_letter_that_does_more_than_confirm_brings_back_an_old_value() {
    let model = without(Rule::LetterOnlyConfirms, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B
        B takes A's advance of x = 1
        B writes x = 2
        B takes A's Loan of x = 1
        B reads x = 1
    "#]],
    );
}

#[test]
fn a_lost_advance_that_is_kept_has_two_owners() {
    let model = without(Rule::KeepOnceConfirmed, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        A fences, in term 1
        B takes A's advance of x = 1
        B writes x = 2
        B keeps x
        A takes B's Kept
        A takes B's Moved to B
        B takes A's Fence of term 1
        A takes B's answer to term 1
        A reads x = 1
    "#]],
    );
}

#[test]
fn an_answer_that_comes_before_the_return_thaws_an_object_that_is_in_use() {
    let model = without(Rule::ReturnBeforeAnswer, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        A fences, in term 1
        B takes A's advance of x = 1
        B writes x = 2
        B takes A's Fence of term 1
        A takes B's answer to term 1
        A reads x = 1
    "#]],
    );
}

#[test]
fn a_lost_advance_that_is_remembered_swallows_the_next_loan_with_its_number() {
    let model = without(Rule::FenceForgets, AHEAD, Objects { moves: 1, ..ONE_LOAN }, ONE_ELECTION);
    finds(
        model,
        LOAN_ARRIVES,
        &[],
        expect![[r#"
        A writes x = 1
        A commits
        A hands the slot to B
        A advances x to B
        A's leader crashes, and what it ran ahead is lost
        A fences, in term 1
        A commits
        B takes A's advance of x = 1
        B commits
        B takes A's Fence of term 1
        B commits
        A takes B's Return of x + 0
        A commits
        A advances x to B
        A commits
        A takes B's answer to term 1
        A commits
        A hears that B has its Fence of term 1
        A commits
        B takes A's Loan of x = 1
        B commits
        A hears that B has its Loan of x = 1
        A commits
        B hears that A has its Return of x + 0
        B commits
        B hears that A has its answer to term 1
        B commits
    "#]],
    );
}
