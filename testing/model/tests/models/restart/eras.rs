//! `recover` begins a new era, and disks are emptied while the cell grows again. It must stop, or lose nothing more.

use expect_test::expect;
use unzoned_model::restart::{Extras, NOT_LOST, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::FIXED;
use super::holders::with_holders;
use crate::{finds, holds};

const GROWING: Size = Size { musters: 2, disk_faults: 2, ..FIXED };

/// The survivor is not the lowest node, which a muster would make its outgoing voter.
const LEARNING: &str = "
    the cell is recovered from n3, on edition 0
    n3 elects itself, and appends entry 2
    n3 proposes entry 3: voters n3, learners n1+n2, roll n1+n2+n3, edition 0
    n1 acknowledges entry 3
    n2 acknowledges entry 3
";

fn recovered(rules: Rules, size: Size, opening: &[&str]) -> Restart {
    with_holders(rules, size, Extras { recover: true, ..Extras::default() }, opening)
}

fn by_promotions(rules: Rules) -> Restart {
    recovered(rules, Size { proposals: 4, ..GROWING }, &[LEARNING])
}

fn from_two_survivors(rules: Rules) -> Restart {
    let opening = "
        the cell is recovered from n1+n2, on edition 0
        n1 is elected by n2, and appends entry 2
        n2 acknowledges entry 2
    ";
    recovered(rules, Size { proposals: 3, ..GROWING }, &[opening])
}

fn by_a_muster(rules: Rules) -> Restart {
    recovered(rules, Size { musters: 3, elections: 2, ..GROWING }, &[LEARNING])
}

#[test]
fn any_survivors_go_on_or_stop() {
    holds(recovered(Rules::ALL, GROWING, &[]), expect!["238816 states"]);
}

#[test]
fn empty_disks_are_noticed_however_the_cell_grows_again() {
    holds(by_promotions(Rules::ALL), expect!["69755 states"]);
    holds(from_two_survivors(Rules::ALL), expect!["19847 states"]);
    holds(by_a_muster(Rules::ALL), expect!["53581 states"]);
}

#[test]
fn a_learner_that_is_promoted_by_the_list_of_the_era_before_is_not_missed() {
    finds(
        by_promotions(Rules::ALL.without(Rule::PromoteInTheEra)),
        NOT_LOST,
        &[],
        expect![[r#"
            the planner hears of the new era, on a report of entry 2
            n3 proposes entry 4: voters n1+n3, learners n2, roll n1+n2+n3, edition 0
            n3 proposes entry 5: voters n1+n2+n3, roll n1+n2+n3, edition 0
            n1 acknowledges entry 5
            n3 appends entry 6
            n2 acknowledges entry 6
            n2 gets an empty disk
            n3 gets an empty disk
            n1+n2+n3 hold a muster
            n1 is elected by n2, and appends entry 7
        "#]],
    );
}

#[test]
fn nor_is_a_survivor_if_etcd_forgets_all_holders() {
    finds(
        from_two_survivors(Rules::ALL.without(Rule::ListTheSurvivors)),
        NOT_LOST,
        &[],
        expect![[r#"
        the planner hears of the new era, on a report of entry 2
        n1 proposes entry 3: voters n1+n2, learners n3, roll n1+n2+n3, edition 0
        n2 acknowledges entry 3
        n3 acknowledges entry 2
        the planner lists n3 as a holder
        n1 proposes entry 4: voters n1+n2+n3, roll n1+n2+n3, edition 0
        n1 appends entry 5
        n2 acknowledges entry 4
        n3 acknowledges entry 5
        n1 gets an empty disk
        n3 gets an empty disk
        n1+n2+n3 hold a muster
        n2 is elected by n1, and appends entry 6
    "#]],
    );
}

#[test]
fn nor_is_a_mustered_learner_that_takes_its_muster_for_the_decree() {
    finds(
        by_a_muster(Rules::ALL.without(Rule::AwaitInANewEra)),
        NOT_LOST,
        &[],
        expect![[r#"
            the planner hears of the new era, on a report of entry 2
            n1+n2+n3 hold a muster, and n3 misses the outcome
            n1 is elected by n2, and appends entry 4
            n2 acknowledges entry 4
            n1 gets an empty disk
            n2 gets an empty disk
            n1+n2+n3 hold a muster
            n3 is elected by n1, and appends entry 5
        "#]],
    );
}

#[test]
fn nor_are_mustered_voters_that_a_late_report_has_taken_off_the_list() {
    finds(
        by_a_muster(Rules::ALL.without(Rule::DropHoldersOnFreshWord)),
        NOT_LOST,
        &[],
        expect![[r#"
            n1+n2+n3 hold a muster, and n3 misses the outcome
            the planner hears of the new era, on a report of entry 2
            n1 is elected by n2, and appends entry 4
            n2 acknowledges entry 4
            n1 gets an empty disk
            n2 gets an empty disk
            n1+n2+n3 hold a muster
            n3 is elected by n1, and appends entry 5
        "#]],
    );
}

#[test]
fn nor_are_they_if_the_survivor_is_believed_that_it_is_still_alone() {
    finds(
        by_a_muster(Rules::ALL.without(Rule::ShortUntilMustered)),
        NOT_LOST,
        &[],
        expect![[r#"
            n1+n2+n3 hold a muster, and n3 misses the outcome
            n1 is elected by n2, and appends entry 4
            n2 acknowledges entry 4
            n1 gets an empty disk
            n2 gets an empty disk
            n1+n2+n3 hold a muster
            n3 is elected by n1, and appends entry 5
        "#]],
    );
}

#[test]
fn a_task_behind_a_promotion_commits_on_one_disk_and_the_other_cannot_tell() {
    finds(
        by_promotions(Rules::ALL.without(Rule::ChangeBeforeTasks)),
        NOT_LOST,
        &[],
        expect![[r#"
            the planner hears of the new era, on a report of entry 2
            the planner lists n1 as a holder
            n3 proposes entry 4: voters n1+n3, learners n2, roll n1+n2+n3, edition 0
            n1 acknowledges entry 4
            n3 appends entry 5
            n3 gets an empty disk
            n1+n2+n3 hold a muster
            n1 is elected by n2, and appends entry 6
        "#]],
    );
}

#[test]
fn a_muster_makes_a_learner_that_lags_forget_that_there_was_one_voter() {
    finds(
        by_a_muster(Rules::ALL.without(Rule::KeepTheBestDisk)),
        NOT_LOST,
        &[],
        expect![[r#"
            n3 elects itself, and appends entry 4
            n1+n2+n3 hold a muster
            n3 gets an empty disk
            n1+n2+n3 hold a muster
            n1 is elected by n2, and appends entry 5
        "#]],
    );
}
