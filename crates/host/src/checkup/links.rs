//! How much of the time a node's links stall, by probes that queue with its other packets, and by what TCP must send again.
//!
//! A link has two ends, and either may be at fault. So a node is judged by its best link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use unzoned_cell::{NodeId, Time};

use super::meter::{Meter, Reading};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Enough that one of them is sound, and few enough for a cluster of any size.
const PROBED: usize = 3;
/// An echo is late if it takes this much longer than the link's quickest. So distance is no ailment, and nor is the queue of
/// tens of milliseconds behind a busy node's own bytes. A link that is too narrow has a longer one, and a lost packet takes 200 ms.
const LATE: Duration = Duration::from_millis(100);
/// One stall counts for no more, however long it is. A cut that has healed says nothing of the future.
const LONGEST_STALL: Duration = Duration::from_millis(250);
/// A link that has been silent for so much longer than another says nothing of this end.
const SILENT_AFTER: Duration = Duration::from_secs(2);
/// A link that loses a packet in a hundred stalls for up to a tenth of the time, and more when it is busy. Lost packets are
/// far more frequent than stalls, so they tell much sooner.
const STALL_PER_LOSS: f64 = 10.0;
/// A network that is full keeps packets waiting for longer than this before it drops any. A broken one drops them at once.
pub(super) const STANDING_QUEUE: Duration = Duration::from_millis(3);
const LONGEST_SAMPLE: Duration = Duration::from_millis(100);
/// A leader that is cut off has lost its lead by then.
const OVERDUE: Duration = Duration::from_millis(600);
const REMEMBERED_PROBES: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Links {
    probed: BTreeMap<NodeId, Link>,
    probed_since: Option<Time>,
    probes_at: Time,
}

#[derive(Debug, Default)]
struct Link {
    /// When each probe that is unanswered was sent.
    unanswered: VecDeque<Time>,
    quickest: Option<Duration>,
    answered_at: Time,
    stalls: Meter,
    sampled_at: Time,
    losses: Meter,
    /// The part of those that no queue explains.
    unforced_losses: Meter,
}

impl Links {
    pub fn probed_since(&self) -> Option<Time> {
        self.probed_since
    }

    pub fn is_due(&self, now: Time) -> bool {
        now >= self.probes_at
    }

    /// Returns those of the `fellows` that are to be probed. If a node `leads` others and gets no echo, its heartbeats get
    /// through and nothing else does.
    pub fn probe(&mut self, now: Time, fellows: &[NodeId], leads: bool) -> Vec<NodeId> {
        self.probed_since.get_or_insert(now);
        self.probes_at = now + PROBE_INTERVAL;
        let chosen = &fellows[..fellows.len().min(PROBED)];
        self.probed.retain(|node, _| chosen.contains(node));
        let is_overdue = |link: &Link| link.unanswered.front().is_some_and(|&at| now - at > OVERDUE);
        let is_blocked = leads && !self.probed.is_empty() && self.probed.values().all(is_overdue);
        for &node in chosen {
            let Link { unanswered, stalls, answered_at, .. } = self.probed.entry(node).or_default();
            if is_blocked {
                stalls.add(now, PROBE_INTERVAL);
                *answered_at = now;
            }
            unanswered.truncate(REMEMBERED_PROBES);
            unanswered.push_back(now);
        }
        chosen.to_vec()
    }

    pub fn note_echo(&mut self, now: Time, from: NodeId, sent_at: Time, is_excused: bool) {
        let Some(link) = self.probed.get_mut(&from) else { return };
        // Any earlier one was lost with its connection.
        let Some(&oldest) = link.unanswered.front().filter(|&&at| at <= sent_at) else { return };
        link.unanswered.retain(|&at| at > sent_at);
        let quickest = *link.quickest.insert(link.quickest.unwrap_or(Duration::MAX).min(now - sent_at));
        let gap = now - std::mem::replace(&mut link.answered_at, now);
        if now - oldest > quickest + LATE && !is_excused {
            link.stalls.add(now, gap.min(now - oldest + PROBE_INTERVAL).min(LONGEST_STALL));
        }
    }

    pub fn note_losses(&mut self, now: Time, to: NodeId, sent: u32, lost: u32, queued: Duration) {
        let Some(link) = self.probed.get_mut(&to) else { return };
        let sample = (now - std::mem::replace(&mut link.sampled_at, now)).min(LONGEST_SAMPLE);
        let share = STALL_PER_LOSS * f64::from(lost) / f64::from(sent.max(1));
        let lost = sample.mul_f64(share.min(1.0));
        link.losses.add(now, lost);
        if queued < STANDING_QUEUE {
            link.unforced_losses.add(now, lost);
        }
    }

    pub fn stalls(&self, now: Time) -> Reading {
        self.live().map(|link| link.stalls.read(now)).min().unwrap_or_default()
    }

    pub fn losses(&self, now: Time) -> Reading {
        self.live().map(|link| link.losses.read(now)).min().unwrap_or_default()
    }

    pub fn unforced_losses(&self, now: Time) -> Reading {
        self.live().map(|link| link.unforced_losses.read(now)).min().unwrap_or_default()
    }

    /// When all fall silent together, the one that is slowest to answer must not be the last that counts.
    fn live(&self) -> impl Iterator<Item = &Link> {
        let latest = self.probed.values().map(|link| link.answered_at).max().unwrap_or_default();
        let is_silent =
            move |link: &Link| !link.unanswered.is_empty() && latest - link.answered_at > SILENT_AFTER;
        self.probed.values().filter(move |link| link.quickest.is_some() && !is_silent(link))
    }
}
