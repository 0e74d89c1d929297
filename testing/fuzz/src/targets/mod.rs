//! The targets, by where their bytes come from.

pub mod backup;
pub mod cell;
pub mod files;
pub mod handlers;
pub mod players;
pub mod recording;
pub mod store;
