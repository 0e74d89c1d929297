//! A timer that is stuck is tried again after pauses of at most 30 s.

use std::collections::BTreeMap;

use unzoned_cell::Config;
use unzoned_check::Answer;
use unzoned_sim::{Fault, SECOND, Unruly};

use crate::stage::{A, Stage, play_with};

const TIMERS: u64 = 40;

/// The timers' pauses have grown to the longest. Their alarms are in memory, and in a second play mostly on sheets.
fn play_with_stuck_timers(scenario: impl Fn(&mut Stage)) {
    for alarms_in_memory in [Config::default().alarms_in_memory, 16] {
        play_with(Config { alarms_in_memory, ..Config::default() }, 3, 3, |stage| {
            let player = stage.player_in(A);
            stage.cluster.refuse(100);
            let mark =
                stage.send_unruly(player, Unruly::Flood { timers: TIMERS, after_ms: 100, spread_ms: 100 });
            assert!(matches!(stage.await_answer(mark), Answer::Committed(_)));
            stage.run_for(40 * SECOND);
            scenario(stage);
        });
    }
}

#[test]
fn stuck_timers_are_tried_every_30_s() {
    play_with_stuck_timers(|stage| {
        let mut tries = BTreeMap::<_, Vec<u64>>::new();
        for _ in 0..7 {
            for cell in Vec::from_iter(stage.cluster.layout().cell_ids()) {
                for stuck in stage.ask_for_stuck(cell).into_iter().filter(|it| !it.is_untried()) {
                    tries.entry(stuck.anchor).or_default().push(stuck.tried_ms);
                }
            }
            stage.run_for(11 * SECOND);
        }
        assert_eq!(tries.len() as u64, TIMERS);
        for mut tried_ms in tries.into_values() {
            tried_ms.sort();
            tried_ms.dedup();
            let is_prompt =
                tried_ms.len() >= 3 && tried_ms.windows(2).all(|pair| pair[1] - pair[0] <= 30_000);
            assert!(is_prompt, "a timer was tried at {tried_ms:?}");
        }
        stage.cluster.refuse(0);
    });
}

#[test]
fn stuck_timers_run_within_30_s_after_a_clock_that_was_ahead_has_been_put_right() {
    play_with_stuck_timers(|stage| {
        let node = stage.leader(A);
        for jump_s in [600, -600] {
            stage.apply(Fault::ClockJump(node, jump_s * SECOND as i64));
            stage.run_for(SECOND);
        }
        stage.cluster.refuse(0);
        stage.run_for(30 * SECOND);
        assert_eq!(stage.coverage().times("timers_fired"), TIMERS, "they wait for the clock");
    });
}
