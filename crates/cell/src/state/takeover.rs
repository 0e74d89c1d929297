//! Gives each program that has a session numbers of its own for its resumes.
//!
//! Only its number tells whose a resume is. If two programs counted from the same place, the one that had lost the session
//! could count past the other, and would be given the other's answers for its own tasks.
//!
//! So the numbers come in blocks. The program that opens a session has block 0. One that takes it over begins at block 1,
//! and adds a block to each `highest` that it is told. An odd block lets nobody in, and only asks for numbers. Its answer
//! is the start of an odd block that nobody has been told before, so the asker alone comes to the even one above that.
//!
//! A restore or a recovery may forget offers, and their use. So each ends all offers, and the next are made far away.

use serde::{Deserialize, Serialize};
use unzoned_api::host::Start;

/// The players' protocol calls it `TAKEOVER_STEP`.
const BLOCK: u64 = 1 << 20;
/// More offers than a loss can have forgotten.
const LEAST_LEAP: u64 = 1 << 20;
/// The forgotten ones may have followed a leap too. Clocks cannot put two worlds in order, so each picks one of so many
/// places by its start. It is a prime, since a start may be in whole seconds. Some 400 leaps stay below 2^53.
const PLACES: u64 = (1 << 24) - 3;

/// The offers that stand: the odd blocks from the run's first to `last`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Offers {
    /// 0 if there has been none.
    pub last: u64,
    pub run: Run,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    first: u64,
    world: u64,
}

impl Offers {
    /// Makes one that is above this number, and above all before it.
    pub fn make(&mut self, number: u64, start: Start) -> u64 {
        let world = world_of(start);
        let leap = if world == self.run.world { 0 } else { (LEAST_LEAP + world % PLACES) * 2 * BLOCK };
        let offer = odd_block_above(number.max(self.last).saturating_add(leap));
        if offer != odd_block_above(self.last) {
            self.run = Run { first: offer, world };
        }
        self.last = offer;
        offer
    }

    pub fn lead_to(&self, number: u64, start: Start) -> bool {
        let blocks = self.run.first / BLOCK + 1..=self.last / BLOCK + 1;
        self.run.world == world_of(start) && blocks.contains(&(number / BLOCK))
    }
}

/// Changes with each restore and each recovery.
pub(super) fn world_of(start: Start) -> u64 {
    start.restore.wrapping_add(start.recovery)
}

/// `highest` is the last that the session has taken. Any other number below that is simply too low.
pub(super) fn is_request(number: u64, highest: u64) -> bool {
    number / BLOCK == 1 || number / BLOCK % 2 == 1 && number > highest
}

/// Whether it is a later one of the same block.
pub(super) fn counts_on(number: u64, highest: u64) -> bool {
    number > highest && number / BLOCK == highest / BLOCK
}

/// The `highest` for a number in an even block that is not open. It is above all that its sender has counted, so one that had
/// the session stops. One that is taking it over comes to an odd block, and asks again.
pub(super) fn rebuff(number: u64) -> u64 {
    odd_block_above(number).saturating_add(BLOCK)
}

/// Its start. If there is none, a number to which nobody can add.
fn odd_block_above(number: u64) -> u64 {
    ((number / BLOCK + 1) | 1).saturating_mul(BLOCK)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn recovered_at(seconds: u64) -> Start {
        Start { restore: 0, recovery: (1_800_000_000 + seconds) * 1_000_000 }
    }

    #[test]
    fn a_takeover_must_ask_whether_or_not_it_knows_the_highest_number_and_then_has_a_block_of_its_own() {
        for highest in [0, 7, 4 * BLOCK + 7] {
            for number in [BLOCK, BLOCK + 3, highest + BLOCK, highest + BLOCK + 3] {
                let own = odd_block_above(number.max(highest)) + BLOCK;
                assert!(is_request(number, highest) && own / BLOCK > highest / BLOCK);
                assert!(!is_request(own + 3, highest) && !is_request(own + BLOCK - 1, own));
            }
        }
        assert_eq!(odd_block_above(u64::MAX - 1), u64::MAX);
    }

    #[test]
    fn an_offer_outlasts_later_ones_but_no_recovery() {
        let mut offers = Offers::default();
        let all = [(); 3].map(|()| offers.make(BLOCK, recovered_at(0)) + BLOCK);
        assert_eq!(all.map(|own| offers.lead_to(own + 9, recovered_at(0))), [true; 3]);
        assert_eq!(all.map(|own| offers.lead_to(own + 9, recovered_at(1))), [false; 3]);
    }

    #[test]
    fn no_block_that_a_lost_world_offered_is_open_whether_the_next_starts_just_after_it_or_before() {
        for (kept, next) in [0, 2].into_iter().flat_map(|kept| [0, 99, 101, 105].map(|next| (kept, next))) {
            let (mut offers, next) = (Offers::default(), recovered_at(next));
            (0..kept).for_each(|_| _ = offers.make(BLOCK, recovered_at(100)));
            let mut forgotten = offers;
            let lost = [(); 100].map(|()| forgotten.make(BLOCK, recovered_at(100)) + BLOCK);
            for asker in [BLOCK, BLOCK, rebuff(lost[99]) + BLOCK] {
                let own = offers.make(asker, next) + BLOCK;
                assert!(offers.lead_to(own, next) && !lost.iter().any(|&it| offers.lead_to(it, next)));
            }
        }
    }
}
