//! The memory that a gateway's watches hold, and who must give way when that is too much.
//!
//! A node's gateways keep one count, in which a query counts once. Beyond its limit, those make room whose watchers hold more
//! than an even part, and for that each is charged with all of its queries. The fixed sizes cover the tables' entries, with their spare room, and each copy of a key.

use std::collections::BinaryHeap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use unzoned_wire::Time;

use crate::{Config, ConnectionId};

/// For one connection's watch of this key.
pub(crate) fn watch_bytes(key: &Key) -> usize {
    768 + 2 * key.as_str().len()
}

/// For a subscription to this key, and what is kept with it besides a value: an audience, a query, or an object that one has read.
pub(crate) fn subscription_bytes(key: &Key) -> usize {
    1024 + 2 * key.as_str().len()
}

/// A runner has let go of the queries that nobody watches any more by then, so that the node's count is right again.
const SETTLES_WITHIN: Duration = Duration::from_millis(100);

/// One gateway's part in the node's count.
#[derive(Default)]
pub(crate) struct Tally {
    added: usize,
    /// What it last had to come down to, and until when that is enough.
    target: Option<(usize, Time)>,
}

impl Tally {
    /// The gateway now `holds` so much, and its watchers are `charged` with so much. Returns what that must come down to, if
    /// it must. That is somewhat below the limit, since to make room takes a look at every watch.
    pub fn note(&mut self, now: Time, holds: usize, charged: usize, config: &Config) -> Option<usize> {
        if holds != self.added {
            config
                .watched_bytes
                .fetch_add(holds.wrapping_sub(std::mem::replace(&mut self.added, holds)), Relaxed);
        }
        let (limit, part) = (config.watch_bytes, config.watch_bytes / usize::from(config.shards.max(1)));
        let all = (charged > part).then(|| config.watched_bytes.load(Relaxed)).filter(|&all| all > limit)?;
        self.target.take_if(|&mut (_, until)| until <= now);
        let enough = charged.saturating_sub(all - limit + limit / 16).max(part - part / 16);
        let &mut (target, _) = self.target.get_or_insert((enough, now + SETTLES_WITHIN));
        (target < charged).then_some(target)
    }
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
