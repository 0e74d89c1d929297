//! A real folder of format 6.

use std::path::{Path, PathBuf};

/// Returns the store's folder. The `testbed` of 4caf4877 wrote it, as `dev` with two cells, and was killed. It has tables,
/// and a journal of many batches.
pub fn unpack(into: &Path) -> PathBuf {
    super::unpack("format-6.tar.gz", into);
    into.join("dev/store")
}
