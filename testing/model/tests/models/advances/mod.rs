//! Loans that are sent before they commit. The first write makes x, so a write on an advance is the second.

mod borrower;
mod lender;
mod successor;

use expect_test::expect;
use unzoned_model::cells::{Cells, Deposed, Size};
use unzoned_model::objects::properties::WHOLE_BACKUP;
use unzoned_model::objects::{Advances, Objects};
use unzoned_model::rules::{Rule, Rules};

use crate::{finds, holds};

const HURRIED: Size = Size { cells: 2, ahead: 0, deposed: Deposed::Never };
const AHEAD: Size = Size { ahead: 2, ..HURRIED };
const ONE_LOAN: Objects = Objects { loans: 1, copies: 0, writes: 2, moves: 0, closes: false, advances: None };
const TWO_LOANS: Objects = Objects { loans: 2, ..ONE_LOAN };
const ONE_ELECTION: Advances = Advances { lenders: 1, elections: 1, line_changes: 0, backup: false };

fn model(size: Size, objects: Objects, advances: Advances) -> Cells<Objects> {
    Cells { protocol: Objects { advances: Some(advances), ..objects }, size, rules: Rules::ALL }
}

fn without(rule: Rule, size: Size, objects: Objects, advances: Advances) -> Cells<Objects> {
    Cells { rules: Rules::ALL.without(rule), ..model(size, objects, advances) }
}

#[test]
fn advances_to_two_borrowers_are_safe_through_two_elections() {
    let advances = Advances { elections: 2, ..ONE_ELECTION };
    holds(model(Size { cells: 3, ..HURRIED }, TWO_LOANS, advances), expect!["268706 states"]);
}

#[test]
fn advances_are_safe_under_leaders_that_run_ahead_and_are_deposed() {
    holds(
        model(Size { deposed: Deposed::WhileElectable, ..AHEAD }, ONE_LOAN, ONE_ELECTION),
        expect!["288290 states"],
    );
}

/// With three entries uncommitted, a read and an advance wait at the lender while the borrower commits a write.
#[test]
fn a_borrower_may_commit_before_the_task_that_last_read_the_object() {
    holds(
        model(Size { ahead: 3, ..HURRIED }, ONE_LOAN, Advances { elections: 0, ..ONE_ELECTION }),
        expect!["5620 states"],
    );
}

#[test]
fn advances_both_ways_are_safe_among_keeps_and_copies() {
    let advances = Advances { lenders: 2, ..ONE_ELECTION };
    holds(model(HURRIED, Objects { copies: 1, ..TWO_LOANS }, advances), expect!["40288 states"]);
}

#[test]
fn a_cell_closes_safely_among_advances() {
    let advances = Advances { lenders: 2, line_changes: 1, ..ONE_ELECTION };
    holds(
        model(HURRIED, Objects { moves: 1, closes: true, ..TWO_LOANS }, advances),
        expect!["334332 states"],
    );
}

#[test]
fn a_backup_is_whole_whatever_becomes_of_an_advance() {
    holds(model(HURRIED, ONE_LOAN, Advances { backup: true, ..ONE_ELECTION }), expect!["39304 states"]);
}

#[test]
fn an_advance_without_its_cut_puts_a_write_in_a_backup_that_lacks_the_one_before() {
    let model =
        without(Rule::AdvanceCarriesCut, HURRIED, ONE_LOAN, Advances { backup: true, ..ONE_ELECTION });
    finds(
        model,
        WHOLE_BACKUP,
        &[],
        expect![[r#"
        A cuts its log for a backup
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        B takes A's advance of x = 1
        B writes x = 2
        B cuts its log for a backup
    "#]],
    );
}

#[test]
fn a_backup_that_needs_a_loan_on_record_loses_the_write_on_a_lost_advance() {
    let model =
        without(Rule::BackupTakesOrphans, HURRIED, ONE_LOAN, Advances { backup: true, ..ONE_ELECTION });
    finds(
        model,
        WHOLE_BACKUP,
        &[],
        expect![[r#"
        A writes x = 1
        A advances x to B, and its leader crashes before that commits
        A cuts its log for a backup
        B takes A's advance of x = 1
        B writes x = 2
        B cuts its log for a backup
    "#]],
    );
}
