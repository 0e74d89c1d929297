//! Recording a cluster's traffic as one trace. `docs/operate/recording.md` says what is promised.
//!
//! ```text
//!  gateway ── Tape ──┐                                     ┌─ Source ─┐
//!  gateway ── Tape ──┴─> Spool ── Batch, for each Ask ──>  ├─ Source ─┼─> Splicer ──> lines
//!            on each node                                  └──── in the Recorder ────┘
//! ```
//!
//! There are no sockets, files, threads or clocks here. Times are microseconds on the caller's own clock.

mod recorder;
mod source;
mod splicer;
mod spool;
mod tape;

pub use recorder::{Losses, Recorder};
pub use source::{BadBatch, Hole};
pub use spool::{Ask, LEASE_US, Occupied, STANDSTILL_US, Spool};
pub use tape::{Sent, Tape};
