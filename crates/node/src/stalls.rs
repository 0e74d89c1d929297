//! Notices a thread that has work and has stopped moving, as one does on a disk that hangs.
//!
//! Such a node would go on leading its cells, and fail every task that needs that thread. So it soon stops being
//! ready and gives up its leads, and in the end it stops. Time is counted in ticks of the watching thread, so a process
//! that is paused is blamed for nothing. Each step starts the count again, so nor is a thread that is only slow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::bail;
use parking_lot::Mutex;
use tracing::{info, warn};
use unzoned_store::{Progress, Store};

use crate::board::Board;

const TICK: Duration = Duration::from_millis(100);
/// One step that takes this long is a stall.
const STALLED_AFTER: Duration = Duration::from_secs(5);
/// The node is well again after this long without one. A disk that stalls over and over gets no lead back.
const WELL_AFTER: Duration = Duration::from_secs(5);
/// A restart cures a deadlock, and sends the players of a gateway that hangs elsewhere.
const STOP_AFTER: Duration = Duration::from_secs(120);

/// The node's own threads that are watched, by what they do, and the verdict on them and on the store's.
#[derive(Default)]
pub struct Stalls {
    watched: Mutex<BTreeMap<String, Arc<Progress>>>,
    stalled: Mutex<Option<String>>,
}

impl Stalls {
    /// `duty` completes "its thread for". Whatever thread had it before is watched no more.
    pub fn watch(&self, duty: String) -> Arc<Progress> {
        let progress = Arc::<Progress>::default();
        self.watched.lock().insert(duty, progress.clone());
        progress
    }

    /// What the node is waiting for, if a thread has stalled.
    pub fn waiting_for(&self) -> Option<String> {
        self.stalled.lock().as_ref().map(|duty| format!("its thread for {duty} to move again"))
    }

    pub fn any(&self) -> bool {
        self.stalled.lock().is_some()
    }
}

/// Returns only when the node must stop.
pub fn watch(board: &Board, store: &Store) -> anyhow::Result<()> {
    let mut judge = Judge::default();
    loop {
        thread::sleep(TICK);
        let watched = board.stalls.watched.lock().clone();
        let own = watched.iter().map(|(duty, progress)| (duty.as_str(), progress.read()));
        let mut threads: Vec<(&str, Option<u64>)> = store.progress().collect();
        threads.push(("saving the cluster map", unzoned_control::write_progress()));
        threads.extend(own);
        let stalled = judge.tick(threads)?.map(String::from);
        // Before the log is written, which may be on the same disk.
        let before = std::mem::replace(&mut *board.stalls.stalled.lock(), stalled.clone());
        match (before, stalled) {
            (None, Some(duty)) => {
                board.count("stalls");
                warn!(
                    "the thread for {duty} has not moved for {STALLED_AFTER:?}: giving up this node's leads"
                );
            }
            (Some(_), None) => info!("every thread is moving again"),
            _ => {}
        }
    }
}

#[derive(Default)]
struct Judge {
    /// For each thread: its progress at the last tick, and for how long it had shown that.
    seen: Vec<(Option<u64>, Duration)>,
    /// The duty of the last thread that stalled, and how long ago.
    stalled: Option<(String, Duration)>,
}

impl Judge {
    /// Takes each thread's duty and progress. Returns the duty of one that has stalled lately.
    fn tick(&mut self, threads: Vec<(&str, Option<u64>)>) -> anyhow::Result<Option<&str>> {
        // A new thread may have moved the others' places.
        if self.seen.len() != threads.len() {
            self.seen = vec![(None, Duration::ZERO); threads.len()];
        }
        self.stalled =
            self.stalled.take().map(|(duty, ago)| (duty, ago + TICK)).filter(|it| it.1 < WELL_AFTER);
        for ((duty, progress), (last, lasted)) in threads.into_iter().zip(&mut self.seen) {
            *lasted = if progress.is_some() && progress == *last { *lasted + TICK } else { Duration::ZERO };
            *last = progress;
            if *lasted >= STOP_AFTER {
                bail!(
                    "the thread for {duty} has not moved for {STOP_AFTER:?}. Check this machine's disk, and start \
                     the node again. If the disk is sound, please report it, with this log"
                );
            } else if *lasted >= STALLED_AFTER {
                self.stalled = Some((duty.into(), Duration::ZERO));
            }
        }
        Ok(self.stalled.as_ref().map(|(duty, _)| duty.as_str()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each stretch is a thread's progress, and for how many seconds it shows that. Another thread is always moving.
    fn verdict(stretches: impl IntoIterator<Item = (Option<u64>, usize)>) -> &'static str {
        let (mut judge, mut verdict) = (Judge::default(), "well");
        let ticks = stretches.into_iter().flat_map(|(progress, seconds)| vec![progress; seconds * 10]);
        for (tick, progress) in (0..).zip(ticks) {
            verdict = match judge.tick(vec![("reading", Some(tick)), ("reading", progress)]) {
                Ok(stalled) => stalled.map_or("well", |_| "stalled"),
                Err(_) => return "stopped",
            };
        }
        verdict
    }

    #[test]
    fn a_thread_that_is_idle_or_slow_is_left_alone() {
        assert_eq!(verdict([(None, 1000)]), "well");
        assert_eq!(verdict((0..200).map(|step| (Some(step), 4))), "well");
    }

    #[test]
    fn a_stall_lasts_a_little_longer_than_its_cause() {
        assert_eq!(verdict([(Some(1), 6), (None, 4)]), "stalled");
        assert_eq!(verdict([(Some(1), 6), (None, 6)]), "well");
    }

    #[test]
    fn only_a_step_that_never_ends_stops_the_node() {
        assert_eq!(verdict((0..20).map(|step| (Some(step), 100))), "stalled");
        assert_eq!(verdict([(Some(1), 121)]), "stopped");
    }
}
