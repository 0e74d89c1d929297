//! What players can do. Each task is one transaction: it happens whole, or it is rejected and nothing does.
//!
//! The types of the arguments do the first checks. A `Ref` to a missing object rejects the task when it is
//! used, and an [`Amount`] below 1 never reaches the handler.

pub mod auction;
pub mod chat;
pub mod combat;
pub mod crafting;
pub mod guilds;
pub mod sailing;
pub mod trade;

/// A quantity of gold or xp: 1 or more.
pub type Amount = std::num::NonZeroU64;
