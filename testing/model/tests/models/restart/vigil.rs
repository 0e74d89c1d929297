//! A folder or etcd goes back unnoticed, and a muster does without a node that has the last commit.

use expect_test::expect;
use unzoned_model::restart::{Extras, NO_SILENT_WAIT, NOT_LOST, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::edges::STRUCK;
use super::{LAPSE, after};
use crate::{finds, holds};

const EMPTY_DISK: Size = Size { proposals: 2, ..LAPSE };
const OLD_DISK: Size = Size { old_disks: true, ..EMPTY_DISK };

fn with_the_vigil(rules: Rules, size: Size, restore: bool) -> Restart {
    let needed =
        Extras { kept_ids: true, newcomers: true, stand_ins: true, holders: true, ..Extras::default() };
    after(STRUCK, Restart::new(size, rules).with(Extras { vigil: true, restore, ..needed }))
}

#[test]
fn a_node_can_stand_in_though_a_folder_may_have_gone_back_with_its_note() {
    holds(with_the_vigil(Rules::ALL, Size { strays: true, ..OLD_DISK }, false), expect!["278811 states"]);
}

#[test]
fn a_trusted_voter_that_has_not_run_all_along_may_have_lost_the_last_commit() {
    let model = with_the_vigil(Rules::ALL.without(Rule::VotersVouch), OLD_DISK, false);
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3 is enrolled again
        n1 goes back to entry 1, and keeps its lineage
        n1+n3 hold a muster
        n1 is elected by n3, and appends entry 3
    "#]],
    );
}

/// n3 has helped to commit since its return, and etcd forgets that it was ever back.
fn after_a_forgotten_return(rules: Rules) -> Restart {
    let opening = "
        n3 is enrolled again
        n1 appends entry 3
        n3 acknowledges entry 3
        n3 gets an old disk, which ends at entry 1
        etcd is restored to edition 2 in silence
    ";
    after(opening, with_the_vigil(rules, Size { proposals: 3, ..OLD_DISK }, true))
}

#[test]
fn an_old_disk_that_a_restored_etcd_trusts_anew_does_not_stand_in() {
    holds(after_a_forgotten_return(Rules::ALL), expect!["2490 states"]);
}

#[test]
fn it_does_if_nobody_need_vouch() {
    let rules = Rules::ALL.without(Rule::VotersVouch).without(Rule::SomebodyVouches);
    finds(
        after_a_forgotten_return(rules),
        NOT_LOST,
        &[],
        expect![[r#"
        n3 is enrolled again
        n2+n3 hold a muster
        n2 is elected by n3, and appends entry 4
    "#]],
    );
}

#[test]
fn an_empty_disk_and_an_etcd_that_is_restored_in_silence_lose_nothing() {
    holds(with_the_vigil(Rules::ALL, EMPTY_DISK, true), expect!["936871 states"]);
}

#[test]
fn a_restored_roll_for_which_nobody_vouches_lacks_the_node_that_has_returned() {
    let model = with_the_vigil(Rules::ALL.without(Rule::VouchForTheRoll), EMPTY_DISK, true);
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3 is enrolled again
        n1 is elected by n2, and appends entry 3
        n3 acknowledges entry 3
        etcd is restored to edition 2 in silence
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

#[test]
fn a_replica_that_lacks_the_newest_roll_vouches_for_one_that_has_been_restored() {
    let model = with_the_vigil(Rules::ALL.without(Rule::VouchWithTheRoll), EMPTY_DISK, true);
    finds(
        model,
        NOT_LOST,
        &[],
        expect![[r#"
        n3 is enrolled again
        n1 proposes entry 3: voters n1+n2+n3, roll n1+n2+n3, edition 3
        etcd is restored to edition 2 in silence
        n3 acknowledges entry 3
        n1 gets an empty disk
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

/// See journal/bugs/etcd-goes-back-unnoticed.md.
#[test]
fn with_an_old_disk_no_rule_prevents_that() {
    finds(
        with_the_vigil(Rules::ALL, OLD_DISK, true),
        NOT_LOST,
        &[],
        expect![[r#"
        n3 is enrolled again
        n1 is elected by n2, and appends entry 3
        n3 acknowledges entry 3
        etcd is restored to edition 2 in silence
        n1 gets an old disk, which ends at entry 1
        n1+n2 hold a muster
        n2 is elected by n1, and appends entry 4
    "#]],
    );
}

/// n3 lags, and so waits for the muster's edition, which etcd then loses.
fn after_a_forgotten_muster(rules: Rules) -> Restart {
    let opening = "
        n3 is enrolled again
        n1+n2+n3 hold a muster
        etcd is restored to edition 3 in silence
    ";
    after(opening, with_the_vigil(rules, Size { musters: 2, ..EMPTY_DISK }, true))
}

#[test]
fn etcd_is_told_of_a_muster_that_it_has_lost_and_nothing_is_lost_by_that() {
    holds(after_a_forgotten_muster(Rules::ALL), expect!["4291 states"]);
}

#[test]
fn replicas_that_expect_an_election_do_not_tell_it() {
    finds(
        after_a_forgotten_muster(Rules::ALL.without(Rule::ObjectThoughElectable)),
        NO_SILENT_WAIT,
        &[],
        expect![[""]],
    );
}

#[test]
fn nor_does_a_leader_that_has_yet_to_commit() {
    finds(
        after_a_forgotten_muster(Rules::ALL.without(Rule::ObjectAsLeader)),
        NO_SILENT_WAIT,
        &[],
        expect![[r#"
            n1 is elected by n3, and appends entry 3
        "#]],
    );
}
