//! Bounds the connections of callers who may be strangers.
//!
//! When it is full, somebody is thrown out rather than the newcomer kept waiting. Otherwise, whoever filled
//! it and stalled would lock out probes and nodes, which need only a moment to show who they are.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::task::AbortHandle;
use unzoned_api::host::SaltedMap;

/// Set once a caller has shown credentials.
#[derive(Clone, Default)]
pub struct Known(Arc<AtomicBool>);

impl Known {
    pub fn set(&self) {
        self.0.store(true, Relaxed);
    }
}

pub struct Lobby {
    room: usize,
    /// The oldest first.
    guests: Vec<(IpAddr, Known, AbortHandle)>,
}

impl Lobby {
    pub fn new(room: usize) -> Lobby {
        Lobby { room, guests: Vec::new() }
    }

    /// Takes in the task that serves a connection. True if another was ended to make room: a stranger's if
    /// there is one, and of those the oldest from the address that has the most.
    pub fn enter(&mut self, address: IpAddr, known: Known, task: AbortHandle) -> bool {
        self.guests.retain(|(.., task)| !task.is_finished());
        let is_full = self.guests.len() >= self.room;
        if is_full {
            let mut crowds = SaltedMap::<IpAddr, usize>::default();
            self.guests.iter().for_each(|(address, ..)| *crowds.entry(*address).or_default() += 1);
            let worst = (0..self.guests.len()).rev().max_by_key(|&at| {
                let (address, known, _) = &self.guests[at];
                (!known.0.load(Relaxed), crowds[address])
            });
            self.guests.remove(worst.expect("a full lobby is not empty")).2.abort();
        }
        self.guests.push((address, known, task));
        is_full
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_oldest_stranger_of_the_largest_crowd_makes_room() {
        let mut lobby = Lobby::new(4);
        let mut tasks = Vec::from_iter([(1, false), (2, true), (2, false), (2, false), (3, false)].map(
            |(host, is_known)| {
                let task = tokio::spawn(std::future::pending::<()>());
                lobby.enter([10, 0, 0, host].into(), Known(Arc::new(is_known.into())), task.abort_handle());
                task
            },
        ));
        assert!(tasks.remove(2).await.unwrap_err().is_cancelled());
        assert!(tasks.iter().all(|task| !task.is_finished()));
    }
}
