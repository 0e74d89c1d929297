//! Each checker passes good histories, and fails on the anomalies that it is for.

use unzoned_check::{
    Answer, Concern, Heard, History, Mark, Micros, Read, Reply, Resume, Split, Task, Turn, check,
};

/// `"x 1 2"` is a read of the whole of `x`, and `"x+ 1 2"` also appends to it.
fn reply(mark: Mark, steps: &[&str]) -> Reply {
    let mut reply = Reply { mark, ..Reply::default() };
    for step in steps {
        let mut words = step.split(' ');
        let name = words.next().unwrap();
        let key = name.trim_end_matches('+');
        if key != name {
            reply.appends.push(key.into());
        }
        reply.reads.push(Read {
            key: key.into(),
            skipped: 0,
            marks: words.map(|w| w.parse().unwrap()).collect(),
        });
    }
    reply
}

fn unanswered(mark: Mark, sent: Micros) -> Task {
    Task { mark, turn: Some(Turn { session: mark, seq: 1 }), sent: vec![sent], ..Task::default() }
}

fn hears(mut task: Task, at: Micros, answer: Answer) -> Task {
    task.heard.push(Heard { at, node: 1, answer });
    task
}

fn committed(mark: Mark, [sent, at]: [Micros; 2], steps: &[&str]) -> Task {
    hears(unanswered(mark, sent), at, Answer::Committed(reply(mark, steps)))
}

fn rejected(mark: Mark, [sent, at]: [Micros; 2], steps: &[&str]) -> Task {
    hears(unanswered(mark, sent), at, Answer::Rejected { code: "no".into(), reads: reply(mark, steps).reads })
}

fn in_session(seq: u64, task: Task) -> Task {
    Task { turn: Some(Turn { session: 99, seq }), ..task }
}

fn with_id(task: Task) -> Task {
    Task { id: Some("gift".into()), ..task }
}

fn verdict(tasks: impl Into<Vec<Task>>) -> Option<Concern> {
    check(&History { tasks: tasks.into(), ..History::default() }).err().map(|anomaly| anomaly.concern)
}

#[test]
fn overlapping_tasks_may_take_effect_in_either_order() {
    let tasks =
        [committed(1, [0, 9], &["x+ 2"]), committed(2, [5, 20], &["x+"]), committed(3, [21, 22], &["x 2 1"])];
    assert_eq!(verdict(tasks), None);
}

#[test]
fn a_task_with_no_answer_may_commit_late_or_never() {
    let late = Task { intends: vec!["x".into()], ..unanswered(1, 0) };
    let tasks = [late, unanswered(4, 0), committed(2, [5, 6], &["x"]), committed(3, [7, 8], &["x 1"])];
    assert_eq!(verdict(tasks), None);
}

#[test]
fn an_acknowledged_append_must_not_vanish() {
    assert_eq!(
        verdict([committed(1, [0, 1], &["x+"]), committed(2, [2, 3], &["x"])]),
        Some(Concern::Durability)
    );
}

#[test]
fn what_was_shown_to_a_reader_must_not_vanish() {
    let tasks = [unanswered(1, 0), committed(2, [1, 2], &["x 1"]), committed(3, [3, 4], &["x"])];
    assert_eq!(verdict(tasks), Some(Concern::Durability));
}

#[test]
fn a_lost_update_is_not_serializable() {
    let tasks = [committed(1, [0, 9], &["x+"]), committed(2, [0, 9], &["x+"])];
    assert_eq!(verdict(tasks), Some(Concern::Serializability));
}

#[test]
fn write_skew_is_not_serializable() {
    let tasks = [committed(1, [0, 9], &["y", "x+"]), committed(2, [0, 9], &["x", "y+"])];
    assert_eq!(verdict(tasks), Some(Concern::Serializability));
}

#[test]
fn a_long_fork_is_not_serializable() {
    let tasks = [
        committed(1, [0, 9], &["x+"]),
        committed(2, [0, 9], &["y+"]),
        committed(3, [0, 9], &["x 1", "y"]),
        committed(4, [0, 9], &["x", "y 2"]),
    ];
    assert_eq!(verdict(tasks), Some(Concern::Serializability));
}

#[test]
fn half_of_an_unanswered_task_must_not_be_seen() {
    let both = Task { intends: vec!["x".into(), "y".into()], ..unanswered(1, 0) };
    assert_eq!(verdict([both, committed(2, [0, 9], &["x 1", "y"])]), Some(Concern::Serializability));
}

#[test]
fn a_stale_read_is_caught_even_in_a_rejection() {
    for stale in [committed(2, [2, 3], &["x"]), rejected(2, [2, 3], &["x"])] {
        let tasks = [committed(1, [0, 1], &["x+"]), stale, committed(3, [4, 5], &["x 1"])];
        assert_eq!(verdict(tasks), Some(Concern::Serializability));
    }
}

#[test]
fn a_read_of_only_the_end_of_a_list_is_judged_too() {
    let tail = |skipped, marks| {
        let reads = vec![Read { key: "x".into(), skipped, marks }];
        hears(unanswered(3, 4), 5, Answer::Committed(Reply { mark: 3, reads, appends: vec![] }))
    };
    let after = |read| verdict([committed(1, [0, 1], &["x+"]), committed(2, [2, 3], &["x+ 1"]), read]);
    assert_eq!(after(tail(1, vec![2])), None);
    assert_eq!(after(tail(1, vec![])), Some(Concern::Serializability));
}

