//! Fault tests on real processes. `docs/fault-tests.md` is the guide.
//!
//! ```text
//! nemesis ──breaks──> rig <──plays── lists, talk, tidefall ──history──> judge
//! ```
//!
//! [`run`] joins these in rounds. Only [`rig`] and [`nemesis`] need the cluster to be on this machine.

pub mod game;
pub mod judge;
pub mod lists;
pub mod nemesis;
pub mod rig;
pub mod run;
pub mod talk;
mod tidefall;

use std::fmt::Display;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use unzoned_check::Micros;

/// How long anything may take, with no fault in its way, before it counts as stuck.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Microseconds since 1970. It keeps its pace if the machine's clock is set.
pub fn now() -> Micros {
    static START: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    (START.0 + START.1.elapsed()).as_micros() as Micros
}

/// Prints a line with the time of day in UTC, as the nodes' logs have it.
pub fn say(line: impl Display) {
    let (s, ms) = (now() / 1_000_000, now() / 1000 % 1000);
    println!("{:02}:{:02}:{:02}.{ms:03} {line}", s / 3600 % 24, s / 60 % 60, s % 60);
}

/// Fails if `future` is stuck.
pub async fn within<T>(what: &str, future: impl Future<Output = T>) -> Result<T> {
    let outcome = tokio::time::timeout(PATIENCE, future).await.ok();
    outcome.with_context(|| format!("no progress: waited {PATIENCE:?} for {what}"))
}

/// Asks again and again until the answer is yes.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) -> Result<()> {
    within(what, async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await
}
