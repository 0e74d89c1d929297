//! Some players' passage through a fault, in a form that adds up across machines.

use std::ops::Range;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::Recovery;
use super::fault::EXPOSURE_US;
use super::timeline::{STEP_US, Timeline};
use crate::history::{Fate, Record};
use crate::play::{Itinerary, Played};
use crate::report::tally::Tally;
use crate::report::timing::{TICK_US, WINDOW_US};
use crate::servers::NodeLoad;

/// Longer than the slow tasks that any second has, and shorter than any election.
const HELD_UP_US: u64 = 3 * TICK_US;

#[derive(Serialize, Deserialize)]
pub struct Passage {
    outage_us: Range<u64>,
    sessions_affected: usize,
    /// For each session that lost its node, when it had resumed elsewhere.
    moved_us: Vec<Option<u64>>,
    before: Tally,
    affected: Tally,
    others: Tally,
    after_return: Tally,
    timeline: Timeline,
}

impl Passage {
    pub(super) fn of(
        played: &Played,
        victims: &FxHashSet<u32>,
        moved_us: Vec<Option<u64>>,
        outage_us: Range<u64>,
        timed_us: Range<u64>,
    ) -> Passage {
        let Range { start: at_us, end: back_us } = outage_us;
        let mut timeline = Timeline::new(at_us, timed_us.clone());
        let [mut before, mut affected, mut others, mut after_return] = [(); 4].map(|()| Tally::default());
        for (_, record) in played.history.iter() {
            let is_affected = victims.contains(&record.player);
            timeline.add(&record, is_affected);
            match record.due_us {
                due_us if due_us >= timed_us.end => {}
                due_us if due_us >= back_us => after_return.add(&record),
                due_us if due_us < timed_us.start || due_us >= at_us + WINDOW_US => {}
                // What the fault caught in flight belongs to it.
                _ if record.answered_us < at_us => before.add(&record),
                _ if is_affected => affected.add(&record),
                _ => others.add(&record),
            }
        }
        let sessions_affected = victims.len();
        Passage { outage_us, sessions_affected, moved_us, before, affected, others, after_return, timeline }
    }

    /// For when nobody knows where the objects were. A session is affected if it lost its node, or if a task of its
    /// that was in flight at the fault or due in the second after was held up. That is fewer sessions than could
    /// have needed the node, and only the unlucky ones, so their slowest 1% is the harder test.
    pub fn by_waits(played: &Played, outage_us: Range<u64>, timed_us: Range<u64>) -> Passage {
        let at_us = outage_us.start;
        let moved = |session: &Itinerary| {
            let left_us = session.fled_after(at_us)?;
            (left_us < outage_us.end.min(at_us + WINDOW_US)).then_some((session.player, Some(left_us)))
        };
        let (mut victims, moved_us): (FxHashSet<_>, _) = played.sessions.iter().filter_map(moved).unzip();
        let is_held_up = |it: &Record| {
            let is_exposed = it.answered_us >= at_us && it.due_us < at_us + EXPOSURE_US;
            is_exposed
                && (it.refused || it.fate == Fate::Unavailable || it.answered_us > it.due_us + HELD_UP_US)
        };
        victims.extend(played.history.iter().map(|(_, it)| it).filter(is_held_up).map(|it| it.player));
        let mut passage = Passage::of(played, &victims, moved_us, outage_us, timed_us);
        passage.timeline.coarsen();
        passage
    }

    pub fn outage_us(&self) -> Range<u64> {
        self.outage_us.clone()
    }

    pub fn absorb(&mut self, other: Passage) {
        self.sessions_affected += other.sessions_affected;
        self.moved_us.extend(other.moved_us);
        self.before.absorb(other.before);
        self.affected.absorb(other.affected);
        self.others.absorb(other.others);
        self.after_return.absorb(other.after_return);
        self.timeline.absorb(other.timeline);
    }

    pub fn finish(mut self, nodes: &[NodeLoad]) -> Recovery {
        let Range { start: at_us, end: back_us } = self.outage_us;
        self.moved_us.sort_unstable_by_key(|moved_us| moved_us.unwrap_or(u64::MAX));
        let moved_us = self.moved_us.get(self.moved_us.len() * 99 / 100).copied().flatten();
        let count = |name| nodes.iter().map(|node| node.counter(name)).sum::<u64>();
        let (others, handovers) = (self.others.finish(), count("leaderships_handed_over"));
        Recovery {
            target: None,
            at_s: at_us as f64 / 1e6,
            back_s: back_us as f64 / 1e6,
            sessions_connected: self.moved_us.len(),
            sessions_affected: self.sessions_affected,
            moved_ms: moved_us.map(|us| (us - at_us) / 1000),
            time_to_recover_ms: self.timeline.steps_to_recover(back_us).map(|steps| steps * STEP_US / 1000),
            before: self.before.finish(),
            affected: self.affected.finish(),
            others_within_tick: others.is_within_tick(),
            others,
            after_return: self.after_return.finish(),
            second_stall: self.timeline.stalls_after(back_us),
            elections: count("leaders_started").saturating_sub(handovers),
            handovers,
            timeline: self.timeline.finish(),
        }
    }
}
