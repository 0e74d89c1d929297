//! A job's way through a cell.
//!
//! ```text
//!   admitted ──> attempt ──> done
//!                 │   ^
//!      misses an  │   │ has all that it needs
//!         object  v   │
//!                waiting ──> travels to a cell with more of its weight
//!                 │   ^
//!   patience ends v   │ the missing objects come
//!                stalled ──> deadline: rejected as `unavailable`, as it is at once if it needs a silent cell
//! ```

mod attempts;
mod calls;
mod deadlines;
pub(super) mod job;
mod moves;
mod remote;
pub(super) mod searches;
mod travel;
pub(super) mod visitors;
pub(super) mod waiting;
