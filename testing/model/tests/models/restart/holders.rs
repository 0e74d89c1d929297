//! Two disks of three are emptied, and the cell must notice. One is emptied, and it must not stop for that.

use expect_test::expect;
use unzoned_model::restart::{Extras, NO_FALSE_ALARM, NO_IDLE_LEADER, NOT_LOST, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::newcomers::{DRAIN, TWO_VOTERS};
use super::{MOVE, after};
use crate::{finds, holds};

/// The first of these faults is spent on n3, by `TWO_VOTERS`.
const SHORT: Size = Size { lapses: 1, disk_faults: 3, ..MOVE };

const LEARNING: &str = "
    n1 proposes entry 3: voters n1+n2, learners n4, roll n1+n2+n4, edition 3
    n2 acknowledges entry 3
    n4 acknowledges entry 3
";

/// The next report of n1's ends the doubt, and takes n4 off the holders.
const DOUBTED: &str = "
    the planner lists n4 as a holder
    etcd is wiped, and edition 3 is put back
    n1 proposes entry 4: voters n1+n2, learners n4, roll n1+n2+n4, edition 4
    n2 acknowledges entry 4
";

const AWAY_AND_BACK: &str = "
    n4's lease lapses
    n1 proposes entry 3: voters n1+n2, roll n1+n2, edition 4
    n2 acknowledges entry 3
    the planner strikes n4, on a report of entry 3
    n4 is enrolled again
";

pub fn with_holders(rules: Rules, size: Size, extras: Extras, opening: &[&str]) -> Restart {
    let extras = Extras { kept_ids: true, newcomers: true, holders: true, ..extras };
    after(&opening.concat(), Restart::new(size, rules).with(extras))
}

fn with_a_stand_in(rules: Rules, size: Size, opening: &str) -> Restart {
    let extras = Extras { stand_ins: true, ..Extras::default() };
    with_holders(rules, Size { musters: 2, ..size }, extras, &[TWO_VOTERS, opening])
}

fn with_a_learner(rules: Rules) -> Restart {
    let size = Size { proposals: 4, elections: 0, ..SHORT };
    with_holders(rules, size, Extras::default(), &[TWO_VOTERS, LEARNING])
}

const PROMOTING: Size = Size { proposals: 5, elections: 0, ..SHORT };
const MUSTERING: Size = Size { proposals: 3, musters: 2, ..SHORT };

fn after_a_wipe(rules: Rules, size: Size) -> Restart {
    with_holders(rules, size, Extras { wipe: true, ..Extras::default() }, &[TWO_VOTERS, LEARNING, DOUBTED])
}

#[test]
fn two_empty_disks_are_noticed_however_the_newcomer_gets_its_vote() {
    holds(with_a_stand_in(Rules::ALL, SHORT, ""), expect!["235647 states"]);
    holds(with_a_stand_in(Rules::ALL, Size { lapses: 2, ..SHORT }, AWAY_AND_BACK), expect!["10286 states"]);
    holds(with_a_learner(Rules::ALL), expect!["7422 states"]);
    holds(after_a_wipe(Rules::ALL, PROMOTING), expect!["26360 states"]);
    holds(after_a_wipe(Rules::ALL, MUSTERING), expect!["27950 states"]);
}

#[test]
fn the_disk_that_is_left_cannot_tell_an_emptied_disk_from_a_newcomers() {
    let model =
        with_a_stand_in(Rules::ALL.without(Rule::CountTheHolders), Size { proposals: 1, ..SHORT }, "");
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1+n4 hold a muster
        n1 is elected by n2, and appends entry 3
        n4 acknowledges entry 3
        the planner lists n4 as a holder
        n4 acknowledges entry 3
        n1 gets an empty disk
        n4 gets an empty disk
        n1+n2+n4 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

#[test]
fn a_learner_that_is_promoted_before_it_is_listed_is_not_missed() {
    finds(
        with_a_learner(Rules::ALL.without(Rule::PromoteHolders)),
        NOT_LOST,
        &[],
        expect![[r#"
        n1 proposes entry 4: voters n1+n2+n4, roll n1+n2+n4, edition 3
        n1 appends entry 5
        n2 acknowledges entry 4
        n4 acknowledges entry 5
        n1 gets an empty disk
        n4 gets an empty disk
        n1+n2+n4 hold a muster
        n2 is elected by n1, and appends entry 6
    "#]],
    );
}

#[test]
fn nor_is_one_that_is_promoted_by_a_doubted_list() {
    finds(
        after_a_wipe(Rules::ALL.without(Rule::PromoteAfterDoubt), PROMOTING),
        NOT_LOST,
        &[],
        expect![[r#"
        the planner takes the roll from a report of entry 4
        n1 proposes entry 5: voters n1+n2+n4, roll n1+n2+n4, edition 4
        n1 appends entry 6
        n2 acknowledges entry 5
        n4 acknowledges entry 6
        n1 gets an empty disk
        n4 gets an empty disk
        n1+n2+n4 hold a muster
        n2 is elected by n1, and appends entry 7
    "#]],
    );
}

#[test]
fn nor_is_one_that_is_promoted_by_the_list_from_before_the_wipe() {
    finds(
        after_a_wipe(Rules::ALL.without(Rule::PromoteOnCurrentWish), PROMOTING),
        NOT_LOST,
        &[],
        expect![[r#"
            the planner takes the roll from a report of entry 4
            n1 proposes entry 5: voters n1+n2+n4, roll n1+n2+n4, edition 4
            n1 appends entry 6
            n2 acknowledges entry 5
            n4 acknowledges entry 6
            n1 gets an empty disk
            n4 gets an empty disk
            n1+n2+n4 hold a muster
            n2 is elected by n1, and appends entry 7
        "#]],
    );
}

#[test]
fn a_mustered_newcomer_that_commits_before_it_is_listed_is_not_missed() {
    let model =
        with_a_stand_in(Rules::ALL.without(Rule::AwaitTheListing), Size { proposals: 1, ..SHORT }, "");
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1+n4 hold a muster
        n1 is elected by n2, and appends entry 3
        n4 acknowledges entry 3
        n1 gets an empty disk
        n4 gets an empty disk
        n1+n2+n4 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

#[test]
fn nor_is_one_whose_old_copy_of_the_wish_has_it_off_the_roll() {
    let rules = Rules::ALL.without(Rule::AwaitACurrentWish);
    finds(
        with_a_stand_in(rules, Size { lapses: 2, ..SHORT }, AWAY_AND_BACK),
        NOT_LOST,
        &[],
        expect![[r#"
        n1+n4 hold a muster
        n1 is elected by n2, and appends entry 4
        n4 acknowledges entry 4
        n1 gets an empty disk
        n4 gets an empty disk
        n1+n2+n4 hold a muster
        n2 is elected by n1, and appends entry 5
    "#]],
    );
}

#[test]
fn nor_is_one_whose_old_copy_of_the_wish_still_lists_it() {
    finds(
        after_a_wipe(Rules::ALL.without(Rule::AwaitACurrentWish), MUSTERING),
        NOT_LOST,
        &[],
        expect![[r#"
        the planner takes the roll from a report of entry 4
        n1+n2+n4 hold a muster, and n1 misses the outcome
        n2 is elected by n4, and appends entry 5
        n4 acknowledges entry 5
        n2 gets an empty disk
        n4 gets an empty disk
        n1+n2+n4 hold a muster
        n1 is elected by n2, and appends entry 6
    "#]],
    );
}

/// etcd's wish goes back to before n4 had data, and n2 has not applied the entry that gave it a vote.
fn after_a_forgotten_promotion(rules: Rules) -> Restart {
    let promoted = "
        the planner lists n4 as a holder
        n1 proposes entry 4: voters n1+n2+n4, roll n1+n2+n4, edition 3
        n2 acknowledges entry 4
        etcd is wiped, and edition 3 is put back, from before n4 had data
    ";
    let extras = Extras { wipe: true, ..Extras::default() };
    with_holders(rules, Size { proposals: 4, ..PROMOTING }, extras, &[TWO_VOTERS, LEARNING, promoted])
}

#[test]
fn a_voter_is_missed_though_the_list_that_was_put_back_lacks_it() {
    holds(after_a_forgotten_promotion(Rules::ALL), expect!["5053 states"]);
}

#[test]
fn it_is_not_if_the_doubt_ends_before_it_is_listed_again() {
    finds(
        after_a_forgotten_promotion(Rules::ALL.without(Rule::ListTheVoters)),
        NOT_LOST,
        &[],
        expect![[r#"
        n1 proposes entry 5: voters n1+n2+n4, roll n1+n2+n4, edition 4
        n4 acknowledges entry 5
        the planner takes the roll from a report of entry 5
        n1 gets an empty disk
        n4 gets an empty disk
        n1+n2+n4 hold a muster
        n2 is elected by n1, and appends entry 6
    "#]],
    );
}

/// A muster has kept a vote for n4, which is blank. No disk has been damaged, and the next report ends a doubt.
fn beside_an_unfilled_vote(rules: Rules) -> Restart {
    let two_voters = TWO_VOTERS.replace("n3 gets an empty disk", "n3 reboots");
    let doubted = "
        n1+n2+n4 hold a muster
        n1 is elected by n2, and appends entry 3
        n2 acknowledges entry 3
        etcd is wiped, and edition 4 is put back
        n1 proposes entry 4: voters n1+n2+n4, roll n1+n2+n4, edition 5
        n2 acknowledges entry 4
    ";
    let size = Size { reboots: true, elections: 2, disk_faults: 2, ..MUSTERING };
    with_holders(rules, size, Extras { wipe: true, ..Extras::default() }, &[&two_voters, doubted])
}

#[test]
fn a_vote_that_was_only_kept_neither_stops_a_cell_after_a_wipe_nor_hides_a_loss() {
    holds(beside_an_unfilled_vote(Rules::ALL), expect!["250392 states"]);
}

#[test]
fn a_blank_node_that_is_listed_for_such_a_vote_makes_one_empty_disk_look_like_two() {
    finds(
        beside_an_unfilled_vote(Rules::ALL.without(Rule::SkipTheUnfilled)),
        NO_FALSE_ALARM,
        &[],
        expect![[r#"
        the planner takes the roll from a report of entry 4
        n1 gets an empty disk
    "#]],
    );
}

/// etcd's wish goes back to when n3 was a holder, which has since been told to erase its replica.
fn after_a_forgotten_dismissal(rules: Rules) -> Restart {
    let moved = "
        the planner lists n4 as a holder
        n1 proposes entry 3: voters n1+n2+n3+n4, roll n1+n2+n3+n4, edition 1
        n2 acknowledges entry 3
        n1 proposes entry 4: voters n1+n2+n4, roll n1+n2+n3+n4, edition 1
        n2 acknowledges entry 4
        n4 acknowledges entry 4
        n1 proposes entry 5: voters n1+n2+n4, roll n1+n2+n4, edition 1
        n2 acknowledges entry 5
        the planner strikes n3, on a report of entry 5
        n3 erases its replica, as edition 2 tells it to
    ";
    let size = Size { proposals: 5, elections: 0, erasures: true, ..MOVE };
    with_holders(rules, size, Extras { wipe: true, ..Extras::default() }, &[DRAIN, moved])
}

#[test]
fn an_erased_holder_is_not_taken_for_a_lost_disk() {
    holds(after_a_forgotten_dismissal(Rules::ALL), expect!["53840 states"]);
}

#[test]
fn a_doubted_list_that_is_believed_makes_one_empty_disk_look_like_two() {
    let model = after_a_forgotten_dismissal(Rules::ALL.without(Rule::DoubtTheHolders));
    finds(
        model,
        NO_FALSE_ALARM,
        &[],
        expect![[r#"
        etcd is wiped, and edition 1 is put back
        n1 gets an empty disk
    "#]],
    );
}

#[test]
fn so_does_one_that_outlives_the_doubt() {
    let model = after_a_forgotten_dismissal(Rules::ALL.without(Rule::SiftTheHolders));
    finds(
        model,
        NO_FALSE_ALARM,
        &[],
        expect![[r#"
        etcd is wiped, and edition 0 is put back
        n1 proposes entry 6: voters n1+n2+n4, roll n1+n2+n3, edition 3
        n2 acknowledges entry 6
        the planner takes the roll from a report of entry 6
        n1 gets an empty disk
    "#]],
    );
}

#[test]
fn a_newcomer_that_stands_before_it_is_listed_keeps_the_lead_from_the_others() {
    let (rules, size) = (Rules::ALL.without(Rule::StandOnceListed), Size { elections: 1, ..SHORT });
    finds(
        with_holders(rules, size, Extras::default(), &[TWO_VOTERS, LEARNING]),
        NO_IDLE_LEADER,
        &[],
        expect![[r#"
            n1+n2+n4 hold a muster
            n4 is elected by n1, and appends entry 4
        "#]],
    );
}
