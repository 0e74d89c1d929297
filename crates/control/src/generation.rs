//! Ends a process whose virtual machine has been resumed from a snapshot, before it sends anything.
//!
//! Such a process has forgotten votes and acknowledgements, and nothing in its memory can tell it so. The hypervisor
//! can: it changes a counter in the *vmclock* page before the machine runs again. So **whatever writes to a socket calls
//! [`check`] once its bytes are fixed.** If the snapshot is taken between the two, they are only sent a second time.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64, fence};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};

/// Where Linux has the page.
pub const DEVICE: &str = "/dev/vmclock0";

// `struct vmclock_abi` of Linux's include/uapi/linux/vmclock-abi.h, in little-endian words of eight bytes.
const WORDS: usize = 14;
const MAGIC_AND_SIZE: usize = 0;
const FLAGS: usize = 3;
const COUNTER: usize = 13;
const MAGIC: u32 = u32::from_le_bytes(*b"VCLK");
const HAS_COUNTER: u64 = 1 << 8;

const LAST_WORDS: &[u8] =
    b"error: this machine has been resumed from a snapshot, so the node stops. Start it again, \
                            and it catches up as after a reboot\n";
/// How long other threads leave the first for those, in case nobody reads the log.
const LAST_WORDS_WITHIN: Duration = Duration::from_millis(100);

/// The page, and the counter as the process found it.
static WATCHED: OnceLock<(Page, u64)> = OnceLock::new();

struct Page(MmapRaw);

impl Page {
    fn open(path: &Path) -> io::Result<Page> {
        let (file, lacking) =
            (File::open(path)?, |what| Err(io::Error::new(io::ErrorKind::Unsupported, what)));
        // A device has no length. Reading past the end of a file would be a crash.
        if file.metadata().map(|it| it.is_file() && it.len() < 8 * WORDS as u64)? {
            return lacking("it is too short for a vmclock page");
        }
        let page = Page(MmapOptions::new().len(8 * WORDS).map_raw_read_only(&file)?);
        let head = page.word(MAGIC_AND_SIZE);
        if head as u32 != MAGIC {
            lacking("it is no vmclock page")
        } else if head >> 32 < 8 * WORDS as u64 || page.word(FLAGS) & HAS_COUNTER == 0 {
            lacking("the hypervisor keeps no generation counter in it")
        } else {
            Ok(page)
        }
    }

    /// The page's sequence lock is not needed for one aligned word.
    fn word(&self, index: usize) -> u64 {
        // SAFETY: the mapping is aligned, long enough, and lives as long as `self`. Any bits are a valid atomic, and
        // a relaxed load of this size is allowed on read-only memory.
        let words: &[AtomicU64; WORDS] = unsafe { &*self.0.as_ptr().cast() };
        u64::from_le(words[index].load(Relaxed))
    }
}

/// Has [`check`] watch the vmclock page at `path`, for the rest of the process's life.
pub fn watch(path: &Path) -> io::Result<()> {
    let page = Page::open(path)?;
    let first = page.word(COUNTER);
    WATCHED.get_or_init(|| (page, first));
    Ok(())
}

/// The generation in which this process began, if it watches one.
pub fn current() -> Option<u64> {
    WATCHED.get().map(|&(_, first)| first)
}

/// Does not return if the machine has been resumed.
#[inline]
pub fn check() {
    let Some((page, first)) = WATCHED.get() else { return };
    // The counter must be read after whatever the caller has made its bytes of.
    fence(Acquire);
    if page.word(COUNTER) != *first {
        stop();
    }
}

/// Not through the log, the standard streams or exit hooks, all of which may wait for other threads.
#[cold]
fn stop() -> ! {
    static IS_SAID: AtomicBool = AtomicBool::new(false);
    if IS_SAID.swap(true, Relaxed) {
        std::thread::sleep(LAST_WORDS_WITHIN);
    } else {
        drop(io::stderr().as_fd().try_clone_to_owned().and_then(|log| File::from(log).write_all(LAST_WORDS)));
    }
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(1) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The offsets are the header's, in bytes.
    fn open(size: u32, flags: u64, length: usize) -> Result<u64, String> {
        let (file, mut page) = (tempfile::NamedTempFile::new().unwrap(), vec![0; 4096]);
        page[..4].copy_from_slice(&0x4b4c_4356_u32.to_le_bytes());
        page[4..8].copy_from_slice(&size.to_le_bytes());
        page[24..32].copy_from_slice(&flags.to_le_bytes());
        page[104..112].copy_from_slice(&77_u64.to_le_bytes());
        std::fs::write(&file, &page[..length]).unwrap();
        Page::open(file.path()).map(|page| page.word(COUNTER)).map_err(|error| error.to_string())
    }

    #[test]
    fn the_counter_is_read_only_from_a_page_that_says_it_has_one() {
        assert_eq!(open(4096, 0x300, 4096), Ok(77));
        assert!(open(4096, 0x2ff, 4096).unwrap_err().contains("no generation counter"));
        assert!(open(104, 0x100, 4096).unwrap_err().contains("no generation counter"));
        assert!(open(4096, 0x100, 0).unwrap_err().contains("too short"));
        assert!(
            Page::open(Path::new("/dev/zero")).is_err_and(|error| error.to_string().contains("no vmclock"))
        );
    }
}
