//! What handlers and the runtime's storage both speak of. It lies below `api` and `wire`, so that the store, the replica and the
//! control plane are built without `api`. Games get all of it from there.

#![warn(missing_docs)]

mod key;
mod rejection;
mod starts;
mod tables;
mod text;

pub use key::{Key, SLOTS, Slot};
pub use rejection::{BAD_ARGUMENT, PRIVATE, Rejection, code, is_private};
use serde::{Deserialize, Serialize};
pub use starts::{Start, Starts};
pub use tables::{Salted, SaltedHasher, SaltedMap, SaltedSet, salt_tables};
pub use text::as_text;

/// The kind of a session's key. Players know a session by the key's name.
pub const SESSION_KIND: &str = "$s";
/// What a build that tracks accounts has among its indexed kinds. It is the kind of an account's own object.
pub const TRACKED_KIND: &str = "@account";

/// Which of a kind's views a watcher gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewId(pub u32);

/// Some new bytes, and then a stretch of the old ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch<'a> {
    /// The new bytes.
    pub fresh: &'a [u8],
    /// Where the old ones start.
    pub from: usize,
    /// How many they are.
    pub len: usize,
}
