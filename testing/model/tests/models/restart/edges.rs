//! Voters that a muster did without, voters that change places, and an etcd that has lost its data.

use expect_test::expect;
use unzoned_model::restart::{Extras, NOT_LOST, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::{LAPSE, MOVE, after};
use crate::{finds, holds};

pub const STRUCK: &str = "
    n3's lease lapses
    n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
    n2 acknowledges entry 2
    the planner strikes n3, on a report of entry 2
";

fn with_kept_ids(rules: Rules) -> Restart {
    let size = Size { elections: 2, proposals: 2, old_disks: true, ..LAPSE };
    after(STRUCK, Restart::new(size, rules).with(Extras { kept_ids: true, ..Extras::default() }))
}

#[test]
fn a_voter_that_a_muster_did_without_can_keep_its_id() {
    holds(with_kept_ids(Rules::ALL), expect!["274749 states"]);
}

#[test]
fn a_candidate_below_its_floor_is_elected_by_a_voter_that_has_none() {
    finds(
        with_kept_ids(Rules::ALL.without(Rule::OwnFloor)),
        NOT_LOST,
        &[],
        expect![[r#"
        n1 gets an old disk, which ends at entry 1
        n1+n2 hold a muster
        n3 is enrolled again
        n1 is elected by n3, and appends entry 3
    "#]],
    );
}

fn with_swaps(rules: Rules) -> Restart {
    let size = Size { lapses: 1, proposals: 4, leaving: true, musters: 0, disk_faults: 0, ..MOVE };
    let opening = format!(
        "{STRUCK}
        the planner moves n3's seat to n4"
    );
    after(&opening, Restart::new(size, rules).with(Extras { swaps: true, ..Extras::default() }))
}

#[test]
fn a_voter_that_is_off_the_roll_can_change_places_with_its_successor() {
    holds(with_swaps(Rules::ALL), expect!["1378086 states"]);
}

#[test]
fn a_change_of_places_without_joint_consensus_leaves_two_majorities() {
    finds(
        with_swaps(Rules::ALL.without(Rule::BothMajorities)),
        NOT_LOST,
        &[],
        expect![[r#"
        n3 is enrolled again
        n1 proposes entry 3: voters n1+n2+n4, roll n1+n2+n4, edition 3
        n1 is elected by n2, and appends entry 4
        n3 acknowledges entry 4
        n4 acknowledges entry 3
        n4 is elected by n2, and appends entry 5
    "#]],
    );
}

fn with_a_wipe(rules: Rules, size: Size) -> Restart {
    Restart::new(size, rules).with(Extras { wipe: true, ..Extras::default() })
}

#[test]
fn a_wiped_etcd_and_a_bad_disk_lose_nothing() {
    holds(
        with_a_wipe(Rules::ALL, Size { elections: 0, proposals: 2, old_disks: true, ..LAPSE }),
        expect!["117931 states"],
    );
    holds(with_a_wipe(Rules::ALL, Size { elections: 0, proposals: 3, ..MOVE }), expect!["1848569 states"]);
}

fn after_a_move(rules: Rules) -> Restart {
    let size = Size { elections: 0, proposals: 3, old_disks: true, erasures: true, ..MOVE };
    after("the planner moves n3's seat to n4", with_a_wipe(rules, size))
}

#[test]
fn a_wiped_etcd_and_an_old_disk_lose_nothing_though_a_replica_has_been_erased() {
    holds(after_a_move(Rules::ALL), expect!["2862567 states"]);
}

#[test]
fn a_muster_that_takes_an_erased_replica_for_a_witness_misses_the_seat_that_has_moved() {
    finds(
        after_a_move(Rules::ALL.without(Rule::AllowForErasure)),
        NOT_LOST,
        &[],
        expect![[r#"
            n1 proposes entry 2: voters n1+n2+n3+n4, roll n1+n2+n3+n4, edition 1
            n3 acknowledges entry 2
            n1 proposes entry 3: voters n1+n2+n4, roll n1+n2+n3+n4, edition 1
            n3 acknowledges entry 3
            n4 acknowledges entry 3
            n1 proposes entry 4: voters n1+n2+n4, roll n1+n2+n4, edition 1
            n4 acknowledges entry 4
            the planner strikes n3, on a report of entry 4
            etcd is wiped, and edition 0 is put back
            n1 gets an empty disk
            n3 erases its replica, as edition 2 tells it to
            n1+n2+n3 hold a muster
            n2 is elected by n1, and appends entry 5
        "#]],
    );
}

#[test]
fn a_roll_that_is_put_back_as_it_was_misses_a_node_that_has_returned() {
    let rules = Rules::ALL.without(Rule::DoubtTheRoll).without(Rule::HearTheNamed);
    finds(
        with_a_wipe(rules, Size { elections: 0, proposals: 2, old_disks: true, ..LAPSE }),
        NOT_LOST,
        &[],
        expect![[r#"
            n3's lease lapses
            n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
            n1 appends entry 3
            n2 acknowledges entry 2
            the planner strikes n3, on a report of entry 2
            n3 is enrolled again
            etcd is wiped, and edition 2 is put back
            n3 acknowledges entry 3
            n1 gets an old disk, which ends at entry 1
            n1+n2 hold a muster
            n2 is elected by n1, and appends entry 4
        "#]],
    );
}

#[test]
fn a_muster_on_the_seats_that_are_put_back_misses_a_newcomer() {
    let rules = Rules::ALL.without(Rule::HearTheNamed);
    finds(
        with_a_wipe(rules, Size { elections: 0, proposals: 3, ..MOVE }),
        NOT_LOST,
        &[],
        expect![[r#"
        the planner moves n3's seat to n4
        etcd is wiped, and edition 0 is put back
        n1 proposes entry 2: voters n1+n2, roll n1+n2+n4, edition 1
        n2 acknowledges entry 2
        n1 proposes entry 3: voters n1+n2+n4, roll n1+n2+n4, edition 1
        n1 appends entry 4
        n2 acknowledges entry 3
        n4 acknowledges entry 4
        n1 gets an empty disk
        n1+n2+n3 hold a muster
        n2 is elected by n1, and appends entry 5
    "#]],
    );
}