#[test]
fn a_rejected_task_must_leave_no_trace() {
    let tasks = [rejected(1, [0, 1], &[]), committed(2, [2, 3], &["x 1"])];
    assert_eq!(verdict(tasks), Some(Concern::Serializability));
}

#[test]
fn a_mark_from_nowhere_is_caught() {
    assert_eq!(verdict([committed(1, [0, 1], &["x 7"])]), Some(Concern::Serializability));
}

#[test]
fn a_task_must_not_commit_twice() {
    assert_eq!(
        verdict([committed(1, [0, 1], &["x+"]), committed(2, [2, 3], &["x 1 1"])]),
        Some(Concern::AtMostOnce)
    );
}

#[test]
fn a_repeat_must_get_the_same_answer() {
    let again = |steps| verdict([hears(committed(1, [0, 1], &["x"]), 2, Answer::Committed(reply(1, steps)))]);
    assert_eq!(again(&["x"]), None);
    assert_eq!(again(&["y"]), Some(Concern::AtMostOnce));
}

#[test]
fn an_id_commits_once_and_repeats_its_first_reply() {
    let second = |mark, steps| {
        let repeat = hears(unanswered(2, 2), 3, Answer::Committed(reply(mark, steps)));
        verdict([with_id(committed(1, [0, 1], &["x+"])), with_id(repeat)])
    };
    assert_eq!(second(1, &["x+"]), None);
    assert_eq!(second(1, &["y+"]), Some(Concern::AtMostOnce));
    assert_eq!(second(2, &["x+ 1"]), Some(Concern::AtMostOnce));
}

#[test]
fn a_rejection_does_not_use_up_an_id() {
    assert_eq!(verdict([with_id(rejected(1, [0, 1], &[])), with_id(committed(2, [2, 3], &["x+"]))]), None);
}

#[test]
fn pipelined_tasks_must_commit_in_send_order() {
    let tasks =
        [in_session(1, committed(1, [0, 9], &["x+ 2"])), in_session(2, committed(2, [1, 9], &["x+"]))];
    assert_eq!(verdict(tasks), Some(Concern::SessionOrder));
}

#[test]
fn a_pipelined_read_must_see_the_write_before_it() {
    let tasks = [in_session(1, committed(1, [0, 9], &["x+"])), in_session(2, committed(2, [1, 9], &["x"]))];
    assert_eq!(verdict(tasks), Some(Concern::SessionOrder));
}

#[test]
fn a_task_that_only_got_busy_must_not_run() {
    let refused = hears(unanswered(1, 0), 1, Answer::Busy);
    let resent = Task { sent: vec![0, 2], ..refused.clone() };
    assert_eq!(verdict([resent, committed(2, [3, 4], &["x 1"])]), None);
    assert_eq!(verdict([refused, committed(2, [3, 4], &["x 1"])]), Some(Concern::Busy));
}

#[test]
fn nothing_overtakes_a_task_that_got_busy() {
    let refused = in_session(1, hears(unanswered(1, 0), 1, Answer::Busy));
    assert_eq!(verdict([refused, in_session(2, committed(2, [0, 4], &["x+"]))]), Some(Concern::Busy));
}

#[test]
fn the_smaller_side_may_finish_only_what_was_sent_before_the_split() {
    let during = |sent| {
        let splits = vec![Split { from: 10, until: 20, minority: vec![1] }];
        let history = History { tasks: vec![committed(1, [sent, 15], &["x+"])], splits, resumes: vec![] };
        check(&history).err().map(|anomaly| anomaly.concern)
    };
    assert_eq!(during(5), None);
    assert_eq!(during(12), Some(Concern::Minority));
}

#[test]
fn a_history_survives_being_written_to_a_file() {
    let history = History {
        tasks: vec![committed(1, [0, 1], &["x+"]), committed(2, [2, 3], &["x"])],
        ..History::default()
    };
    let read: History = serde_json::from_str(&serde_json::to_string(&history).unwrap()).unwrap();
    assert_eq!(check(&read), check(&history));
}

#[test]
fn after_a_resume_only_a_later_copy_may_run_a_task_that_had_not_run() {
    let judge = |next, sent: &[Micros], heard: Option<Micros>| {
        let mut task = in_session(2, Task { sent: sent.into(), ..unanswered(1, 0) });
        task = heard.into_iter().fold(task, |task, at| hears(task, at, Answer::Committed(reply(1, &["x+"]))));
        let resumes = vec![Resume { dialled: 10, next: Turn { session: 99, seq: next } }];
        let history =
            History { tasks: vec![task, committed(2, [30, 31], &["x 1"])], resumes, splits: vec![] };
        check(&history).err().map(|anomaly| anomaly.concern)
    };
    assert_eq!(judge(3, &[5], None), None);
    assert_eq!(judge(2, &[5, 15], None), None);
    assert_eq!(judge(2, &[5, 15], Some(20)), None);
    assert_eq!(judge(2, &[5], None), Some(Concern::SessionOrder));
    assert_eq!(judge(1, &[5], None), Some(Concern::SessionOrder));
    assert_eq!(judge(2, &[5, 25], Some(20)), Some(Concern::SessionOrder));
}
