//! The number of the format in which everything is stored.

/// Of all that is stored: a cell's entries, books and sessions, the store, and the cluster map. Any change to
/// those needs a new one, by the steps in `CONTRIBUTING.md`.
pub const FORMAT: u8 = 10;
/// Folders from this format on come forward when a node starts on them.
pub const OLDEST_FORMAT: u8 = 6;
