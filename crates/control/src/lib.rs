//! The control plane: which nodes exist, and where each cell's replicas should be.
//!
//! A node calls [`Control::join`], follows the [`ClusterMap`] and says how its cells are doing. One
//! node at a time also runs the [`Planner`], which has no I/O and so runs in the simulator too.
//! No task ever waits for any of this.

mod admission;
mod alone;
mod control;
mod descent;
mod embedded;
mod error;
mod etcd;
mod etcd_term;
mod files;
mod founding;
#[doc(hidden)]
pub mod fuzzing;
pub mod generation;
mod headway;
pub mod local;
mod map;
mod memory;
mod placement;
mod planner;
mod report;
mod secret;
mod turns;
mod versions;

pub use admission::{Credentials, Trust};
pub use alone::{go_on_alone, may_have_grown};
pub use control::{Backend, Control, Owner, Settings};
pub use descent::{Ancestry, Birth};
pub use error::{ControlError, DrainError};
pub use etcd::client::etcd_http;
pub use etcd::login::EtcdLogin;
#[doc(hidden)]
pub use etcd::map_in_etcd;
pub use etcd_term::EtcdTerm;
pub use files::write_progress;
pub use founding::order_world;
pub use headway::Headway;
pub use map::{ClusterId, ClusterMap, Member, Profile};
pub use memory::{has_joined, saved_map};
pub use planner::{Planner, Policy};
pub use report::{Health, Homes, LedCell, Report, Space};
pub use secret::Secret;
pub use versions::{Build, FORMATS, Span, Standing, Terms, Unknown, WIRE};
