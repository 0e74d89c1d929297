//! What an operator does about disasters: [`back_up`], [`restore`] and [`recover`].
//!
//! Each is a procedure that questions replicas through a [`Reach`] and keeps its files in a [`Folder`]. There are
//! no sockets, threads or clocks here, so the simulator runs the same code as the command line.
//! `docs/backup.md` is the guide.
//!
//! ```text
//! cluster ── copy ──> checkpoint, scan and log ── flatten ──> archive: one value for each key ── restore ──> cluster
//!                     of each cell, up to the cut
//! ```

mod archive;
mod copy;
mod cut;
mod flatten;
mod folder;
mod frames;
mod reach;
mod recover;
mod restore;
mod tears;

pub use archive::{Archive, Manifest, Origin};
pub use cut::{Plan, back_up};
pub use folder::{Folder, InMemory, OnDisk};
pub use reach::Reach;
pub use recover::{Verdict, Wreck, recover, survey};
pub use restore::{Restored, restore};
