//! The one way to run a handler, with the sessions, ids, timers and quotas around it.
//!
//! [`Work::run`] changes nothing. It looks at a [`Scene`], and notes what it has used and done. So any thread may call it, and
//! call it again if another run has got in first. A [batch](super::batch) decides which runs take effect.

pub(super) mod alarms;
mod attempt;
pub(super) mod binding;
pub(super) mod deeds;
pub(super) mod dice;
mod id_claims;
mod live;
pub(super) mod mint;
pub(super) mod order;
pub(super) mod outcome;
pub(super) mod presence;
mod quota;
mod reads;
pub(super) mod ringer;
mod room;
mod rules;
mod runner;
pub(super) mod scene;
mod serving;
mod spelling;
mod txn;
pub(super) mod uses;
mod work;

pub(crate) use self::serving::TASKS_AT_A_TIME;
pub(crate) use self::work::{Desk, Work};
