//! The time of day, for histories and for lines that are read beside the nodes' logs.

use std::fmt::Display;
use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime};

/// Microseconds since 1970. It keeps its pace if the machine's clock is set.
pub fn now() -> u64 {
    static START: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    (START.0 + START.1.elapsed()).as_micros() as u64
}

/// Prints a line with the time of day in UTC, as the nodes' logs have it.
pub fn say(line: impl Display) {
    let (s, ms) = (now() / 1_000_000, now() / 1000 % 1000);
    println!("{:02}:{:02}:{:02}.{ms:03} {line}", s / 3600 % 24, s / 60 % 60, s % 60);
}
