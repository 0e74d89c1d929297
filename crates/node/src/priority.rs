//! Which threads get a busy core first. Only on Linux does a thread have a priority of its own.

use std::cell::Cell;
use std::time::Duration;

/// Of two threads this far apart, one gets nine tenths of a core.
const STEP: i32 = 10;
/// Time enough to pass a few packets on. Other threads have about 3 ms.
const SHORT_SLICE: Duration = Duration::from_micros(200);

pub fn give_way() {
    nice(STEP);
}

/// That needs root or a `nice` limit. Without either, the thread stays as it is.
pub fn go_first(is_wanted: bool) {
    thread_local!(static IS_FIRST: Cell<bool> = const { Cell::new(false) });
    if IS_FIRST.get() != is_wanted && nice(if is_wanted { -STEP } else { STEP }) {
        IS_FIRST.set(is_wanted);
    }
}

/// For a thread that commits wait for, and that works only for moments. When it wakes it takes a busy core at once, and does
/// not wait for the end of another's time slice. Its share stays the same, so that needs no privilege. Linux heeds it from 6.12 on.
pub fn wake_promptly() {
    thread_local!(static HAS_ASKED: Cell<bool> = const { Cell::new(false) });
    if !HAS_ASKED.replace(true) {
        ask_for_slice(SHORT_SLICE);
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library that we use wraps sched_setattr")]
fn ask_for_slice(slice: Duration) {
    let bytes = size_of::<libc::sched_attr>();
    // SAFETY: the structure is plain numbers, and the kernel touches no more than its `bytes`. A failure changes nothing.
    unsafe {
        let mut settings: libc::sched_attr = std::mem::zeroed();
        let is_known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut settings, bytes, 0) == 0;
        // Any other policy is the operator's choice.
        if is_known && settings.sched_policy == libc::SCHED_OTHER as u32 {
            settings.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn ask_for_slice(_: Duration) {}

fn nice(by: i32) -> bool {
    cfg!(target_os = "linux") && rustix::process::nice(by).is_ok()
}
