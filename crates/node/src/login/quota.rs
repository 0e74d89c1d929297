//! How many connections one address or account may hold, and how fast it may make them.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use unzoned_cell::Time;
use unzoned_gateway::{Pace, Rate};

const MIN_SWEEP: usize = 1024;

pub struct Quota<K> {
    seats: u32,
    rate: Rate,
    users: Arc<Mutex<Users<K>>>,
}

struct Users<K> {
    /// Strangers choose the keys, so the hash is the keyed one.
    by_key: HashMap<K, (u32, Pace)>,
    /// At this many, those who hold and owe nothing are forgotten.
    sweep_at: usize,
}

/// One connection's share. It is given back when dropped.
pub struct Seat<K: Hash + Eq> {
    key: K,
    users: Arc<Mutex<Users<K>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excess {
    TooMany,
    TooFast,
}

impl Excess {
    pub fn advice(self, whose: &str) -> String {
        match self {
            Excess::TooMany => format!("this {whose} has too many connections to this node; close some"),
            Excess::TooFast => format!("this {whose} is logging in too often; wait a moment"),
        }
    }
}

impl<K: Hash + Eq + Clone> Quota<K> {
    pub fn new(seats: u32, rate: Rate) -> Quota<K> {
        Quota {
            seats,
            rate,
            users: Arc::new(Mutex::new(Users { by_key: HashMap::new(), sweep_at: MIN_SWEEP })),
        }
    }

    pub fn take(&self, now: Time, key: K) -> Result<Seat<K>, Excess> {
        let mut users = self.users.lock();
        if users.by_key.len() >= users.sweep_at {
            users.by_key.retain(|_, (held, pace)| *held > 0 || !pace.is_rested(now));
            users.sweep_at = MIN_SWEEP.max(2 * users.by_key.len());
        }
        let (held, pace) = users.by_key.entry(key.clone()).or_default();
        if *held >= self.seats {
            return Err(Excess::TooMany);
        }
        if !pace.admit(now, self.rate) {
            return Err(Excess::TooFast);
        }
        *held += 1;
        Ok(Seat { key, users: self.users.clone() })
    }
}

impl<K: Hash + Eq> Drop for Seat<K> {
    fn drop(&mut self) {
        self.users.lock().by_key.get_mut(&self.key).expect("who holds a seat is not forgotten").0 -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seat_that_is_given_back_can_be_taken_again_but_not_at_any_speed() {
        let quota = Quota::new(1, Rate { per_s: 1, burst: 2 });
        let seat = quota.take(Time(0), "ann");
        assert_eq!(quota.take(Time(0), "ann").err(), Some(Excess::TooMany));
        assert!(quota.take(Time(0), "bob").is_ok());
        drop(seat);
        let tries = [0, 0, 1_000_000].map(|at| quota.take(Time(at), "ann").err());
        assert_eq!(tries, [None, Some(Excess::TooFast), None]);
    }

    #[test]
    fn those_who_have_gone_are_forgotten() {
        let quota = Quota::new(1, Rate { per_s: 1000, burst: 1 });
        (0..100_000).for_each(|n| drop(quota.take(Time(n * 100), n)));
        assert!(quota.users.lock().by_key.len() <= MIN_SWEEP);
    }
}
