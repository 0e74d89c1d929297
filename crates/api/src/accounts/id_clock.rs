//! The clock by which an account's ids grow old.
//!
//! A wall clock can be put forward by any amount, so the difference of two readings is no age. This one goes by a node's
//! uptime. Only a tick that ends on another node, or after a restart, has to go by wall clocks. That is a guess, and an id's
//! life has room for only a few. Any further such tick counts for nothing, so ticks are short while there is little room.

use serde::{Deserialize, Serialize};

use crate::boundary::Clocks;

const TICKS_PER_PERIOD: u64 = 32;
/// An id is kept this much longer. All the guesses within its life add up to no more.
const SPARE_TICKS: u64 = 3;
const MAX_GUESSES: usize = 32;
const SHORT_TICKS_PER_TICK: u64 = 16;
const SHORTEST_TICK_MS: u64 = 100;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct IdClock {
    /// What it showed when the tick that is under way began.
    shown_ms: u64,
    /// The length of that tick. Zero while the clock stands.
    tick_ms: u64,
    /// When it began, by the wall clock that is furthest ahead of all that have been read.
    began_ms: u64,
    /// The boot in which it began, and the uptime.
    #[serde(default)]
    began_in: Option<(u64, u64)>,
    /// What it showed after each guess within an id's life, and how much that added.
    #[serde(default)]
    guesses: Vec<(u64, u64)>,
}

impl IdClock {
    /// `None` unless the tick began on this machine.
    pub fn read(&self, now: Clocks) -> Option<u64> {
        let (_, began_ms) = self.began_in.filter(|&(boot, _)| boot == now.boot)?;
        Some(self.shown_ms.saturating_add(now.uptime_ms.checked_sub(began_ms)?))
    }

    /// Ends a tick, and begins the next. Returns what the clock shows.
    pub fn tick(&mut self, now: Clocks, period_ms: u64) -> u64 {
        let (mut guesses, whole_ms) = (std::mem::take(&mut self.guesses), tick_of(period_ms));
        guesses.retain(|&(at_ms, _)| self.shown_ms - at_ms < life_of(period_ms));
        let shown_ms = self.read(now).unwrap_or_else(|| {
            let by_wall_ms = now.wall_ms.saturating_sub(self.began_ms).min(now.steady_ms).min(self.tick_ms);
            let guess_ms = by_wall_ms.min(room_ms(&guesses, whole_ms));
            let shown_ms = self.shown_ms.saturating_add(guess_ms);
            guesses.extend((guess_ms > 0).then_some((shown_ms, guess_ms)));
            shown_ms
        });
        let short_ms = (whole_ms / SHORT_TICKS_PER_TICK).max(SHORTEST_TICK_MS).min(whole_ms);
        *self = IdClock {
            shown_ms,
            // The last spare tick is saved for short ones, of which it covers many.
            tick_ms: if room_ms(&guesses, whole_ms) >= 2 * whole_ms { whole_ms } else { short_ms },
            guesses,
            began_ms: now.wall_ms.max(self.began_ms.saturating_add(shown_ms - self.shown_ms)),
            began_in: Some((now.boot, now.uptime_ms)),
        };
        shown_ms
    }

    pub fn tick_ms(&self) -> u64 {
        self.tick_ms
    }

    /// None of the time before the next tick counts.
    pub fn stop(&mut self) {
        (self.tick_ms, self.began_in) = (0, None);
    }

    /// Whether it stands, its tick is too long for this period, or its timer may be late by a whole tick.
    pub fn needs_a_tick(&self, now: Clocks, period_ms: u64) -> bool {
        !(1..=tick_of(period_ms)).contains(&self.tick_ms)
            || match self.began_in.filter(|&(boot, _)| boot == now.boot) {
                Some((_, ms)) => ms.abs_diff(now.uptime_ms) / 2 >= self.tick_ms,
                // Here that tick would count for nothing anyway.
                None => self.began_ms > now.wall_ms.saturating_add(self.tick_ms),
            }
    }
}

/// How much more time may be guessed.
fn room_ms(guesses: &[(u64, u64)], tick_ms: u64) -> u64 {
    let guessed_ms = guesses.iter().map(|&(_, ms)| ms).sum();
    if guesses.len() < MAX_GUESSES { (SPARE_TICKS * tick_ms).saturating_sub(guessed_ms) } else { 0 }
}

fn tick_of(period_ms: u64) -> u64 {
    period_ms.div_ceil(TICKS_PER_PERIOD)
}

/// The age at which an id is forgotten.
pub(super) fn life_of(period_ms: u64) -> u64 {
    tick_of(period_ms).saturating_mul(TICKS_PER_PERIOD + SPARE_TICKS)
}
