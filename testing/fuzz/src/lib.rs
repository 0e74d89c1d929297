//! A fuzz target for every decoder that faces the network or the disk. See `testing/fuzz/README.md`.
//!
//! A target is a plain function of bytes, which fails by panicking. `libfuzzer/` runs the targets under libFuzzer,
//! and this crate's tests run them on stable Rust, over `corpus/` and fixed mutations of it.

pub mod game;
pub mod rig;
pub mod targets;

use std::path::{Path, PathBuf};

use targets::{cell, files, players, store};

pub struct Target {
    pub name: &'static str,
    /// True if it made sense of the input. That is how a test notices a corpus that has gone stale.
    pub run: fn(&[u8]) -> bool,
    /// The most that one input may allocate at a time.
    pub memory_mib: usize,
    /// How many mutations the tests try.
    pub mutations: usize,
}

const fn target(name: &'static str, run: fn(&[u8]) -> bool) -> Target {
    Target { name, run, memory_mib: 32, mutations: 5000 }
}

pub const TARGETS: &[Target] = &[
    target("websocket", players::websocket),
    target("frames", players::frames),
    Target { memory_mib: 256, mutations: 1000, ..target("gateway", players::gateway) },
    Target { mutations: 2000, ..target("token", players::token) },
    target("client", players::client),
    target("arguments", targets::handlers::arguments),
    target("objects", targets::handlers::objects),
    target("peer", cell::peer),
    target("packet", cell::packet),
    target("recovered", cell::recovered),
    // A delta may build an object of 64 MiB before it is refused.
    Target { memory_mib: 256, ..target("log", cell::log) },
    target("records", store::records),
    Target { memory_mib: 256, mutations: 30, ..target("folder", store::folder) },
    target("backup", targets::backup::backup),
    target("map", files::map),
    Target { mutations: 2000, ..target("settings", files::settings) },
    // zstd's own buffers are not counted, and it limits them itself.
    Target { mutations: 2000, ..target("trace", files::trace) },
    target("recording", targets::recording::batches),
];

impl Target {
    pub fn named(name: &str) -> Option<&'static Target> {
        TARGETS.iter().find(|target| target.name == name)
    }

    /// Holds seeds, and inputs that once failed, whose names start with `bug-`.
    pub fn corpus(&self) -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(self.name)
    }
}

/// Stands between the parts of an input. Unlike a length, it survives a change to the part before it.
pub const SEPARATOR: [u8; 4] = *b"\n--\n";

pub fn parts(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    std::iter::from_fn(move || {
        let all = rest.take()?;
        let Some(end) = all.windows(SEPARATOR.len()).position(|it| it == SEPARATOR) else { return Some(all) };
        rest = Some(&all[end + SEPARATOR.len()..]);
        Some(&all[..end])
    })
}

/// A folder for one input, in memory if the system has such a place.
fn scratch() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).expect("a temporary folder")
}
