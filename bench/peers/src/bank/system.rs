//! What the comparison asks of each system.

use std::time::Duration;

use anyhow::Result;

use super::load::{Gauge, Step, Tally};
use super::workload::Workload;

/// For a system that gains from many clients. One process may be limited to 20,000 files.
pub const LONG_LADDER: &[usize] = &[256, 1024, 2048, 4096, 6144, 8192, 12288, 16384];

/// A running cluster with its accounts open. Dropping it stops the cluster.
pub trait System {
    fn version(&self) -> String;

    /// The numbers of clients that are worth trying.
    fn ladder(&self, workload: Workload) -> &'static [usize];

    /// How much load it needs before it is at its best, as a JVM does.
    fn priming(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns once every transfer that it took from the script has committed.
    fn run(&mut self, step: &Step, gauge: &Gauge) -> Result<Tally>;

    /// Every balance by the account's number, once for each replica that can be asked apart.
    fn balances(&mut self) -> Result<Vec<Vec<i64>>>;
}
