//! What the nodes' admin ports say. It decides when a fault is over, and never whether an answer was right.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use serde::Deserialize;
use unzoned_cell::{CellId, NodeId, Role, Status};
use unzoned_node::AdminClient;

#[derive(Debug, Deserialize)]
pub struct NodeHealth {
    pub name: String,
    pub id: NodeId,
    pub waiting_for: Option<String>,
    /// Tells one run of the process from the next.
    pub cpu_us: u64,
    pub rss_bytes: u64,
    pub counters: BTreeMap<String, u64>,
    pub replicas: Vec<Status>,
}

/// For each node, `None` if it does not answer.
pub struct Health(pub Vec<Option<NodeHealth>>);

impl Health {
    pub async fn ask(client: &AdminClient, admins: &[String]) -> Health {
        let ask = async |admin: &String| client.fetch(admin, "status", Duration::from_secs(2)).await.ok();
        Health(join_all(admins.iter().map(ask)).await)
    }

    /// A counter's sum over the nodes that answer, in their present lives.
    pub fn total(&self, counter: &str) -> u64 {
        self.0.iter().flatten().filter_map(|node| node.counters.get(counter)).sum()
    }

    /// The nodes that answer, with their numbers.
    pub fn answering(&self) -> impl Iterator<Item = (usize, &NodeHealth)> {
        self.0.iter().enumerate().filter_map(|(number, node)| Some((number, node.as_ref()?)))
    }

    /// Each replica that believes that it votes, with the number of its node.
    pub fn voters(&self) -> impl Iterator<Item = (usize, &Status)> {
        let replicas = self.answering().flat_map(|(at, node)| node.replicas.iter().map(move |it| (at, it)));
        replicas.filter(|(_, replica)| matches!(replica.role, Role::Follower | Role::Leader))
    }

    /// Each replica that believes that it leads, with the number of its node.
    pub fn leaders(&self) -> impl Iterator<Item = (usize, &Status)> {
        self.voters().filter(|(_, replica)| replica.role == Role::Leader)
    }

    /// `None` if every node has caught up, and every cell has a leader and all of its voters.
    pub fn lack(&self, mut cells: impl Iterator<Item = CellId>, replicas: usize) -> Option<String> {
        let mut ids = BTreeSet::new();
        for (number, node) in self.0.iter().enumerate() {
            let Some(node) = node else { return Some(format!("node {} does not answer", number + 1)) };
            if let Some(reason) = &node.waiting_for {
                let troubles: Vec<_> = node.replicas.iter().filter_map(|it| it.trouble.as_ref()).collect();
                return Some(format!("{} is waiting for {reason} {troubles:?}", node.name));
            }
            ids.insert(node.id);
        }
        let is_whole = |voters: &[NodeId]| {
            voters.len() == replicas && ids.iter().filter(|id| voters.contains(id)).count() == replicas
        };
        let whole: BTreeSet<CellId> =
            self.leaders().filter(|(_, it)| is_whole(&it.voters)).map(|(_, it)| it.cell).collect();
        let cell = cells.find(|cell| !whole.contains(cell))?;
        Some(format!("cell {cell} lacks a leader or a voter"))
    }
}

/// The nodes' counters, summed over all their lives. What a node did just before it died is missed.
#[derive(Default)]
pub struct Tally {
    pub counters: BTreeMap<String, u64>,
    pub max_rss_bytes: u64,
    last: BTreeMap<String, NodeHealth>,
}

impl Tally {
    pub fn add(&mut self, health: Health) {
        for node in health.0.into_iter().flatten() {
            let last = self.last.remove(&node.name).filter(|last| last.cpu_us <= node.cpu_us);
            for (name, count) in &node.counters {
                let before = last.as_ref().and_then(|last| last.counters.get(name)).unwrap_or(&0);
                *self.counters.entry(name.clone()).or_default() += count.saturating_sub(*before);
            }
            self.max_rss_bytes = self.max_rss_bytes.max(node.rss_bytes);
            self.last.insert(node.name.clone(), node);
        }
    }
}
