//! Gives each program that has a session numbers of its own for its resumes.
//!
//! Only its number tells whose a resume is. If two programs counted from the same place, the one that had lost the session
//! could count past the other, and would be given the other's answers for its own tasks.
//!
//! So the numbers come in blocks. The program that opens a session has block 0. One that takes it over begins at block 1,
//! and adds a block to each `highest` that it is told. An odd block lets nobody in, and only asks for numbers. Its answer
//! is the start of an odd block that nobody has been told before, so the asker alone comes to the even one above that.

/// The players' protocol calls it `TAKEOVER_STEP`.
const BLOCK: u64 = 1 << 20;

/// `highest` is the last that the session has taken. Any other number below that is simply too low.
pub(super) fn is_request(number: u64, highest: u64) -> bool {
    number / BLOCK == 1 || number / BLOCK % 2 == 1 && number > highest
}

/// Format 7 let programs into odd blocks. Such a resume may be the holder's, or a taker's.
pub(super) fn counts_on(number: u64, highest: u64) -> bool {
    number > highest && number / BLOCK == highest / BLOCK
}

/// Whether it is above every block that this session has given out. A restore or a recovery has lost its takeover, so it
/// must not undo a later one.
pub(super) fn is_foreign(number: u64, highest: u64, last_offer: u64) -> bool {
    last_offer > 0 && number / BLOCK > (highest / BLOCK).max(last_offer / BLOCK + 1)
}

/// The start of the next odd block. If there is none, a number to which nobody can add.
pub(super) fn offer_above(number: u64) -> u64 {
    ((number / BLOCK + 1) | 1).saturating_mul(BLOCK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_takeover_must_ask_whether_or_not_it_knows_the_highest_number_and_then_has_a_block_of_its_own() {
        for highest in [0, 7, 4 * BLOCK + 7] {
            for number in [BLOCK, BLOCK + 3, highest + BLOCK, highest + BLOCK + 3] {
                let own = offer_above(number.max(highest)) + BLOCK;
                assert!(is_request(number, highest) && own / BLOCK > highest / BLOCK);
                assert!(!is_request(own + 3, highest) && !is_request(own + BLOCK - 1, own));
            }
        }
        assert_eq!(offer_above(u64::MAX - 1), u64::MAX);
    }
}
