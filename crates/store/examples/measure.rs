//! Measures a disk as a node uses it: the latency of appends and loads, alone and beside checkpoints.
//!
//!     cargo run --release -p unzoned-store --example measure -- /a/folder/on/the/disk

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use crossbeam_channel::unbounded;
use rand::Rng;
use unzoned_base::Key;
use unzoned_store::{Identity, Options, Store};
use unzoned_wire::CellId;
use unzoned_wire::disk::{Append, CheckpointJob, DiskRequest, Entry};

const PHASE: Duration = Duration::from_secs(8);
const OBJECTS: u32 = 200_000;
const CHANGED_OBJECTS: u32 = 20_000;

fn main() {
    let dir = tempfile::tempdir_in(env::args().nth(1).unwrap_or(".".into())).unwrap();
    let identity = Identity { cluster: "measure".into(), node: "n1".into() };
    let store = Store::open(Options::new(dir.path(), identity), |fault| panic!("{fault}")).unwrap();
    let (log, objects) = (asker(&store, 1), asker(&store, 2));

    let mut index = 0;
    let mut append = || {
        index += 1;
        let data = (0..100).flat_map(|_| value(100)).collect();
        let entries = vec![Entry { index, term: 1, data, ..Entry::default() }];
        log(DiskRequest::Append(Append { entries, ..Append::default() }))
    };
    report("appends of 10 KB, alone", during_phase(&mut append));
    println!("{} bytes in the log for each", store.stats().wal_bytes / store.stats().wal_syncs);

    let (stop, written_before) = (AtomicBool::new(false), written_bytes());
    let (logged_before, mut stored_bytes) = (store.stats().wal_bytes, 0);
    thread::scope(|scope| {
        scope.spawn(|| {
            for index in (1..).take_while(|_| !stop.load(Relaxed)) {
                let changes = changes();
                stored_bytes += changes.iter().flat_map(|(_, value)| value).map(Bytes::len).sum::<usize>();
                objects(DiskRequest::Checkpoint(CheckpointJob::for_tests(index, 1, changes)));
            }
        });
        report("appends of 10 KB, beside checkpoints", during_phase(&mut append));
        stop.store(true, Relaxed);
    });
    let written = written_bytes() - written_before - (store.stats().wal_bytes - logged_before);
    let (megabytes, amplification) = (stored_bytes >> 20, written as f64 / stored_bytes as f64);
    println!("checkpoints: {megabytes} MiB of objects, each written {amplification:.1} times");
    report(
        "loads",
        during_phase(|| objects(DiskRequest::Load { ticket: 0, key: key(rand::random_range(..OBJECTS)) })),
    );
}

/// A function that makes a request, and says how long the answer took.
fn asker(store: &Store, cell: u32) -> impl Fn(DiskRequest) -> Duration + use<> {
    let (send, replies) = unbounded();
    let (disk, _) = store.recover(CellId(cell), move |reply| drop(send.send(reply))).unwrap();
    move |request| {
        let start = Instant::now();
        disk.submit(request);
        replies.recv().unwrap();
        start.elapsed()
    }
}

fn key(number: u32) -> Key {
    Key::new("ship", &number.to_string())
}

/// Half noise and half text that repeats, as field names do.
fn value(bytes: usize) -> Vec<u8> {
    let mut value: Vec<u8> = b"position,velocity,cargo,owner,".iter().copied().cycle().take(bytes).collect();
    rand::rng().fill(&mut value[..bytes / 2]);
    value
}

/// A tenth of the objects: mostly small, and one in fifty of 16 KB.
fn changes() -> Vec<(Key, Option<Bytes>)> {
    let numbers = rand::seq::index::sample(&mut rand::rng(), OBJECTS as usize, CHANGED_OBJECTS as usize);
    let size = |number| if number % 50 == 0 { 16_000 } else { 100 + number % 1000 };
    numbers.into_iter().map(|number| (key(number as u32), Some(value(size(number)).into()))).collect()
}

fn during_phase(mut ask: impl FnMut() -> Duration) -> Vec<Duration> {
    let start = Instant::now();
    std::iter::from_fn(|| (start.elapsed() < PHASE).then(&mut ask)).collect()
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|rank| times[((times.len() - 1) as f64 * rank) as usize]);
    println!(
        "{what}: {} of them, p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, max {max:.1?}",
        times.len()
    );
}

/// By this process, on Linux.
fn written_bytes() -> u64 {
    let io = fs::read_to_string("/proc/self/io").unwrap();
    io.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap()
}
