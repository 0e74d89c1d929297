//! The two leases that show a restore of etcd.

use expect_test::{Expect, expect};
use unzoned_model::rules::{Rule, Rules};
use unzoned_model::stopwatch::{NOTICED, Stopwatch};

use crate::{execution_of, holds};

const SIZE: Stopwatch = Stopwatch { planners: 2, doubts: 2, restores: 2, waits: 2, rules: Rules::ALL };

/// Steps that nothing comes between are shown as one, so that a transcript shows where the restore gets in.
const ROUTINES: [(&[&str], &str); 2] = [
    (
        &[
            "p0 takes a first lease",
            "p0 doubts the map",
            "time passes",
            "p0 takes a second lease",
            "p0 asks for the first one's age",
            "p0 writes the pair",
        ],
        "p0 doubts the map, and makes a pair",
    ),
    (
        &[
            "a node reads the map",
            "it asks for the first lease's age",
            "it asks for the second's, and believes the map",
        ],
        "a node reads the map and both ages, and believes it",
    ),
];

#[track_caller]
fn is_missed_without(rule: Rule, execution: Expect) {
    let found = execution_of(Stopwatch { rules: Rules::ALL.without(rule), ..SIZE }, NOTICED, &[]);
    execution
        .assert_eq(&ROUTINES.iter().fold(found, |text, (steps, name)| text.replace(&steps.join("\n"), name)));
}

#[test]
fn no_node_believes_a_restored_map_wherever_planners_and_readers_are_paused() {
    holds(SIZE, expect!["404314 states"]);
}

#[test]
fn a_node_that_does_not_compare_the_leases_believes_a_restored_map() {
    is_missed_without(
        Rule::CompareTheLeases,
        expect![[r#"
        p0 doubts the map, and makes a pair
        a snapshot is taken
        etcd is restored
        a node reads the map and both ages, and believes it
    "#]],
    );
}

#[test]
fn a_pair_that_is_kept_beside_the_map_vouches_for_an_older_map() {
    is_missed_without(
        Rule::PairInTheMap,
        expect![[r#"
        p0 doubts the map, and makes a pair
        a snapshot is taken
        etcd is restored
        p0 takes a first lease
        a node reads the map
        p0 doubts the map
        time passes
        p0 takes a second lease
        p0 asks for the first one's age
        p0 writes the pair
        it asks for the first lease's age
        it asks for the second's, and believes the map
    "#]],
    );
}

#[test]
fn a_planner_that_ends_a_doubt_which_it_has_found_ends_a_restored_one() {
    is_missed_without(
        Rule::EndOwnDoubt,
        expect![[r#"
        etcd is restored
        p0 takes a first lease
        p0 finds the map doubted
        time passes
        p0 takes a second lease
        p0 asks for the first one's age
        p0 writes the pair
        a node reads the map and both ages, and believes it
    "#]],
    );
}

#[test]
fn a_planner_that_does_not_check_its_first_lease_misses_a_restore_between_the_two() {
    is_missed_without(
        Rule::FirstLeaseHasAged,
        expect![[r#"
        p0 takes a first lease
        p0 doubts the map
        a snapshot is taken
        etcd is restored
        time passes
        p0 takes a second lease
        p0 asks for the first one's age
        p0 writes the pair
        a node reads the map and both ages, and believes it
    "#]],
    );
}

#[test]
fn a_node_that_does_not_check_the_second_lease_takes_another_restore_for_the_gap() {
    is_missed_without(
        Rule::SecondLeaseHasAged,
        expect![[r#"
        p0 doubts the map, and makes a pair
        a snapshot is taken
        etcd is restored
        a node reads the map
        time passes
        it asks for the first lease's age
        etcd is restored
        it asks for the second's, and believes the map
    "#]],
    );
}
