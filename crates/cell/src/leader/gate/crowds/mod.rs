//! Tasks for a hot object queue apart, so that only they wait or are refused when there are too many.
//!
//! ```text
//!   a gateway's buffer ──┬──────────────────────────────────> arrivals ──> run, or ──> departures ──> another cell
//!   (while the cell      └─> a queue for each hot object ──┘
//!    is behind)              one portion at a time
//! ```
//!
//! A *crowd* is the requests that wait for one of this cell's hot objects. A connection's later requests join its crowd
//! whatever they need. That only saves them from waiting elsewhere: the session's numbers keep its order in any case.

mod hot_spots;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;

use unzoned_api::Key;
use unzoned_api::host::{Logic, SaltedMap};

pub(crate) use self::hot_spots::{HotSpots, Measured};
use crate::Time;
use crate::leader::Context;
use crate::leader::gate::MAX_ARRIVED_BYTES;
use crate::leader::gate::arrivals::Arrivals;
use crate::leader::gate::{MAX_DELAY, TURN, is_stale};
use crate::request::{Header, Request, RequestRef, Requests, Tasks};

#[derive(Default)]
pub(crate) struct Crowds {
    /// They take turns, from the front.
    all: VecDeque<Crowd>,
    /// By connection: the number of its crowd, and how many requests it has there.
    members: SaltedMap<u64, (u64, usize)>,
    last_number: u64,
    portion: Option<Portion>,
}

struct Crowd {
    key: Key,
    number: u64,
    /// Each with the time at which it came.
    buffers: VecDeque<(Time, Requests)>,
    /// How much of the first has been taken.
    read: usize,
    bytes: usize,
    /// How many of its tasks take a turn's time.
    portion_tasks: f32,
}

/// Some of a crowd's requests, which are among the arrivals.
struct Portion {
    crowd: u64,
    tasks: usize,
    joined_at: Time,
    /// When all before it had been started.
    reached_at: Time,
}

impl Crowds {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// Whether requests are being sorted. The first to wait for four turns starts that.
    pub fn is_sorting(&self) -> bool {
        !self.all.is_empty()
    }

    /// Takes the requests that belong in a crowd, and returns the others.
    pub fn sort(
        &mut self,
        since: Time,
        requests: Requests,
        spots: &mut HotSpots,
        logic: &dyn Logic,
    ) -> Requests {
        if !self.is_sorting() {
            return requests;
        }
        let (mut others, mut start) = (Requests::new(requests.gateway), 0);
        for (request, end) in requests.iter_from(0) {
            let bytes = std::mem::replace(&mut start, end)..end;
            match self.join(request, spots, logic) {
                Some(crowd) => {
                    crowd.bytes += bytes.len();
                    append(&mut crowd.buffers, since, &requests, bytes);
                }
                None => others.extend_from(&requests, bytes),
            }
        }
        others
    }

    /// Counts the request among its connection's, if it belongs in a crowd.
    fn join(&mut self, request: RequestRef, spots: &mut HotSpots, logic: &dyn Logic) -> Option<&mut Crowd> {
        let RequestRef::Tasks(Header { connection, session, .. }, tasks) = request else { return None };
        let crowd = match self.members.get(&connection) {
            Some(&(number, _)) => self.all.iter_mut().find(|crowd| crowd.number == number)?,
            None => {
                let key = spots.needed_by(session, tasks, logic)?;
                self.all.iter_mut().find(|crowd| crowd.key == *key)?
            }
        };
        self.members.entry(connection).or_insert((crowd.number, 0)).1 += 1;
        Some(crowd)
    }

