//! Waiting for a condition, and giving up on it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// How long anything may take, with no fault in its way, before it counts as stuck. It says nothing about how fast
/// things should be.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Ever less often, since a condition may cost a command.
const USUAL: Patience = Patience { limit: PATIENCE, pause: |waited| Duration::from_millis(5) + waited / 10 };

#[derive(Clone, Copy)]
pub struct Patience {
    pub limit: Duration,
    /// Between two questions, from the time waited so far.
    pub pause: fn(Duration) -> Duration,
}

impl Patience {
    /// Fails if `future` is stuck.
    pub async fn within<T>(self, what: &str, future: impl Future<Output = T>) -> Result<T> {
        let outcome = tokio::time::timeout(self.limit, future).await.ok();
        outcome.with_context(|| format!("no progress: waited {:?} for {what}", self.limit))
    }

    /// Asks again and again until the answer is yes.
    pub async fn until(self, what: &str, mut holds: impl AsyncFnMut() -> bool) -> Result<()> {
        let started = Instant::now();
        let asking = async {
            while !holds().await {
                tokio::time::sleep((self.pause)(started.elapsed())).await;
            }
        };
        self.within(what, asking).await
    }
}

/// Fails the test unless the answer comes to be yes.
pub async fn until(what: &str, holds: impl AsyncFnMut() -> bool) {
    USUAL.until(what, holds).await.unwrap_or_else(|_| give_up(what))
}

/// Fails the test if `future` is stuck.
pub async fn within<T>(what: &str, future: impl Future<Output = T>) -> T {
    USUAL.within(what, future).await.unwrap_or_else(|_| give_up(what))
}

fn give_up(what: &str) -> ! {
    panic!("gave up waiting for: {what}")
}
