//! Plays Tidefall against a cluster, times it, and checks that every answer was right.
//!
//! A run flows through these modules in order:
//!
//! - [`world`] seeds the cluster, and reads the state that the run starts from.
//! - [`traffic`] says who sends what and when, and [`play`] sends it and keeps a [`history`].
//! - [`check`] replays that history on the [`model`], and [`audit`] reads the world once more.
//! - [`report`] turns the history and what [`servers`] saw into figures.
//!
//! [`fleet`] does the same from many machines, each of which keeps its own history.
//!
//! `games/tidefall-load/README.md` explains the rules, the measurements and the commands.

pub mod anomaly;
pub mod audit;
pub mod check;
pub mod cli;
pub mod commands;
pub mod credentials;
pub mod fleet;
pub mod history;
mod judge;
pub mod model;
pub mod object;
pub mod part;
pub mod play;
mod progress;
pub mod reply;
pub mod report;
pub mod servers;
pub mod task;
pub mod traffic;
pub mod world;
