//! Limits how many jobs gather objects from other cells at once.
//!
//! A job that gathers holds pins and loans, which make others wait, which then hold theirs. Past a point, each
//! one more lowers the throughput, and a cell that once falls behind never catches up. So the excess queues
//! here, holding nothing. Jobs that need no other cell never queue here, nor do visitors, but both take up
//! places while they wait.

use std::collections::VecDeque;
use std::time::Duration;

use super::job::{Job, Stage};
use super::waiting::Waiting;
use crate::Time;

const PLACES: usize = 64;
/// A job that has waited this long is waiting for a cell that is down or far away. It gives up its place.
const OVERDUE: Duration = Duration::from_millis(50);

/// Longer than [`OVERDUE`], so that the queue rides out a stall of the cells that it waits for.
const JAMMED: Duration = Duration::from_millis(75);

#[derive(Debug, Default)]
pub(super) struct Turnstile {
    queue: VecDeque<Box<Job>>,
    /// As of the last sweep.
    overdue: usize,
}

impl Turnstile {
    pub fn sweep(&mut self, now: Time, waiting: &Waiting) {
        let is_overdue = |job: &Job| job.turn.stage != Stage::Stalled && now - job.turn.since >= OVERDUE;
        self.overdue = waiting.iter().filter(|(_, job)| is_overdue(job)).count();
    }

    pub fn is_open(&self, waiting: &Waiting) -> bool {
        waiting.len().saturating_sub(waiting.stalled() + waiting.woken() + self.overdue) < trial!("PLACES", PLACES) as usize
    }

    pub fn push(&mut self, job: Box<Job>) {
        self.queue.push_back(job);
    }

    pub fn pop(&mut self) -> Option<Box<Job>> {
        self.queue.pop_front()
    }

    /// Whether the queue is so slow that a job should be refused rather than join it.
    pub fn is_jammed(&self, now: Time) -> bool {
        self.queue.front().is_some_and(|job| now - job.turn.since >= JAMMED)
    }

    /// A job that has queued for so long that it should be refused after all.
    pub fn pop_stale(&mut self, now: Time) -> Option<Box<Job>> {
        self.queue.pop_front_if(|job| now - job.turn.since >= 3 * JAMMED)
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }
}
