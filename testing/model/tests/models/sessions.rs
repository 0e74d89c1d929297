//! A session that is resumed.

use expect_test::expect;
use unzoned_model::cells::{Cells, Deposed, Size};
use unzoned_model::rules::{Rule, Rules};
use unzoned_model::sessions::{OWN_REPLY, Sessions};

use crate::{finds, holds};

fn model(rules: Rules) -> Cells<Sessions> {
    let size = Size { cells: 1, ahead: 3, deposed: Deposed::Forever };
    Cells { protocol: Sessions { resumes: 4 }, size, rules }
}

#[test]
fn every_task_gets_its_own_reply_across_resumes() {
    holds(model(Rules::ALL), expect!["3208 states"]);
}

#[test]
fn a_paused_leader_that_answers_a_resume_gets_a_new_task_an_old_reply() {
    let milestones =
        &["A runs task 1 of connection 1", "A commits", "A's old leader takes a resume, with next = 1"];
    finds(
        model(Rules::ALL.without(Rule::ResumeIsAWrite)),
        OWN_REPLY,
        milestones,
        expect![[r#"
        A elects a new leader, and the old one runs on
        A takes a resume, with next = 1
        A commits
        A runs task 1 of connection 1
        A commits
        A's old leader takes a resume, with next = 1
        A answers task 1 of connection 2 with the reply to task 1 of connection 1
        A commits
    "#]],
    );
}

#[test]
fn a_late_task_from_an_earlier_connection_takes_the_number_of_a_new_one() {
    finds(
        model(Rules::ALL.without(Rule::Epochs)),
        OWN_REPLY,
        &[],
        expect![[r#"
        A takes a resume, with next = 1
        A commits
        A takes a resume, with next = 1
        A commits
        A runs task 1 of connection 1
        A commits
        A answers task 1 of connection 2 with the reply to task 1 of connection 1
        A commits
    "#]],
    );
}
