//! Which of a busy cell's tasks placement looks at.
//!
//! To look costs a sixth of a small task. So above a rate that is ample for every guess, one task stands for several.

/// About this many tasks a second are looked at, or up to twice as many.
const AMPLE_PER_S: f32 = 2_500.0;
/// With more, an object that is used once would pass for a heavy one.
const MAX_SHARE: u32 = 16;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sampling {
    /// One less than a power of two.
    mask: u32,
}

impl Sampling {
    pub fn set_rate(&mut self, tasks_per_s: f32) {
        self.mask = (1 << ((tasks_per_s / AMPLE_PER_S) as u32).clamp(1, MAX_SHARE).ilog2()) - 1;
    }

    pub fn is_on(&self) -> bool {
        self.mask > 0
    }

    /// How many tasks the next one stands for, which may be none. It goes by a random number, since tasks may come in a pattern.
    #[inline]
    pub fn draw(&self, dice: u32) -> u8 {
        if dice >> 24 & self.mask == 0 { self.mask as u8 + 1 } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tasks_that_are_looked_at_stand_for_all_at_any_rate() {
        for (rate, share) in [(0.0, 1), (4_900.0, 1), (5_000.0, 2), (1e7, 16)] {
            let mut sampling = Sampling::default();
            sampling.set_rate(rate);
            let counts = Vec::from_iter(
                (0..100_000_u32)
                    .map(|n| sampling.draw(n.wrapping_mul(2_654_435_769)))
                    .filter(|&count| count > 0),
            );
            assert!(counts.iter().all(|&count| count == share));
            assert!((97_000..103_000).contains(&(counts.len() * usize::from(share))));
        }
    }
}
