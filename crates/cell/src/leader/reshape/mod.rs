//! What a leader does while the world grows or shrinks: it hands over slots, and parts from cells that close.

mod mover;
mod pace;
pub(crate) mod parting;

pub(crate) use self::mover::Mover;
