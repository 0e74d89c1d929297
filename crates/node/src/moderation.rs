//! Spares the thread that reads the links a wake-up for each packet, as a network card does with its interrupts.
//!
//! In a large cluster small packets come from all sides, one at a time. To wake the reader costs more than to read one, and the
//! kernel pays half of that on the network's own time. So while they come thick and fast, it rests after each pass.

use std::cell::RefCell;
use std::time::Duration;

use unzoned_cell::Time;

use crate::clock;

/// A packet waits for half of this on average, and for the timer's slack.
const REST: Duration = Duration::from_micros(150);
/// With fewer reads in this time, few would share a wake-up.
const THICK: (u32, Duration) = (100, Duration::from_millis(10));

thread_local! {
    static READS: RefCell<Reads> = RefCell::default();
}

pub fn note_read() {
    READS.with_borrow_mut(Reads::note);
}

/// For when a reactor has nothing left to do, and would wait for its sockets. Only one that notes reads ever rests.
pub fn rest_if_thick() {
    if READS.with_borrow_mut(|reads| reads.end_pass(clock::time())) {
        std::thread::sleep(REST);
    }
}

#[derive(Default)]
struct Reads {
    in_pass: u32,
    in_window: u32,
    window_began: Time,
    were_thick: bool,
}

impl Reads {
    fn note(&mut self) {
        self.in_pass += 1;
    }

    /// Returns whether to rest.
    fn end_pass(&mut self, now: Time) -> bool {
        let (reads, length) = (std::mem::take(&mut self.in_pass), now - self.window_began);
        self.in_window += reads;
        if length >= THICK.1 {
            let were_thick = THICK.1 * self.in_window >= length * THICK.0;
            *self = Reads { window_began: now, were_thick, ..Reads::default() };
        }
        self.were_thick && reads > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reader_rests_only_while_packets_come_thick_and_fast() {
        let (mut reads, mut now) = (Reads::default(), Time(0));
        let mut rests_after = |passes, gap_us, each| {
            let pass = |_| {
                now = now + Duration::from_micros(gap_us);
                (0..each).for_each(|_| reads.note());
                reads.end_pass(now)
            };
            Vec::from_iter((0..passes).map(pass)).pop() == Some(true)
        };
        let phases = [(100, 400, 1), (500, 50, 1), (100, 200, 4), (1, 200, 0), (1, 1_000_000, 1)];
        assert_eq!(
            phases.map(|(passes, gap_us, each)| rests_after(passes, gap_us, each)),
            [false, true, true, false, false]
        );
    }
}
