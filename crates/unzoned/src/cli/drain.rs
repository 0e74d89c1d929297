//! `drain`: has nodes give up all that they hold, and waits until they have left the cluster.

use std::time::Duration;

use anyhow::{Context, bail};
use reqwest::StatusCode;
use unzoned_cell::Stage;
use unzoned_control::ClusterMap;
use unzoned_control::local::Addresses;
use unzoned_node::{AdminAccess, AdminError, DrainOrder};

use super::admin::Admin;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(super) struct Drain {
    /// The folder of `cluster up`, or some nodes' admin addresses with commas between them
    #[arg(long, value_name = "DIR|ADDRESSES")]
    cluster: Addresses,
    /// The nodes. Several at once are quicker than one by one
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Call off the draining of these nodes
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    access: AdminAccess,
}

impl Drain {
    pub fn run(self) -> anyhow::Result<()> {
        let admin = Admin::new(&self.access, &self.cluster)?;
        if self.cancel {
            order(&admin, &self.cluster.admin, &DrainOrder { names: self.names, draining: false })?;
            println!("Called off. The nodes take their shares again");
            return Ok(());
        }
        drain(&admin, self.cluster.admin, &self.names)
    }
}

/// The cluster does the work, so this may be interrupted, and run again.
pub(super) fn drain(admin: &Admin, mut addresses: Vec<String>, names: &[String]) -> anyhow::Result<()> {
    order(admin, &addresses, &DrainOrder { names: names.to_vec(), draining: true })?;
    let (mut said, mut was_seen) = (String::new(), false);
    loop {
        let news = match addresses.iter().find_map(|address| admin.map(address).ok()) {
            Some(map) => {
                let left: Vec<_> = names.iter().filter_map(|name| map.named(name)).collect();
                if left.is_empty() {
                    println!("{} left the cluster, with nothing", names.join(", "));
                    return Ok(());
                }
                // Those that we were given may be the ones that are leaving.
                let staying = map.nodes.iter().filter(|it| !it.draining).map(|it| it.profile.admin.clone());
                if left.iter().all(|member| member.draining) && !std::mem::replace(&mut was_seen, true) {
                    addresses.splice(..0, staying.take(3));
                }
                progress(&map, names)
            }
            None => "no node answers: still trying".into(),
        };
        if news != said {
            eprintln!("{news}");
            said = news;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn order(admin: &Admin, addresses: &[String], order: &DrainOrder) -> anyhow::Result<()> {
    let mut last = None;
    for address in addresses {
        let request = admin.client.post(address, "drain").json(order).timeout(TIMEOUT);
        match admin.runtime.block_on(admin.client.send(request)) {
            Ok(_) => return Ok(()),
            Err(AdminError::Failed { status: StatusCode::CONFLICT, text }) => bail!(text),
            Err(error) => last = Some(format!("{address}: {error}")),
        }
    }
    bail!("no node took the order. The last was {}", last.context("--cluster names no admin address")?)
}

fn progress(map: &ClusterMap, names: &[String]) -> String {
    let ids: Vec<_> = names.iter().filter_map(|name| Some(map.named(name)?.id)).collect();
    let replicas = map.cells.values().flat_map(|wish| &wish.seats).filter(|id| ids.contains(id)).count();
    let retiring = map.cells.values().filter(|wish| wish.stage >= Stage::Retiring).count();
    let surplus = map.cells.len().saturating_sub(map.wanted_cells());
    format!("{replicas} replicas to go, and {surplus} cells to retire, of which {retiring} have begun")
}
