//! A game that is full of bugs, and the node that runs it.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::hint::black_box;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use unzoned_api::host::{Call, Effects, Host, Logic, Misfits, Patience, Rejection, Salted};
use unzoned_api::prelude::*;
use unzoned_api::{Handlers, Key};

/// Holds the settings, as JSON, when the test binary is started as a node.
pub const SETTINGS: &str = "UNZONED_TEST_NODE";
/// A cluster of this name has hooks.
pub const WITH_HOOKS: &str = "hooks";
/// In one of this name, a node that has been told to break panics when it is next asked for its status.
pub const BREAKABLE: &str = "breakable";
/// In one of this name, ids expire after an hour.
pub const EXPIRING_IDS: &str = "ids";
pub const HOARD_BYTES: usize = 50 << 20;
pub const OPEN_FILES: u64 = 512;

#[global_allocator]
static ALLOCATOR: unzoned_node::Allocator = unzoned_node::Allocator;

#[derive(Object, Serialize, Deserialize, Clone)]
struct Counter(u64);

fn counter() -> Ref<Counter> {
    Ref::named("counter")
}

#[task]
fn count(tx: &mut Tx) -> Result<u64> {
    let mut counter = tx.write(counter())?;
    counter.0 += 1;
    Ok(counter.0)
}

#[task]
fn shout(_tx: &mut Tx) -> Result<String> {
    Ok("a".repeat(200_000))
}

/// Writes before it goes wrong, so that the tests can see that nothing of it remains.
#[task]
fn misbehave(tx: &mut Tx, how: String) -> Result<()> {
    tx.write(counter())?.0 += 1000;
    match how.trim() {
        "loop" => loop {
            black_box(vec![0u8; 100]);
        },
        // These two spend much of their time under the allocator's locks.
        "churn" => loop {
            black_box(Vec::<u8>::with_capacity(64 << 10));
        },
        "hoard" => {
            let _hoard = black_box(vec![1u8; HOARD_BYTES]);
            std::process::abort()
        }
        "descend" => _ = descend(0),
        // As a handler does that makes errors of `anyhow`'s. A capture is nearly all done under one lock.
        "capture" => loop {
            drop(black_box(Backtrace::capture()));
        },
        "capture once" => _ = black_box(Backtrace::capture()),
        "capture by force" => loop {
            drop(black_box(Backtrace::force_capture()));
        },
        "panic on a thread" => std::thread::scope(|scope| _ = scope.spawn(|| panic!("a helper gives up"))),
        "panic in a pool" => {
            let pool = std::thread::Builder::new().name("supervisor".into());
            drop(pool.spawn(|| panic!("a helper gives up")).unwrap().join());
        }
        "break the node" => IS_BROKEN.store(true, Relaxed),
        "block" => loop {
            std::thread::park();
        },
        "overflow" => _ = recurse(0),
        "abort" => std::process::abort(),
        "exit" => std::process::exit(0),
        "kill" => _ = Command::new("sh").args(["-c", "kill -KILL $PPID"]).status(),
        _ => {}
    }
    panic!("the handler gives up")
}

#[task]
fn misbehave_later(tx: &mut Tx, hows: Vec<String>) -> Result<()> {
    hows.into_iter().try_for_each(|how| tx.schedule_after(Duration::from_secs(1), misbehave(how)).map(drop))
}

