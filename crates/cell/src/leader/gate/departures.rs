//! A job that needs a cell for which there is no credit waits at home, holding nothing.
//!
//! Each such cell has a line for each of its hot objects, one for the runtime's own errands and one for all the rest. They get its
//! credits in turn, and the last gets the most. So only the users of a full object wait long for it, and no timer starves.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;

use unzoned_api::Key;

use super::{BURST_LASTS, MAX_DELAY, is_stale, max_delay};
use crate::leader::objects::heat::HOT;
use crate::leader::peers::Peers;
use crate::leader::placement::Sighting;
use crate::leader::route::job::{Job, Phase};
use crate::leader::route::waiting::JobId;
use crate::leader::scheduler::{Dispatch, Scheduler};
use crate::state::books::Tenure;
use crate::wire::errand::{Errand, Need};
use crate::wire::path::Step;
use crate::{CellId, Event, Time};

/// A timer that is this late waits for no credit.
const ALARM_OVERDUE_US: u64 = 10_000_000;
/// How many credits in a row go to the line of all the rest.
const BYSTANDERS_TURN: u8 = 4;

#[derive(Default)]
pub(crate) struct Departures {
    lines: BTreeMap<CellId, VecDeque<Line>>,
    /// The last turn had no time for a job that could have gone on.
    pub has_due: bool,
}

struct Line {
    purpose: Purpose,
    began: Time,
    /// How many credits it has had in this turn.
    served: u8,
    /// Each with when it joined. It is never empty.
    jobs: VecDeque<(Time, JobId)>,
}

#[derive(PartialEq)]
enum Purpose {
    Hot(Key),
    Own,
    Other,
}

impl Departures {
    /// A cell whose next job can go on. If the cell is silent, the job is to be given up.
    pub fn next_cell(&self, peers: &Peers) -> Option<CellId> {
        self.lines.keys().copied().find(|&cell| peers.has_credit(cell) || peers.is_silent(cell))
    }

    fn push(&mut self, cell: CellId, purpose: Purpose, job: (Time, JobId)) {
        let lines = self.lines.entry(cell).or_default();
        match lines.iter_mut().find(|line| line.purpose == purpose) {
            Some(line) => line.jobs.push_back(job),
            None => lines.push_back(Line { purpose, began: job.0, served: 0, jobs: [job].into() }),
        }
    }

    fn pop(&mut self, cell: CellId) -> Option<JobId> {
        let lines = self.lines.get_mut(&cell)?;
        let mut line = lines.pop_front()?;
        let (_, id) = line.jobs.pop_front()?;
        line.served = (line.served + 1) % if line.purpose == Purpose::Other { BYSTANDERS_TURN } else { 1 };
        if !line.jobs.is_empty() {
            lines.insert(if line.served > 0 { 0 } else { lines.len() }, line);
        } else if lines.is_empty() {
            self.lines.remove(&cell);
        }
        Some(id)
    }

    /// How many jobs take up the places that one for this purpose could have. A storm takes none of the others'.
    fn rivals(&self, cell: CellId, purpose: &Purpose) -> usize {
        let is_rival = |line: &&Line| discriminant(&line.purpose) == discriminant(purpose);
        self.lines.get(&cell).into_iter().flatten().filter(is_rival).map(|line| line.jobs.len()).sum()
    }
}

