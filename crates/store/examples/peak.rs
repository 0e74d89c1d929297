//! Gives one store the work that a node has at Tidefall's peak, and says what that cost. Linux only.
//!
//!     cargo run --release -p unzoned-store --example peak -- /a/folder [packed|spread|small [ACCOUNTS [ROUNDS]]]
//!
//! The objects have the game's sizes, and change in the same places and as often. A round is one
//! checkpoint of each cell, covering twenty tasks of each player. Rounds run back to back, beside 100 MB of log a second.
//! Then objects are loaded, and all cells are copied to another store, from files that the kernel has not cached.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use crossbeam_channel::{Receiver, unbounded};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use unzoned_base::Key;
use unzoned_store::{Disk, Identity, Options, Store};
use unzoned_wire::CellId;
use unzoned_wire::disk::{Append, CheckpointJob, Delta, DiskReply, DiskRequest, Entry};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const PLAYERS: usize = 60_000;
const TASKS_PER_ROUND: usize = 20 * PLAYERS;
/// A kind, its size, how far into it edits fall, and its writes in 100 tasks: online, and to any account.
type Kind = (&'static str, usize, usize, usize, usize);
const HOUSEHOLD: &[Kind] = &[
    ("player", 2048, 48, 66, 2),
    ("ship", 2048, 64, 70, 0),
    ("pack", 4096, 1000, 27, 2),
    ("journal", 12288, 4000, 5, 0),
    ("$session", 160, 140, 100, 0),
];
const ITEM: &[Kind] = &[("item", 100, 90, 0, 25)];
/// One write in this many logs the whole value, because its chain is long.
const WHOLE_EVERY: u32 = 300;

#[derive(Clone, Copy)]
struct World {
    cells: usize,
    accounts: usize,
    kinds: &'static [Kind],
    /// In each round, so many players' objects are logged whole.
    moves: usize,
}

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
    let world = match env::args().nth(2).as_deref().unwrap_or("packed") {
        "packed" => World { cells: 1, accounts: number(3, 2 * PLAYERS), kinds: HOUSEHOLD, moves: 0 },
        "spread" => World {
            cells: 6,
            accounts: number(3, 2 * PLAYERS),
            kinds: HOUSEHOLD,
            moves: TASKS_PER_ROUND / 54,
        },
        "small" => World { cells: 1, accounts: number(3, 5_000_000), kinds: ITEM, moves: 0 },
        other => panic!("there is no world called {other}"),
    };
    let (rounds, seats) = (number(4, 10), world.accounts / world.cells);
    let dir = tempfile::tempdir_in(env::args().nth(1).unwrap_or(".".into())).unwrap();
    let store = open(dir.path(), "n1");
    let cells: Vec<_> = (0..=world.cells).map(|cell| Cell::new(&store, cell)).collect();
    let mut rng = SmallRng::seed_from_u64(1);
    let mut noise = vec![0; 1 << 20];
    rng.fill(&mut noise[..]);
    let noise = Bytes::from(noise);

    let mut meter = Meter::new(&store);
    let account_bytes: usize = world.kinds.iter().map(|&(_, size, ..)| size).sum();
    for seats in Vec::from_iter(0..seats).chunks((64 << 20) / (account_bytes + 100)) {
        for (number, cell) in cells[..world.cells].iter().enumerate() {
            let objects = seats.iter().flat_map(|&seat| world.account(number, seat, &noise, &mut rng));
            cell.ask(DiskRequest::Checkpoint(CheckpointJob::for_tests(1, 1, objects.collect())));
        }
    }
    meter.report("seeding", world.accounts, "account");

    let (stop, is_writing, mut took) = (AtomicBool::new(false), AtomicBool::new(false), Vec::new());
    thread::scope(|scope| {
        let appends = scope.spawn(|| append_until(&stop, &is_writing, &cells[world.cells], &noise));
        for (round, number) in (0..rounds).flat_map(|round| (0..world.cells).map(move |cell| (round, cell))) {
            let job = world.play(2 + round as u64, number, &noise, &mut rng);
            is_writing.store(true, Relaxed);
            took.push(cells[number].ask(DiskRequest::Checkpoint(job)));
            is_writing.store(false, Relaxed);
        }
        stop.store(true, Relaxed);
        let [between, during] = appends.join().unwrap();
        print_spread("appends between", between);
        print_spread("appends during", during);
    });
    print_spread("checkpoints", took);
    meter.report("play", rounds * TASKS_PER_ROUND, "task");

    for ticket in 0..70_000 {
        let key = world.key(world.kinds[ticket % world.kinds.len()].0, 0, rng.random_range(..seats));
        cells[0].disk.submit(DiskRequest::Load { ticket: 0, key });
    }
    (0..70_000).for_each(|_| drop(cells[0].replies.recv().unwrap()));
    meter.report("loads", 70_000, "load");

    let on_disk = uncache(&dir.path().join("n1/data/objects"));
    println!("{} MB of objects take {} MB", world.accounts * account_bytes / 1_000_000, on_disk / 1_000_000);
    let (other, began) = (open(dir.path(), "n2"), Instant::now());
    let bytes: usize = (0..world.cells).map(|number| copy(&cells[number], &Cell::new(&other, number))).sum();
    println!("rebuilt at {:.0} MB/s", bytes as f64 / 1e6 / began.elapsed().as_secs_f64());
}