/// Does no harm, but is slow. It makes the file `begun`, and waits for the file `may_end`.
#[task]
fn dawdle(_tx: &mut Tx, begun: String, may_end: String) -> Result<()> {
    std::fs::write(begun, "").unwrap();
    while !std::fs::exists(&may_end).unwrap() {
        std::thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}

/// Blocks for several election timeouts, and then counts.
#[task]
fn doze(tx: &mut Tx) -> Result<()> {
    std::thread::sleep(Duration::from_secs(2));
    tx.write(counter())?.0 += 1_000_000;
    Ok(())
}

#[task]
fn doze_later(tx: &mut Tx) -> Result<()> {
    tx.schedule_after(Duration::from_millis(200), doze()).map(drop)
}

/// Stands for contents that take 10 ms to decode.
#[derive(Serialize, Deserialize, Clone)]
#[serde(from = "u8")]
struct Dense(u8);

impl From<u8> for Dense {
    fn from(number: u8) -> Dense {
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(10) {}
        Dense(number)
    }
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Tome(Dense, String);

#[task]
fn write_tome(tx: &mut Tx, number: u32) -> Result<()> {
    tx.create(Ref::named(number), Tome(Dense(1), "a".repeat(1_000_000)))
}

#[task]
fn read_tomes(tx: &mut Tx, count: u32) -> Result<u32> {
    let tomes = Vec::from_iter((0..count).map(Ref::<Tome>::named));
    tx.prefetch(tomes.iter().map(Ref::for_read))?;
    tomes.iter().map(|tome| Ok(u32::from(tx.read(tome)?.0.0))).sum()
}

/// The view of a cursed one runs away.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Ship(bool);

#[task]
fn paint(tx: &mut Tx, ship: u32, cursed: bool) -> Result<()> {
    let ship = Ref::<Ship>::named(ship);
    if !tx.exists(&ship)? {
        tx.create(&ship, Ship(cursed))?;
    }
    tx.write(ship).map(|mut ship| ship.0 = cursed)
}

fn show_ship(ship: &Ship) -> String {
    if ship.0 { std::process::abort() } else { "sound".into() }
}

/// Gold must be paid out, and never just dropped.
#[derive(Serialize, Deserialize, Clone)]
struct Escrow(u64);

impl Drop for Escrow {
    fn drop(&mut self) {
        assert!(self.0 == 0, "gold was dropped");
    }
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Deal(Escrow, Escrow);

/// A deal as an earlier build had it.
#[derive(Object, Serialize, Deserialize, Clone)]
#[object(kind = "deal")]
struct Bargain(u64, u64);

#[task]
fn strike_deal(tx: &mut Tx) -> Result<()> {
    tx.create(Ref::singleton(), Bargain(5, 6))
}

#[task]
fn read_deal(tx: &mut Tx) -> Result<()> {
    tx.read(Ref::<Deal>::singleton()).map(drop)
}

#[task]
fn delete_deal(tx: &mut Tx) -> Result<()> {
    tx.delete(Ref::<Deal>::singleton())
}

fn recurse(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box([recurse(depth + 1); 100])[0] }
}

fn descend(depth: usize) -> usize {
    let note = black_box(Vec::<u8>::with_capacity(256));
    if depth == usize::MAX { 0 } else { descend(depth + 1) + note.capacity() }
}

/// Allocates on so many threads at once that each of the allocator's arenas is used.
#[task]
fn allocate(_tx: &mut Tx) -> Result<()> {
    const THREADS: usize = 32;
    let all_have_begun = Barrier::new(THREADS);
    let work = || {
        black_box(Vec::from_iter((0..1000).map(|_| Vec::<u8>::with_capacity(256))));
        black_box(Vec::<u8>::with_capacity(64 << 10));
        all_have_begun.wait();
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| _ = scope.spawn(work)));
    Ok(())
}

#[task]
fn echo(_tx: &mut Tx, text: String) -> Result<String> {
    Ok(text)
}

/// Where a table of keys like a cell's would first look for this one, in groups of 16 buckets.
pub fn group_of(key: &Key) -> u64 {
    Salted.hash_one(key) % 4096 / 16
}

#[task]
fn groups_of(_tx: &mut Tx, keys: Vec<String>) -> Result<BTreeSet<u64>> {
    Ok(keys.iter().map(|key| group_of(&Key::from(&**key))).collect())
}

/// What a game might choose a shard by.
pub fn hashes() -> [u64; 3] {
    let handle: TimerHandle = serde_json::from_str("\"~0.1\"").unwrap();
    let tome = Ref::<Tome>::named(7);
    [FxBuildHasher.hash_one(tome.key()), FxBuildHasher.hash_one(&tome), FxBuildHasher.hash_one(handle)]
}

/// If this is set, the game makes an error before it starts its node.
pub const EARLY_ERROR: &str = "GAME_EARLY_ERROR";

#[task]
fn captures_backtraces(_tx: &mut Tx) -> Result<bool> {
    Ok(Backtrace::capture().status() == BacktraceStatus::Captured)
}

#[task]
fn hash_things(_tx: &mut Tx) -> Result<[u64; 3]> {
    Ok(hashes())
}

#[task]
fn greet(tx: &mut Tx) -> Result<()> {
    tx.send_to(tx.caller(), "hello")
}

#[task]
fn reset(tx: &mut Tx) -> Result<()> {
    tx.write(counter()).map(|mut counter| counter.0 = 0)
}

#[task]
fn tick(tx: &mut Tx) -> Result<()> {
    count().run(tx).map(drop)
}

#[task]
fn start_ticks(tx: &mut Tx) -> Result<()> {
    tx.tick_every(Duration::from_millis(20), note_time()).map(drop)
}

#[task]
fn note_time(tx: &mut Tx) -> Result<()> {
    tx.write(counter()).map(|mut counter| counter.0 = tx.now_ms())
}

#[task]
fn count_later(tx: &mut Tx, curse: u8) -> Result<TimerHandle> {
    tx.schedule(count_unless_cursed(curse))
}

#[task]
fn count_unless_cursed(tx: &mut Tx, curse: u8) -> Result<()> {
    if curse > 0 {
        std::process::abort();
    }
    count().run(tx).map(drop)
}

fn abort_if_cursed(tx: &Tx) {
    if tx.caller().starts_with("cursed") {
        std::process::abort();
    }
}

#[task]
fn grumble_later(tx: &mut Tx, text: String) -> Result<()> {
    tx.schedule(grumble(text)).map(drop)
}

#[task]
fn grumble(_tx: &mut Tx, text: String) -> Result<()> {
    Err(reject!("{text}"))
}

#[task]
fn refuse_all(_tx: &mut Tx, counters: Vec<Ref<Counter>>) -> Result<()> {
    Err(reject!("{} are too many", counters.len()))
}

/// Stands for arguments that take too long to decode.
#[derive(Serialize, Deserialize)]
#[serde(from = "u8")]
struct Fuse;

impl From<u8> for Fuse {
    fn from(_: u8) -> Fuse {
        std::process::abort()
    }
}

#[task]
fn light(_tx: &mut Tx, fuse: Fuse) -> Result<Fuse> {
    Ok(fuse)
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Diary(Vec<String>);

#[task]
fn note(tx: &mut Tx, text: String) -> Result<()> {
    let diary = Ref::<Diary>::named(tx.caller());
    if !tx.exists(&diary)? {
        tx.create(&diary, Diary(Vec::new()))?;
    }
    tx.write(diary).map(|mut diary| diary.0.push(text))
}

#[task]
fn diary(tx: &mut Tx, of: Ref<Diary>) -> Result<Vec<String>> {
    Ok(tx.try_read(of)?.map_or(Vec::new(), |diary| diary.0.clone()))
}

pub const SECRET_OF_THE_GAME: &str = "the key is under the mat";

#[derive(Object, Serialize, Deserialize, Clone)]
struct Hidden(String);

#[derive(Object, Serialize, Deserialize, Clone)]
#[object(kind = "hidden")]
struct Misread(char);

#[task]
fn hide(tx: &mut Tx) -> Result<()> {
    tx.create(Ref::named("it"), Hidden(SECRET_OF_THE_GAME.into())).map(drop)
}

#[task]
fn blunder(tx: &mut Tx, how: String) -> Result<()> {
    match how.as_str() {
        "panic" => panic!("{SECRET_OF_THE_GAME}"),
        "library" => Err(std::io::Error::other(SECRET_OF_THE_GAME))?,
        "decode" => tx.read(Ref::<Misread>::named("it")).map(drop),
        "on purpose" => Err(reject!("{SECRET_OF_THE_GAME}")),
        _ => Ok(()),
    }
}

#[task]
fn chatter(_tx: &mut Tx, lines: u32) -> Result<()> {
    (0..lines).for_each(|line| tracing::info!(line, "{}", "blah ".repeat(100)));
    Ok(())
}

#[task]
fn roll(tx: &mut Tx) -> Result<u64> {
    Ok(tx.rng().random())
}

#[task]
fn set_clock(_tx: &mut Tx, ahead_s: i64) -> Result<()> {
    crate::clocks::AHEAD_S.store(ahead_s, Relaxed);
    Ok(())
}

static IS_BROKEN: AtomicBool = AtomicBool::new(false);

/// To the node, its panic is a bug of the node's own.
struct Breakable(Handlers);

impl Logic for Breakable {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> std::result::Result<Effects, Rejection> {
        self.0.run(call, host)
    }

    fn references(&self, name: &str, args: &[u8]) -> Vec<Key> {
        self.0.references(name, args)
    }

    fn has_task(&self, name: &str) -> bool {
        self.0.has_task(name)
    }

    fn patience(&self) -> Option<Patience> {
        None
    }

    fn misfits(&self) -> Misfits {
        assert!(!IS_BROKEN.load(Relaxed), "an invariant is broken");
        Misfits::default()
    }
}

fn with_hooks(game: Handlers) -> Handlers {
    let game = game.task(note).task(diary).drop_after(Duration::from_secs(6));
    game.grace_period(Duration::from_secs(3))
        .on_login(|tx, _| {
            note("login".into()).run(tx)?;
            blunder(tx.caller().into()).run(tx)?;
            if tx.caller() == "wrecker" {
                std::process::abort();
            }
            if tx.caller() == "outlaw" { Err(reject!("you are banned")) } else { Ok(()) }
        })
        .on_drop(|tx, _| {
            note("drop".into()).run(tx)?;
            assert!(tx.caller() != "jinx");
            Ok(())
        })
        .on_resume(|tx, _| note("resume".into()).run(tx))
        .on_leave(|tx, _, why| {
            abort_if_cursed(tx);
            note(format!("{why:?}")).run(tx)
        })
}

/// Does nothing unless [`SETTINGS`] is set.
#[test]
#[ignore = "not a test: it is how the tests start a node"]
fn node() {
    let Ok(settings) = std::env::var(SETTINGS) else { return };
    // So that a test can reach it.
    rlimit::Resource::NOFILE.set(OPEN_FILES, OPEN_FILES).unwrap();
    let game =
        Handlers::default().task(count).task(shout).task(misbehave).task(misbehave_later).task(allocate);
    let game = game.on_new_world(|tx| tx.create(counter(), Counter(0)).map(drop));
    let config: unzoned_node::NodeConfig = serde_json::from_str(&settings).unwrap();
    let game =
        game.task(dawdle).task(doze).task(doze_later).task(echo).task(greet).operator(reset).scheduled(tick);
    let game = game.task(count_later).scheduled(count_unless_cursed).task(grumble_later).scheduled(grumble);
    let game = game.task(strike_deal).task(read_deal).task(delete_deal);
    let game = game.task(write_tome).task(read_tomes).task(refuse_all).task(groups_of).scheduled(light);
    let game = game.task(hash_things).task(captures_backtraces).task(roll).task(set_clock);
    let game = game.task(start_ticks).scheduled(note_time);
    let game = game.watch(unzoned_api::watch::anyone, |tome: &Tome| tome.1[..200 << 10].to_owned());
    let game = game.task(paint).watch(unzoned_api::watch::anyone, show_ship);
    let game = game.task(hide).task(blunder).task(chatter).watch(
        |_, it: &Ref<Hidden>| if it.name() == "rule" { panic!("{SECRET_OF_THE_GAME}") } else { Ok(true) },
        |it: &Hidden| -> u8 { panic!("{}", it.0) },
    );
    let game = if config.cluster_name == WITH_HOOKS { with_hooks(game) } else { game };
    let game = if config.cluster_name == EXPIRING_IDS {
        game.expire_ids_after(Duration::from_hours(1))
    } else {
        game
    };
    if std::env::var_os(EARLY_ERROR).is_some() {
        drop(anyhow::anyhow!("an optional file of the game's is missing"));
    }
    let game: Arc<dyn Logic> =
        if config.cluster_name == BREAKABLE { Arc::new(Breakable(game)) } else { Arc::new(game) };
    if let Err(error) = unzoned_node::run(config, game) {
        eprintln!("{error:#}");
        std::process::exit(1);
    }
}
