//! After Ctrl-C or `kill`, a run ends at its next step as on any error, which stops the servers and removes their data.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use tokio::signal::unix::{SignalKind, signal};

use crate::machine::runtime;

static IS_INTERRUPTED: AtomicBool = AtomicBool::new(false);

pub fn catch() -> Result<()> {
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let runtime = runtime()?;
        let mut signal = runtime.block_on(async { signal(kind) })?;
        std::thread::spawn(move || {
            IS_INTERRUPTED.store(runtime.block_on(signal.recv()).is_some(), Ordering::Relaxed)
        });
    }
    Ok(())
}

pub fn check() -> Result<()> {
    ensure!(!IS_INTERRUPTED.load(Ordering::Relaxed), "interrupted");
    Ok(())
}
