//! Puts tasks in order of time, each once. Where times and a session's order disagree, the session wins.
//!
//! After a resume, the number of a task that never ran is free again. Another task that takes it is a *successor*, and
//! both are kept, since gateways do not tell which has run.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::ops::RangeInclusive;

use smol_str::SmolStr;
use unzoned_protocol::{MAX_UNACKNOWLEDGED, Seq};

use crate::Sent;

/// With this many sessions known, the half that has been silent for longest is forgotten.
const MAX_SESSIONS: usize = 4_000_000;
/// For one session: a full window of tasks, and their successors.
const MAX_FINGERPRINTS: usize = 2 * MAX_UNACKNOWLEDGED as usize;

#[derive(Default)]
pub(crate) struct Splicer {
    tracks: HashMap<SmolStr, Track>,
    /// For each copy of a task: its time, its session and its `seq`.
    due: BinaryHeap<Reverse<(u64, SmolStr, Seq)>>,
    /// Of the tasks that wait.
    pub bytes: usize,
    /// The time of the last task that was written.
    pub written_until_us: u64,
    /// Tasks outside this time are left out.
    pub from_us: u64,
    pub until_us: Option<u64>,
    pub missing: u64,
    pub maybe_earlier: u64,
}

/// One session.
#[derive(Default)]
struct Track {
    /// In rising order of `seq`, and then of time. All but successors are after those that have passed.
    waiting: VecDeque<Waiting>,
    /// The highest `ack` that has been written, and the number and digest of each written task above it.
    ack: Seq,
    unacknowledged: Vec<(Seq, u64)>,
    /// The tasks that have been written, or counted as missing.
    passed: Option<RangeInclusive<Seq>>,
    /// One that had not run yet has passed. Those after it cannot be from before the recording.
    has_had_new: bool,
    written_at_us: u64,
}

struct Waiting {
    sent: Sent,
    fingerprint: Option<u64>,
    is_successor: bool,
}

fn are_copies(one: Option<u64>, other: Option<u64>) -> bool {
    one.zip(other).is_none_or(|(one, other)| one == other)
}

impl Splicer {
    pub fn add(&mut self, sent: Sent) {
        if self.tracks.len() >= MAX_SESSIONS {
            self.forget_sessions();
        }
        let track = self.tracks.entry(sent.session.clone()).or_default();
        let fingerprint = sent.fingerprint();
        let mut is_successor = track.has_written_another(sent.seq, fingerprint);
        if let Some(passed) =
            track.passed.as_mut().filter(|passed| sent.seq <= *passed.end() && !is_successor)
        {
            let skipped = passed.start().saturating_sub(sent.seq);
            self.missing = self.missing.saturating_add(skipped);
            if sent.had_run || sent.at_us < self.from_us {
                self.maybe_earlier = self.maybe_earlier.saturating_add(skipped);
            }
            return *passed = sent.seq.min(*passed.start())..=*passed.end();
        }
        let due = Reverse((sent.at_us, sent.session.clone(), sent.seq));
        let mut place = track.waiting.partition_point(|it| it.sent.seq < sent.seq);
        let same_number = place..track.waiting.partition_point(|it| it.sent.seq <= sent.seq);
        if let Some(copy) =
            track.waiting.range_mut(same_number.clone()).find(|it| are_copies(it.fingerprint, fingerprint))
        {
            let (at_us, is_earlier) = (copy.sent.at_us.min(sent.at_us), sent.at_us < copy.sent.at_us);
            if copy.fingerprint.is_none() && fingerprint.is_some() {
                self.bytes = self.bytes - copy.sent.weight() + sent.weight();
                (copy.sent, copy.fingerprint) = (sent, fingerprint);
            }
            copy.sent.at_us = at_us;
            return self.due.extend(is_earlier.then_some(due));
        }
        for other in track.waiting.range_mut(same_number) {
            if other.sent.at_us <= sent.at_us {
                (place, is_successor) = (place + 1, true);
            } else {
                other.is_successor = true;
            }
        }
        self.bytes += sent.weight();
        track.waiting.insert(place, Waiting { sent, fingerprint, is_successor });
        self.due.push(due);
    }

    /// The next task of the trace, unless it is later than `horizon_us`.
    pub fn pop(&mut self, horizon_us: u64) -> Option<Sent> {
        loop {
            let Reverse((at_us, session, seq)) = self.due.peek().filter(|due| due.0.0 <= horizon_us)?;
            if let Some(track) = self.tracks.get_mut(session)
                && let Some(Waiting { sent, .. }) = track.take_due(*at_us, *seq)
            {
                self.bytes -= sent.weight();
                self.written_until_us = self.written_until_us.max(*at_us);
                if !(self.from_us..self.until_us.unwrap_or(u64::MAX)).contains(&self.written_until_us) {
                    continue;
                }
                track.remember(&sent);
                let skipped = track.pass(sent.seq, self.written_until_us);
                self.missing = self.missing.saturating_add(skipped);
                if !track.has_had_new {
                    self.maybe_earlier = self.maybe_earlier.saturating_add(skipped);
                }
                track.has_had_new |= !sent.had_run;
                return Some(Sent { at_us: self.written_until_us, ..sent });
            }
            self.due.pop();
        }
    }

    fn forget_sessions(&mut self) {
        let mut times: Vec<u64> = self.tracks.values().map(|track| track.written_at_us).collect();
        let (_, &mut median_us, _) = times.select_nth_unstable(MAX_SESSIONS / 2);
        self.tracks.retain(|_, track| track.written_at_us > median_us || !track.waiting.is_empty());
    }
}

impl Track {
    /// Earlier tasks of the session that seem to have come later are brought forward. A successor did come later.
    fn take_due(&mut self, at_us: u64, seq: Seq) -> Option<Waiting> {
        let mut earlier = self.waiting.iter().take_while(|it| it.sent.seq <= seq);
        let place = earlier.position(|it| !it.is_successor || it.sent.at_us <= at_us)?;
        self.waiting.remove(place)
    }

    /// What has been written cannot be replaced any more, so it stands for no other task.
    fn has_written_another(&self, seq: Seq, fingerprint: Option<u64>) -> bool {
        let mut written = self.unacknowledged.iter().filter(|it| it.0 == seq).peekable();
        fingerprint.is_some() && written.peek().is_some() && written.all(|it| Some(it.1) != fingerprint)
    }

    fn remember(&mut self, sent: &Sent) {
        self.ack = self.ack.max(sent.ack);
        self.unacknowledged.push((sent.seq, sent.digest()));
        self.unacknowledged.retain(|&(seq, _)| seq > self.ack);
        if self.unacknowledged.len() > MAX_FINGERPRINTS {
            self.unacknowledged.remove(0);
        }
    }

    /// Returns how many tasks were skipped.
    fn pass(&mut self, seq: Seq, at_us: u64) -> u64 {
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
        let (first, last) = self.passed.take().map_or((seq, seq), RangeInclusive::into_inner);
        (self.passed, self.written_at_us) = (Some(first..=last.max(seq)), at_us);
        seq.saturating_sub(last).saturating_sub(1)
    }
}
