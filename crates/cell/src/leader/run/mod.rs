//! Runs handlers, with the sessions, ids, timers and quotas around them.

pub(super) mod alarms;
pub(super) mod attempt;
pub(super) mod dice;
pub(super) mod presence;
mod quota;
mod reads;
pub(super) mod ringer;
mod rules;
pub(super) mod runner;
pub(super) mod serving;
mod spelling;
mod step;
