//! A trial, not to be kept: times each stage of a commit, and changes variant every half second.
//!
//! `TRIAL=0,1,5` lists the variants, each a sum of the switches below. See `bench/stages.py`.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

pub const DIRECT: u32 = 1;
pub const ALL_DIRECT: u32 = 2;
pub const ZEROS: u32 = 4;
pub const LINGER: u32 = 8;
pub const LAZY_LEADER: u32 = 16;
pub const EARLY_ANSWERS: u32 = 32;
pub const GATHER_SYNC: u32 = 64;
const SLICE_US: u64 = 500_000;

pub static UNSETTLED: AtomicI32 = AtomicI32::new(0);
pub static LEADS: [AtomicBool; 256] = [const { AtomicBool::new(false) }; 256];
static RECORDING: AtomicBool = AtomicBool::new(false);
static VARIANTS: LazyLock<Vec<u32>> = LazyLock::new(|| {
    if let Ok(out) = std::env::var("TRIAL_OUT") {
        std::thread::spawn(move || report(&out));
    }
    std::env::var("TRIAL").unwrap_or("5".into()).split(',').map(|it| it.parse().unwrap()).collect()
});
type Samples = Vec<(u32, &'static str, u64)>;
static ALL: Mutex<Vec<&'static Mutex<Samples>>> = Mutex::new(Vec::new());
thread_local! {
    static MINE: &'static Mutex<Samples> = {
        let mine = &*Box::leak(Box::default());
        ALL.lock().push(mine);
        mine
    };
}

pub fn us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

fn variant(us: u64) -> u32 {
    VARIANTS[(us / SLICE_US) as usize % VARIANTS.len()]
}

pub fn on(switch: u32) -> bool {
    variant(us()) & switch != 0
}

pub fn since(stage: &'static str, began: u64) {
    note(stage, us().saturating_sub(began));
}

pub fn note(stage: &'static str, value: u64) {
    let now = us();
    if RECORDING.load(Relaxed) && now % SLICE_US > SLICE_US / 5 {
        MINE.with(|mine| mine.lock().push((variant(now), stage, value)));
    }
}

/// Records while the file `on` exists.
fn report(out: &str) {
    let mut counts = BTreeMap::<_, u64>::new();
    loop {
        std::thread::sleep(Duration::from_millis(50));
        let is_on = std::fs::exists(format!("{out}/on")).unwrap();
        if RECORDING.swap(is_on, Relaxed) && !is_on {
            for samples in ALL.lock().iter() {
                samples.lock().drain(..).for_each(|sample| *counts.entry(sample).or_default() += 1);
            }
            let lines =
                counts.iter().map(|((variant, stage, value), n)| format!("{variant} {stage} {value} {n}\n"));
            std::fs::write(format!("{out}/{}.txt", std::process::id()), lines.collect::<String>()).unwrap();
        }
    }
}