    /// Starts and ends the sorting, and lets the next portion join the arrivals once the last has left them.
    /// Returns whether one has.
    pub fn attend(
        &mut self,
        cx: &Context,
        arrivals: &mut Arrivals,
        spots: &mut HotSpots,
        logic: &dyn Logic,
    ) -> bool {
        let now = cx.now.time;
        let is_behind = arrivals.since().is_some_and(|since| cx.inbox_delay + (now - since) > 4 * TURN)
            && spots.are_to_blame();
        let has_new_crowd = (is_behind || self.is_sorting()) && self.found(spots);
        if has_new_crowd && is_behind {
            arrivals.retain(|since, requests| self.sort(since, requests, spots, logic));
        }
        if let Some(portion) = &mut self.portion {
            match arrivals.since().filter(|&since| since <= portion.joined_at) {
                Some(since) if since < portion.joined_at => portion.reached_at = now,
                Some(_) => {}
                None => self.end_portion(now),
            }
        }
        if self.portion.is_some() {
            return false;
        }
        let goes_on = is_behind || !self.is_empty();
        self.all.retain(|crowd| crowd.bytes > 0 || goes_on && spots.keys().any(|key| *key == crowd.key));
        let Some(next) = self.all.iter().position(|crowd| crowd.bytes > 0) else { return false };
        let (crowd, mut buffers, mut taken) = (&mut self.all[next], VecDeque::new(), 0);
        while crowd.bytes > 0 && (taken as f32) < crowd.portion_tasks {
            crowd.take(&mut self.members, |(requests, bytes), _, tasks| {
                taken += tasks.count().max(1);
                append(&mut buffers, now, requests, bytes);
            });
        }
        buffers.into_iter().for_each(|(now, requests)| arrivals.push(now, requests));
        self.portion = Some(Portion { crowd: crowd.number, tasks: taken, joined_at: now, reached_at: now });
        self.all.rotate_left(next + 1);
        true
    }

    /// Gives each hot object a crowd. Returns whether any is new.
    fn found(&mut self, spots: &HotSpots) -> bool {
        let before = self.last_number;
        for key in spots.keys() {
            if self.all.iter().all(|crowd| crowd.key != *key) {
                self.last_number += 1;
                let (key, portion_tasks) = (key.clone(), TURN.div_duration_f32(spots.cost_of(key)));
                let (number, (buffers, read, bytes)) = (self.last_number, Default::default());
                self.all.push_back(Crowd { key, number, buffers, read, bytes, portion_tasks });
            }
        }
        self.last_number > before
    }

    fn end_portion(&mut self, now: Time) {
        let Some(Portion { crowd, tasks, reached_at, .. }) = self.portion.take() else { return };
        if let Some(Crowd { portion_tasks, .. }) = self.all.iter_mut().find(|it| it.number == crowd) {
            let fitting = tasks as f32 * TURN.div_duration_f32(now - reached_at);
            *portion_tasks =
                fitting.clamp(*portion_tasks / 2.0, portion_tasks.max(2.0 * tasks as f32)).max(1.0);
        }
    }

    /// A request that has waited for so long, or among so many, that it should be refused.
    pub fn pop_stale(&mut self, now: Time) -> Option<Request> {
        let most_bytes = MAX_ARRIVED_BYTES / self.all.len().max(1);
        let crowd = self.all.iter_mut().find(|crowd| {
            crowd.bytes > most_bytes
                || crowd.buffers.front().is_some_and(|(since, _)| is_stale(now - *since, MAX_DELAY))
        })?;
        Some(crowd.take(&mut self.members, |(from, _), header, tasks| header.to_request(from.gateway, tasks)))
    }
}

impl Crowd {
    /// Takes its first request out.
    fn take<T>(
        &mut self,
        members: &mut SaltedMap<u64, (u64, usize)>,
        read: impl FnOnce((&Requests, Range<usize>), Header, Tasks) -> T,
    ) -> T {
        let (_, requests) = &self.buffers[0];
        let Some((RequestRef::Tasks(header, tasks), end)) = requests.iter_from(self.read).next() else {
            unreachable!("a crowd has only requests for tasks")
        };
        if let Entry::Occupied(member) = members.entry(header.connection).and_modify(|(_, count)| *count -= 1)
            && member.get().1 == 0
        {
            member.remove();
        }
        let result = read((requests, self.read..end), header, tasks);
        self.bytes -= end - std::mem::replace(&mut self.read, end);
        if end == requests.size() {
            self.buffers.pop_front();
            self.read = 0;
        }
        result
    }
}

/// Adds these bytes of the `source` to the last buffer, if that is of the same time and gateway, or else to a new one.
fn append(buffers: &mut VecDeque<(Time, Requests)>, since: Time, source: &Requests, bytes: Range<usize>) {
    if buffers.back().is_none_or(|(at, last)| (*at, last.gateway) != (since, source.gateway)) {
        buffers.push_back((since, Requests::new(source.gateway)));
    }
    buffers.back_mut().expect("there is one that fits").1.extend_from(source, bytes);
}
