//! One node's disk: the log that its cells share, and their objects.
//!
//! A [`Store`] serves [`unzoned_wire::disk::DiskRequest`]s for any number of cells, on a fixed handful of
//! threads. The log is kept by `raft-engine` and the objects in files of our own.
//!
//! ```text
//! identity, identity.copy    whose folder this is
//! lost-writes-CODE           the disk is known to lack synced writes, and nobody has made that good
//! short-log-CODE             the only copy's log ends before its receipt, so the store was not opened
//! accepted-loss-CODE         an operator has given up what either of those lacks
//! data/log/, data/objects/   the two engines
//! data/receipt               the number of the log's last write, if a cell has had no other replica
//! damaged/                   the last `data/` that failed its checks, and any before it that may be the only copy
//! preserved/                 copies of replicas, each a store of its own, unless `preserved_dir` is elsewhere
//! ```
//!
//! **A store comes back as it once was, or empty, and never as a mixture.** Both are safe for a replica.
//! So the log seals every write with a summary of all that it should hold, the objects' manifest names all of their
//! files, and each of the two records how far the other had got.
//!
//! **A store keeps its lineage only if it is proved to be current,** by a note in the machine's memory.
//!
//! **A failed disk is never tried again.** The first error raises a [`Fault`], and no reply follows it.

mod alarm;
pub mod aside;
mod disk;
mod engines;
mod error;
mod folder;
#[doc(hidden)]
pub mod fuzzing;
mod identity;
mod lineage;
mod log;
mod objects;
mod opening;
mod preserved;
mod progress;
mod record;
mod scrub;
mod sectors;
mod space;
mod store;
mod upgrade;
mod workers;

pub use disk::Disk;
pub use error::{Fault, OpenError, contains_panic};
pub use folder::{DAMAGED, create_folder, make_private};
pub use identity::Identity;
pub use lineage::{CaughtUp, DEFAULT_PROOF_DIR, Doubt, Shortfall, accept_loss, drop_proof};
pub use objects::snapshot::Snapshot;
pub use objects::written::WrittenKeys;
pub use preserved::{PRESERVED, join_copies};
pub use progress::Progress;
pub use space::ObjectBytes;
pub use store::{Options, Stats, Store};
pub use upgrade::check_upgrade;
