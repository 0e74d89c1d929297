//! `next-turn`: which nodes a rolling restart may stop together.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use unzoned_control::local::Addresses;
use unzoned_control::{ClusterId, ClusterMap, Member};
use unzoned_node::{AdminAccess, NodeStatus};

use super::admin::{Admin, TIMEOUT};

#[derive(clap::Args)]
pub(super) struct NextTurn {
    /// The cluster's folder, or the admin addresses of some of its nodes, with commas between them
    #[arg(long)]
    cluster: String,
    /// The nodes that have yet to be restarted
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Give up when another node has not become ready in this time
    #[arg(long, default_value_t = 180, value_name = "SECONDS")]
    patience_s: u32,
    #[command(flatten)]
    access: AdminAccess,
}

impl NextTurn {
    pub fn run(self) -> anyhow::Result<()> {
        let cluster: Addresses = self.cluster.parse()?;
        let (admin, patience) =
            (Admin::new(&self.access, &cluster)?, Duration::from_secs(self.patience_s.into()));
        await_turn(&admin, &cluster, &self.names, patience)?.iter().for_each(|name| say!("{name}"));
        Ok(())
    }
}

/// Returns those of the `waiting` nodes that may be stopped now, once all others are ready.
pub(super) fn await_turn(
    admin: &Admin,
    cluster: &Addresses,
    waiting: &[String],
    patience: Duration,
) -> anyhow::Result<Vec<String>> {
    let give_up = Instant::now() + patience;
    let mut map: ClusterMap = serde_json::from_str(&admin.ask_any(cluster, "map", &[])?)?;
    loop {
        let words =
            admin.runtime.block_on(join_all(map.nodes.iter().map(|it| ask(admin, cluster, &map, it))));
        let words =
            BTreeMap::from_iter(map.nodes.iter().zip(words).filter_map(|(it, word)| Some((it.id, word?))));
        // The node that was asked first may have lost touch with etcd.
        let newest = words.values().max_by_key(|word| word.version).filter(|word| word.version > map.version);
        let fetched = newest.map(|word| admin.map(&word.address)).transpose();
        let is_current = fetched.map(|newer| newer.into_iter().for_each(|newer| map = newer)).is_ok();

        let member = |name: &String| map.named(name).with_context(|| format!("no node is named {name}"));
        let turn = map.next_turn(waiting.iter().map(member).collect::<Result<Vec<_>, _>>()?);
        let names = Vec::from_iter(turn.iter().map(|member| member.profile.name.clone()));
        let others = map.nodes.iter().filter(|it| map.needs(it.id) && !turn.contains(it));
        let late = others.filter(|it| !words.get(&it.id).is_some_and(|word| word.is_ready));
        let obstacle = match late.min_by_key(|it| words.contains_key(&it.id)) {
            None if is_current => return Ok(names),
            None => "the newest map cannot be fetched".into(),
            Some(Member { id, profile, .. }) if words.contains_key(id) => {
                format!("{} is not ready", profile.name)
            }
            Some(Member { profile, .. }) => {
                format!(
                    "{} is not ready, or is not to be found at {}",
                    profile.name,
                    cluster.admin_of(profile)
                )
            }
        };
        ensure!(
            Instant::now() < give_up,
            "{obstacle}, so stopping {} could cost a cell its majority. Start it, or see `status`",
            names.join(", ")
        );
        std::thread::sleep(Duration::from_millis(250));
    }
}

/// What a node says of itself.
struct Word {
    address: String,
    /// Of its map.
    version: u64,
    is_ready: bool,
}

/// `None` unless that very node answers. Nodes on different machines may all announce one loopback address.
async fn ask(admin: &Admin, cluster: &Addresses, map: &ClusterMap, member: &Member) -> Option<Word> {
    let address = cluster.admin_of(&member.profile);
    let status: NodeStatus = admin.client.fetch(address, "status", TIMEOUT).await.ok()?;
    let (id, version): (ClusterId, u64) = admin.client.fetch(address, "world/version", TIMEOUT).await.ok()?;
    let world = map.cluster.of_copy(member.profile.copy.as_deref());
    let is_it = (id, status.id, &status.name) == (world, member.id, &member.profile.name);
    is_it.then(|| Word { address: address.into(), version, is_ready: status.ready })
}
