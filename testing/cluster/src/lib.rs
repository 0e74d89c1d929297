//! A harness for tests that run a game's binary as real processes, with real sockets, disks and etcd.
//!
//! It uses only what an operator or a player has: the command line, `cluster.json`, signals and the protocol.

mod cluster;
pub mod crowd;
pub mod payments;
mod program;
mod socket;

use std::time::{Duration, Instant};

pub use cluster::{Cluster, Crash};
pub use program::{Program, Running};
pub use socket::Socket;

/// How long anything may take before it counts as stuck. It says nothing about how fast things should be.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Asks again and again, ever less often, until the answer is yes.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    within(what, async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(5) + started.elapsed() / 10).await;
        }
    })
    .await
}

/// Fails the test if `future` is stuck.
pub async fn within<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("gave up waiting for: {what}"))
}
