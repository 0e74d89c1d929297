//! All that the gateway, the store and the control plane know of a cell: ids, the layout of cells on nodes, requests and
//! their answers, and what a replica asks of its disk.

pub mod encoding;
mod era;
mod headroom;
mod ids;
mod layout;
mod lost_writes;
pub mod messages;
pub mod observe;
pub mod planted;
pub mod position;
mod roll;
mod slots;
pub mod storage;

pub use era::{Era, Origin, Uptime};
pub use headroom::{Fullness, Headroom};
pub use ids::{CellId, GatewayId, NodeId, Now, Time};
pub use layout::{Layout, Move, Stage, Wish};
pub use lost_writes::LostWrites;
pub use messages::path::Path;
pub use messages::postmark::Postmark;
pub use messages::routes::{LeaderNews, Routes};
pub use messages::{ToCell, feed, query, request};
pub use observe::census::Census;
pub use observe::fitness::{Ailment, Fitness, LostTime};
pub use observe::latencies::Latencies;
pub use observe::stats::{Counters, Counts, Event};
pub use observe::status::{Estate, Role, Status};
pub use observe::stuck::Stuck;
pub use position::Position;
pub use roll::{Objection, Petition, Roll};
pub use slots::{Run, SlotMap};
pub use storage::disk;
pub use storage::format::{FORMAT, OLDEST_FORMAT};
