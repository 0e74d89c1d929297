//! What an operator does about disasters: [`back_up`], [`follow`], [`restore`] and [`recover`]. [`export`] and [`list`] read
//! a part of the world as a backup reads all of it.
//!
//! Each is a procedure that an operator's *tool* runs. It questions replicas through a [`Reach`], and has the nodes do
//! the heavy work as [`Job`]s. There are no sockets, files, threads or clocks here, so the simulator runs the same code as the
//! command line and the nodes. `docs/operate/backup.md` is the guide.
//!
//! ```text
//! the tool              cut ─────────────> audit ─────────────> copy ──────────────> archive ──> restore
//!                        │ holders           │                    │
//! a job for a replica   hold: a snapshot,   replay, and settle   part: one value
//!                       and the log to       the loans           for each key
//!                       the cut
//! ```

mod archive;
mod audit;
mod call;
mod ceded;
mod claim;
mod copy;
mod cut;
mod fold;
mod folder;
mod follow;
mod frames;
mod gone;
mod hold;
mod holders;
mod index;
mod job;
mod load;
mod manifest;
mod name;
mod orphans;
mod part;
mod pin;
mod plan;
mod prune;
mod reach;
mod recover;
mod restore;
mod site;
mod tears;
mod time;
mod timeline;
mod way;

pub use archive::Archive;
pub use call::{Answer, Call, Dispatch, Keys, PageStart};
pub use copy::{Listing, back_up, export, list};
pub use folder::{Bucket, Folder, InMemory, NewFile, Place};
pub use follow::{Following, follow};
pub use job::{Job, Jobs};
pub use manifest::{Manifest, Origin};
pub use name::is_of_a_layer;
pub use pin::Pin;
pub use plan::Plan;
pub use reach::Reach;
pub use recover::{Verdict, Wreck, recover, release_accepted_losses, survey};
pub use restore::{Restored, Source, restore, restore_begun};
pub use site::{Site, Snapshot, Written};
pub use time::Time;
pub use timeline::Timeline;
