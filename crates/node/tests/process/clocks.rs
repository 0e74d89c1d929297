//! Nodes whose wall clocks are wrong.

use std::ffi::{c_int, c_void};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use serde_json::json;

use crate::bad_input::Raw;
use crate::hooks::{expect, open};
use crate::sessions::{finish, log_in};
use crate::world::{World, count, until, within};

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

/// That puts its clock right.
async fn restart(world: &mut World) {
    world.kill(0).await;
    world.nodes[0] = world.spawn(&world.configs[0]);
    world.ready().await;
}

async fn await_a_tick(world: &World, is_ahead: bool) {
    let tomorrow_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 86_400_000;
    let player = world.player().await;
    until(async || (count(&player).await > tomorrow_ms) == is_ahead).await;
}

#[tokio::test]
async fn a_timer_ticks_on_when_a_clock_that_was_ahead_is_put_right_with_or_without_a_restart() {
    let mut world = World::start(1).await;
    within(world.player().await.call::<(), _>("start_ticks", &json!({}))).await.unwrap();
    for (years, restarts) in [(1, false), (2, true)] {
        set_clock(&world, years * YEAR_S).await;
        await_a_tick(&world, true).await;
        if restarts {
            restart(&mut world).await
        } else {
            set_clock(&world, 0).await
        }
        await_a_tick(&world, false).await;
    }
}

#[tokio::test]
async fn a_timer_ticks_on_when_a_clock_that_went_ahead_in_six_steps_is_put_right() {
    let world = World::start(1).await;
    within(world.player().await.call::<(), _>("start_ticks", &json!({}))).await.unwrap();
    for years in 1..=6 {
        let landed_ms = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + (years * YEAR_S) as u64) * 1000;
        set_clock(&world, years * YEAR_S).await;
        let player = world.player().await;
        until(async || count(&player).await >= landed_ms).await;
    }
    set_clock(&world, 0).await;
    await_a_tick(&world, false).await;
}

#[tokio::test]
async fn a_dead_nodes_player_drops_and_leaves_though_the_clock_has_gone_back_since_its_login() {
    let mut world = World::start_with(1, |config| config.cluster_name = crate::game::WITH_HOOKS.into()).await;
    set_clock(&world, YEAR_S).await;
    let mut ghost = Raw::connect(&world).await;
    assert_eq!(ghost.ask(json!({"type": "open", "token": "dev:ann"}).to_string()).await["type"], "opened");
    restart(&mut world).await;
    expect(&open(&world, &[0], "dev-operator:op").await.unwrap(), "ann", &["login", "drop", "Expired"]).await;
}

/// Keep-alives do not go by the wall clock, so a jump stands for a time in which none was due.
#[tokio::test]
async fn a_session_lasts_an_hour_from_the_end_of_a_connection_that_had_long_been_idle() {
    let world = World::start(1).await;
    let mut player = Raw::connect(&world).await;
    let session = player.log_in().await["session"].take();
    set_clock(&world, 300).await;
    drop(player);
    set_clock(&world, 300 + 3400).await;
    count(&world.player().await).await;
    let resume = json!({"type": "resume", "token": "dev:2", "session": session, "number": 1});
    assert_eq!(Raw::connect(&world).await.ask(resume.to_string()).await["type"], "opened");
}

#[tokio::test]
async fn an_id_holds_through_fifty_jumps_of_the_clock() {
    let world = World::start_with(1, |config| config.cluster_name = crate::game::EXPIRING_IDS.into()).await;
    let task = json!({"type": "task", "seq": 1, "name": "count", "args": {}, "id": "monday"});
    for jumps in 1..=50 {
        assert_eq!(finish(&mut log_in(&world).await, task.clone()).await["reply"], 1);
        set_clock(&world, 200 * jumps).await;
    }
}
