//! Puts tasks in order of time, each once. Where times and a session's order disagree, the session wins.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::ops::RangeInclusive;

use smol_str::SmolStr;
use unzoned_protocol::Seq;

use crate::Sent;

/// With this many sessions known, the half that has been silent for longest is forgotten.
const MAX_SESSIONS: usize = 4_000_000;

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
    /// In rising order of `seq`, and all after those that have passed.
    waiting: VecDeque<Sent>,
    /// The tasks that have been written, or counted as missing.
    passed: Option<RangeInclusive<Seq>>,
    /// One that had not run yet has passed. Those after it cannot be from before the recording.
    has_had_new: bool,
    written_at_us: u64,
}

impl Splicer {
    pub fn add(&mut self, sent: Sent) {
        if self.tracks.len() >= MAX_SESSIONS {
            self.forget_sessions();
        }
        let track = self.tracks.entry(sent.session.clone()).or_default();
        if let Some(passed) = track.passed.as_mut().filter(|passed| sent.seq <= *passed.end()) {
            let skipped = passed.start().saturating_sub(sent.seq);
            self.missing = self.missing.saturating_add(skipped);
            if sent.had_run || sent.at_us < self.from_us {
                self.maybe_earlier = self.maybe_earlier.saturating_add(skipped);
            }
            return *passed = sent.seq.min(*passed.start())..=*passed.end();
        }
        let due = Reverse((sent.at_us, sent.session.clone(), sent.seq));
        match track.waiting.binary_search_by_key(&sent.seq, |waiting| waiting.seq) {
            Ok(place) if track.waiting[place].at_us <= sent.at_us => return,
            Ok(place) => track.waiting[place].at_us = sent.at_us,
            Err(place) => {
                self.bytes += sent.weight();
                track.waiting.insert(place, sent);
            }
        }
        self.due.push(due);
    }

    /// The next task of the trace, unless it is later than `horizon_us`.
    pub fn pop(&mut self, horizon_us: u64) -> Option<Sent> {
        loop {
            let Reverse((at_us, session, seq)) = self.due.peek().filter(|due| due.0.0 <= horizon_us)?;
            // Earlier tasks of the session that seem to have come later are brought forward.
            if let Some(track) = self.tracks.get_mut(session)
                && let Some(sent) = track.waiting.pop_front_if(|sent| sent.seq <= *seq)
            {
                self.bytes -= sent.weight();
                self.written_until_us = self.written_until_us.max(*at_us);
                if !(self.from_us..self.until_us.unwrap_or(u64::MAX)).contains(&self.written_until_us) {
                    continue;
                }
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
    /// Returns how many tasks were skipped.
    fn pass(&mut self, seq: Seq, at_us: u64) -> u64 {
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
        }
        let (first, skipped) = self.passed.as_ref().map_or((seq, 0), |it| (*it.start(), seq - it.end() - 1));
        (self.passed, self.written_at_us) = (Some(first..=seq), at_us);
        skipped
    }
}
