//! Condemns an attempt that goes on for too long.
//!
//! Time is counted in the watchdog's own ticks, and never read off a wall clock. A process that is paused
//! or starved does not tick, and nor does a thread that waits for a core, so their innocent tasks are not blamed.

use std::thread::JoinHandle;
use std::time::Duration;

use super::bans::{Cause, Offence};
use super::probe::Probe;
use super::sys;
use crate::NodeConfig;

pub const TICK: Duration = Duration::from_millis(25);

pub struct Watchdog {
    probe: &'static Probe,
    cpu_limit: Duration,
    blocked_limit: Duration,
    sighting: Option<Sighting>,
}

/// An attempt that was running at the last tick.
struct Sighting {
    attempt: u64,
    thread_cpu: Duration,
    computed: Duration,
    lasted: Duration,
}

impl Watchdog {
    pub fn new(probe: &'static Probe, config: &NodeConfig) -> Watchdog {
        let cpu_limit = Duration::from_millis(config.handler_cpu_ms);
        let blocked_limit = Duration::from_millis(config.handler_blocked_ms).max(cpu_limit);
        Watchdog { probe, cpu_limit, blocked_limit, sighting: None }
    }

    /// Call this after each sleep of [`TICK`]. Once it returns an offence, the thread is lost.
    pub fn tick(&mut self, thread: &JoinHandle<()>, wants_a_core: impl Fn() -> bool) -> Option<Offence> {
        if let Some(attempt) = self.probe.attempt()
            && let Some(cause) = self.judge(attempt, sys::thread_cpu(thread), wants_a_core)
        {
            self.probe.condemn(attempt, cause);
        }
        self.probe.offence().inspect(|_| sys::stop(thread))
    }

    fn judge(
        &mut self,
        attempt: u64,
        thread_cpu: Duration,
        wants_a_core: impl Fn() -> bool,
    ) -> Option<Cause> {
        let Some(seen) = self.sighting.as_mut().filter(|seen| seen.attempt == attempt) else {
            self.sighting =
                Some(Sighting { attempt, thread_cpu, computed: Duration::ZERO, lasted: Duration::ZERO });
            return None;
        };
        if thread_cpu == seen.thread_cpu && wants_a_core() {
            return None;
        }
        // Capped, since a virtual machine that was frozen may charge the whole gap to the running thread.
        seen.computed += thread_cpu.saturating_sub(seen.thread_cpu).min(2 * TICK);
        seen.thread_cpu = thread_cpu;
        seen.lasted += TICK;
        if seen.computed >= self.cpu_limit {
            Some(Cause::Looped)
        } else {
            (seen.lasted >= self.blocked_limit).then_some(Cause::Blocked)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first verdict on a thread that shows these attempts and processor times, tick after tick.
    fn verdict(ticks: impl IntoIterator<Item = (u64, Duration)>) -> Option<Cause> {
        let mut watchdog = Watchdog::new(Probe::new(), &NodeConfig::default());
        ticks.into_iter().find_map(|(attempt, cpu)| watchdog.judge(attempt, cpu, || false))
    }

    #[test]
    fn a_thread_that_is_busy_with_one_attempt_after_another_is_innocent() {
        assert_eq!(verdict((0..1000).map(|tick| (u64::from(tick) / 2, TICK * tick))), None);
    }

    #[test]
    fn a_thread_that_gets_no_core_is_not_blocked() {
        let mut watchdog = Watchdog::new(Probe::new(), &NodeConfig::default());
        assert_eq!((0..1000).find_map(|_| watchdog.judge(1, TICK, || true)), None);
    }

    #[test]
    fn a_frozen_machine_condemns_nobody() {
        assert_eq!(verdict([(1, Duration::ZERO), (1, Duration::from_secs(600))]), None);
    }

    #[test]
    fn one_long_attempt_is_condemned_whether_it_computes_or_not() {
        assert_eq!(verdict((0..1000).map(|tick| (1, TICK * tick))), Some(Cause::Looped));
        assert_eq!(verdict((0..1000).map(|_| (1, TICK))), Some(Cause::Blocked));
    }
}
