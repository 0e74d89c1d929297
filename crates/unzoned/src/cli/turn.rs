//! `next-turn`: which nodes a rolling restart may stop together.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use unzoned_control::ClusterMap;
use unzoned_control::local::Addresses;
use unzoned_node::AdminAccess;

use super::admin::Admin;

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
        await_turn(&admin, &cluster, &self.names, patience)?.iter().for_each(|name| println!("{name}"));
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
    loop {
        let map: ClusterMap = serde_json::from_str(&admin.ask_any(cluster, "map", &[])?)?;
        let member = |name: &String| map.named(name).with_context(|| format!("no node is named {name}"));
        let turn = map.next_turn(waiting.iter().map(member).collect::<Result<Vec<_>, _>>()?);
        let names = Vec::from_iter(turn.iter().map(|member| member.profile.name.clone()));
        let others = Vec::from_iter(map.nodes.iter().filter(|it| map.needs(it.id) && !turn.contains(it)));
        let ready = admin.readiness(others.iter().map(|member| &member.profile.admin));
        let Some((late, _)) = others.iter().zip(ready).find(|(_, ready)| !ready) else { return Ok(names) };
        ensure!(
            Instant::now() < give_up,
            "{} is not ready, so stopping {} could cost a cell its majority. Start it, or see `status`",
            late.profile.name,
            names.join(", ")
        );
        std::thread::sleep(Duration::from_millis(250));
    }
}