fn open(dir: &Path, node: &str) -> Store {
    let options = Options::new(dir.join(node), Identity { cluster: "peak".into(), node: node.into() });
    let options = Options { log_bytes: 256 << 20, readers: 8, proves: false, ..options };
    Store::open(options, |fault| panic!("{fault}")).unwrap()
}

/// Drops a folder's files from the kernel's cache, and returns their size.
fn uncache(path: &Path) -> u64 {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.map(|entry| uncache(&entry.unwrap().path())).sum();
    }
    let Ok(file) = fs::File::open(path) else { return 0 };
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    file.metadata().unwrap().len()
}

/// As a snapshot does, with one piece being read while the last is written. Returns the objects' bytes.
fn copy(from: &Cell, to: &Cell) -> usize {
    let scan = |after| from.disk.submit(DiskRequest::Scan { ticket: 0, after, max_bytes: 1 << 20 });
    let mut bytes = 0;
    scan(None);
    while let DiskReply::Scanned { objects, .. } = from.replies.recv().unwrap()
        && let Some((last, _)) = objects.last()
    {
        scan(Some(last.clone()));
        let first = bytes == 0;
        bytes += objects.iter().map(|(_, stored)| stored.bytes.len()).sum::<usize>();
        to.ask(DiskRequest::Stage { first, objects });
    }
    to.ask(DiskRequest::Install(CheckpointJob::for_tests(1, 1, Vec::new()).checkpoint()));
    bytes
}

impl World {
    fn key(self, kind: &str, cell: usize, seat: usize) -> Key {
        Key::new(kind, &(seat * self.cells + cell).to_string())
    }

    fn account(
        self,
        cell: usize,
        seat: usize,
        noise: &Bytes,
        rng: &mut SmallRng,
    ) -> Vec<(Key, Option<Bytes>)> {
        self.kinds
            .iter()
            .map(|&(kind, size, ..)| (self.key(kind, cell, seat), value(noise, size, rng)))
            .collect()
    }

