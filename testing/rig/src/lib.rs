//! Real processes for tests, with real sockets, disks and etcd.
//!
//! | for | use |
//! |---|---|
//! | a cluster as an operator has it: `cluster up`, the command line and signals | [`Cluster`] |
//! | a cluster whose links, disks and clocks can be broken | [`wired::Rig`] |
//! | one process, such as a node with odd settings, or a server | [`Daemon`], at an address of a [`Subnet`] |
//! | a command, or a player without the client library | [`Program`], [`Socket`] |
//! | waiting | [`until`] and [`within`], or a [`Patience`] of your own |
//!
//! The check in `testing/black-box` uses none of this, so that it shares no mistake with it.

mod clock;
mod cluster;
mod crash;
mod daemon;
mod log;
mod program;
mod socket;
mod subnet;
mod wait;
pub mod wired;

pub use clock::{now, say};
pub use cluster::Cluster;
pub use crash::Crash;
pub use daemon::{Daemon, etcd};
pub use program::{Program, Running};
pub use socket::Socket;
pub use subnet::Subnet;
pub use wait::{PATIENCE, Patience, until, within};
