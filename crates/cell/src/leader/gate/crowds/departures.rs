//! Tasks for another cell's hot object wait at home, holding nothing, while enough of them are on their way.
//!
//! Letters are taken in order, so a queue at the host would hold up every task that needs anything there. Each hot object has a
//! window of visits, as a connection has one of packets. It grows while the host has no queue, and shrinks while it has.

use std::collections::VecDeque;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use super::TURN;
use crate::leader::gate::STALE_AFTER;
use crate::leader::objects::Objects;
use crate::leader::peers::Peers;
use crate::leader::route::job::Job;
use crate::state::books::Tenure;
use crate::{Config, Time};

/// What each visit that ends adds to its window, or takes from it.
const STEP: f32 = 1.0 / 3.0;

pub(crate) struct Departures {
    windows: SaltedMap<Key, Window>,
    first_size: f32,
    /// Those that have got a place in their window.
    due: VecDeque<Box<Job>>,
    queued: usize,
}

struct Window {
    size: f32,
    /// The sessions that have gone, each with its loan. A visit ends when that does.
    away: Vec<(Key, Tenure)>,
    /// Each with when it joined.
    queue: VecDeque<(Time, Box<Job>)>,
}

impl Departures {
    pub fn new(config: &Config) -> Departures {
        let (windows, due, queued) = Default::default();
        Departures { windows, first_size: config.gathering.div_ceil(8) as f32, due, queued }
    }

    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    /// Whether a task may set out for this hot object now.
    pub fn has_room(&mut self, key: &Key, objects: &Objects, peers: &Peers) -> bool {
        let Some(window) = self.windows.get_mut(key) else { return true };
        if window.room() == 0 && window.queue.is_empty() {
            window.note_returns(objects, peers);
        }
        window.room() > 0
    }

    /// For one that may not.
    pub fn push(&mut self, now: Time, key: &Key, job: Box<Job>) {
        self.windows.get_mut(key).expect("its window is full").queue.push_back((now, job));
        self.queued += 1;
    }

    pub fn note_departure(&mut self, key: Key, session: Key, objects: &Objects) {
        let (size, tenure) = (self.first_size, objects.tenure(&session));
        if let Tenure::Lent { .. } = tenure {
            let window =
                self.windows.entry(key).or_insert(Window { size, away: Vec::new(), queue: VecDeque::new() });
            window.away.push((session, tenure));
        }
    }

    /// Gives the places of visits that have ended to those who wait.
    pub fn attend(&mut self, objects: &Objects, peers: &Peers) {
        if self.queued == 0 || self.has_due() {
            return;
        }
        for window in self.windows.values_mut().filter(|window| !window.queue.is_empty()) {
            window.note_returns(objects, peers);
            let count = window.room().min(window.queue.len());
            self.due.extend(window.queue.drain(..count).map(|(_, job)| job));
            self.queued -= count;
        }
    }

    pub fn pop(&mut self) -> Option<Box<Job>> {
        self.due.pop_front()
    }

    /// Returns the jobs that have waited for so long that they should be refused.
    pub fn sweep(&mut self, now: Time, objects: &Objects, peers: &Peers) -> Vec<Job> {
        let mut stale = Vec::new();
        self.windows.retain(|_, window| {
            while let Some((_, job)) = window.queue.pop_front_if(|(since, _)| now - *since > STALE_AFTER) {
                stale.push(*job);
            }
            window.note_returns(objects, peers);
            !window.away.is_empty() || !window.queue.is_empty()
        });
        self.queued -= stale.len();
        stale
    }
}

impl Window {
    fn room(&self) -> usize {
        (self.size as usize).saturating_sub(self.away.len())
    }

    /// A window that is half empty is not what makes a queue at the host, nor too small.
    fn note_returns(&mut self, objects: &Objects, peers: &Peers) {
        let is_in_use = self.room() <= self.away.len();
        for (_, tenure) in self.away.extract_if(.., |(session, tenure)| objects.tenure(session) != *tenure) {
            if let (Tenure::Lent { to, .. }, true) = (tenure, is_in_use) {
                let is_behind =
                    peers.heard(to).is_some_and(|(_, load)| load.congested || load.delay > 2 * TURN);
                self.size = (self.size + if is_behind { -STEP } else { STEP }).max(1.0);
            }
        }
    }
}
