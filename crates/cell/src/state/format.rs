//! The number that log entries and books begin with, so that a later build can tell them from its own.

use crate::disk::Damaged;

/// Of all that is stored: a cell's entries, books and sessions, the store, and the cluster map. Any change to
/// those needs a new one, by the steps in `docs/upgrading.md`.
pub const FORMAT: u8 = 6;

/// Another format can only be damage: a node is refused long before, if its world has moved on to one.
pub(crate) fn strip<'a>(what: &str, bytes: &'a [u8]) -> Result<&'a [u8], Damaged> {
    bytes.strip_prefix(&[FORMAT]).ok_or_else(|| {
        Damaged(format!(
            "{what}: it is not in format {FORMAT}, and begins with {:?}",
            &bytes[..bytes.len().min(8)]
        ))
    })
}
