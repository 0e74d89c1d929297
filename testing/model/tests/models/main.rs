//! Each model holds with every rule in, and breaks in a known way with one taken out.
//!
//! After changing a model, `UPDATE_EXPECT=1 cargo test -p unzoned-model` rewrites the transcripts and the
//! counts of states. Read the difference before you accept it.

mod backups;
mod changes;
mod homes;
mod objects;
mod restart;
mod sessions;
mod slots;
mod stopwatch;
mod witnesses;

use expect_test::Expect;
use unzoned_model::explore::{Story, check, shortest};

/// The count is pinned so that a change which shrinks a model cannot go unnoticed.
#[track_caller]
fn holds(model: impl Story, states: Expect) {
    let verdict = check(model, 2);
    assert!(verdict.passed(), "{verdict}");
    states.assert_eq(&verdict.to_string());
}

#[track_caller]
fn finds(model: impl Story, property: &'static str, milestones: &'static [&str], execution: Expect) {
    execution.assert_eq(&execution_of(model, property, milestones));
}

#[track_caller]
fn execution_of(model: impl Story, property: &'static str, milestones: &'static [&str]) -> String {
    shortest(model, property, milestones).unwrap_or_else(|| panic!("no execution was found for: {property}"))
}
