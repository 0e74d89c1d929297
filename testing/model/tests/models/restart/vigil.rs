//! A folder goes back unnoticed, and a muster does without a node that has the last commit.

use expect_test::expect;
use unzoned_model::restart::{Extras, NOT_LOST, Restart, Size};
use unzoned_model::rules::{Rule, Rules};

use super::edges::STRUCK;
use super::{LAPSE, after};
use crate::{finds, holds};

pub const EMPTY_DISK: Size = Size { proposals: 2, ..LAPSE };
pub const OLD_DISK: Size = Size { old_disks: true, ..EMPTY_DISK };

pub fn with_the_vigil(rules: Rules, size: Size, restores: u8) -> Restart {
    let needed =
        Extras { kept_ids: true, newcomers: true, stand_ins: true, holders: true, ..Extras::default() };
    after(STRUCK, Restart::new(size, rules).with(Extras { vigil: true, restores, ..needed }))
}

#[test]
fn a_node_can_stand_in_though_a_folder_may_have_gone_back_with_its_note() {
    holds(with_the_vigil(Rules::ALL, Size { strays: true, ..OLD_DISK }, 0), expect!["278573 states"]);
}

#[test]
fn a_trusted_voter_that_has_not_run_all_along_may_have_lost_the_last_commit() {
    let model = with_the_vigil(Rules::ALL.without(Rule::VotersVouch), OLD_DISK, 0);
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
