//! The rules by which a node hosts its replicas: which ones run, what waits for them, what they are told of their
//! machine, and what becomes of their data when they end.
//!
//! There are no sockets, files, threads or clocks here, so the simulator runs the same rules as a real node.

mod account;
mod checkup;
mod fate;
mod inbox;
mod leads;
mod reach;
mod roster;
mod surroundings;

pub use account::{Account, Holding, Reading, reserve_bytes};
pub use checkup::{Checkup, Findings};
pub use fate::{Ending, Fate, OnlyCopyDamaged, has_only_copy};
pub use inbox::{Inbox, Lane};
pub use leads::keeps_its_lead;
pub use reach::Reach;
pub use roster::Roster;
pub use surroundings::Surroundings;
