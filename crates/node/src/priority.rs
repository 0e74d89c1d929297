//! Which threads get a busy core first. Only on Linux does a thread have a priority of its own.

use std::cell::Cell;

/// Of two threads this far apart, one gets nine tenths of a core.
const STEP: i32 = 10;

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

fn nice(by: i32) -> bool {
    cfg!(target_os = "linux") && rustix::process::nice(by).is_ok()
}
