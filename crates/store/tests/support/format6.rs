//! A real folder of format 6.

use std::path::{Path, PathBuf};
use std::process::Command;

/// The `testbed` of 4caf4877 wrote it, as `dev` with two cells, and was killed. It has tables, and a journal of many batches.
const PACKED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-6.tar.gz");

/// Returns the store's folder.
pub fn unpack(into: &Path) -> PathBuf {
    assert!(Command::new("tar").args(["-xzf", PACKED, "-C"]).arg(into).status().unwrap().success());
    into.join("dev/store")
}
