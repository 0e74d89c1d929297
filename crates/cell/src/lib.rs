//! A cell: a Raft group that owns a changing set of objects, and runs tasks on them.
//!
//! There are no sockets, files, threads or clocks here. A driver hands a [`Replica`] its inputs with
//! `handle_*`, and collects what it wants sent and stored with [`Replica::poll`].

mod books;
mod census;
mod config;
mod delta;
pub mod disk;
mod era;
pub mod feed;
pub mod finding;
pub mod flatten;
mod format;
#[doc(hidden)]
pub mod fuzzing;
mod ids;
mod latencies;
mod layout;
mod leader;
mod overlay;
pub mod packet;
pub mod page;
pub mod planted;
mod postmark;
pub mod query;
mod replay;
mod replica;
mod replication;
pub mod request;
mod roll;
mod routes;
mod slots;
mod stats;
mod status;
mod stuck;

pub use census::Census;
pub use config::Config;
pub use era::Era;
pub use format::FORMAT;
pub use ids::{CellId, GatewayId, NodeId, Now, Time};
pub use latencies::Latencies;
pub use layout::{Layout, Move, Stage, Wish};
pub use postmark::Postmark;
pub use replica::{Output, Replica};
pub use replication::Position;
pub use roll::{Petition, Roll};
pub use routes::Routes;
pub use slots::{Run, SlotMap};
pub use stats::{Counters, Counts, Event};
pub use status::{Estate, Role, Status};
pub use stuck::Stuck;
