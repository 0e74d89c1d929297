//! Slots that change hands.

use std::time::Duration;

use unzoned_api::Key;
use unzoned_check::Answer;
use unzoned_sim::{Fault, Latency, MS, SECOND, Setup};

use crate::stage::{A, C, D, Stage, play_on};

/// A's leader commits by way of its followers while one write to its own log hangs. Meanwhile it deletes some guests,
/// they go home to C, C forgets them, and their slots come to A. Two limits are shrunk, to save time.
#[test]
fn a_deleted_object_does_not_come_back_with_its_slot_while_the_leaders_log_hangs() {
    let setup = |seed| {
        let mut setup = Setup::quiet(seed, 6, 3);
        (setup.cell.checkpoint_bytes, setup.cell.drift_after) = (20_000, Duration::from_secs(3));
        setup.policy.reshape_after = Duration::ZERO;
        setup
    };
    play_on(setup, |stage| {
        let layout = stage.cluster.layout();
        // Once D has retired, the planner evens things out with these slots of C's.
        let fits = |name: &String| {
            layout.home(&Key::new("list", name)) == A
                && (7782..8192).contains(&Key::new("flag", name).slot().0)
        };
        let names = Vec::from_iter((0..).map(|n| format!("flag-{n}")).filter(fits).take(5));
        let ([ours, theirs], anchor) = ([A, C].map(|cell| stage.player_in(cell)), stage.list_in(A, "anchor"));
        let toggle_all = |stage: &mut Stage| {
            for name in &names {
                // Or the session would follow the flags.
                (0..2).for_each(|_| stage.commit(ours, &[], &[&anchor]));
                let mark = stage.toggle(ours, name);
                assert!(matches!(stage.await_answer(mark), Answer::Committed(_)));
            }
        };
        // A keeps the flags, since it borrows them again and again. They exist.
        (0..7).for_each(|_| toggle_all(stage));
        stage.run_for(100 * MS);

        let [leader, home, leaving] = [A, C, D].map(|cell| stage.leader(cell));
        stage.apply(Fault::DiskLatency(leader, Latency(3600 * SECOND)));
        stage.commit(ours, &[], &[]);
        stage.apply(Fault::DiskLatency(leader, Latency(500)));
        // They are deleted, and drift home.
        toggle_all(stage);
        stage.run_for(5 * SECOND);

        // C writes checkpoints, and a restart empties its cache.
        let filler = stage.list_in(C, "large");
        (0..1000).for_each(|_| stage.commit(theirs, &[], &[&filler]));
        stage.apply(Fault::Crash(home));
        stage.apply(Fault::Start(home));
        stage.run_for(10 * SECOND);
        stage.apply(Fault::Resize(leaving, 0));
        stage.run_for(10 * SECOND);

        toggle_all(stage);
        stage.apply(Fault::Crash(leader));
    });
}
