//! The file of the running program. It is read in pieces, since with its debug information it may be larger than the
//! node's memory.

use std::fs::File;
use std::io::Read;
use std::sync::LazyLock;

const PIECE_BYTES: usize = 64 << 10;

fn open() -> Option<File> {
    // The link leads to the program that runs, even if an upgrade has replaced its file.
    File::open("/proc/self/exe").or_else(|_| File::open(std::env::current_exe()?)).ok()
}

/// `None` if the program cannot be read.
pub fn hash() -> Option<u32> {
    static HASH: LazyLock<Option<u32>> = LazyLock::new(|| {
        let mut program = open()?;
        let (mut hasher, mut piece) = (xxhash_rust::xxh3::Xxh3::new(), vec![0; PIECE_BYTES]);
        while let count @ 1.. = program.read(&mut piece).ok()? {
            hasher.update(&piece[..count]);
        }
        Some(hasher.digest() as u32)
    });
    *HASH
}

/// Whether this text is anywhere in the program. `None` if that cannot be read.
pub fn mentions(text: &str) -> Option<bool> {
    let (program, mut window) = (open()?, Vec::new());
    while (&program).take(PIECE_BYTES as u64).read_to_end(&mut window).ok()? > 0 {
        if memchr::memmem::find(&window, text.as_bytes()).is_some() {
            return Some(true);
        }
        window.drain(..window.len().saturating_sub(text.len()));
    }
    Some(false)
}
