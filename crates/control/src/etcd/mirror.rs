//! The planner's copy of the map and the reports. It looks every second, so it fetches only what has changed.

use std::collections::BTreeMap;

use super::Etcd;
use super::client::{Entry, Hiccup, Revision};
use super::presence::{self, Record};
use crate::{ClusterMap, Health};

/// Good for one lease.
#[derive(Default)]
pub(super) struct Mirror {
    map: Option<Entry<ClusterMap>>,
    records: BTreeMap<String, Record>,
    records_seen: Revision,
}

/// The cluster as etcd has it, and the revisions from which to watch it.
pub(super) struct Sight<'a> {
    pub map: &'a Entry<ClusterMap>,
    pub map_seen: Revision,
    pub health: Health,
    pub health_seen: Revision,
}

impl Mirror {
    /// `None` if there is no map.
    pub async fn look(&mut self, etcd: &Etcd) -> Result<Option<Sight<'_>>, Hiccup> {
        let (changed, mut map_seen, term) = etcd.client.last_changed(&etcd.map_key).await?;
        if term.raft_term == 0 {
            return Err(Hiccup("etcd's replies have no Raft term, so a restore would go unnoticed".into()));
        }
        // A restored etcd gives out its revisions again.
        if self.map.as_ref().is_none_or(|map| (map.changed, map.term) != (changed, term)) {
            (self.map, map_seen) = etcd.client.get(&etcd.map_key).await?;
        }
        let (news, count, mut seen) = etcd.client.list_since(&etcd.live_prefix, self.records_seen).await?;
        self.records.extend(news.into_iter().map(|entry| (entry.key, entry.value)));
        // Which keys have gone, only the whole list can say.
        if self.records.len() != count || seen < self.records_seen {
            let entries;
            (entries, seen) = etcd.client.list(&etcd.live_prefix).await?;
            self.records = entries.into_iter().map(|entry| (entry.key, entry.value)).collect();
        }
        self.records_seen = seen;
        Ok(self.map.as_ref().map(|map| {
            let health = presence::health_of(etcd, &map.value, &self.records);
            Sight { map, map_seen, health, health_seen: seen }
        }))
    }
}
