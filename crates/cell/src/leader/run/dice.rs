//! A task's random numbers depend on which task it is, and on nothing else.
//!
//! Whether an attempt stands often depends on what it has drawn: a win may need an object that a loss does not. If another
//! attempt could draw afresh, wins would be rarer than the game says. So no seed is ever drawn, or kept: each way of running a
//! handler derives it here, and gets the same in any cell, under any leader, and however often the task was refused.
//!
//! The hash is keyed with the world's secret, so a player cannot foresee a seed. It covers the name and the arguments, so
//! a refusal says nothing about another task that could be sent in its place.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;
use unzoned_api::Key;
use unzoned_api::host::Origin;

use super::spelling;

/// What tells a task from all others of its world.
pub(crate) struct Throw<'a> {
    /// Its session or timer.
    pub anchor: &'a Key,
    /// See [`Turn::seq`](crate::leader::route::job::Turn::seq).
    pub seq: u64,
    pub name: &'a str,
    pub args: &'a [u8],
}

impl Throw<'_> {
    #[inline]
    pub fn seed(&self, secret: u128, origin: Origin) -> u64 {
        let (anchor, name) = (self.anchor.as_str().as_bytes(), self.name.as_bytes());
        // A player may send a task that has a hook's name, arguments and number.
        let is_sent = matches!(origin, Origin::Player | Origin::Operator);
        let head = [self.seq, is_sent.into(), anchor.len() as u64, name.len() as u64].map(u64::to_le_bytes);
        let mut hasher = SipHasher13::new_with_key(&secret.to_le_bytes());
        let standard = is_sent.then(|| spelling::standard(self.args)).flatten();
        let args = standard.as_deref().unwrap_or(self.args);
        [head.as_flattened(), anchor, name, args].into_iter().for_each(|part| hasher.write(part));
        hasher.finish()
    }
}
