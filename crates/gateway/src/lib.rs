//! A gateway: it carries players' tasks to cells and their answers back, and meets overload at the door.
//!
//! There are no sockets, threads or clocks here. A driver hands a [`Gateway`] its inputs with `handle_*`,
//! and collects what it wants sent with [`Gateway::poll`]. A gateway holds nothing that matters: if it
//! is lost, its players resume elsewhere.

mod audiences;
mod auth;
mod cells;
mod config;
mod connection;
mod context;
mod discretion;
mod farewells;
mod feeds;
mod flight;
mod gaps;
mod gateway;
mod history;
mod leaving;
mod limiter;
mod line;
mod listener;
mod listeners;
mod live;
mod moves;
mod names;
mod near;
mod operators;
mod output;
mod pace;
mod paths;
mod pause;
mod room;
mod schedule;
mod session;
mod sources;
mod stats;
#[cfg(test)]
mod tests;
mod watches;

pub use auth::{Authenticator, DevTokens, Proof, Refusal, Verdict, identity};
pub use config::Config;
pub use gateway::Gateway;
pub use history::History;
pub use listener::{Listener, Turn};
pub use live::Note;
pub use moves::{Addresses, MovePolicy};
pub use output::{ConnectionId, Held, Output, ToClient};
pub use pace::{Pace, Rate};
pub use paths::{MeanPath, Paths};
pub use sources::{ChannelView, InboxView};
pub use stats::{Counters, Event, Status};
