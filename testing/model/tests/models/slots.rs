//! A slot that moves.

use expect_test::expect;
use unzoned_model::cells::{Cells, Deposed, Size};
use unzoned_model::rules::{Rule, Rules};
use unzoned_model::slots::{AT_MOST_ONCE, Slots};

use crate::{finds, holds};

fn model(rules: Rules) -> Cells<Slots> {
    Cells {
        protocol: Slots { moves: 3 },
        size: Size { cells: 3, ahead: 2, deposed: Deposed::Forever },
        rules,
    }
}

#[test]
fn an_id_commits_once_however_its_slot_moves() {
    holds(model(Rules::ALL), expect!["96972 states"]);
}

#[test]
fn a_cell_that_believes_the_cluster_map_commits_an_id_again() {
    finds(
        model(Rules::ALL.without(Rule::SlotsThroughLogs)),
        AT_MOST_ONCE,
        &[],
        expect![[r#"
        A finds no record of the id, and runs the task
        A commits
        B reads in the cluster map that the slot is its own
        B commits
        B finds no record of the id, and runs the task
        B commits
    "#]],
    );
}
