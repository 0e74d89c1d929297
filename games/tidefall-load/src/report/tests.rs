//! What does and does not count as within the tick. The times are made up, not measured.

use super::Timing;
use crate::history::{Fate, NEVER, Record};
use crate::reply::Reply;
use crate::task::Task;
use crate::traffic::SECOND_US;

/// Times 30 s of a task each millisecond, after a warm-up of 10 s. Each is answered in 5 ms unless spoilt.
fn time(spoil: impl Fn(u64, &mut Record)) -> Timing {
    let record = |ms: u64| {
        let (due_us, task, fate) = (ms * 1000, Task::Gather {}, Fate::Committed(Reply::default()));
        let (sent_us, answered_us) = (due_us, due_us + 5_000);
        let mut record = Record {
            player: 0,
            seq: ms,
            task,
            storm: false,
            due_us,
            sent_us,
            answered_us,
            refused: false,
            fate,
        };
        spoil(ms, &mut record);
        record
    };
    let records: Vec<_> = (0..40_000).map(record).collect();
    Timing::of(&records.iter().collect(), 10 * SECOND_US..40 * SECOND_US)
}

fn slow_if(slow: bool, record: &mut Record) {
    record.answered_us += if slow { 45_001 } else { 0 };
}

#[test]
fn the_warm_up_is_not_timed() {
    let timing = time(|ms, record| slow_if(ms < 9_000, record));
    assert!(timing.within_tick);
    assert_eq!((timing.offered_per_s, timing.committed_per_s, timing.windows.len()), (1_000.0, 1_000.0, 3));
}

#[test]
fn one_task_in_a_hundred_may_be_slow_in_each_window_and_no_more() {
    assert!(time(|ms, record| slow_if((20_000..20_100).contains(&ms), record)).within_tick);
    assert!(!time(|ms, record| slow_if((20_000..20_101).contains(&ms), record)).within_tick);
}

#[test]
fn a_kind_of_task_is_judged_alone_once_a_thousand_were_sent() {
    for (every, within_tick) in [(30, false), (31, true)] {
        let timing = time(|ms, record| {
            if ms % every == 0 {
                record.task = Task::HitBoss { boss: 0 };
                slow_if(ms % (every * 10) == 0, record);
            }
        });
        assert_eq!(timing.within_tick, within_tick);
    }
}

#[test]
fn a_refused_unavailable_or_unanswered_task_is_slower_than_any_limit() {
    let spoilers: [fn(&mut Record); 4] = [
        |record| record.fate = Fate::GivenUp,
        |record| record.refused = true,
        |record| record.fate = Fate::Unavailable,
        |record| (record.fate, record.answered_us) = (Fate::Unknown, NEVER),
    ];
    for spoil in spoilers {
        let timing = time(|ms, record| {
            if ms % 50 == 0 {
                spoil(record)
            }
        });
        assert!(!timing.within_tick);
        assert_eq!(timing.all.wait.p99_ms, 3_600_000.0);
    }
}

#[test]
fn a_task_that_the_generator_sent_late_waits_from_when_it_was_due() {
    let timing = time(|_, record| {
        (record.sent_us, record.answered_us) = (record.due_us + 60_000, record.due_us + 61_000)
    });
    assert!(!timing.within_tick);
    assert_eq!(timing.generator_lateness.p50_ms.round(), 60.0);
}

#[test]
fn a_backlog_that_drains_after_the_end_does_not_count_as_throughput() {
    assert_eq!(time(|ms, record| record.answered_us = ms * 2_000).committed_per_s, 500.0);
}

#[test]
fn a_lot_is_settled_by_the_time_that_a_bidder_hears_so() {
    let timing = time(|ms, record| match ms {
        20_000 => record.task = Task::CloseLot { lot: 3, after_ms: 1_000 },
        21_020.. => {
            (record.task, record.fate) =
                (Task::Bid { lot: 3, raise: 1 }, Fate::Rejected("the lot is closed".into()))
        }
        _ => {}
    });
    assert_eq!(timing.settled_within_ms, Some(25.0));
}

#[test]
fn a_player_who_sends_any_of_a_storm_is_no_bystander() {
    let timing = time(|ms, record| {
        (record.player, record.storm) = (ms as u32 % 4, ms % 8 == 0);
        record.refused = record.player == 0;
    });
    let counts = [timing.storm, timing.outside_storm, timing.participants, timing.bystanders]
        .map(|figures| figures.map(|it| (it.offered, it.refused)));
    assert_eq!(counts, [(3_750, 3_750), (26_250, 3_750), (7_500, 7_500), (22_500, 0)].map(Some));
    assert_eq!(time(|_, _| {}).bystanders, None);
}
