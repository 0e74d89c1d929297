//! Gives one store the work that a node has at Tidefall's peak, and says what that cost. Linux only.
//!
//!     cargo run --release -p unzoned-store --example peak -- /a/folder [PLAYERS [ACCOUNTS [ROUNDS]]]
//!
//! The objects have the game's sizes, and change in the same places and as often. A round is one
//! checkpoint of each cell, covering eight seconds of play. Rounds run back to back, beside appends.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use crossbeam_channel::{Receiver, unbounded};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use unzoned_api::Key;
use unzoned_cell::CellId;
use unzoned_cell::disk::{Append, CheckpointJob, Delta, DiskReply, DiskRequest, Entry};
use unzoned_store::{Disk, Identity, Options, Store};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CELLS: usize = 12;
const TASKS_PER_PLAYER_ROUND: usize = 40;
/// A kind, its size, how far into it edits fall, and its writes in 100 tasks: online, and to any account.
const KINDS: [(&str, usize, usize, usize, usize); 5] = [
    ("player", 2048, 48, 66, 2),
    ("ship", 2048, 64, 70, 0),
    ("pack", 4096, 1000, 27, 2),
    ("journal", 12288, 4000, 5, 0),
    ("$session", 160, 140, 100, 0),
];
/// One write in this many logs the whole value, because the object has moved or its chain is long.
const WHOLE_EVERY: u32 = 300;

struct Cell {
    disk: Disk,
    replies: Receiver<DiskReply>,
}

impl Cell {
    fn new(store: &Store, cell: usize) -> Cell {
        let (send, replies) = unbounded();
        let (disk, _) = store.recover(CellId(cell as u32), move |reply| drop(send.send(reply))).unwrap();
        Cell { disk, replies }
    }

    fn ask(&self, request: DiskRequest) -> Duration {
        let start = Instant::now();
        self.disk.submit(request);
        self.replies.recv().unwrap();
        start.elapsed()
    }
}

fn main() {
    let number = |at, usual| env::args().nth(at).map_or(usual, |word| word.parse().unwrap());
    let players: usize = number(2, 50_000);
    let (accounts, rounds) = (number(3, 4 * players), number(4, 10));
    let dir = tempfile::tempdir_in(env::args().nth(1).unwrap_or(".".into())).unwrap();
    let options = Options::new(dir.path(), Identity { cluster: "peak".into(), node: "n1".into() });
    let options = Options { log_bytes: 256 << 20, readers: 8, ..options };
    let store = Store::open(options, |fault| panic!("{fault}")).unwrap();
    let cells: Vec<_> = (0..=CELLS).map(|cell| Cell::new(&store, cell)).collect();
    let mut rng = SmallRng::seed_from_u64(1);
    let mut noise = vec![0; 1 << 20];
    rng.fill(&mut noise[..]);
    let noise = Bytes::from(noise);

    let mut meter = Meter::new(&store);
    let mut seeded: Vec<_> = (0..accounts / CELLS).collect();
    rand::seq::SliceRandom::shuffle(&mut seeded[..], &mut rng);
    for (seats, number) in seeded.chunks(3000).flat_map(|seats| (0..CELLS).map(move |cell| (seats, cell))) {
        let objects = seats.iter().flat_map(|seat| KINDS.map(|(kind, size, ..)| (kind, size, seat)));
        let objects =
            objects.map(|(kind, size, &seat)| (key(kind, number, seat), value(&noise, size, &mut rng)));
        cells[number].ask(DiskRequest::Checkpoint(CheckpointJob::for_tests(1, 1, objects.collect())));
    }
    meter.report("seeding", accounts / CELLS * CELLS, "account");

    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let appends = scope.spawn(|| append_until(&stop, &cells[CELLS], &noise));
        for (round, number) in (0..rounds).flat_map(|round| (0..CELLS).map(move |cell| (round, cell))) {
            let job = play(2 + round as u64, number, (players, accounts), &noise, &mut rng);
            cells[number].ask(DiskRequest::Checkpoint(job));
        }
        stop.store(true, Relaxed);
        print_spread("appends meanwhile", appends.join().unwrap());
    });
    meter.report("checkpoints", rounds * players * TASKS_PER_PLAYER_ROUND, "task");

    for (what, seats) in [("loads of online objects", players), ("loads of any object", accounts)] {
        for ticket in 0..70_000 {
            let (kind, number) = (KINDS[ticket % KINDS.len()].0, ticket % 4);
            let key = key(kind, number, rng.random_range(..seats / CELLS));
            cells[number].disk.submit(DiskRequest::Load { ticket: 0, key });
        }
        (0..70_000).for_each(|ticket| drop(cells[ticket % 4].replies.recv().unwrap()));
        meter.report(what, 70_000, "load");
    }
    let size = std::process::Command::new("du").arg("-sm").arg(dir.path().join("data/objects")).output();
    println!("MiB on disk: {}", String::from_utf8_lossy(&size.unwrap().stdout).trim());
}

