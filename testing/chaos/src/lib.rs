//! Fault tests on real processes. `testing/chaos/README.md` is the guide.
//!
//! ```text
//! nemesis ──breaks──> rig <──plays── lists, talk, tidefall ──history──> judge
//! ```
//!
//! [`run`] joins these in rounds. Only [`rig`] and [`nemesis`] need the cluster to be on this machine.

pub mod game;
pub mod judge;
pub mod lists;
pub mod nemesis;
pub mod run;
pub mod talk;
mod tidefall;

pub use unzoned_rig::wired::{self as rig, until, within};
pub use unzoned_rig::{PATIENCE, now, say};
