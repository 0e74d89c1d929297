//! The memory that a gateway's watches hold, and who must give way when that is too much.
//!
//! All is counted where the watcher is, even a query that another gateway of the node runs. So the node keeps within the sum
//! of its gateways' limits. The fixed sizes cover the tables' entries, with their spare room, and each copy of a key.

use std::collections::BinaryHeap;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use crate::ConnectionId;

/// For one connection's watch of this key.
pub(crate) fn watch_bytes(key: &Key) -> usize {
    768 + 2 * key.as_str().len()
}

/// For a subscription to this key, and what is kept with it besides a value: an audience, a query, or an object that one has read.
pub(crate) fn subscription_bytes(key: &Key) -> usize {
    1024 + 2 * key.as_str().len()
}

/// A watch, and its share of all that is held for it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Holding {
    pub bytes: usize,
    pub who: ConnectionId,
    pub key: Key,
}

/// The order in which watches give way: always the largest of the account that then holds the most.
pub(crate) fn giving_way<'a>(all: impl Iterator<Item = (&'a str, Holding)>) -> impl Iterator<Item = Holding> {
    let mut accounts = SaltedMap::<&str, (usize, Vec<Holding>)>::default();
    for (account, holding) in all {
        let (bytes, holdings) = accounts.entry(account).or_default();
        *bytes += holding.bytes;
        holdings.push(holding);
    }
    let mut largest = BinaryHeap::from_iter(accounts.into_values().map(|(bytes, mut holdings)| {
        holdings.sort_unstable();
        (bytes, holdings)
    }));
    std::iter::from_fn(move || {
        let (bytes, mut holdings) = largest.pop()?;
        let holding = holdings.pop()?;
        if !holdings.is_empty() {
            largest.push((bytes - holding.bytes, holdings));
        }
        Some(holding)
    })
}
