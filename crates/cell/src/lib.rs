//! A cell: a Raft group that owns a changing set of objects, and runs tasks on them.
//!
//! There are no sockets, files, threads or clocks here. A driver hands a [`Replica`] its inputs with
//! `handle_*`, and collects what it wants sent and stored with [`Replica::poll`].

mod config;
mod encoding;
mod era;
#[doc(hidden)]
pub mod fuzzing;
mod ids;
mod layout;
mod leader;
mod observe;
pub mod planted;
mod replica;
mod replication;
mod roll;
mod state;
mod warm;
mod wire;
mod workers;

pub use config::Config;
pub use era::{Era, Origin, Uptime};
pub use ids::{CellId, GatewayId, NodeId, Now, Time};
pub use layout::{Layout, Move, Stage, Wish};
pub use observe::census::Census;
pub use observe::latencies::Latencies;
pub use observe::stats::{Counters, Counts, Event};
pub use observe::status::{Estate, Role, Status};
pub use observe::stuck::Stuck;
pub use observe::{finding, page};
pub use replica::{Output, Replica};
pub use replication::Position;
pub use roll::{Objection, Petition, Roll};
pub use state::format::{FORMAT, OLDEST_FORMAT};
pub use state::overlay::Filing;
pub use state::slots::{Run, SlotMap};
pub use state::{disk, flatten};
pub use warm::{Room, Warm};
pub use wire::path::Path;
pub use wire::postmark::Postmark;
pub use wire::routes::Routes;
pub use wire::{feed, packet, query, request};
pub use workers::Workers;
