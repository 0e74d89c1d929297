//! Asks for memory before it is needed, so that the waits for many objects overlap.

const LINE_BYTES: usize = 64;
/// The processor follows a longer run by itself.
const MAX_BYTES: usize = 8 * LINE_BYTES;

/// Starts to bring what `place` refers to into the processor's cache, and does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(place: &T) {
    prefetch_bytes(std::ptr::from_ref(place).cast(), size_of_val(place).min(MAX_BYTES));
}

/// The same for all of a large struct, whose fields are used in no order.
#[inline]
pub fn prefetch_whole<T>(place: &T) {
    prefetch_bytes(std::ptr::from_ref(place).cast(), size_of::<T>());
}

/// The same for what is in an `Arc`, with the counts that lie before it.
#[inline]
pub(crate) fn prefetch_counted<T: ?Sized>(place: &T) {
    let counts = 2 * size_of::<usize>();
    prefetch_bytes(
        std::ptr::from_ref(place).cast::<i8>().wrapping_sub(counts),
        (counts + size_of_val(place)).min(MAX_BYTES),
    );
}

#[inline]
fn prefetch_bytes(start: *const i8, bytes: usize) {
    let skew = start.addr() % LINE_BYTES;
    for line in 0..(skew + bytes).div_ceil(LINE_BYTES) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(line * LINE_BYTES));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline]
fn prefetch_line(line: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every such processor has the instruction. It is a hint, which reads nothing and never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(line) }
}

#[cfg(target_arch = "aarch64")]
#[allow(unsafe_code)]
#[inline]
fn prefetch_line(line: *const i8) {
    // SAFETY: the same.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags))
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn prefetch_line(_: *const i8) {}
