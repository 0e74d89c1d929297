//! Keeps memory ready for a busy node's threads, so that they do not wait for the kernel.
//!
//! The logs and overlays grow by tens of megabytes a second until their first checkpoints. The first touch of a huge page
//! stops a thread for 5 to 40 ms on a virtual machine, and for the links' reader that is a stop of the whole node. So a thread
//! that nobody waits for takes a block from each of the allocator's arenas, touches it, and gives it back. The allocator
//! hands out such memory before it takes more. See journal/361-the-late-second.md.
#![allow(unsafe_code)]

use std::ffi::CString;
use std::ptr::null_mut;

use tikv_jemalloc_sys::{MALLOCX_ARENA, MALLOCX_TCACHE_NONE, dallocx, mallctl, mallocx};

/// As in [`OPTIONS`].
const ARENAS: usize = 8;
/// Several times what an arena grows by between two turns.
const READY_BYTES: usize = 8 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A turn is due when the log has grown by this much in one of the supervisor's ticks, so a quiet node has none.
pub const TURN_BYTES: u64 = 128 << 10;

/// jemalloc reads its options from this symbol. A task touches memory all over a large heap, so huge pages save it many
/// walks of the page tables. What a checkpoint frees is kept for the log that follows, and may be cut up for blocks of any size.
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"thp:always,metadata_thp:auto,background_thread:true,max_background_threads:1,\
    dirty_decay_ms:120000,narenas:8,lg_extent_max_active_fit:32"
    .to_bytes_with_nul()[0];

/// It takes microseconds if each arena still has its block.
pub fn make_ready() {
    for arena in 0..ARENAS {
        let flags = MALLOCX_ARENA(arena) | MALLOCX_TCACHE_NONE;
        // SAFETY: the size is not zero. The block is written within its size, and freed as it was allocated.
        unsafe {
            let block = mallocx(READY_BYTES, flags).cast::<u8>();
            if block.is_null() {
                return;
            }
            keep_what_is_freed(arena);
            for at in (0..READY_BYTES).step_by(HUGE_PAGE_BYTES).chain([READY_BYTES - 1]) {
                block.add(at).write_volatile(0);
            }
            dallocx(block.cast(), flags);
        }
    }
}

/// Otherwise any free stretch of 8 MiB goes back to the kernel at once, and a truncated log leaves many.
fn keep_what_is_freed(arena: usize) {
    let name = CString::new(format!("arena.{arena}.oversize_threshold")).expect("it has no zero");
    let mut never = usize::MAX;
    // SAFETY: that setting is a `size_t`. A failure costs only time.
    unsafe { mallctl(name.as_ptr(), null_mut(), null_mut(), (&raw mut never).cast(), size_of::<usize>()) };
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// These tests have the system's allocator, so nothing else uses the arena.
    #[test]
    fn small_blocks_are_cut_from_the_memory_that_a_large_one_has_left() {
        make_ready();
        let flags = MALLOCX_ARENA(ARENAS - 1) | MALLOCX_TCACHE_NONE;
        // SAFETY: each block is used within its size.
        let found = unsafe {
            let large = mallocx(READY_BYTES, flags).cast::<u8>();
            large.write_bytes(7, READY_BYTES);
            dallocx(large.cast(), flags);
            mallocx(4096, flags).cast::<u8>().add(4095).read_volatile()
        };
        assert_eq!(found, 7, "it is fresh from the kernel");
    }
}