impl Dispatch<'_> {
    /// Hands the job back if it may ask for what it lacks. Credit is needed only to start: one that is under way overdraws, since
    /// others may wait for it, and what it has found would change while it waited.
    pub fn take_credit(
        &mut self,
        mut job: Box<Job>,
        sightings: &[Sighting],
        has_turn: bool,
    ) -> Option<Box<Job>> {
        let now = self.cx.now.time;
        let (mut heaviest, mut short, mut holds_a_loan) = (None::<(CellId, &Key, f32)>, None, false);
        for (Need { key, .. }, &Sighting { tenure, is_at_hand, location, .. }) in
            job.needs.iter().zip(sightings)
        {
            match tenure {
                Tenure::Borrowed { .. } => holds_a_loan = true,
                Tenure::Elsewhere { .. } if !is_at_hand && !self.broker.awaits(key) => {
                    // Credits come back at the start of a turn, and must not go to whoever is looked at before the lines are.
                    let is_next = has_turn || !self.jobs.departures.lines.contains_key(&location.owner);
                    let best = if is_next && self.peers.has_credit(location.owner) {
                        &mut heaviest
                    } else {
                        &mut short
                    };
                    if best.is_none_or(|(.., weight)| location.weight > weight) {
                        *best = Some((location.owner, key, location.weight));
                    }
                }
                _ => {}
            }
        }
        let is_gathering = matches!(job.turn.phase, Phase::Gathering { .. });
        let is_under_way = holds_a_loan || job.turn.travels > 0 || job.turn.story.retries > 1;
        let is_overdue = matches!(job.errand, Errand::Alarm { .. })
            && self.cx.now.wall_us.saturating_sub(job.age.born_us) >= ALARM_OVERDUE_US;
        let must_go = has_turn || is_under_way || is_overdue || !is_gathering;
        let Some((cell, key, weight)) = short.filter(|&(cell, ..)| !must_go && !self.peers.is_silent(cell))
        else {
            short.or(heaviest).into_iter().for_each(|(cell, ..)| self.peers.take_credit(cell));
            return Some(job);
        };
        let purpose = match job.errand {
            Errand::Request(_) if weight >= HOT => Purpose::Hot(key.clone()),
            Errand::Request(_) => Purpose::Other,
            _ => Purpose::Own,
        };
        if self.jobs.departures.rivals(cell, &purpose) >= self.cx.config.max_waiting {
            self.refuse(&job.errand);
            return None;
        }
        self.cx.counters.count(Event::TasksDeferred);
        self.cx.counters.add(Event::DeparturesDeferred, matches!(purpose, Purpose::Hot(_)).into());
        job.turn.story.note_wait(key);
        job.path.enter(now, Step::Waiting);
        let id = self.jobs.waiting.set_aside(job);
        self.jobs.departures.push(cell, purpose, (now, id));
        None
    }

    /// Gives the next job its credit, if any can have one.
    pub fn depart(&mut self) -> bool {
        let departures = &mut self.jobs.departures;
        let Some(id) = departures.next_cell(self.peers).and_then(|cell| departures.pop(cell)) else {
            return false;
        };
        let mut job = self.jobs.waiting.take(self.cx.now.time, id);
        job.turn.phase = Phase::Gathering { since: self.cx.now.time };
        self.send_on(job, true);
        true
    }

    /// Refuses those that have waited too long. An election is no overload, so they wait for its end.
    pub fn sweep_departures(&mut self) {
        let (now, deadline, mut stale) = (self.cx.now.time, self.cx.config.task_deadline, Vec::new());
        let oldest_us = self.cx.now.wall_us.saturating_sub(BURST_LASTS.as_micros() as u64);
        let Scheduler { departures, waiting, .. } = &mut *self.jobs;
        departures.lines.retain(|&cell, lines| {
            self.peers.ask_for_credit(now, cell);
            let is_awake = self.peers.is_awake(now, cell);
            let load = self.peers.heard(cell).map(|(_, load)| load).unwrap_or_default();
            let is_behind = load.is_drowning && load.mail_lag >= MAX_DELAY;
            lines.retain_mut(|Line { purpose, began, jobs, .. }| {
                // A storm is no burst that will pass, and nor is a lag that credits have not cured.
                let is_too_long = |waited| match *purpose {
                    _ if is_behind => true,
                    Purpose::Hot(_) if load.is_in_storm => is_stale(waited, MAX_DELAY),
                    _ => waited >= max_delay(now, *began),
                };
                let is_stale =
                    |&mut (since, id): &mut (Time, JobId)| match is_awake && *purpose != Purpose::Own {
                        // Few players make only a short line, however far behind they are.
                        true => is_too_long(now - since) || waiting.age_of(id).born_us < oldest_us,
                        false => now - since >= deadline,
                    };
                stale.extend(std::iter::from_fn(|| jobs.pop_front_if(is_stale)));
                !jobs.is_empty()
            });
            !lines.is_empty()
        });
        for (_, id) in stale {
            self.cx.counters.count(Event::CrowdsRefused);
            let job = self.jobs.waiting.take(now, id);
            self.refuse(&job.errand);
        }
    }
}