fn key(kind: &str, cell: usize, seat: usize) -> Key {
    Key::new(kind, &(seat * CELLS + cell).to_string())
}

fn value(noise: &Bytes, size: usize, rng: &mut SmallRng) -> Option<Bytes> {
    let start = rng.random_range(..noise.len() - size);
    Some(noise.slice(start..start + size))
}

/// One cell's changes in a round. Each write changes a count at the front and a few bytes further in.
fn play(
    index: u64,
    cell: usize,
    (players, accounts): (usize, usize),
    noise: &Bytes,
    rng: &mut SmallRng,
) -> CheckpointJob {
    let hundreds = players * TASKS_PER_PLAYER_ROUND / CELLS / 100;
    let (mut whole, mut deltas) = (Vec::new(), Vec::new());
    for (kind, size, reach, online, anywhere) in KINDS {
        let edits: Vec<_> = (0..256).map(|_| edit(&noise[..size], reach, rng)).collect();
        for (seats, writes) in [(players, online), (accounts, anywhere)] {
            for _ in 0..hundreds * writes {
                let key = key(kind, cell, rng.random_range(..seats / CELLS));
                if rng.random_ratio(1, WHOLE_EVERY) {
                    whole.push((key, value(noise, size, rng)));
                } else {
                    deltas.push((key, edits[rng.random_range(..edits.len())].clone()));
                }
            }
        }
    }
    rand::seq::SliceRandom::shuffle(&mut deltas[..], rng);
    CheckpointJob::with_deltas_for_tests(index, 1, whole, deltas)
}

fn edit(old: &[u8], reach: usize, rng: &mut SmallRng) -> Delta {
    let (mut new, at) = (old.to_vec(), rng.random_range(..reach));
    rng.fill(&mut new[5..7]);
    rng.fill(&mut new[at..at + 8]);
    Delta::between(old, &new)
}

fn append_until(stop: &AtomicBool, cell: &Cell, noise: &Bytes) -> Vec<Duration> {
    let append = |index| {
        thread::sleep(Duration::from_millis(1));
        cell.disk.submit(DiskRequest::Truncate { before: index / 1000 * 1000 });
        let entries = vec![Entry { index, term: 1, data: noise.slice(..20_000), ..Entry::default() }];
        cell.ask(DiskRequest::Append(Append { entries, ..Append::default() }))
    };
    (1..).take_while(|_| !stop.load(Relaxed)).map(append).collect()
}

fn print_spread(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|rank| times[((times.len() - 1) as f64 * rank) as usize]);
    println!("{what}: {} of them, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", times.len());
}

/// What the store's threads have used, apart from the log's.
struct Meter<'a> {
    store: &'a Store,
    at: Instant,
    last: BTreeMap<String, f64>,
}

impl Meter<'_> {
    fn new(store: &Store) -> Meter<'_> {
        Meter { store, at: Instant::now(), last: Meter::read(store) }
    }

    fn read(store: &Store) -> BTreeMap<String, f64> {
        let mut totals = BTreeMap::new();
        for thread in fs::read_dir("/proc/self/task").unwrap().map(|thread| thread.unwrap().path()) {
            let read = |file| fs::read_to_string(thread.join(file)).unwrap_or_default();
            let nanos: f64 = read("schedstat").split(' ').next().unwrap().parse().unwrap_or(0.0);
            let name = read("comm").trim().to_owned();
            if !["peak", "re-metrics", "store-log", "store-tidy", "store-free"].contains(&&*name) {
                *totals.entry(format!("µs in {name}")).or_default() += nanos / 1000.0;
            }
        }
        let io = fs::read_to_string("/proc/self/io").unwrap();
        let field = |name| io.lines().find_map(|line| line.strip_prefix(name)?.parse::<f64>().ok()).unwrap();
        totals.insert("bytes written".into(), field("wchar: ") - store.stats().wal_bytes as f64);
        totals.insert("bytes read from the device".into(), field("read_bytes: "));
        totals
    }

    /// First waits for compactions to end, since they are part of the cost.
    fn report(&mut self, what: &str, count: usize, unit: &str) {
        let elapsed = self.at.elapsed();
        let mut now = Meter::read(self.store);
        loop {
            thread::sleep(Duration::from_millis(700));
            let before = std::mem::replace(&mut now, Meter::read(self.store));
            if now.values().zip(before.values()).all(|(now, before)| now - before < 2000.0) {
                break;
            }
        }
        let each = |(name, total): (&String, &f64)| {
            format!("{:.2} {name}", (total - self.last.get(name).unwrap_or(&0.0)) / count as f64)
        };
        println!(
            "{what}, {elapsed:.1?}; each {unit}: {}",
            now.iter().map(each).collect::<Vec<_>>().join(", ")
        );
        (self.at, self.last) = (Instant::now(), now);
    }
}
