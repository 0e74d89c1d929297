//! The allocator, inside which no thread is ever parked: it might hold a lock that every other thread needs.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, compiler_fence};

use tikv_jemallocator::Jemalloc;

use super::bans::Cause;
use super::probe::Probe;

/// Far more stack than jemalloc ever uses.
const STACK_MARGIN_BYTES: usize = 256 << 10;

/// The flags are atomic because the thread shares them with its signal handlers.
struct Thread {
    is_inside: AtomicBool,
    must_stop: AtomicBool,
    /// Below this address, the stack is as good as used up.
    stack_floor: Cell<usize>,
}

thread_local! {
    static THREAD: Thread = const {
        Thread { is_inside: AtomicBool::new(false), must_stop: AtomicBool::new(false), stack_floor: Cell::new(0) }
    };
}

/// jemalloc, made safe for stopping runaway handlers.
pub struct Allocator;

/// Call this first in a thread that runs handlers. The allocator's frames are a recursion's deepest, so that
/// is where its stack would most likely run out. It is stopped before it gets there.
pub fn limit_stack(stack_bytes: usize) {
    THREAD.with(|thread| thread.stack_floor.set(stack_position() - stack_bytes + STACK_MARGIN_BYTES));
}

pub(super) fn is_inside() -> bool {
    THREAD.with(|thread| thread.is_inside.load(Relaxed))
}

/// Has this thread park as it leaves the allocator, if it is condemned.
pub(super) fn stop_on_leaving() {
    THREAD.with(|thread| thread.must_stop.store(true, Relaxed));
}

#[inline(always)]
fn stack_position() -> usize {
    let here = 0u8;
    (&raw const here).addr()
}

#[inline(always)]
fn unstopped<T>(call: impl FnOnce() -> T) -> T {
    THREAD.with(|thread| {
        if stack_position() < thread.stack_floor.get() {
            Probe::park_if_in_attempt(Cause::Crashed);
        }
        thread.is_inside.store(true, Relaxed);
        compiler_fence(SeqCst);
        let result = call();
        compiler_fence(SeqCst);
        thread.is_inside.store(false, Relaxed);
        compiler_fence(SeqCst);
        if thread.must_stop.load(Relaxed) {
            Probe::park_if_condemned();
        }
        result
    })
}

// SAFETY: each call is passed on as it is. What surrounds it neither allocates nor unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unstopped(|| unsafe { Jemalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unstopped(|| unsafe { Jemalloc.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unstopped(|| unsafe { Jemalloc.realloc(block, layout, size) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unstopped(|| unsafe { Jemalloc.dealloc(block, layout) })
    }
}
