//! The benchmark of seeing what is near, and of creatures that tick. It starts a cluster, breeds a flock, and has
//! shepherds walk at 10 Hz, in groups whose members all see each other. Run it through `bench/meadow.sh`.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use meadow::sheep::{TICK, breed};
use meadow::shepherds::{arrive, step};
use serde_json::{Value, json};
use unzoned_client::{Call, Client, Event, Scene};
use unzoned_e2e::Cluster;
use unzoned_protocol::{Encoding, ServerMessage, near};

/// A shepherd walks round a square, with so many steps of this length along each side.
const SIDE_STEPS: u64 = 16;
const STRIDE: i32 = 10;
const LAP: u64 = 4 * SIDE_STEPS;
/// Each square of this side gets so many sheep. About 100 are then in sight.
const PASTURE: (i32, u32) = (500, 32);
/// All shepherds count their bytes. Some also time every step that they see, up to so many pairs of watcher and walker.
const TIMED_PAIRS: usize = 4000;

#[derive(Parser)]
struct Options {
    /// The game's server
    program: String,
    #[arg(long, default_value_t = 0)]
    sheep: u32,
    /// How many times as many sheep share a tile
    #[arg(long, default_value = "1")]
    density: NonZeroUsize,
    #[arg(long, default_value_t = 100)]
    shepherds: usize,
    /// How many shepherds walk together [default: all]
    #[arg(long)]
    group: Option<NonZeroUsize>,
    #[arg(long, default_value_t = 10)]
    warm_up: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// For `cluster up`
    #[arg(last = true)]
    flags: Vec<String>,
}

struct Walker {
    start: (i32, i32),
    /// When each of its steps was sent.
    steps: Mutex<Vec<Instant>>,
}

struct Tally {
    walkers: Mutex<HashMap<u64, Arc<Walker>>>,
    is_on: AtomicBool,
    bytes: AtomicU64,
    frames: AtomicU64,
    failures: AtomicU64,
    delays_us: Mutex<Histogram<u64>>,
    in_sight: Mutex<Histogram<u64>>,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let cluster = Cluster::new(&options.program);
    cluster.up(&Vec::from_iter(options.flags.iter().map(String::as_str))).await;
    let pastures = options.sheep.div_ceil(PASTURE.1) as usize;
    let operator = Client::open(cluster.options(0, "dev-operator:breeder")).await?;
    let breeding = stream::iter(0..pastures).map(|n| {
        let (x, y) = corner(n / options.density, pastures.div_ceil(options.density.get()), PASTURE.0);
        operator.call::<(), _>("breed", &breed(PASTURE.1, x, y, PASTURE.0 as u16 - 1))
    });
    breeding.buffered(4).try_collect::<()>().await?;

    let (walkers, is_on, bytes, frames, failures) = Default::default();
    let (delays_us, in_sight) = (Mutex::new(Histogram::new(3)?), Mutex::new(Histogram::new(3)?));
    let tally = Arc::new(Tally { walkers, is_on, bytes, frames, failures, delays_us, in_sight });
    let joining = stream::iter(0..options.shepherds).map(|n| join(&cluster, &options, n, tally.clone()));
    joining.buffered(32).try_collect::<()>().await?;

    for second in 1..=options.warm_up {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if second % 5 == 0 {
            let nodes = cluster.node_statuses().await;
            let [tasks, busy, late] = ["tasks_per_s", "busy_percent", "timers_late_ms"]
                .map(|it| Vec::from_iter(of_cells(&nodes, it)));
            eprintln!("{second} s: tasks/s {tasks:?}, busy % {busy:?}, late ms {late:?}");
        }
    }
    let (before, began, mut late_ms) = (cluster.node_statuses().await, Instant::now(), 0);
    tally.is_on.store(true, Relaxed);
    let mut after = Vec::new();
    for _ in 0..options.seconds {
        tokio::time::sleep(Duration::from_secs(1)).await;
        after = cluster.node_statuses().await;
        late_ms = of_cells(&after, "timers_late_ms").fold(late_ms, u64::max);
    }
    tally.is_on.store(false, Relaxed);
    let seconds = began.elapsed().as_secs_f64();
    let sum = |nodes: &[Value], path| nodes.iter().filter_map(|it| it.pointer(path)?.as_f64()).sum::<f64>();
    let per_s = |path| ((sum(&after, path) - sum(&before, path)) / seconds).round();
    let each = |count: &AtomicU64| (count.load(Relaxed) as f64 / seconds / options.shepherds as f64).round();
    let delay_ms = |quantile| tally.delays_us.lock().unwrap().value_at_quantile(quantile).div_ceil(1000);
    let report = json!({
        "in_sight": tally.in_sight.lock().unwrap().mean().round(),
        "bytes_per_s": each(&tally.bytes),
        "frames_per_s": each(&tally.frames),
        "step_p50_ms": delay_ms(0.5),
        "step_p99_ms": delay_ms(0.99),
        "steps_timed": tally.delays_us.lock().unwrap().len(),
        "ticks_per_s": per_s("/counters/timers_fired"),
        "timers_late_ms": late_ms,
        "loans_per_s": per_s("/counters/loans_granted"),
        "busy_cells": of_cells(&after, "tasks_per_s").filter(|&it| it > 100).count(),
        "log_bytes_per_s": per_s("/wal_bytes"),
        "cores": (per_s("/cpu_us") / 1e4).round() / 100.0,
    });
    println!("{report}");
    let failures = tally.failures.load(Relaxed);
    anyhow::ensure!(
        failures == 0,
        "{failures} steps or watches failed, or showed a step that was never taken"
    );
    Ok(())
}

