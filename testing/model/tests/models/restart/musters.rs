//! Resuming a Raft id, and the steps of a muster.

use expect_test::expect;
use unzoned_model::restart::{NOT_LOST, ONE_LEADER, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::{FIXED, MOVE, after, with_every_rule, without};
use crate::{finds, holds};

const SLOW_MOVE: Size = Size { elections: 0, proposals: 3, slow_musters: true, ..MOVE };

#[test]
fn an_id_that_is_resumed_on_an_old_disk_votes_for_a_log_that_lacks_what_it_acknowledged() {
    let model = without(Rule::Proof, Size { elections: 0, musters: 0, old_disks: true, ..FIXED });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1 appends entry 2
        n2 acknowledges entry 2
        n1 gets an old disk, which ends at entry 1
        n1 is elected by n3, and appends entry 3
    "#]],
    );
}

#[test]
fn a_replica_that_starts_two_memberships_behind_its_log_is_elected_by_a_node_that_has_left() {
    let model = without(Rule::AdoptAtStart, Size { musters: 0, disk_faults: 0, ..MOVE });
    finds(
        model,
        ONE_LEADER,
        &[],
        expect![[r#"
        the planner moves n3's seat to n4
        n1 proposes entry 2: voters n1+n2, roll n1+n2+n3+n4, edition 1
        n2 acknowledges entry 2
        n1 proposes entry 3: voters n1+n2+n4, roll n1+n2+n3+n4, edition 1
        n2 acknowledges entry 3
        n1 is elected by n4, and appends entry 4
        n2 is elected by n3, and appends entry 5
    "#]],
    );
}

#[test]
fn a_muster_of_a_majority_can_miss_the_only_good_disk() {
    let model = without(Rule::MusterAll, Size { elections: 0, slow_musters: true, ..FIXED });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
            n1 appends entry 2
            n2 acknowledges entry 2
            n1 gets an empty disk
            muster 1 is called on edition 0
            n1 reports to muster 1
            n3 reports to muster 1
            muster 1 founds the cell at n1+n3
            n3 is elected by n1, and appends entry 3
        "#]],
    );
}

#[test]
fn without_a_grant_a_stale_copy_of_the_roll_lacks_the_node_that_a_replica_has_moved_to() {
    let opening = "
        the planner moves n3's seat to n4
        n1 proposes entry 2: voters n1+n2, roll n1+n2+n4, edition 1
    ";
    let model = after(opening, without(Rule::Grant, SLOW_MOVE));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
            n2 acknowledges entry 2
            n1 proposes entry 3: voters n1+n2+n4, roll n1+n2+n4, edition 1
            n1 appends entry 4
            n2 acknowledges entry 3
            n4 acknowledges entry 4
            n1 gets an empty disk
            muster 1 is called on edition 0
            n1 reports to muster 1
            n2 reports to muster 1
            n3 reports to muster 1
            muster 1 founds the cell at n1+n2
            n2 is elected by n1, and appends entry 5
        "#]],
    );
}

#[test]
fn a_grant_for_any_edition_lets_a_stale_copy_of_the_roll_through() {
    let opening = "
        the planner moves n3's seat to n4
        n1 proposes entry 2: voters n1+n2, roll n1+n2+n4, edition 1
    ";
    let model = after(opening, without(Rule::GrantSameEdition, SLOW_MOVE));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
            n2 acknowledges entry 2
            n1 proposes entry 3: voters n1+n2+n4, roll n1+n2+n4, edition 1
            n1 appends entry 4
            n2 acknowledges entry 3
            n4 acknowledges entry 4
            n1 gets an empty disk
            muster 1 is called on edition 0
            n1 reports to muster 1
            n2 reports to muster 1
            n3 reports to muster 1
            muster 1 founds the cell at n1+n2
            n2 is elected by n1, and appends entry 5
        "#]],
    );
}

/// n3 reports and then restarts, so it never adopts the roster.
#[test]
fn an_id_that_was_dropped_only_in_memory_comes_back_and_is_elected_beside_the_musters_leader() {
    let opening = "
        the planner moves n3's seat to n4
        n2's lease lapses
        n1 proposes entry 2: voters n1+n2+n3+n4, roll n1+n3+n4, edition 2
        n3 acknowledges entry 2
        the planner strikes n2, on a report of entry 2
    ";
    let model = after(
        opening,
        without(Rule::SyncDrop, Size { proposals: 1, lapses: 1, disk_faults: 0, slow_musters: true, ..MOVE }),
    );
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
            muster 1 is called on edition 3
            n1 reports to muster 1
            n3 reports to muster 1
            n4 reports to muster 1
            muster 1 founds the cell at n1+n4
            n2 is enrolled again
            n1 is elected by n4, and appends entry 3
            n4 acknowledges entry 3
            n3 is elected by n2, and appends entry 4
        "#]],
    );
}

