//! Nodes whose wall clocks are wrong.

use std::ffi::{c_int, c_void};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use serde_json::json;

use crate::sessions::{finish, log_in};
use crate::world::{World, count, until};

const YEAR_S: i64 = 366 * 86_400;

/// By how much this process's wall clock is wrong.
pub static AHEAD_S: AtomicI64 = AtomicI64::new(0);

/// Takes the place of the C library's, for all of this program.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> c_int {
    type Real = unsafe extern "C" fn(libc::clockid_t, *mut libc::timespec) -> c_int;
    // SAFETY: the C library has this function, with this signature.
    static REAL: LazyLock<Real> = LazyLock::new(|| unsafe {
        std::mem::transmute::<*mut c_void, Real>(libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr()))
    });
    // SAFETY: the caller gives a valid `time`.
    unsafe {
        let code = REAL(clock, time);
        if code == 0 && clock == libc::CLOCK_REALTIME {
            (*time).tv_sec += AHEAD_S.load(Relaxed);
        }
        code
    }
}

async fn set_clock(world: &World, ahead_s: i64) {
    let task = json!({"type": "task", "seq": 1, "name": "set_clock", "args": {"ahead_s": ahead_s}});
    finish(&mut log_in(world).await, task).await;
}

#[tokio::test]
async fn a_node_outlives_a_clock_that_shows_a_year_which_http_cannot_write() {
    let world = World::start(1).await;
    set_clock(&world, 9000 * YEAR_S).await;
    world.get(0, "healthz").await;
    assert_eq!(count(&world.player().await).await, 1);
    world.nodes[0].logged("Set the clock").await;
    set_clock(&world, 0).await;
    until(async || world.get(0, "healthz").await.is_some()).await;
}
