//! A muster gives a learner a vote, and etcd then forgets that muster.

use expect_test::expect;
use unzoned_model::restart::{Extras, NOT_LOST, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::{MOVE, after};
use crate::{finds, holds};

/// n3 is dead, and n4 is a learner in its place.
const REBUILD: &str = "
    n3's lease lapses
    the planner moves n3's seat to n4
    n1 proposes entry 2: voters n1+n2+n3, learners n4, roll n1+n2+n4, edition 2
    n2 acknowledges entry 2
    the planner strikes n3, on a report of entry 2
    n4 acknowledges entry 2
";

/// n3 still votes, so the roll has four.
pub const DRAIN: &str = "
    the planner moves n3's seat to n4
    n1 proposes entry 2: voters n1+n2+n3, learners n4, roll n1+n2+n3+n4, edition 1
    n2 acknowledges entry 2
    n3 acknowledges entry 2
    n4 acknowledges entry 2
";

/// n3 has lost its vote, and its seat goes to a node that no log names.
pub const TWO_VOTERS: &str = "
    n3 gets an empty disk
    n3's lease lapses
    n1 proposes entry 2: voters n1+n2, roll n1+n2, edition 1
    n2 acknowledges entry 2
    the planner strikes n3, on a report of entry 2
    the planner moves n3's seat to n4
";

const REBUILDING: Size = Size { lapses: 1, old_disks: true, erasures: true, ..MOVE };
const DRAINING: Size = Size { leaving: true, proposals: 1, old_disks: true, erasures: true, ..MOVE };

fn with_newcomers(rules: Rules, size: Size, stand_ins: bool) -> Restart {
    // Only a voter that is off the roll changes places with its successor.
    let swaps = stand_ins && size.lapses > 0;
    let extras =
        Extras { kept_ids: true, newcomers: true, wipe: true, swaps, stand_ins, ..Extras::default() };
    Restart::new(size, rules).with(extras)
}

#[test]
fn a_muster_in_a_rebuild_and_a_wiped_etcd_lose_nothing() {
    let size = Size { disk_faults: 0, ..REBUILDING };
    holds(after(REBUILD, with_newcomers(Rules::ALL, size, true)), expect!["110069 states"]);
}

#[test]
fn a_learner_that_stands_in_beside_one_voter_leaves_the_other_two_their_majority() {
    let rules = Rules::ALL.without(Rule::EndTheGroup);
    finds(
        after(REBUILD, with_newcomers(rules, REBUILDING, true)),
        NOT_LOST,
        &[],
        expect![[r#"
        n1 is elected by n2, and appends entry 3
        n2+n4 hold a muster
        etcd is wiped, and edition 0 is put back
        n3 acknowledges entry 3
        n2 is elected by n4, and appends entry 4
    "#]],
    );
}

#[test]
fn absent_voters_that_are_no_quorum_now_are_one_by_the_membership_before() {
    let rules = Rules::ALL.without(Rule::EndTheGroupBefore);
    finds(
        after(REBUILD, with_newcomers(rules, REBUILDING, true)),
        NOT_LOST,
        &[],
        expect![[r#"
        n1 proposes entry 3: voters n1+n2+n3+n4, roll n1+n2+n4, edition 2
        n2 acknowledges entry 3
        n1 is elected by n2+n4, and appends entry 4
        n2+n4 hold a muster
        etcd is wiped, and edition 0 is put back
        n3 acknowledges entry 4
        n2 is elected by n4, and appends entry 5
    "#]],
    );
}

/// To n2, n4 is a learner for good. It has voted, and has been replaced in its turn.
fn after_a_learner_has_come_and_gone(rules: Rules) -> Restart {
    let opening = format!(
        "{REBUILD}
        n1+n2+n4 hold a muster, and n2 misses the outcome
        n1 is elected by n4, and appends entry 3
        n4 acknowledges entry 3
        the planner moves n4's seat to n5
        n1 proposes entry 4: voters n1+n2+n4, learners n5, roll n1+n2+n4+n5, edition 5
        n4 acknowledges entry 4
        n5 acknowledges entry 4
        n1 proposes entry 5: voters n1+n2+n4+n5, roll n1+n2+n4+n5, edition 5
        n4 acknowledges entry 5
        n5 acknowledges entry 5
        n1 proposes entry 6: voters n1+n2+n5, roll n1+n2+n4+n5, edition 5
        n4 acknowledges entry 6
        n5 acknowledges entry 6
        n1 proposes entry 7: voters n1+n2+n5, roll n1+n2+n5, edition 5
        n5 acknowledges entry 7
        the planner strikes n4, on a report of entry 7"
    );
    let size = Size { nodes: 5, moves: 2, proposals: 5, musters: 2, ..REBUILDING };
    after(&opening, with_newcomers(rules, size, false))
}

#[test]
fn an_erased_learner_is_not_taken_for_a_witness() {
    holds(after_a_learner_has_come_and_gone(Rules::ALL), expect!["14391 states"]);
}

#[test]
fn a_muster_that_counts_only_voters_misses_the_seat_that_a_learner_has_passed_on() {
    let model = after_a_learner_has_come_and_gone(Rules::ALL.without(Rule::CountTheLearners));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
            etcd is wiped, and edition 2 is put back
            n1 gets an old disk, which ends at entry 1
            n4 erases its replica, as edition 6 tells it to
            n1+n2+n3+n4 hold a muster
            n2 is elected by n1, and appends entry 8
        "#]],
    );
}

/// n2 is done without, and n3 never learns how the muster has ended. So n1 and n4 alone know what follows.
const TWO_OF_FOUR_GO_ON: &str = "
    n1+n3+n4 hold a muster, and n3 misses the outcome
    n1 is elected by n4, and appends entry 3
    n4 acknowledges entry 3
    the planner moves n4's seat to n5
    the planner lets n4 go
    n1 proposes entry 4: voters n1+n3+n4, learners n5, roll n1+n2+n3+n4+n5, edition 4
    n4 acknowledges entry 4
    n5 acknowledges entry 4
    n1 proposes entry 5: voters n1+n3+n4+n5, roll n1+n2+n3+n4+n5, edition 4
    n4 acknowledges entry 5
    n5 acknowledges entry 5
    n1 proposes entry 6: voters n1+n3+n5, roll n1+n2+n3+n4+n5, edition 4
    n4 acknowledges entry 6
    n5 acknowledges entry 6
    n1 proposes entry 7: voters n1+n3+n5, roll n1+n2+n3+n5, edition 4
    n5 acknowledges entry 7
    the planner strikes n4, on a report of entry 7
";

fn after_two_of_four_have_gone_on(rules: Rules) -> Result<Restart, String> {
    let size = Size { nodes: 5, moves: 2, proposals: 5, musters: 2, ..DRAINING };
    with_newcomers(rules, size, true).after(DRAIN)?.after(TWO_OF_FOUR_GO_ON)
}

#[test]
fn two_disks_of_a_roll_of_four_cannot_go_on_alone_after_a_stand_in() {
    let refusal = after_two_of_four_have_gone_on(Rules::ALL).unwrap_err();
    assert_eq!(refusal, "this step cannot be taken: n1 is elected by n4, and appends entry 3");
    holds(after(DRAIN, with_newcomers(Rules::ALL, DRAINING, true)), expect!["455655 states"]);
}

#[test]
fn if_they_could_one_erasure_and_one_bad_disk_would_hide_all_that_they_did() {
    let model = after_two_of_four_have_gone_on(Rules::ALL.without(Rule::KeepStoodIn)).unwrap();
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
            etcd is wiped, and edition 1 is put back
            n1 gets an old disk, which ends at entry 1
            n4 erases its replica, as edition 5 tells it to
            n1+n2+n3+n4 hold a muster
            n2 is elected by n1, and appends entry 8
        "#]],
    );
}

fn beside_a_stranger(rules: Rules) -> Restart {
    let size = Size { proposals: 1, musters: 2, disk_faults: 2, erasures: false, ..REBUILDING };
    let extras = Extras { kept_ids: true, newcomers: true, wipe: true, stand_ins: true, ..Extras::default() };
    after(TWO_VOTERS, Restart::new(size, rules).with(extras))
}

#[test]
fn a_stranger_that_stands_in_for_one_of_two_voters_is_not_forgotten_with_etcd() {
    holds(beside_a_stranger(Rules::ALL), expect!["105295 states"]);
}

#[test]
fn a_muster_that_counts_only_the_members_of_a_short_log_misses_the_stranger() {
    finds(
        beside_a_stranger(Rules::ALL.without(Rule::CountTheStrangers)),
        NOT_LOST,
        &[],
        expect![[r#"
        n1+n4 hold a muster
        etcd is wiped, and edition 0 is put back
        n1 is elected by n2, and appends entry 3
        n4 acknowledges entry 3
        n1 gets an empty disk
        n1+n2+n3 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}
