//! The map as a whole one and its changes.

use expect_test::expect;
use unzoned_model::changes::{Changes, READABLE, TRUE_READS};
use unzoned_model::rules::{Rule, Rules};

use crate::{finds, holds};

#[test]
fn every_read_gives_etcds_map_however_often_etcd_goes_back() {
    holds(Changes { writes: 5, rules: Rules::ALL }, expect!["20992 states"]);
}

#[test]
fn a_read_that_is_not_checked_against_the_digest_keeps_a_map_of_another_history() {
    finds(
        Changes { writes: 5, rules: Rules::ALL.without(Rule::DigestChecksReads) },
        TRUE_READS,
        &[],
        expect![[r#"
        n0 writes a change
        n0 reads
        etcd goes back to its copy
        n0 reads
    "#]],
    );
}

#[test]
fn a_write_that_is_guarded_only_by_revisions_adds_a_change_to_a_map_of_another_history() {
    finds(
        Changes { writes: 5, rules: Rules::ALL.without(Rule::DigestGuardsWrites) },
        READABLE,
        &[],
        expect![[r#"
        n0 writes a change
        n0 reads
        etcd goes back to its copy
        n1 writes a change
        n0 writes a change
    "#]],
    );
}
