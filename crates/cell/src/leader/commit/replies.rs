//! Responses on their way to gateways. Each is encoded when it is made, so nothing of a task outlives its run.

use rustc_hash::FxHashMap;

use crate::GatewayId;
use crate::request::Responses;

#[derive(Debug, Default)]
pub(crate) struct Replies {
    /// In the order in which they were begun.
    batches: Vec<(GatewayId, Responses)>,
    /// The batch that takes each gateway's next response.
    open: FxHashMap<GatewayId, usize>,
}

impl Replies {
    /// The batch for the gateway's next response.
    #[inline]
    pub fn to(&mut self, gateway: GatewayId) -> &mut Responses {
        let open = self.open.entry(gateway).or_insert(usize::MAX);
        if self.batches.get(*open).is_none_or(|(_, batch)| batch.is_full()) {
            *open = self.batches.len();
            self.batches.push((gateway, Responses::default()));
        }
        &mut self.batches[*open].1
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Adds those of an entry that took this long to commit.
    pub fn append(&mut self, mut committed: Replies, commit_us: u32) {
        committed.batches.iter_mut().for_each(|(_, batch)| batch.commit_us = commit_us);
        self.batches.append(&mut committed.batches);
        self.open.clear();
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (GatewayId, Responses)> {
        self.open.clear();
        self.batches.drain(..)
    }
}
