//! How long a gateway's round lasts.
//!
//! Each round that has tasks makes an entry, which costs the cluster two dozen wake-ups and three syncs whatever its
//! size. So rounds are long, unless clients send only as they are answered: those would get less done.
//! An answer makes no entry, so it need not wait for the next round.

use std::ops::Range;
use std::time::Duration;

use unzoned_cell::{Now, Time};

/// With fewer connections than this there is little to gather, so a round is not drawn out.
const CROWD: usize = 64;
/// With this many, a round is twice as long, or four times.
const THRONG: usize = 512;
/// Time enough for a round's packets to reach their leaders.
const HEAD_START_US: u64 = 600;
/// A client that sends so soon after an answer may have been waiting for it.
const PROMPTLY: Duration = Duration::from_millis(10);

/// The share of recent reads that came promptly after an answer.
#[derive(Default)]
pub struct Eagerness(f32);

impl Eagerness {
    pub fn note_read(&mut self, since_answer: Duration) {
        self.0 += (f32::from(since_answer <= PROMPTLY) - self.0) / 256.0;
    }

    /// Players who send five tasks a second, whenever they like, make about a twentieth.
    pub fn is_high(&self) -> bool {
        self.0 > 1.0 / 3.0
    }
}

/// A throng's rounds keep time with the wall clock, as a leader's entries do, and end just before one is sealed.
/// So each entry takes one packet from each gateway, and those arrive together.
pub fn end(began: Now, round: Duration, connections: usize, are_eager: bool) -> Time {
    let period_us = if are_eager { 2 } else { 4 } * round.as_micros() as u64;
    match connections {
        THRONG.. if period_us > 0 => {
            began.time + Duration::from_micros(period_us - (began.wall_us + HEAD_START_US) % period_us)
        }
        CROWD.. => began.time + round,
        _ => began.time,
    }
}

/// When answers are worth a turn of their own: not so soon after the last one that few have come, nor just before the next round.
pub fn for_answers(last_turn: Time, round_ends: Time, round: Duration) -> Range<Time> {
    last_turn + round..Time(round_ends.0.saturating_sub(round.as_micros() as u64 / 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_get_a_turn_of_their_own_only_within_a_long_round() {
        let window = |last_turn, ends| for_answers(Time(last_turn), Time(ends), Duration::from_millis(1));
        assert_eq!(window(0, 4000), Time(1000)..Time(3500));
        assert!([window(0, 0), window(0, 1000), window(2600, 4000)].iter().all(Range::is_empty));
    }

    #[test]
    fn rounds_are_longest_for_many_players_who_do_not_wait_for_their_answers() {
        let (began, mut eagerness) = (Now { time: Time(0), wall_us: 7400 }, Eagerness::default());
        let mut length_us = |connections, pauses_ms: &[u64]| {
            pauses_ms
                .iter()
                .cycle()
                .take(1000)
                .for_each(|&ms| eagerness.note_read(Duration::from_millis(ms)));
            end(began, Duration::from_millis(1), connections, eagerness.is_high()).0
        };
        let (playing, waiting) = (&[4, 90, 150, 200, 300, 500][..], &[4, 8, 200][..]);
        let cases = [(10, playing), (100, playing), (1000, playing), (1000, waiting), (1000, playing)];
        assert_eq!(
            cases.map(|(connections, pauses)| length_us(connections, pauses)),
            [0, 1000, 4000, 2000, 4000]
        );
    }
}
