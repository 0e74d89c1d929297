//! When each connection is next looked at.
//!
//! Nearly every request is answered long before it would be sent again. So one in flight sets no alarm until its time
//! is near, and a task that is answered promptly costs two steps in a small table.

use std::collections::BTreeSet;
use std::time::Duration;

use unzoned_api::host::SaltedMap;
use unzoned_wire::Time;

use crate::ConnectionId;

/// The requests in flight are looked through at most once in this time.
const NEAR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Schedule {
    /// The connections that have something to do at the next poll.
    due: Vec<ConnectionId>,
    /// At most one for each connection. An alarm may be early, so that a busy connection seldom moves its own.
    alarms: BTreeSet<(Time, ConnectionId)>,
    /// The connections with a request in flight, and when each wants to be looked at.
    flying: SaltedMap<ConnectionId, Time>,
    /// None of those that lack an alarm wants that sooner.
    look_at: Option<Time>,
}

/// What a connection keeps of its place in the schedule.
#[derive(Clone, Default)]
pub(crate) struct Place {
    alarm: Option<Time>,
    is_due: bool,
    is_flying: bool,
}

impl Schedule {
    /// Call it after any change to the connection.
    pub fn set(&mut self, now: Time, id: ConnectionId, place: &mut Place, wake_at: Time, is_flying: bool) {
        if is_flying {
            self.flying.insert(id, wake_at);
        } else if place.is_flying {
            self.flying.remove(&id);
        }
        place.is_flying = is_flying;
        if wake_at <= now {
            if !std::mem::replace(&mut place.is_due, true) {
                self.due.push(id);
            }
        } else if is_flying && wake_at > now + NEAR {
            self.look_at = Some(self.look_at.map_or(wake_at, |at| at.min(wake_at)));
        } else if place.alarm.is_none_or(|at| wake_at < at) {
            if let Some(at) = place.alarm.replace(wake_at) {
                self.alarms.remove(&(at, id));
            }
            self.alarms.insert((wake_at, id));
        }
    }

    pub fn remove(&mut self, id: ConnectionId, place: &Place) {
        self.flying.remove(&id);
        place.alarm.into_iter().for_each(|at| _ = self.alarms.remove(&(at, id)));
    }

    pub fn flying(&self) -> Vec<ConnectionId> {
        self.flying.keys().copied().collect()
    }

    /// Those in flight whose time is near. Each must be set again.
    pub fn take_nearing(&mut self, now: Time) -> Vec<ConnectionId> {
        if self.look_at.is_none_or(|at| now < at) {
            return Vec::new();
        }
        self.look_at = self.flying.values().copied().filter(|&at| at > now + NEAR).min();
        self.flying.iter().filter(|&(_, &at)| at <= now + NEAR).map(|(&id, _)| id).collect()
    }

    /// A connection whose alarm has rung. Its place must be [told](Place::clear_alarm), and it must be set again.
    pub fn pop_alarm(&mut self, now: Time) -> Option<ConnectionId> {
        self.alarms.first().filter(|(at, _)| *at <= now)?;
        self.alarms.pop_first().map(|(_, id)| id)
    }

    /// Each one's place must be [told](Place::clear_due).
    pub fn take_due(&mut self) -> Vec<ConnectionId> {
        let room = self.due.len();
        std::mem::replace(&mut self.due, Vec::with_capacity(room))
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        let times =
            [self.alarms.first().map(|&(at, _)| at), self.look_at.filter(|_| !self.flying.is_empty())];
        if self.due.is_empty() { times.into_iter().flatten().min() } else { Some(now) }
    }
}

impl Place {
    pub fn clear_alarm(&mut self) {
        self.alarm = None;
    }

    pub fn clear_due(&mut self) {
        self.is_due = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_request_in_flight_is_due_exactly_on_time_and_an_answered_one_never() {
        let (mut schedule, at_ms) = (Schedule::default(), |ms: u64| Time(ms * 1000));
        let times = [250, 20, 251, 349, 1000, 351, 260];
        let mut places = times.map(|_| Place::default());
        for (id, ms) in times.into_iter().enumerate() {
            schedule.set(at_ms(0), ConnectionId(id as u64), &mut places[id], at_ms(ms), true);
        }
        schedule.remove(ConnectionId(6), &places[6]);
        let (mut now, mut served) = (at_ms(0), Vec::new());
        while let Some(wake_at) = schedule.wake_at(now) {
            now = wake_at;
            let mut woken = schedule.take_nearing(now);
            while let Some(id) = schedule.pop_alarm(now) {
                places[id.0 as usize].clear_alarm();
                woken.push(id);
            }
            for id in woken {
                schedule.set(now, id, &mut places[id.0 as usize], at_ms(times[id.0 as usize]), true);
            }
            for id in schedule.take_due() {
                served.push((now.0 / 1000, id.0));
                schedule.remove(id, &places[id.0 as usize]);
            }
        }
        assert_eq!(served, [(20, 1), (250, 0), (251, 2), (349, 3), (351, 5), (1000, 4)]);
    }
}
