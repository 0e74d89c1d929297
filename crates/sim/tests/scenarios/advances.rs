//! Loans that leave before their entries commit, from a leader that is about to be lost.

use unzoned_cell::planted::{self, Bug};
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
pub fn a_task_on_an_advance_survives_the_leader_that_never_committed_the_loan() {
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
        // Without the rule, it is for the checkers to object.
        assert!(stage.coverage().times("orphans_taken") == 1 || planted::is(Bug::SkipFreeze));
    });
}

#[test]
pub fn a_write_that_has_not_committed_is_not_advanced() {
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
pub fn nothing_is_advanced_on_a_line_that_the_next_leader_would_not_know_of() {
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
pub fn a_backup_has_what_was_done_to_an_advance_whose_return_is_still_on_its_way() {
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

/// The new leader cannot know what the lost cell has done with its advances, so it must wait. That costs only time.
#[test]
fn a_cell_that_elects_a_leader_just_as_its_borrower_is_lost_goes_on_when_that_is_back() {
    play(|stage| {
        let (owner, borrower, x) = cast(stage);
        lend(stage, borrower, 3);
        let (leader, layout) = (stage.leader(A), stage.cluster.layout());
        let mut lost = layout.replicas(B).to_vec();
        lost.sort_by_key(|node| layout.replicas(A).contains(node));
        stage.move_player(owner, leader);
        [lost[0], lost[1], leader].into_iter().for_each(|node| stage.apply(Fault::Crash(node)));
        stage.apply(Fault::Start(leader));
        let task = stage.send(owner, &[], &[&x], None);
        stage.run_for(20_000 * MS);
        assert!(
            stage.cluster.leader(A).is_some() && !matches!(stage.answer(task), Some(Answer::Committed(_)))
        );

        lost.into_iter().for_each(|node| stage.apply(Fault::Start(node)));
        stage.await_answer(task);
        stage.settle();
        stage.run_for(600 * MS);
        stage.commit(owner, &[], &[&x]);
    });
}

/// Other cells reject what needs a frozen one, so nobody must wait long to send this letter again.
fn lose_for_seconds(letter: &str) {
    for lost_ms in [3000, 3400, 3800] {
        play(|stage| {
            let (_, borrower, x) = cast(stage);
            lend(stage, borrower, 3);
            let (leader, nodes) = (stage.leader(A), stage.cluster.node_ids());
            let links = nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| (from, to))).collect();
            let hails = stage.cut(Cut { links, holds: false, only: Some(letter.into()) });
            stage.apply(Fault::Crash(leader));
            stage.send(borrower, &[], &[&x], None);
            stage.run_for(lost_ms * MS);
            assert!(stage.coverage().times("leaders_frozen") > 0);
            stage.apply(Fault::Heal(hails));
            stage.run_for(500 * MS);
            stage.commit(borrower, &[], &[&x]);
        });
    }
}

#[test]
fn a_leader_whose_hails_were_lost_for_seconds_goes_on_as_soon_as_one_could_get_through() {
    lose_for_seconds("Hail {");
}

#[test]
fn so_does_one_whose_hails_were_taken_and_whose_answers_were_lost() {
    lose_for_seconds("Hailed {");
}