fn of_cells(nodes: &[Value], field: &str) -> impl Iterator<Item = u64> {
    nodes.iter().filter_map(|it| it["replicas"].as_array()).flatten().filter_map(move |it| it[field].as_u64())
}

/// Of the `n`th of `all` squares, well away from the world's first flock.
fn corner(n: usize, all: usize, side: i32) -> (i32, i32) {
    let columns = all.isqrt();
    (10_000 + (n % columns) as i32 * side, 10_000 + (n / columns) as i32 * side)
}

fn heading(step: u64) -> (i32, i32) {
    [(STRIDE, 0), (0, STRIDE), (-STRIDE, 0), (0, -STRIDE)][(step % LAP / SIDE_STEPS) as usize]
}

async fn join(
    cluster: &Cluster,
    options: &Options,
    n: usize,
    tally: Arc<Tally>,
) -> Result<(), unzoned_client::Error> {
    let group = options.group.map_or(options.shepherds, NonZeroUsize::get);
    // Each group walks round a point at which four tiles meet.
    let (x, y) = corner(n / group, options.shepherds.div_ceil(group), 1000);
    let start = (x + 360 + (n * 37 % 120) as i32, y + 360 + (n * 53 % 120) as i32);
    // One more than a multiple of three, so that they are at every node.
    let every = (options.shepherds * group / TIMED_PAIRS).next_multiple_of(3) + 1;
    let mut watcher = Watcher {
        tally: tally.clone(),
        scene: n.is_multiple_of(every).then(Scene::default),
        seen: HashMap::new(),
    };
    let login = cluster.options(n % cluster.file().nodes.len(), &format!("dev:s{n}"));
    let client = Client::open_with(login, move |event| watcher.handle(event)).await?;
    let id = client.call("arrive", &arrive(start.0, start.1)).await?;
    let walker = Arc::new(Walker { start, steps: Mutex::default() });
    tally.walkers.lock().unwrap().insert(id, walker.clone());
    client.follow(&near::key("meadow", &format!("s{n}")))?;
    tokio::spawn(async move {
        let mut clock =
            tokio::time::interval_at((Instant::now() + TICK * (n * 61 % 100) as u32 / 100).into(), TICK);
        for (dx, dy) in (0..).map(heading) {
            clock.tick().await;
            walker.steps.lock().unwrap().push(Instant::now());
            let sent = Call::new("step", &step(dx, dy)).and_then(|call| client.submit(call, 0));
            tally.failures.fetch_add(sent.is_err().into(), Relaxed);
        }
    });
    Ok(())
}

struct Watcher {
    tally: Arc<Tally>,
    scene: Option<Scene>,
    /// How many steps of each walker it has seen, and where they led.
    seen: HashMap<u64, (usize, (i32, i32))>,
}

impl Watcher {
    fn handle(&mut self, event: Event) {
        let is_sound = match event {
            Event::Changed { key, sight: Ok(Some(value)), received_at } => {
                if self.tally.is_on.load(Relaxed) {
                    let message = ServerMessage::Changed { key, value: Some(value.0.clone()) };
                    let bytes = Encoding::MessagePack.encode_server(&message).len() as u64;
                    self.tally.bytes.fetch_add(bytes + if bytes < 126 { 2 } else { 4 }, Relaxed);
                    self.tally.frames.fetch_add(1, Relaxed);
                }
                self.time_steps(&value.0, received_at).is_some()
            }
            Event::Answered { answer, .. } => answer.is_ok(),
            Event::Changed { .. } | Event::Unanswered { .. } => false,
            _ => true,
        };
        self.tally.failures.fetch_add((!is_sound).into(), Relaxed);
    }

    /// A step that is skipped has arrived when a later one does. `None` if a walker is where it has not been yet.
    fn time_steps(&mut self, value: &[u8], now: Instant) -> Option<()> {
        let Watcher { tally, scene: Some(scene), seen } = self else { return Some(()) };
        scene.apply(value).ok()?;
        let (is_on, walkers) = (tally.is_on.load(Relaxed), tally.walkers.lock().unwrap());
        let mut delays_us = tally.delays_us.lock().unwrap();
        for (member, walker) in scene.members().values().filter_map(|it| Some((it, walkers.get(&it.id)?))) {
            let steps = walker.steps.lock().unwrap();
            let whole_laps = steps.len().saturating_sub(LAP as usize / 2) / LAP as usize;
            let is_new = !seen.contains_key(&member.id);
            let (count, at) = seen.entry(member.id).or_insert((whole_laps * LAP as usize, walker.start));
            while *at != member.at || is_new && *count + LAP as usize <= steps.len() {
                let (delay, (dx, dy)) = (now - *steps.get(*count)?, heading(*count as u64));
                (*count, *at) = (*count + 1, (at.0 + dx, at.1 + dy));
                is_on.then(|| delays_us.record(delay.as_micros() as u64));
            }
        }
        is_on.then(|| tally.in_sight.lock().unwrap().record(scene.members().len() as u64));
        Some(())
    }
}
