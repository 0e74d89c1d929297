//! A machine goes back with its memory: the witnesses, and the marks that tell forked logs apart.

use expect_test::expect;
use unzoned_model::rules::{Rule, Rules};
use unzoned_model::witnesses::{NOT_LOST, NOT_MIXED, Size, Witnesses};

use crate::{finds, holds};

const SIZE: Size = Size { tasks: 3, elections: 1, restarts: 1, unwitnessed: false };

fn without(rule: Rule) -> Witnesses {
    Witnesses { size: SIZE, rules: Rules::ALL.without(rule) }
}

#[test]
fn a_machine_that_goes_back_loses_nothing_if_each_of_the_others_has_seen_it_further_on() {
    holds(
        Witnesses { size: Size { tasks: 2, restarts: 0, ..SIZE }, rules: Rules::ALL },
        expect!["3355472 states"],
    );
}

/// See journal/bugs/memory-goes-back.md.
#[test]
fn no_rule_helps_if_one_has_not() {
    let model = Witnesses { size: Size { unwitnessed: true, ..SIZE }, rules: Rules::ALL };
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1 runs a task
        a snapshot is taken of n2
        n1 sends its log to n2
        n2 goes back to it
        n2 asks n3 for its vote
    "#]],
    );
}

#[test]
fn a_voter_that_is_not_told_how_far_it_had_got_elects_a_shorter_log() {
    let rules = Rules::ALL.without(Rule::Testify).without(Rule::HearsayIsAFloor);
    finds(
        Witnesses { size: SIZE, rules },
        NOT_LOST,
        &[],
        expect![[r#"
        n1 runs a task
        a snapshot is taken of n2
        n1 sends its log to n2
        n1 sends a heartbeat to n3
        n2 goes back to it
        n3 asks n2 for its vote
    "#]],
    );
}

#[test]
fn a_candidate_that_has_forgotten_is_elected_unless_it_is_refused() {
    let rules = Rules::ALL.without(Rule::RefuseTheForgetful).without(Rule::HearsayIsAFloor);
    finds(
        Witnesses { size: SIZE, rules },
        NOT_LOST,
        &[],
        expect![[r#"
        n1 runs a task
        a snapshot is taken of n2
        n1 sends its log to n2
        n1 sends a heartbeat to n3
        n2 goes back to it
        n2 asks n3 for its vote
    "#]],
    );
}

#[test]
fn appends_without_marks_mix_two_branches() {
    finds(
        without(Rule::MarkAppends),
        NOT_MIXED,
        &[],
        expect![[r#"
        a snapshot is taken of n1
        n1 runs a task
        n1 sends its log to n2
        n1 sends its log to n3
        n1 goes back to it
        n1 runs a task
        n1 runs a task
        n1 sends its log to n2
    "#]],
    );
}

#[test]
fn votes_without_marks_elect_the_new_branch() {
    finds(
        without(Rule::MarkVotes),
        NOT_LOST,
        &[],
        expect![[r#"
        a snapshot is taken of n1
        n1 runs a task
        n1 sends its log to n2
        n1 sends its log to n3
        n1 goes back to it
        n1 runs a task
        n1 asks n2 for its vote
    "#]],
    );
}

#[test]
fn a_voter_that_has_only_heard_of_a_commit_must_name_it() {
    finds(
        without(Rule::MarkHearsay),
        NOT_LOST,
        &[],
        expect![[r#"
        a snapshot is taken of n1
        n1 runs a task
        n1 sends its log to n2
        n1 sends a heartbeat to n3
        n1 goes back to it
        n1 runs a task
        n1 asks n3 for its vote
    "#]],
    );
}

#[test]
fn a_follower_that_gives_way_drops_the_last_copy_of_a_commit() {
    finds(
        without(Rule::OnlyTheAuthorGivesWay),
        NOT_LOST,
        &[],
        expect![[r#"
        a snapshot is taken of n1
        n1 runs a task
        n1 sends its log to n2
        n1 sends a heartbeat to n3
        n1 goes back to it
        n1 runs a task
        n1 sends its log to n2
    "#]],
    );
}

#[test]
fn a_leader_that_has_forgotten_a_term_is_elected_by_a_voter_that_goes_only_by_indexes() {
    let model = Witnesses {
        size: Size { tasks: 1, elections: 2, restarts: 0, ..SIZE },
        ..without(Rule::HearsayIsAFloor)
    };
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        a snapshot is taken of n1
        n1 asks n2 for its vote
        n1 sends its log to n2
        n1 sends a heartbeat to n3
        n1 goes back to it
        n1 runs a task
        n1 asks n3 for its vote
    "#]],
    );
}