/// A muster is under way, and n4 has reported to it. n2 is a voter, and off the roll.
const HALF_MUSTERED: &str = "
    the planner moves n3's seat to n4
    n2's lease lapses
    n1 proposes entry 2: voters n1+n2+n3, roll n1+n3+n4, edition 2
    n3 acknowledges entry 2
    the planner strikes n2, on a report of entry 2
    muster 1 is called on edition 3
    n4 reports to muster 1
";
const ROOM_TO_REJOIN: Size = Size { elections: 1, lapses: 1, ..SLOW_MOVE };

#[test]
fn a_node_that_has_reported_rejoins_under_a_new_id_and_is_elected_beside_the_musters_leader() {
    let model = after(HALF_MUSTERED, without(Rule::NameLogs, Size { disk_faults: 0, ..ROOM_TO_REJOIN }));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1 proposes entry 3: voters n1+n2, roll n1+n3+n4, edition 2
        n3 acknowledges entry 3
        n4 restarts
        n1 proposes entry 4: voters n1+n2+n4, roll n1+n4, edition 2
        n4 acknowledges entry 4
        n1 reports to muster 1
        n3 reports to muster 1
        muster 1 founds the cell at n1+n3
        n2 is enrolled again
        n1 is elected by n3, and appends entry 5
        n3 acknowledges entry 5
        n4 is elected by n2, and appends entry 6
    "#]],
    );
}

#[test]
fn a_muster_that_names_the_logs_fails_if_a_node_that_has_reported_rejoins() {
    holds(after(HALF_MUSTERED, with_every_rule(ROOM_TO_REJOIN)), expect!["696289 states"]);
}

#[test]
fn a_muster_that_names_neither_ids_nor_logs_takes_reports_from_before_a_commit_and_after_its_loss() {
    let rules = Rules::ALL.without(Rule::NameIds).without(Rule::NameLogs);
    finds(
        Restart::new(Size { nodes: 3, moves: 0, ..SLOW_MOVE }, rules),
        NOT_LOST,
        &[],
        expect![[r#"
        muster 1 is called on edition 0
        n2 reports to muster 1
        n1 proposes entry 2: voters n1+n3, roll n1+n2+n3, edition 0
        n3 acknowledges entry 2
        n2 restarts
        n1 proposes entry 3: voters n1+n2+n3, roll n1+n2+n3, edition 0
        n1 appends entry 4
        n2 acknowledges entry 4
        n3 acknowledges entry 3
        n1 gets an empty disk
        n1 reports to muster 1
        n3 reports to muster 1
        muster 1 founds the cell at n1+n3
        n3 is elected by n1, and appends entry 5
    "#]],
    );
}

#[test]
fn without_a_floor_two_poor_logs_outvote_the_best() {
    let model = without(Rule::Floor, Size { elections: 0, ..FIXED });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1 appends entry 2
        n2 acknowledges entry 2
        n1 gets an empty disk
        n1+n2+n3 hold a muster
        n3 is elected by n1, and appends entry 3
    "#]],
    );
}

#[test]
fn a_floor_that_is_not_synced_is_forgotten_at_a_restart() {
    let model = without(Rule::SyncFloor, Size { elections: 0, ..FIXED });
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1 appends entry 2
        n2 acknowledges entry 2
        n1 gets an empty disk
        n1+n2+n3 hold a muster
        n1 restarts
        n3 is elected by n1, and appends entry 3
    "#]],
    );
}

#[test]
fn without_the_higher_term_two_leaders_write_in_one_term() {
    let model = without(Rule::HigherTerm, FIXED);
    finds(
        model,
        ONE_LEADER,
        &[],
        expect![[r#"
        n1 is elected by n2, and appends entry 2
        n1 gets an empty disk
        n1+n2+n3 hold a muster
        n3 is elected by n1, and appends entry 3
    "#]],
    );
}

#[test]
fn without_padding_a_cell_of_five_commits_on_two_disks() {
    let opening = "
        n5's lease lapses
        n4's lease lapses
        n1 proposes entry 2: voters n1+n2+n3+n4+n5, roll n1+n2+n3, edition 2
        n2 acknowledges entry 2
        n3 acknowledges entry 2
        the planner strikes n4+n5, on a report of entry 2
    ";
    let model =
        after(opening, without(Rule::Padding, Size { replicas: 5, lapses: 2, disk_faults: 2, ..FIXED }));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1+n2+n3 hold a muster
        n1 is elected by n2, and appends entry 3
        n2 acknowledges entry 3
        n1 gets an empty disk
        n2 gets an empty disk
    "#]],
    );
}
