//! Ids that outlive a muster: on a node that it did without, or on a machine that a node has left.

use expect_test::expect;
use unzoned_model::restart::{Extras, NOT_LOST, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::edges::STRUCK;
use super::{FIXED, LAPSE, after};
use crate::{finds, holds};

fn with_two_machines(rules: Rules, proposals: u8, opening: &str) -> Restart {
    let extras = Extras { kept_ids: true, switches: 2, ..Extras::default() };
    after(opening, Restart::new(Size { proposals, disk_faults: 2, ..LAPSE }, rules).with(extras))
}

pub const MOVED: &str = "
    n3's lease lapses
    n1 proposes entry 2: voters n1+n2+n3, roll n1+n2, edition 1
    n2 acknowledges entry 2
    the planner strikes n3, on a report of entry 2
    n2 moves to another machine, with an empty disk
    n1+n2 hold a muster
";

#[test]
fn a_node_can_go_back_to_its_first_machine_after_a_muster() {
    holds(with_two_machines(Rules::ALL, 1, ""), expect!["694600 states"]);
    holds(with_two_machines(Rules::ALL, 2, MOVED), expect!["1387 states"]);
}

#[test]
fn without_the_fence_ids_from_before_a_muster_elect_a_leader_after_it() {
    finds(
        with_two_machines(Rules::ALL.without(Rule::Fence), 1, STRUCK),
        NOT_LOST,
        &[],
        expect![[r#"
        n1 moves to another machine, with an empty disk
        n1+n2 hold a muster
        n3 is enrolled again
        n2 is elected by n1, and appends entry 3
        n1 acknowledges entry 3
        n1 goes back to the machine that it left
        n1 is elected by n3, and appends entry 4
    "#]],
    );
}

#[test]
fn an_old_id_that_has_the_new_groups_entries_is_elected_by_the_old_voters_on_the_new_roll() {
    finds(
        with_two_machines(Rules::ALL.without(Rule::FenceInTheLog), 2, MOVED),
        NOT_LOST,
        &[],
        expect![[r#"
        n3 is enrolled again
        n1 is elected by n2, and appends entry 3
        n1 appends entry 4
        n2 acknowledges entry 4
        n3 acknowledges entry 3
        n2 goes back to the machine that it left
        n3 is elected by n2, and appends entry 5
    "#]],
    );
}

fn with_two_machines_and_a_wipe(rules: Rules, opening: &str) -> Restart {
    let extras = Extras { kept_ids: true, switches: 2, wipe: true, ..Extras::default() };
    after(opening, Restart::new(Size { proposals: 2, disk_faults: 2, ..LAPSE }, rules).with(extras))
}

#[test]
fn a_node_can_go_back_to_its_first_machine_though_etcd_has_forgotten_the_muster() {
    holds(with_two_machines_and_a_wipe(Rules::ALL, STRUCK), expect!["966961 states"]);
}

#[test]
fn a_wish_that_is_put_back_and_believed_revives_the_group_that_a_muster_has_ended() {
    finds(
        with_two_machines_and_a_wipe(Rules::ALL.without(Rule::DoubtTheReturn), MOVED),
        NOT_LOST,
        &[],
        expect![[r#"
            etcd is wiped, and edition 0 is put back
            n1 is elected by n2, and appends entry 3
            n2 acknowledges entry 3
            n2 goes back to the machine that it left
            n2 is elected by n3, and appends entry 4
        "#]],
    );
}

#[test]
fn so_does_one_that_a_leader_has_confirmed_if_the_fence_stays_forgotten() {
    finds(
        with_two_machines_and_a_wipe(Rules::ALL.without(Rule::FenceAfterDoubt), MOVED),
        NOT_LOST,
        &[],
        expect![[r#"
            etcd is wiped, and edition 0 is put back
            n1 is elected by n2, and appends entry 3
            n2 acknowledges entry 3
            n1 proposes entry 4: voters n1+n2+n3, roll n1+n2+n3, edition 4
            n2 acknowledges entry 4
            the planner takes the roll from a report of entry 4
            n2 goes back to the machine that it left
            n2 is elected by n3, and appends entry 5
        "#]],
    );
}

fn with_stand_ins(rules: Rules, size: Size, switches: u8) -> Restart {
    Restart::new(size, rules).with(Extras { kept_ids: true, stand_ins: true, switches, ..Extras::default() })
}

const BAD_DISKS: Size = Size { strays: true, old_disks: true, ..LAPSE };
const TWO_MUSTERS: Size = Size { musters: 2, disk_faults: 2, old_disks: true, ..FIXED };
const REPLACED: Size = Size { proposals: 3, elections: 0, disk_faults: 2, ..FIXED };

fn after_a_return_elsewhere(rules: Rules) -> Restart {
    let opening = format!(
        "{STRUCK}
        n3 moves to another machine, with an empty disk
        n3 is enrolled again"
    );
    after(&opening, with_stand_ins(rules, BAD_DISKS, 2))
}

#[test]
fn a_muster_can_do_without_a_node_if_the_others_are_trusted() {
    holds(with_stand_ins(Rules::ALL, BAD_DISKS, 0), expect!["289585 states"]);
    holds(
        with_stand_ins(Rules::ALL, Size { elections: 0, slow_musters: true, ..BAD_DISKS }, 0),
        expect!["55644 states"],
    );
    holds(with_stand_ins(Rules::ALL, TWO_MUSTERS, 0), expect!["148312 states"]);
    holds(with_stand_ins(Rules::ALL, REPLACED, 2), expect!["251808 states"]);
    holds(after_a_return_elsewhere(Rules::ALL), expect!["1488 states"]);
}

#[test]
fn an_id_that_a_leader_has_taken_for_dead_can_be_taken_up_on_late_word_of_its_muster() {
    let extras = Extras { kept_ids: true, stand_ins: true, late_founds: true, ..Extras::default() };
    let size = Size { proposals: 2, elections: 2, old_disks: true, ..FIXED };
    holds(
        after("n1+n2 hold a muster", Restart::new(size, Rules::ALL).with(extras)),
        expect!["115565 states"],
    );
}

#[test]
fn a_disk_that_is_not_trusted_may_have_lost_the_last_commit() {
    finds(
        with_stand_ins(Rules::ALL.without(Rule::HearTheTrusted), FIXED, 0),
        NOT_LOST,
        &[],
        expect![[r#"
        n1 is elected by n2, and appends entry 2
        n2 acknowledges entry 2
        n1 gets an empty disk
        n1+n3 hold a muster
        n3 is elected by n1, and appends entry 3
    "#]],
    );
}

#[test]
fn a_vote_from_a_muster_does_not_show_that_a_disk_has_caught_up() {
    let model = with_stand_ins(Rules::ALL.without(Rule::TrustAfterCatchingUp), TWO_MUSTERS, 0);
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1 is elected by n2, and appends entry 2
        n2 acknowledges entry 2
        n1 gets an empty disk
        n1+n2+n3 hold a muster
        n1+n3 hold a muster
        n3 is elected by n1, and appends entry 3
    "#]],
    );
}

#[test]
fn a_trusted_disk_lacks_what_its_node_has_acknowledged_on_another_machine() {
    finds(
        with_stand_ins(Rules::ALL.without(Rule::NoForeignVoter), REPLACED, 2),
        NOT_LOST,
        &[],
        expect![[r#"
        n2 moves to another machine, with an empty disk
        n1 proposes entry 2: voters n1+n3, roll n1+n2+n3, edition 0
        n3 acknowledges entry 2
        n1 proposes entry 3: voters n1+n2+n3, roll n1+n2+n3, edition 0
        n1 appends entry 4
        n2 acknowledges entry 4
        n3 acknowledges entry 3
        n2 goes back to the machine that it left
        n2+n3 hold a muster
        n3 is elected by n2, and appends entry 5
    "#]],
    );
}

#[test]
fn the_machine_that_a_stand_in_has_left_elects_the_node_that_was_done_without() {
    let model = after_a_return_elsewhere(Rules::ALL.without(Rule::CountTheEnrolledMachine));
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n1+n3 hold a muster
        n1 is elected by n2, and appends entry 3
        n3 acknowledges entry 3
        n3 goes back to the machine that it left
        n2 is elected by n3, and appends entry 4
    "#]],
    );
}

#[test]
fn a_leader_that_was_done_without_commits_in_its_old_term_with_the_new_voters() {
    finds(
        with_stand_ins(Rules::ALL.without(Rule::StepDownFirst), REPLACED, 2),
        NOT_LOST,
        &[],
        expect![[r#"
        n2 moves to another machine, with an empty disk
        n1 proposes entry 2: voters n1+n3, roll n1+n2+n3, edition 0
        n3 acknowledges entry 2
        n1 proposes entry 3: voters n1+n2+n3, roll n1+n2+n3, edition 0
        n2 acknowledges entry 3
        n2 goes back to the machine that it left
        n2+n3 hold a muster
        n1 hears of muster 1
        n3 is elected by n2, and appends entry 4
    "#]],
    );
}

/// The only other node that knows of the muster is replaced, and told to erase its replica.
fn after_the_witness_has_gone(rules: Rules) -> Restart {
    let extras = Extras { kept_ids: true, switches: 2, wipe: true, ..Extras::default() };
    let size = Size {
        nodes: 4,
        moves: 1,
        elections: 2,
        proposals: 4,
        musters: 2,
        disk_faults: 2,
        erasures: true,
        ..LAPSE
    };
    let opening = format!(
        "{MOVED}
        n1 is elected by n2, and appends entry 3
        n2 acknowledges entry 3
        the planner moves n1's seat to n4
        n2 is elected by n1, and appends entry 4
        n1 acknowledges entry 4
        n2 proposes entry 5: voters n1+n2+n3+n4, roll n1+n2+n4, edition 4
        n1 acknowledges entry 5
        n2 proposes entry 6: voters n2+n3+n4, roll n1+n2+n4, edition 4
        n1 acknowledges entry 6
        n4 acknowledges entry 6
        n2 proposes entry 7: voters n2+n3+n4, roll n2+n4, edition 4
        n4 acknowledges entry 7
        the planner strikes n1, on a report of entry 7"
    );
    after(&opening, Restart::new(size, rules).with(extras))
}

#[test]
fn a_node_can_go_back_to_its_first_machine_though_the_witness_of_the_muster_has_been_erased() {
    holds(after_the_witness_has_gone(Rules::ALL), expect!["6306 states"]);
}

#[test]
fn a_muster_that_takes_a_lineage_for_proof_misses_what_that_node_did_on_its_second_machine() {
    finds(
        after_the_witness_has_gone(Rules::ALL.without(Rule::ProveByIdentity)),
        NOT_LOST,
        &[],
        expect![[r#"
        etcd is wiped, and edition 0 is put back
        n1 erases its replica, as edition 5 tells it to
        n2 goes back to the machine that it left
        n1+n2+n3 hold a muster
        n2 is elected by n1, and appends entry 8
    "#]],
    );
}
