//! Whom a replica counts, and how a node comes off the roll.

use expect_test::expect;
use unzoned_model::restart::{NOT_LOST, ONE_LEADER, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::{FIXED, LAPSE, MOVE, after, without};
use crate::{finds, holds};

#[test]
fn an_acknowledgement_from_off_the_roll_commits_an_entry_that_a_muster_misses() {
    let model = without(Rule::AcksOnRoll, Size { elections: 0, ..LAPSE });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n3 acknowledges entry 2
        the planner strikes n3, on a report of entry 2
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 3
    "#]],
    );
}

#[test]
fn a_vote_from_off_the_roll_begins_a_term_that_a_muster_misses() {
    let model = without(Rule::VotesOnRoll, Size { elections: 2, ..LAPSE });
    finds(
        model,
        ONE_LEADER,
        &[],
        expect![[r#"
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n2 acknowledges entry 2
        the planner strikes n3, on a report of entry 2
        n1 is elected by n3, and appends entry 3
        n1 is elected by n3, and appends entry 4
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 5
    "#]],
    );
}

#[test]
fn an_acknowledgement_that_was_given_off_the_roll_counts_when_its_giver_is_enrolled_again() {
    let model = without(Rule::AskOnlyTheRoll, Size { elections: 0, proposals: 2, strays: true, ..LAPSE });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n1 appends entry 3
        n2 acknowledges entry 2
        the planner strikes n3, on a report of entry 2
        n3 acknowledges entry 3
        n3 gets an empty disk
        n3 is enrolled again
        n1 gets an empty disk
    "#]],
    );
}

#[test]
fn a_leader_from_off_the_roll_commits_an_entry_that_a_muster_misses() {
    let rules = Rules::ALL.without(Rule::StandOnRoll).without(Rule::AskOnlyTheRoll);
    finds(
        Restart::new(LAPSE, rules),
        NOT_LOST,
        &[],
        expect![[r#"
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n3 acknowledges entry 2
        n3 is elected by n1, and appends entry 3
        n1 acknowledges entry 3
        the planner strikes n3, on a report of entry 2
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

#[test]
fn while_only_the_roll_is_asked_a_node_off_it_cannot_win_an_election() {
    let model = without(Rule::StandOnRoll, Size { strays: true, ..LAPSE });
    holds(model, expect!["48158 states"]);
}

#[test]
fn a_roll_that_waits_to_be_applied_is_committed_by_the_node_that_it_drops() {
    let model = without(Rule::PendingRoll, Size { elections: 0, ..LAPSE });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n3 acknowledges entry 2
        the planner strikes n3, on a report of entry 2
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 3
    "#]],
    );
}

#[test]
fn an_older_edition_has_a_node_counted_after_it_is_struck() {
    let opening = "
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n2 acknowledges entry 2
        the planner strikes n3, on a report of entry 2
    ";
    let model =
        after(opening, without(Rule::IgnoreOlderEditions, Size { elections: 0, proposals: 2, ..LAPSE }));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1 appends entry 3
        n3 acknowledges entry 3
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

#[test]
fn a_leader_that_leaves_itself_off_its_roll_is_struck_for_an_entry_that_only_one_other_has() {
    let opening = "
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n2 acknowledges entry 2
        n3 is enrolled again
    ";
    let model = after(opening, without(Rule::LeaderOnRoll, Size { lapses: 2, proposals: 2, ..FIXED }));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3's lease lapses
        n3 acknowledges entry 2
        n3 is elected by n1, and appends entry 3
        n1 acknowledges entry 3
        n3 proposes entry 4: voters n1+n2+n3, roll n1+n2, edition 3
        n1 acknowledges entry 4
        the planner strikes n3, on a report of entry 4
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 5
    "#]],
    );
}

#[test]
fn a_voter_that_is_promoted_off_the_roll_helps_to_elect_a_second_leader_after_a_muster() {
    let opening = "
        the planner moves n3's seat to n4
        n2's lease lapses
        n4's lease lapses
        n1 proposes entry 2: voters n1+n2+n3+n4, roll n1+n3, edition 3
    ";
    let model = after(opening, without(Rule::PromoteOnRoll, Size { lapses: 2, disk_faults: 0, ..MOVE }));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3 acknowledges entry 2
        the planner strikes n2+n4, on a report of entry 2
        n1 proposes entry 3: voters n1+n2+n4, roll n1, edition 3
        n1+n3 hold a muster
        n2 is enrolled again
        n4 is enrolled again
        n1 is elected by n3, and appends entry 4
        n2 acknowledges entry 3
        n3 acknowledges entry 4
        n2 is elected by n4, and appends entry 5
    "#]],
    );
}

#[test]
fn a_report_of_another_edition_strikes_a_node_that_has_counted_since() {
    let model = without(Rule::StrikeSameEdition, Size { elections: 0, lapses: 2, ..FIXED });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3's lease lapses
        n3 is enrolled again
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n3 acknowledges entry 2
        the planner strikes n3, on a report of entry 2
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 3
    "#]],
    );
}

#[test]
fn a_report_before_the_commit_strikes_a_node_whose_entry_only_the_leader_shares() {
    let model = without(Rule::StrikeAfterCommit, Size { elections: 0, proposals: 2, ..LAPSE });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3's lease lapses
        n1 appends entry 2
        n1 proposes entry 3: voters n1+n2+n3, roll n1+n2, edition 1
        the planner strikes n3, on a report of entry 3
        n3 acknowledges entry 2
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

#[test]
fn if_a_grant_does_not_raise_the_edition_a_report_from_before_the_muster_strikes_a_founder() {
    let model = without(Rule::GrantRaisesEdition, Size { musters: 2, ..LAPSE });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3's lease lapses
        n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
        n1+n2+n3 hold a muster
        n1 is elected by n2, and appends entry 3
        n3 acknowledges entry 3
        the planner strikes n3, on a report of entry 2
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

#[test]
fn a_strike_need_not_raise_the_edition() {
    let model = without(Rule::StrikeRaisesEdition, Size { proposals: 2, strays: true, ..LAPSE });
    holds(model, expect!["391919 states"]);
}

#[test]
fn an_old_order_erases_a_replica_that_counts() {
    let model = without(
        Rule::IgnoreOlderErasures,
        Size { elections: 0, proposals: 3, musters: 0, erasures: true, ..MOVE },
    );
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        the planner moves n3's seat to n4
        n1 proposes entry 2: voters n1+n2, roll n1+n2+n4, edition 1
        n2 acknowledges entry 2
        n1 proposes entry 3: voters n1+n2+n4, roll n1+n2+n4, edition 1
        n1 appends entry 4
        n2 acknowledges entry 3
        n4 acknowledges entry 4
        n1 gets an empty disk
        n4 erases its replica, as edition 0 tells it to
    "#]],
    );
}
