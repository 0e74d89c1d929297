//! Small models of the protocols, for the `stateright` checker. `testing/model/README.md` says what they leave out.
//!
//! [`objects`], [`slots`] and [`sessions`] run on [`cells`], which takes a cell's log for granted.
//! [`restart`] looks inside one cell, and checks that its log deserves that trust. [`witnesses`] does so for a machine
//! that goes back in time. [`changes`] checks how the map is kept in etcd, and [`stopwatch`] that a restore of etcd is noticed.

pub mod cells;
pub mod changes;
pub mod explore;
pub mod objects;
pub mod restart;
pub mod rules;
pub mod sessions;
pub mod slots;
pub mod stopwatch;
pub mod witnesses;
