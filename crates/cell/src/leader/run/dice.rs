//! A task's random numbers depend on which task it is, and on nothing else.
//!
//! Whether an attempt stands often depends on what it has drawn: a win may need an object that a loss does not. If another
//! attempt could draw afresh, wins would be rarer than the game says. So no seed is ever drawn, or kept: each way of running a
//! handler derives it here, and gets the same in any cell, under any leader, and however often the task was refused.
//!
//! The hash is keyed with the world's secret, so a player cannot foresee a seed. It covers the name and the arguments, so
//! a refusal says nothing about another task that could be sent in its place.

use std::cell::Cell;

use siphasher::sip::SipHasher13;
use unzoned_api::Key;
use unzoned_api::host::{Origin, Seed};

use super::spelling;

/// What tells a task from all others. The seed is worked out only if its handler draws.
pub(crate) struct Throw<'a> {
    /// The world's.
    pub secret: u128,
    /// Its session or timer.
    pub anchor: &'a Key,
    /// See [`Turn::seq`](crate::leader::route::job::Turn::seq).
    pub seq: u64,
    pub name: &'a str,
    pub args: &'a [u8],
    pub origin: Origin,
}

/// A seed that shows whether the handler has drawn from it.
pub(super) struct Watched<S> {
    seed: S,
    is_drawn: Cell<bool>,
}

impl<S> Watched<S> {
    pub fn new(seed: S) -> Watched<S> {
        Watched { seed, is_drawn: Cell::new(false) }
    }

    pub fn is_drawn(&self) -> bool {
        self.is_drawn.get()
    }

    pub fn flag(&self) -> &Cell<bool> {
        &self.is_drawn
    }
}

impl<S: Seed> Seed for Watched<S> {
    fn get(&self) -> u64 {
        self.seed.get()
    }

    fn draw(&self) -> u64 {
        self.is_drawn.set(true);
        self.seed.get()
    }
}

impl Seed for Throw<'_> {
    fn get(&self) -> u64 {
        let (anchor, name) = (self.anchor.as_str().as_bytes(), self.name.as_bytes());
        // A player may send a task that has a hook's name, arguments and number.
        let is_sent = matches!(self.origin, Origin::Player | Origin::Operator);
        let head = [self.seq, is_sent.into(), anchor.len() as u64, name.len() as u64].map(u64::to_le_bytes);
        let mut text =
            Vec::with_capacity(size_of_val(&head) + anchor.len() + name.len() + 2 * self.args.len() + 1);
        [head.as_flattened(), anchor, name].into_iter().for_each(|part| text.extend_from_slice(part));
        let start = text.len();
        if !is_sent || spelling::add_standard(self.args, &mut text).is_none() {
            text.truncate(start);
            text.extend_from_slice(self.args);
        }
        SipHasher13::new_with_key(&self.secret.to_le_bytes()).hash(&text)
    }
}
