//! One cell's wants that could be met now, but for the values that are already on their way to it.
//!
//! They wait here, oldest first, and keep no object in memory. Those that would wait for long are turned away.

use std::collections::BTreeSet;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use super::Queued;
use crate::Time;
use crate::wire::errand::Age;

/// A want is turned away if older ones wait for this much, or if one of them has waited for this long.
const MAX_BYTES: usize = 64 << 20;
const MAX_WAIT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Backlog {
    order: BTreeSet<(Age, Key)>,
    wants: SaltedMap<Key, Deferred>,
}

#[derive(Debug)]
struct Deferred {
    queued: Queued,
    since: Time,
    bytes: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.wants.is_empty()
    }

    /// The size of the object, if it is waited for.
    pub fn bytes_of(&self, key: &Key) -> Option<usize> {
        self.wants.get(key).map(|it| it.bytes)
    }

    /// Removes those that would wait for too long. A task's own wants never count against it, however many they are.
    pub fn shed(&mut self, now: Time) -> Vec<Queued> {
        let mut bytes = 0;
        let last = self.order.iter().find(|(_, key)| {
            bytes += self.wants[key].bytes;
            bytes >= MAX_BYTES || now - self.wants[key].since >= MAX_WAIT
        });
        let Some(&(last, _)) = last else { return Vec::new() };
        let younger = self.order.extract_if(.., |(age, _)| *age > last);
        younger.filter_map(|(_, key)| Some(self.wants.remove(&key)?.queued)).collect()
    }

    /// Adds a want, or renews it.
    pub fn push(&mut self, queued: Queued, bytes: usize) {
        let (key, mut since) = (queued.want.key.clone(), queued.at);
        if let Some(earlier) = self.wants.remove(&key) {
            self.order.remove(&(earlier.queued.want.age, earlier.queued.want.key));
            since = earlier.since;
        }
        self.order.insert((queued.want.age, key.clone()));
        self.wants.insert(key, Deferred { queued, since, bytes });
    }

    /// The oldest, until they fill the room.
    pub fn take(&mut self, mut room_bytes: usize) -> Vec<Queued> {
        let next = || {
            let (_, key) = (room_bytes > 0).then(|| self.order.pop_first())??;
            let Deferred { queued, bytes, .. } =
                self.wants.remove(&key).expect("each has a place in the order");
            room_bytes = room_bytes.saturating_sub(bytes);
            Some(Queued { has_turn: true, ..queued })
        };
        std::iter::from_fn(next).collect()
    }

    pub fn drop_lapsed(&mut self, has_lapsed: impl Fn(&Queued) -> bool) {
        self.wants.retain(|_, it| !has_lapsed(&it.queued));
        self.order.retain(|(_, key)| self.wants.contains_key(key));
    }
}
