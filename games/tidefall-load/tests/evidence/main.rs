//! Evidence that the check and the audit are worth something: they pass what the real handlers do, and
//! each of their rules fails when its anomaly is planted.

mod agreement;
mod machines;
mod planted_across_machines;
mod planted_in_history;
mod planted_in_world;
mod table;
