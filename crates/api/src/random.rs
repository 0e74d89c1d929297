//! A task's random numbers, which come from its cell so that a simulated run can be replayed.

use std::cell::RefCell;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::boundary::Seed;

/// One attempt's stream of random numbers. Most tasks draw none, so it is seeded on first use.
pub(crate) struct Stream<'a> {
    seed: &'a dyn Seed,
    generator: RefCell<Option<SmallRng>>,
}

impl<'a> Stream<'a> {
    pub fn new(seed: &'a dyn Seed) -> Stream<'a> {
        Stream { seed, generator: RefCell::new(None) }
    }

    fn draw<R>(&self, draw: impl FnOnce(&mut SmallRng) -> R) -> R {
        draw(self.generator.borrow_mut().get_or_insert_with(|| SmallRng::seed_from_u64(self.seed.draw())))
    }
}

/// What [`Tx::rng`](crate::Tx::rng) returns, for use with [`rand::Rng`]. Good for dice, but not for secrets.
pub struct Random<'tx>(pub(crate) &'tx Stream<'tx>);

impl RngCore for Random<'_> {
    fn next_u32(&mut self) -> u32 {
        self.0.draw(SmallRng::next_u32)
    }

    fn next_u64(&mut self) -> u64 {
        self.0.draw(SmallRng::next_u64)
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.0.draw(|generator| generator.fill_bytes(bytes));
    }
}
