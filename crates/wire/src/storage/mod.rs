//! What a cell and its store both know. Each file uses only those before it in this order: `format`, `records`, [`delta`],
//! [`changes`], [`layer`], `job`, [`disk`], `warm`.

pub mod changes;
pub mod delta;
pub mod disk;
mod ends;
pub(crate) mod format;
mod job;
pub mod layer;
mod records;
pub(crate) mod warm;
