//! The planner's copy of the reports. It looks every second, so it fetches only what has changed.

use std::collections::BTreeMap;

use super::Etcd;
use super::client::{Hiccup, Revision};
use super::presence::{self, Record};
use crate::{ClusterMap, Health};

/// Good for one lease.
#[derive(Default)]
pub(super) struct Mirror {
    records: BTreeMap<String, Record>,
    records_seen: Revision,
}

impl Mirror {
    /// The reports of the nodes in `map`, and the revision from which to watch them.
    pub async fn look(&mut self, etcd: &Etcd, map: &ClusterMap) -> Result<(Health, Revision), Hiccup> {
        let (news, count, mut seen) = etcd.client.list_since(&etcd.live_prefix, self.records_seen).await?;
        self.records.extend(news.into_iter().map(|entry| (entry.key, entry.value)));
        // Which keys have gone, only the whole list can say.
        if self.records.len() != count || seen < self.records_seen {
            let entries;
            (entries, seen) = etcd.client.list(&etcd.live_prefix).await?;
            self.records = entries.into_iter().map(|entry| (entry.key, entry.value)).collect();
        }
        self.records_seen = seen;
        Ok((presence::health_of(etcd, map, &self.records), seen))
    }
}
