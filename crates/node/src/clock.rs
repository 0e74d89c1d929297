//! The process's clocks, in the form that cells and gateways take them.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use unzoned_api::host::Clocks;
use unzoned_cell::{Now, Time};

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn time() -> Time {
    Time(START.elapsed().as_micros() as u64)
}

pub fn now() -> Now {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { time: time(), wall_us: wall.as_micros() as u64 }
}

/// Each process counts as one. Machines that were cloned while they ran share the system's, though not its uptime.
static BOOT: LazyLock<u64> = LazyLock::new(rand::random);

pub fn boot_id() -> Option<String> {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()
}

/// A jump counts from the first reading after it, so the supervisor takes one at each of its ticks.
pub fn of_the_machine() -> Clocks {
    static JUMPS: Jumps = Jumps { lead_ms: AtomicU64::new(0), last_ms: AtomicU64::new(0) };
    let now = now();
    let (uptime_ms, wall_ms) = (now.time.0 / 1000, now.wall_ms());
    Clocks { boot: *BOOT, uptime_ms, wall_ms, steady_ms: JUMPS.steady_ms(uptime_ms, wall_ms) }
}

/// Notices when the wall clock jumps. It has no lock, since a handler's thread may be stopped anywhere.
#[derive(Default)]
struct Jumps {
    /// How far the wall clock has been ahead of the uptime since the last.
    lead_ms: AtomicU64,
    /// The uptime then.
    last_ms: AtomicU64,
}

impl Jumps {
    /// Less may be a wait for a core between the two readings.
    const LEAST_MS: u64 = 100;

    fn steady_ms(&self, uptime_ms: u64, wall_ms: u64) -> u64 {
        let lead_ms = wall_ms.wrapping_sub(uptime_ms);
        if lead_ms.abs_diff(self.lead_ms.load(SeqCst)) >= Jumps::LEAST_MS {
            self.last_ms.fetch_max(uptime_ms, SeqCst);
            self.lead_ms.store(lead_ms, SeqCst);
        }
        uptime_ms.saturating_sub(self.last_ms.load(SeqCst))
    }
}

/// Finds for how long a thread has been awake without a core.
#[derive(Default)]
pub struct Starvation {
    pub awake: Duration,
    on_core: Duration,
}

impl Starvation {
    /// Since the same thread's last call.
    pub fn take(&mut self) -> Duration {
        let on_core = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let last = std::mem::replace(self, Starvation { awake: Duration::ZERO, on_core });
        last.awake.saturating_sub(on_core.saturating_sub(last.on_core))
    }
}

/// Keeps whatever outsiders can provoke from flooding the log.
#[derive(Default)]
pub struct Throttle(AtomicU64);

impl Throttle {
    pub const fn new() -> Throttle {
        Throttle(AtomicU64::new(0))
    }

    /// True at most once a second.
    pub fn allows(&self) -> bool {
        self.allows_every(Duration::from_secs(1))
    }

    pub fn allows_every(&self, interval: Duration) -> bool {
        let (now_us, interval_us) = (time().0, interval.as_micros() as u64);
        self.0
            .fetch_update(Relaxed, Relaxed, |next_us| (now_us >= next_us).then_some(now_us + interval_us))
            .is_ok()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_two_processes_share_a_boot() {
        let line = format!("boot: {}", super::of_the_machine().boot);
        if std::env::var_os("IS_THE_OTHER").is_some() {
            return println!("{line}");
        }
        let mut other = std::process::Command::new(std::env::current_exe().unwrap());
        other.args(["no_two_processes_share_a_boot", "--nocapture"]).env("IS_THE_OTHER", "1");
        let printed = String::from_utf8(other.output().unwrap().stdout).unwrap();
        assert!(printed.contains("boot: ") && !printed.contains(&line), "{printed}");
    }

    #[test]
    fn a_wall_clock_is_steady_from_its_first_reading_or_its_last_jump() {
        let jumps = super::Jumps::default();
        let readings = [(1000, 50_000), (3000, 52_001), (4000, 90_000), (4500, 90_500), (5000, 54_000)];
        assert_eq!(
            readings.map(|(uptime_ms, wall_ms)| jumps.steady_ms(uptime_ms, wall_ms)),
            [0, 2000, 0, 500, 0]
        );
    }
}
