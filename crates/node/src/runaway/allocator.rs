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

/// Makes any other allocator safe for that.
pub struct Stoppable<A>(pub A);

/// Fails unless the global allocator is one of those two. With any other, a runaway could hang the node.
pub fn check_allocator() -> anyhow::Result<()> {
    stop_on_leaving();
    drop(std::hint::black_box(Box::new(0u8)));
    anyhow::ensure!(
        !THREAD.with(|thread| thread.must_stop.swap(false, Relaxed)),
        "this game has an allocator of its own, in which a runaway handler could hang the node: wrap it, as in \
         `#[global_allocator] static HEAP: unzoned::Stoppable<Mine> = unzoned::Stoppable(Mine);`"
    );
    Ok(())
}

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
    // With all of this inside `with`, that is not inlined, and costs as much as an allocation.
    // SAFETY: it has no destructor, so it lasts as long as this thread, and the reference stays in this call.
    let thread = unsafe { &*THREAD.with(std::ptr::from_ref) };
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
        thread.must_stop.store(false, Relaxed);
        Probe::park_if_condemned();
    }
    result
}

macro_rules! pass_on {
    ($this:ident => $inner:expr) => {
        #[inline]
        unsafe fn alloc(&$this, layout: Layout) -> *mut u8 {
            unstopped(|| unsafe { $inner.alloc(layout) })
        }

        #[inline]
        unsafe fn alloc_zeroed(&$this, layout: Layout) -> *mut u8 {
            unstopped(|| unsafe { $inner.alloc_zeroed(layout) })
        }

        #[inline]
        unsafe fn realloc(&$this, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
            unstopped(|| unsafe { $inner.realloc(block, layout, size) })
        }

        #[inline]
        unsafe fn dealloc(&$this, block: *mut u8, layout: Layout) {
            unstopped(|| unsafe { $inner.dealloc(block, layout) })
        }
    };
}

// SAFETY: each call is passed on as it is. What surrounds it neither allocates nor unwinds.
unsafe impl GlobalAlloc for Allocator {
    pass_on!(self => Jemalloc);
}

// SAFETY: the same.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Stoppable<A> {
    pass_on!(self => self.0);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These tests have the system's allocator.
    #[test]
    fn an_allocator_that_is_not_wrapped_is_refused() {
        assert!(check_allocator().unwrap_err().to_string().contains("Stoppable"));
    }

    #[test]
    fn a_thread_is_known_to_be_inside_any_allocator_that_is_wrapped() {
        struct Spy(AtomicBool);
        // SAFETY: it hands out nothing.
        unsafe impl GlobalAlloc for Spy {
            unsafe fn alloc(&self, _: Layout) -> *mut u8 {
                self.0.store(is_inside(), Relaxed);
                std::ptr::null_mut()
            }

            unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
        }
        let wrapped = Stoppable(Spy(AtomicBool::new(false)));
        // SAFETY: the layout is not empty.
        unsafe { wrapped.alloc(Layout::new::<u8>()) };
        assert!(wrapped.0.0.load(Relaxed) && !is_inside());
    }
}
