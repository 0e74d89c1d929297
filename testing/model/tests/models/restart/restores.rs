//! etcd is restored to an earlier wish, which shows only in its term.

use expect_test::expect;
use unzoned_model::restart::{Extras, NO_SILENT_WAIT, NOT_LOST, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::stand_ins::MOVED;
use super::vigil::{EMPTY_DISK, OLD_DISK, with_the_vigil};
use super::{LAPSE, after};
use crate::{finds, holds};

fn in_silence() -> Rules {
    Rules::ALL.without(Rule::BelieveOneTerm)
}

#[test]
fn an_old_or_empty_disk_and_a_restored_etcd_lose_nothing() {
    holds(with_the_vigil(Rules::ALL, OLD_DISK, 1), expect!["1068797 states"]);
}

#[test]
fn nothing_is_lost_though_a_restored_etcd_has_forgotten_an_election() {
    holds(with_the_vigil(Rules::ALL, EMPTY_DISK, 2), expect!["1070560 states"]);
}

/// See journal/bugs/etcd-goes-back-unnoticed.md.
#[test]
fn a_roll_that_is_believed_in_a_later_term_lacks_the_node_that_has_returned() {
    finds(
        with_the_vigil(in_silence(), EMPTY_DISK, 1),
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

fn with_two_machines(rules: Rules, restores: u8) -> Restart {
    let extras = Extras { kept_ids: true, switches: 2, restores, ..Extras::default() };
    after(MOVED, Restart::new(Size { proposals: 2, disk_faults: 2, ..LAPSE }, rules).with(extras))
}

#[test]
fn a_node_can_go_back_to_its_first_machine_though_a_restored_etcd_has_forgotten_the_muster() {
    holds(with_two_machines(Rules::ALL, 2), expect!["30411 states"]);
}

/// See journal/bugs/forgotten-muster.md.
#[test]
fn a_wish_that_is_believed_in_a_later_term_revives_the_group_that_a_muster_has_ended() {
    finds(
        with_two_machines(in_silence(), 1),
        NOT_LOST,
        &[],
        expect![[r#"
        etcd is restored to edition 1 in silence
        n3 is enrolled again
        n1 is elected by n2, and appends entry 3
        n2 acknowledges entry 3
        n2 goes back to the machine that it left
        n2 is elected by n3, and appends entry 4
    "#]],
    );
}

/// n3 has helped to commit since its return, and etcd forgets that it was ever back.
fn after_a_forgotten_return(rules: Rules, restore: &str) -> Restart {
    let opening = format!(
        "n3 is enrolled again
        n1 appends entry 3
        n3 acknowledges entry 3
        n3 gets an old disk, which ends at entry 1
        {restore}"
    );
    after(&opening, with_the_vigil(rules, Size { proposals: 4, lapses: 2, ..OLD_DISK }, 1))
}

#[test]
fn an_old_disk_that_a_restored_etcd_would_trust_anew_does_not_stand_in() {
    let restore = "etcd begins a term with edition 2, which is doubted as edition 100";
    holds(after_a_forgotten_return(Rules::ALL, restore), expect!["1754424 states"]);
}

#[test]
fn that_old_disk_stands_in_if_the_wish_is_believed_and_nobody_need_vouch() {
    let rules = in_silence().without(Rule::VotersVouch).without(Rule::SomebodyVouches);
    finds(
        after_a_forgotten_return(rules, "etcd is restored to edition 2 in silence"),
        NOT_LOST,
        &[],
        expect![[r#"
        n3 is enrolled again
        n2+n3 hold a muster
        n2 is elected by n3, and appends entry 4
    "#]],
    );
}

/// n3 lags, and so waits for the muster's edition. etcd loses that, and its next doubt stays below it.
fn after_a_forgotten_muster(rules: Rules) -> Restart {
    let opening = "
        n3 is enrolled again
        etcd begins a term with edition 3, which is doubted as edition 100
        n1+n2+n3 hold a muster
        etcd begins a term with edition 3, which is doubted as edition 50
    ";
    after(opening, with_the_vigil(rules, Size { musters: 2, ..EMPTY_DISK }, 2))
}

#[test]
fn etcd_is_told_of_a_muster_that_it_has_lost_and_nothing_is_lost_by_that() {
    holds(after_a_forgotten_muster(Rules::ALL), expect!["4545 states"]);
}

/// The same, but no copy of the later wishes is left.
fn after_a_muster_that_no_wish_shows(without: Rule) -> Restart {
    let opening = "
        n3 is enrolled again
        n1+n2+n3 hold a muster
        etcd is restored to edition 3 in silence
    ";
    after(opening, with_the_vigil(in_silence().without(without), Size { musters: 2, ..EMPTY_DISK }, 1))
}

#[test]
fn replicas_that_expect_an_election_do_not_tell_etcd_of_a_lost_muster() {
    finds(after_a_muster_that_no_wish_shows(Rule::ObjectThoughElectable), NO_SILENT_WAIT, &[], expect![""]);
}

#[test]
fn a_leader_that_has_yet_to_commit_does_not_tell_etcd_of_a_lost_muster() {
    finds(
        after_a_muster_that_no_wish_shows(Rule::ObjectAsLeader),
        NO_SILENT_WAIT,
        &[],
        expect![[r#"
        n1 is elected by n3, and appends entry 3
    "#]],
    );
}
