//! A backup that is taken while the object is on loan.

use expect_test::expect;
use unzoned_model::cells::{Cells, Deposed, Size};
use unzoned_model::objects::Objects;
use unzoned_model::objects::properties::WHOLE_BACKUP;
use unzoned_model::rules::{Rule, Rules};

use crate::{finds, holds};

fn model(rules: Rules) -> Cells<Objects> {
    Cells {
        protocol: Objects { loans: 1, copies: 0, writes: 2, moves: 0, closes: false, backup: true },
        size: Size { cells: 2, ahead: 0, deposed: Deposed::Never },
        rules,
    }
}

#[test]
fn a_backup_is_whole_whatever_becomes_of_a_loan() {
    holds(model(Rules::ALL), expect!["813 states"]);
}

#[test]
fn a_loan_without_its_cut_puts_a_write_in_a_backup_that_lacks_the_one_before() {
    finds(
        model(Rules::ALL.without(Rule::MailCarriesCut)),
        WHOLE_BACKUP,
        &[],
        expect![[r#"
        A cuts its log for a backup
        A lends x to B
        B takes A's Loan of x = 0
        B writes x = 1
        B cuts its log for a backup
    "#]],
    );
}
