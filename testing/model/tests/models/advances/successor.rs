//! What a new leader must wait for.

use expect_test::expect;
use unzoned_model::cells::Size;
use unzoned_model::objects::properties::{LOAN_ARRIVES, NOT_LOST, NOT_STALE};
use unzoned_model::objects::{Advances, Objects};
use unzoned_model::rules::Rule;

use super::{HURRIED, ONE_ELECTION, ONE_LOAN, TWO_LOANS, without};
use crate::{finds, holds};

#[test]
fn a_frozen_object_that_is_used_is_read_after_the_borrower_has_written_it() {
    let model = without(Rule::FrozenIsNotUsed, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        A writes x = 2
        B takes A's advance of x = 1
        B reads x = 1
    "#]],
    );
}

#[test]
fn a_frozen_object_that_is_lent_is_in_two_cells_at_once() {
    let model = without(Rule::FrozenIsNotLent, Size { cells: 3, ..HURRIED }, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &["B writes x = 2", "C reads x = 1"],
        expect![[r#"
            A writes x = 1
            A advances x to B, and its leader crashes before that commits
            A fences, in term 1
            A advances x to C, and its leader crashes before that commits
            B takes A's advance of x = 1
            B writes x = 2
            C takes A's Fence of term 1
            C takes A's advance of x = 1
            C reads x = 1
        "#]],
    );
}

#[test]
fn a_frozen_object_that_is_copied_is_read_after_the_borrower_has_written_it() {
    let model = without(
        Rule::FrozenIsNotCopied,
        Size { cells: 3, ..HURRIED },
        Objects { copies: 1, ..ONE_LOAN },
        ONE_ELECTION,
    );
    finds(
        model,
        NOT_STALE,
        &["C reads x = 1"],
        expect![[r#"
            A writes x = 1
            A advances x to B, and its leader crashes before that commits
            A copies x to C
            B takes A's advance of x = 1
            B writes x = 2
            C takes A's Copy of x = 1
            C reads x = 1
        "#]],
    );
}

#[test]
fn a_return_that_needs_a_loan_on_record_loses_the_write_on_a_lost_advance() {
    let model = without(Rule::TakeOrphanReturns, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        B takes A's advance of x = 1
        B writes x = 2
        B returns x
        A takes B's Return of x + 1
    "#]],
    );
}

#[test]
fn a_loan_before_the_fence_is_taken_for_the_letter_of_a_lost_advance() {
    let model = without(Rule::FenceFirst, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        LOAN_ARRIVES,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        B takes A's advance of x = 1
        B returns x
        A takes B's Return of x + 0
        A lends x to B
        B takes A's Loan of x = 1
    "#]],
    );
}

#[test]
fn the_answer_to_an_earlier_leader_says_nothing_of_its_own_advances() {
    let model = without(Rule::AnswerNamesTerm, HURRIED, ONE_LOAN, ONE_ELECTION);
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A's leader crashes, and what it ran ahead is lost
        A writes x = 1
        A fences, in term 1
        A advances x to B, and its leader crashes before that commits
        B takes A's Fence of term 1
        A takes B's answer to term 1
        A writes x = 2
        B takes A's advance of x = 1
        B reads x = 1
    "#]],
    );
}

#[test]
fn a_leader_may_start_again_in_its_term() {
    holds(without(Rule::NewTerms, HURRIED, TWO_LOANS, ONE_ELECTION), expect!["13857 states"]);
    holds(
        without(Rule::NewTerms, Size { ahead: 1, ..HURRIED }, ONE_LOAN, ONE_ELECTION),
        expect!["183139 states"],
    );
}

#[test]
fn the_answer_to_the_first_leader_of_a_term_lets_the_second_lend_twice() {
    let mut model = without(Rule::NewTerms, HURRIED, ONE_LOAN, ONE_ELECTION);
    model.rules = model.rules.without(Rule::AnswerNamesFence);
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        A fences, in term 1
        A fails to hand over, starts leading afresh, and fences again
        B takes A's Fence of term 1
        A takes B's answer to term 1
        A advances x to B, and its leader crashes before that commits
        B takes A's advance of x = 1
        B writes x = 2
        B takes A's second Fence of term 1
        B takes A's advance of x = 1
        B reads x = 1
    "#]],
    );
}

/// So no timeout is safe.
#[test]
fn a_leader_that_gives_up_on_a_silent_line_reads_an_old_value() {
    let model =
        without(Rule::CloseAfterAnswer, HURRIED, ONE_LOAN, Advances { line_changes: 1, ..ONE_ELECTION });
    finds(
        model,
        NOT_STALE,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        A closes its line to B
        A writes x = 2
        B takes A's advance of x = 1
        B reads x = 1
    "#]],
    );
}