    /// One cell's changes in a round. Each write changes a count at the front and a few bytes further in.
    fn play(self, index: u64, cell: usize, noise: &Bytes, rng: &mut SmallRng) -> CheckpointJob {
        let (mut whole, mut deltas) = (Vec::new(), Vec::new());
        let players = PLAYERS.min(self.accounts);
        for _ in 0..self.moves / self.cells {
            whole.extend(self.account(cell, rng.random_range(..players / self.cells), noise, rng));
        }
        for &(kind, size, reach, online, anywhere) in self.kinds {
            let edits: Vec<_> = (0..256).map(|_| edit(&noise[..size], reach, rng)).collect();
            for (seats, writes) in [(players, online), (self.accounts, anywhere)] {
                for _ in 0..TASKS_PER_ROUND / self.cells / 100 * writes {
                    let key = self.key(kind, cell, rng.random_range(..seats / self.cells));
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
}

fn value(noise: &Bytes, size: usize, rng: &mut SmallRng) -> Option<Bytes> {
    let start = rng.random_range(..noise.len() - size);
    Some(noise.slice(start..start + size))
}

fn edit(old: &[u8], reach: usize, rng: &mut SmallRng) -> Delta {
    let (mut new, at) = (old.to_vec(), rng.random_range(..reach));
    rng.fill(&mut new[5..7]);
    rng.fill(&mut new[at..at + 8]);
    Delta::between(old, &new)
}

/// Returns the times of the appends that began between checkpoints, and during them.
fn append_until(
    stop: &AtomicBool,
    is_writing: &AtomicBool,
    cell: &Cell,
    noise: &Bytes,
) -> [Vec<Duration>; 2] {
    // A sixth of it repeats, as in a real log.
    let data = Bytes::from_iter(noise.chunks(100).take(1667).flat_map(|it| [it, &noise[..20]].concat()));
    let (mut times, began) = ([Vec::new(), Vec::new()], Instant::now());
    for index in (1..).take_while(|_| !stop.load(Relaxed)) {
        thread::sleep(Duration::from_millis(2 * index).saturating_sub(began.elapsed()));
        cell.disk.submit(DiskRequest::Truncate { before: index / 500 * 500 });
        let entries = vec![Entry { index, term: 1, data: data.clone(), ..Entry::default() }];
        let times = &mut times[usize::from(is_writing.load(Relaxed))];
        times.push(cell.ask(DiskRequest::Append(Append { entries, ..Append::default() })));
    }
    times
}

fn print_spread(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|rank| times[((times.len() - 1) as f64 * rank) as usize]);
    println!("{what}: {} of them, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", times.len());
}

/// What the store's threads have used.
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
            if !["peak", "re-metrics"].contains(&&*name) {
                let name = name.trim_start_matches("store-");
                *totals.entry(format!("µs {name}")).or_default() += nanos / 1000.0;
            }
        }
        let io = fs::read_to_string("/proc/self/io").unwrap();
        let field = |name| io.lines().find_map(|line| line.strip_prefix(name)?.parse::<f64>().ok()).unwrap();
        totals.insert("MB logged".into(), store.stats().wal_bytes as f64 / 1e6);
        totals.insert("bytes written".into(), field("wchar: ") - store.stats().wal_bytes as f64);
        totals
    }

    /// First waits for compactions to end, since they are part of the cost.
    fn report(&mut self, what: &str, count: usize, unit: &str) {
        let elapsed = self.at.elapsed();
        let mut now = Meter::read(self.store);
        loop {
            thread::sleep(Duration::from_millis(700));
            let before = std::mem::replace(&mut now, Meter::read(self.store));
            if now.values().zip(before.values()).all(|(now, before)| now - before < 5000.0) {
                break;
            }
        }
        let used = |name: &str| now.get(name).unwrap_or(&0.0) - self.last.get(name).unwrap_or(&0.0);
        if used("MB logged") > 1.0 {
            println!("the log: {:.0} µs for each MB", used("µs log") / used("MB logged"));
        }
        let each = |name: &String| {
            let each = if name.contains("log") { 0.0 } else { used(name) / count as f64 };
            (each >= 0.01).then(|| format!("{each:.2} {name}"))
        };
        println!(
            "{what}, {elapsed:.1?}; each {unit}: {}",
            now.keys().filter_map(each).collect::<Vec<_>>().join(", ")
        );
        (self.at, self.last) = (Instant::now(), now);
    }
}
