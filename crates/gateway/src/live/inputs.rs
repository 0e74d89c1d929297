//! The objects that live queries have read. Each has one subscription, however many queries depend on it.
//!
//! A query is out of date if the digest that a feed last gave for one of them is not the one that its run saw. Either may be
//! the older, so that can cost a needless run. But it needs no order between runs and feeds, and no change can slip between them.

use std::collections::BTreeMap;

use unzoned_api::Key;
use unzoned_api::host::SaltedMap;
use unzoned_wire::CellId;
use unzoned_wire::feed::{Digest, Lens, SubscriptionId};

use super::runner::QueryId;
use crate::feeds::Feeds;

#[derive(Default)]
pub(super) struct Inputs {
    ids: SaltedMap<Key, SubscriptionId>,
    all: SaltedMap<SubscriptionId, Input>,
    /// What each query's last run has read.
    reads: SaltedMap<QueryId, Vec<SubscriptionId>>,
}

struct Input {
    key: Key,
    digest: Option<Digest>,
    /// With the digest that each saw.
    readers: BTreeMap<QueryId, Digest>,
}

impl Input {
    fn differs_from(&self, seen: Digest) -> bool {
        self.digest.is_some_and(|digest| digest != seen)
    }
}

impl Inputs {
    pub fn has(&self, id: SubscriptionId) -> bool {
        self.all.contains_key(&id)
    }

    /// Replaces what the query depends on. Objects that are new here are looked for at `cell` first.
    pub fn set(&mut self, query: QueryId, reads: Vec<(Key, Digest)>, cell: CellId, feeds: &mut Feeds) {
        let mut ids = Vec::from_iter(reads.into_iter().map(|(key, digest)| {
            let subscribe = || feeds.subscribe(key.clone(), Lens::Digest, cell);
            let id = *self.ids.entry(key.clone()).or_insert_with(subscribe);
            let input = self.all.entry(id).or_insert(Input { key, digest: None, readers: BTreeMap::new() });
            input.readers.insert(query, digest);
            id
        }));
        ids.sort_unstable();
        let before = self.reads.remove(&query).unwrap_or_default();
        for id in before.into_iter().filter(|id| ids.binary_search(id).is_err()) {
            let input = self.all.get_mut(&id).expect("an input stays while it is read");
            input.readers.remove(&query);
            if input.readers.is_empty() {
                self.ids.remove(&input.key);
                self.all.remove(&id);
                feeds.cancel(id);
            }
        }
        if !ids.is_empty() {
            self.reads.insert(query, ids);
        }
    }

    /// Returns the queries that saw something else, if this is news.
    pub fn handle_digest(&mut self, id: SubscriptionId, digest: Digest) -> Vec<QueryId> {
        let Some(input) = self.all.get_mut(&id).filter(|it| it.digest != Some(digest)) else {
            return Vec::new();
        };
        input.digest = Some(digest);
        input.readers.iter().filter(|(_, seen)| input.differs_from(**seen)).map(|(&query, _)| query).collect()
    }

    pub fn have_changed(&self, query: QueryId) -> bool {
        let mut inputs = self.reads.get(&query).into_iter().flatten().map(|id| &self.all[id]);
        inputs.any(|input| input.differs_from(input.readers[&query]))
    }
}
