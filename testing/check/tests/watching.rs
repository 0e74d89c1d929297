//! The checker of watchers, on made-up records: it must accept a sound one, and find each kind of fault.

use unzoned_check::watching::{Sight, Watch, check, check_lasting, check_latest};
use unzoned_check::{Answer, Heard, History, Mark, Read, Reply, Split, Task};

const TICK: u64 = 50;

fn read(marks: &[Mark]) -> Read {
    Read { key: "list".into(), skipped: 0, marks: marks.into() }
}

/// The marks 1 and 2 are appended, and answered at 100 and 200.
fn history() -> History {
    let append = |mark: Mark, before: &[Mark]| {
        let answer =
            Answer::Committed(Reply { mark, reads: vec![read(before)], appends: vec!["list".into()] });
        let heard = vec![Heard { at: 100 * mark, node: 1, answer }];
        Task { mark, sent: vec![100 * mark - 10], heard, ..Task::default() }
    };
    History { tasks: vec![append(1, &[]), append(2, &[1])], ..History::default() }
}

fn watch(sent: u64, sights: &[(u64, &[Mark])]) -> Watch {
    let sights = sights.iter().map(|&(at, marks)| Sight { node: 2, left: at, at, read: read(marks) });
    Watch { key: "list".into(), sent, sights: sights.collect() }
}

#[track_caller]
fn finds(words: &str, history: &History, watches: &[Watch]) {
    let ended = || check_lasting(history, watches).and(check_latest(history, &watches[0]));
    let evidence = check(history, watches, TICK).and_then(|()| ended()).unwrap_err().evidence;
    assert!(evidence.contains(words), "{evidence}");
}

#[test]
fn a_watcher_may_be_late_and_may_skip_states() {
    let watches = [watch(0, &[(150, &[]), (300, &[1, 2])])];
    assert_eq!(check(&history(), &watches, TICK), Ok(()));
    assert_eq!(check_lasting(&history(), &watches).and(check_latest(&history(), &watches[0])), Ok(()));
}

#[test]
fn going_backwards_is_found_within_a_watch_after_an_answer_and_after_another_watch() {
    finds("known to be 2", &history(), &[watch(0, &[(195, &[1, 2]), (300, &[1])])]);
    finds("known to be 1", &history(), &[watch(101, &[(150, &[])])]);
    finds("known to be 2", &history(), &[watch(0, &[(195, &[1, 2])]), watch(196, &[(198, &[1])])]);
}

#[test]
fn a_state_that_never_committed_is_found() {
    finds("others have 2", &history(), &[watch(0, &[(300, &[1, 7])])]);
    finds("ended 2 long", &history(), &[watch(0, &[(300, &[1, 2, 7])])]);
    let split = History { splits: vec![Split { from: 150, until: 400, minority: vec![2] }], ..history() };
    finds("cannot have committed", &split, &[watch(0, &[(300, &[1, 2])])]);
}

#[test]
fn two_values_in_a_tick_and_a_stale_last_one_are_found() {
    finds("only 49", &history(), &[watch(0, &[(151, &[1]), (200, &[1, 2])])]);
    finds("Some(1) of 2", &history(), &[watch(0, &[(150, &[1])])]);
}
