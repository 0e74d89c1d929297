//! The control plane: a stand-in for etcd's map, leases and election, around the production planner.

use std::collections::BTreeMap;
use std::sync::Arc;

use tracing::info;
use unzoned_cell::{NodeId, Time};
use unzoned_control::{ClusterId, ClusterMap, EtcdTerm, Health, Planner, Policy, Profile, Report};

use crate::dice::Dice;
use crate::env::{Life, Micros, SECOND};

const LEASE: Micros = 2 * SECOND;

pub struct Etcd {
    pub map: Arc<ClusterMap>,
    pub down: bool,
    pub term: EtcdTerm,
    policy: Policy,
    pub reports: Health,
    renewed: BTreeMap<NodeId, Micros>,
    swept_at: Micros,
    elected: Option<(NodeId, Life, Planner)>,
}

impl Etcd {
    pub fn new(policy: Policy) -> Etcd {
        let map = Arc::new(ClusterMap::new(ClusterId(1)));
        let (reports, renewed) = Default::default();
        Etcd {
            map,
            down: false,
            term: EtcdTerm::default(),
            policy,
            reports,
            renewed,
            swept_at: 0,
            elected: None,
        }
    }

    /// Registers a node ahead of time, so that ids do not depend on who starts first.
    pub fn register(&mut self, name: String, zone: String, share: u16) -> NodeId {
        Arc::make_mut(&mut self.map).register(Profile { name, zone, share, ..Profile::default() })
    }

    /// The map, if a node may take it.
    pub fn believed_map(&self) -> Option<&Arc<ClusterMap>> {
        Some(&self.map).filter(|map| map.is_believed_in(self.term))
    }

    pub fn planner(&self) -> Option<NodeId> {
        self.elected.as_ref().map(|(node, ..)| *node)
    }

    /// A node in touch with etcd renews its lease and reports. If it is the elected one, it also plans.
    pub fn visit(&mut self, now: Micros, node: NodeId, life: Life, its_time: Time, report: Report) {
        self.renewed.insert(node, now);
        self.reports.insert(node, report);
        if std::mem::replace(&mut self.swept_at, now) != now {
            self.reports.retain(|node, _| now - self.renewed[node] < LEASE);
        }
        self.elected.take_if(|(holder, its_life, _)| {
            !self.reports.contains_key(holder) || (*holder == node && *its_life != life)
        });

        // Those that have been waiting are quicker.
        if self.reports[&node].is_starting {
            return;
        }
        let (holder, _, planner) =
            self.elected.get_or_insert_with(|| (node, life, Planner::new(self.policy.clone())));
        if *holder != node {
            return;
        }
        if let Some(map) = self.map.renewed_in(self.term, Dice::new(now).seed() as u32) {
            info!("the planner doubts the map in term {}", self.term.raft_term);
            self.map = Arc::new(map);
        }
        if let Some(map) = planner.plan(its_time, &self.map, &self.reports) {
            info!("the planner writes map {}: {:?}", map.version, map.layout());
            self.map = Arc::new(map);
        }
    }
}
