//! What is replicated: the books of who may use what, the objects' values, and how both are stored.

pub(crate) mod books;
pub mod flatten;
pub(crate) mod format;
pub(crate) mod overlay;
pub(crate) mod replay;
pub(crate) mod session;
mod takeover;

pub(crate) use unzoned_wire::storage::delta;
