//! A real folder of format 7.

use std::path::{Path, PathBuf};

/// Returns the store's folder. The `shop` of 298533c1 wrote it, as one node of three, and was killed.
pub fn unpack(into: &Path) -> PathBuf {
    super::unpack("format-7.tar.gz", into);
    into.join("n1/store")
}
