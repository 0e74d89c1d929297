//! What a cell and its store both know. Each file uses only those before it in this order: `format`, `records`, [`delta`],
//! [`changes`], [`layer`], `job`, `milestone`, [`disk`].

pub mod changes;
pub mod delta;
pub mod disk;
pub(crate) mod format;
mod job;
pub mod layer;
mod milestone;
mod records;
