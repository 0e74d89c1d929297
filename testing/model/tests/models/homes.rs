//! The object's slot moves, and its first home closes.

use expect_test::expect;
use unzoned_model::cells::{Cells, Deposed, Size};
use unzoned_model::objects::Objects;
use unzoned_model::objects::properties::{NO_CONTRADICTION, NOT_STALE, NOTHING_OWED, POINTER};
use unzoned_model::rules::{Rule, Rules};

use crate::{finds, holds};

const HURRIED: Size = Size { cells: 3, ahead: 0, deposed: Deposed::Never };
const MOVING: Objects = Objects { loans: 2, copies: 0, writes: 0, moves: 2, closes: false, backup: false };
const CLOSING: Objects = Objects { loans: 2, copies: 0, writes: 1, moves: 1, closes: true, backup: false };

fn model(size: Size, protocol: Objects) -> Cells<Objects> {
    Cells { protocol, size, rules: Rules::ALL }
}

fn without(rule: Rule, protocol: Objects) -> Cells<Objects> {
    Cells { protocol, size: HURRIED, rules: Rules::ALL.without(rule) }
}

#[test]
fn the_home_finds_the_owner_however_keeps_and_the_slot_cross() {
    holds(model(HURRIED, MOVING), expect!["78835 states"]);
}

#[test]
fn a_slot_moves_safely_under_leaders_that_run_ahead_and_are_deposed() {
    holds(
        model(
            Size { cells: 3, ahead: 1, deposed: Deposed::WhileElectable },
            Objects { loans: 1, closes: false, ..CLOSING },
        ),
        expect!["152439 states"],
    );
}

#[test]
fn a_cell_closes_safely_among_loans() {
    holds(model(HURRIED, CLOSING), expect!["67584 states"]);
}

#[test]
fn a_cell_closes_safely_among_copies() {
    holds(model(HURRIED, Objects { loans: 1, copies: 1, ..CLOSING }), expect!["45452 states"]);
}

#[test]
fn a_cell_closes_safely_under_leaders_that_run_ahead_and_are_deposed() {
    holds(
        model(Size { cells: 2, ahead: 2, deposed: Deposed::WhileElectable }, Objects { loans: 1, ..CLOSING }),
        expect!["135526 states"],
    );
}

#[test]
fn a_slot_without_its_titles_makes_the_next_home_take_an_object_for_absent() {
    finds(
        without(Rule::TitlesGoWithSlot, Objects { loans: 0, writes: 1, ..MOVING }),
        NOT_STALE,
        &[],
        expect![[r#"
            A writes x = 1
            A hands the slot to B, with no title
            B takes A's slot, with no title
            B reads x = 0
        "#]],
    );
}

#[test]
fn a_home_that_believes_what_it_heard_last_points_at_an_earlier_owner() {
    finds(
        without(Rule::Stamps, Objects { moves: 0, ..MOVING }),
        POINTER,
        &[],
        expect![[r#"
        A lends x to B
        B takes A's Loan of x = 0
        B keeps x
        A takes B's Kept
        B lends x to C
        C takes B's Loan of x = 0
        C keeps x
        A takes C's Moved to C
        A takes B's Moved to B
        B takes C's Kept
    "#]],
    );
}

#[test]
fn news_that_an_old_home_drops_never_reaches_the_new() {
    finds(
        without(Rule::ForwardNews, MOVING),
        POINTER,
        &[],
        expect![[r#"
        A hands the slot to B
        A lends x to C
        B takes A's slot, with x at A
        C takes A's Loan of x = 0
        C keeps x
        A takes C's Kept
        A takes C's Moved to C
    "#]],
    );
}

#[test]
fn a_title_as_new_as_the_loan_that_is_out_outweighs_the_news_of_its_keep() {
    finds(
        without(Rule::TitleBeforeLoan, MOVING),
        POINTER,
        &[],
        expect![[r#"
        A lends x to B
        A hands the slot to C
        B takes A's Loan of x = 0
        B keeps x
        A takes B's Kept
        A takes B's Moved to B
        C takes A's slot, with x at A
        C takes A's Moved to B
        C takes A's Moved to B
    "#]],
    );
}

#[test]
fn news_that_overtakes_the_lenders_notice_is_lost_unless_the_lender_repeats_it() {
    finds(
        without(Rule::LenderTellsNextHome, MOVING),
        POINTER,
        &[],
        expect![[r#"
        A hands the slot to B, with no title
        B takes A's slot, with no title
        B lends x to C
        C takes B's Loan of x = 0
        C keeps x
        A takes C's Moved to C
        B takes A's Moved to C
        B hands the slot to A
        A takes B's slot, with x at B
        B takes C's Kept
    "#]],
    );
}

#[test]
fn a_home_without_the_last_ones_clock_believes_old_news() {
    finds(
        without(Rule::ClockGoesWithSlot, Objects { loans: 3, ..MOVING }),
        POINTER,
        &[],
        expect![[r#"
        A lends x to B
        B takes A's Loan of x = 0
        B keeps x
        A takes B's Kept
        A hands the slot to C
        B lends x to C
        C takes B's Loan of x = 0
        C keeps x
        A takes C's Moved to C
        B takes C's Kept
        C takes A's slot, with x at B
        C hands the slot to A, with no title
        A takes C's slot, with no title
        A lends x to B
        A takes B's Moved to B
        B takes A's Loan of x = 0
        B keeps x
        A takes B's Kept
        A takes B's Moved to B
        C takes A's Moved to C
        A takes C's Moved to C
    "#]],
    );
}

#[test]
fn a_cell_that_goes_once_it_is_empty_is_still_sent_letters() {
    finds(
        without(Rule::AwaitFarewells, CLOSING),
        NOTHING_OWED,
        &[],
        expect![[r#"
        A hands the slot to B, with no title
        B takes A's slot, with no title
        A goes
        B lends x to A
    "#]],
    );
}

#[test]
fn a_leader_with_an_old_layout_lends_to_a_cell_that_is_gone() {
    finds(
        without(Rule::FarewellIsFinal, CLOSING),
        NOTHING_OWED,
        &[],
        expect![[r#"
        A hands the slot to B, with no title
        B takes A's slot, with no title
        B says farewell to A
        A takes B's Farewell
        B lends x to A
        C learns that B has the slot
        C says farewell to A
        A takes C's Farewell
        A goes
    "#]],
    );
}

#[test]
fn a_cell_that_says_farewell_to_the_home_that_it_knows_has_nowhere_to_send_news() {
    finds(
        without(Rule::LearnBeforeFarewell, CLOSING),
        NO_CONTRADICTION,
        &[],
        expect![[r#"
        A lends x to B
        B says farewell to A
        B takes A's Loan of x = 0
        B keeps x
    "#]],
    );
}

#[test]
fn an_old_move_makes_a_home_of_a_cell_that_has_had_farewells() {
    finds(
        without(Rule::OldMovesLapse, Objects { moves: 2, ..CLOSING }),
        NO_CONTRADICTION,
        &[],
        expect![[r#"
            A lends x to B
            A hands the slot to C
            B takes A's Loan of x = 0
            C takes A's slot, with x at A
            B learns that C has the slot
            B says farewell to A
            C hands the slot to A
            A takes C's slot, with x at A
            B learns that A has the slot
            B keeps x
        "#]],
    );
}
