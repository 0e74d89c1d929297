//! What the tests of whole clusters share: the rig, and a crowd of players.
//!
//! They use only what an operator or a player has: the command line, `cluster.json`, signals and the protocol.

pub mod crowd;
pub mod payments;

pub use unzoned_rig::{Cluster, Crash, PATIENCE, Program, Running, Socket, Subnet, until, within};
