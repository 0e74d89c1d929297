//! Loans that leave before their entries commit, from a leader that is about to be lost.

use unzoned_cell::{Config, NodeId};
use unzoned_check::Answer;
use unzoned_sim::{Cut, Fault, MS};

use crate::stage::{A, B, Stage, play_with};

fn play(scenario: impl Fn(&mut Stage)) {
    play_with(Config { advances: true, ..Config::default() }, 4, 3, scenario)
}

/// Has A lend to B so many times. The first loan hails B, and the second opens the line.
fn lend(stage: &mut Stage, borrower: usize, times: usize) {
    for time in 0..times {
        let list = stage.list_in(A, &format!("first{time}"));
        stage.commit(borrower, &[], &[&list]);
        stage.run_for(100 * MS);
    }
}

/// From now on A's leader commits nothing, though its mail gets through.
fn gag(stage: &mut Stage) -> NodeId {
    let leader = stage.leader(A);
    stage.cut(Cut { only: Some("MsgAppend ".into()), ..Cut::one_way(&[leader], &stage.others(leader)) });
    leader
}

/// A player in each cell, and a list of A's that exists.
fn cast(stage: &mut Stage) -> (usize, usize, String) {
    let ([owner, borrower], x) = ([A, B].map(|cell| stage.player_in(cell)), stage.list_in(A, "x"));
    stage.commit(owner, &[], &[&x]);
    let node = stage.leader(B);
    stage.move_player(owner, node);
    stage.commit(owner, &[], &[]);
    (owner, borrower, x)
}

#[test]
fn a_task_on_an_advance_survives_the_leader_that_never_committed_the_loan() {
    play(|stage| {
        let (owner, borrower, x) = cast(stage);
        lend(stage, borrower, 3);
        let leader = gag(stage);
        stage.commit(borrower, &[], &[&x]);
        let returns = stage.hold(B, "Return {");
        stage.apply(Fault::PowerCut(leader));
        let read = stage.send(owner, &[&x], &[], None);
        stage.run_for(1500 * MS);
        stage.apply(Fault::Heal(returns));
        assert!(matches!(stage.await_answer(read), Answer::Committed(_)));
        assert_eq!(stage.coverage().times("orphans_taken"), 1);
    });
}

#[test]
fn a_write_that_has_not_committed_is_not_advanced() {
    play(|stage| {
        let (owner, borrower, x) = cast(stage);
        lend(stage, borrower, 3);
        let leader = gag(stage);
        stage.send(owner, &[], &[&x], None);
        stage.run_for(20 * MS);
        stage.send(borrower, &[], &[&x], None);
        stage.run_for(100 * MS);
        stage.apply(Fault::PowerCut(leader));
        stage.run_for(1500 * MS);
    });
}

#[test]
fn nothing_is_advanced_on_a_line_that_the_next_leader_would_not_know_of() {
    play(|stage| {
        let (_, borrower, x) = cast(stage);
        let (other, y) = (stage.player_in(B), stage.list_in(A, "y"));
        lend(stage, borrower, 3);
        // The line is closed for being idle, and the loan of `y` opens it again.
        stage.run_for(6000 * MS);
        let leader = gag(stage);
        stage.send(other, &[], &[&y], None);
        stage.run_for(20 * MS);
        stage.send(borrower, &[], &[&x], None);
        stage.run_for(100 * MS);
        stage.apply(Fault::PowerCut(leader));
        stage.run_for(1500 * MS);
    });
}

#[test]
fn a_backup_has_what_was_done_to_an_advance_whose_return_is_still_on_its_way() {
    play(|stage| {
        let (_, borrower, x) = cast(stage);
        lend(stage, borrower, 3);
        let leader = gag(stage);
        stage.commit(borrower, &[], &[&x]);
        stage.hold(B, "Return {");
        stage.apply(Fault::PowerCut(leader));
        stage.run_for(1500 * MS);
        stage.check_backup();
    });
}

#[cfg(debug_assertions)]
#[test]
fn these_scenarios_fail_without_the_rules_of_advances() {
    use unzoned_cell::planted::Bug;

    use crate::stage::fails_with;

    fails_with(Bug::SkipFreeze, a_task_on_an_advance_survives_the_leader_that_never_committed_the_loan);
    fails_with(Bug::AdvanceUnsettled, a_write_that_has_not_committed_is_not_advanced);
    fails_with(Bug::AdvanceOnNewLine, nothing_is_advanced_on_a_line_that_the_next_leader_would_not_know_of);
    fails_with(Bug::ForgetOrphans, a_backup_has_what_was_done_to_an_advance_whose_return_is_still_on_its_way);
}
