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
const NODES_ASKED: usize = 3;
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
            say!("Called off. The nodes take their shares again");
            return Ok(());
        }
        drain(&admin, self.cluster.admin, &self.names)
    }
}

/// The cluster does the work, so this may be interrupted, and run again.
pub(super) fn drain(admin: &Admin, mut addresses: Vec<String>, names: &[String]) -> anyhow::Result<()> {
    order(admin, &addresses, &DrainOrder { names: names.to_vec(), draining: true })?;
    let (mut said, mut ordered_in) = (String::new(), None);
    loop {
        // A node that is cut off from etcd answers with an old map.
        let maps = addresses.iter().filter_map(|address| admin.map(address).ok());
        let news = match maps.take(NODES_ASKED).max_by_key(|map| map.version) {
            Some(map) => {
                match (outlook(&map, names), ordered_in) {
                    (Outlook::Left, _) => {
                        say!("{} left the cluster, with nothing", names.join(", "));
                        return Ok(());
                    }
                    (Outlook::Leaving, None) => {
                        ordered_in = Some(map.version);
                        // Those that we were given may be the ones that are leaving.
                        let staying = map.nodes.iter().filter(|it| !it.draining).take(NODES_ASKED);
                        addresses.splice(..0, staying.map(|it| it.profile.admin.clone()));
                    }
                    (Outlook::Staying(name), Some(version)) if map.version > version => bail!(
                        "{name} is not draining any more: that was called off, or it has joined again. Leave it running"
                    ),
                    _ => {}
                }
                progress(&map, names)
            }
            None => "no node answers: still trying".into(),
        };
        if news != said {
            unzoned_node::remark!("{news}");
            said = news;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Outlook<'a> {
    Left,
    Leaving,
    /// Or else the map is older than the order.
    Staying(&'a str),
}

fn outlook<'a>(map: &ClusterMap, names: &'a [String]) -> Outlook<'a> {
    let mut left = names.iter().filter(|name| !map.departed.contains(name)).peekable();
    if left.peek().is_none() {
        return if may_be_old(map) { Outlook::Leaving } else { Outlook::Left };
    }
    let staying = left.find(|name| map.named(name).is_none_or(|member| !member.draining));
    staying.map_or(Outlook::Leaving, |name| Outlook::Staying(name))
}

/// Whether a cell may count a node that has left this map, and joined again in one that etcd has lost.
fn may_be_old(map: &ClusterMap) -> bool {
    map.cells.values().any(|wish| wish.doubted || wish.roll.nodes.iter().any(|&id| map.member(id).is_none()))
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
    let work =
        format!("{replicas} replicas to go, and {surplus} cells to retire, of which {retiring} have begun");
    if may_be_old(map) {
        format!(
            "{work}. But etcd may have lost data, so no node may leave until every cell has confirmed its replicas: see `status`"
        )
    } else if !map.waits.is_empty() {
        format!("{work}. {}", map.waits.join(". "))
    } else if replicas == 0 {
        format!(
            "{work}. A node leaves once every cell has a leader that does without it. If this lasts, see `status`"
        )
    } else {
        work
    }
}

#[cfg(test)]
mod tests {
    use unzoned_cell::{CellId, NodeId, Wish};
    use unzoned_control::{ClusterId, Profile};

    use super::*;

    #[test]
    fn a_map_from_before_a_node_joined_does_not_show_that_it_has_left() {
        let (mut map, names) = (ClusterMap::new(ClusterId(1)), ["n4".to_string()]);
        assert_eq!(outlook(&map, &names), Outlook::Staying("n4"));
        map.departed.push("n4".into());
        assert_eq!(outlook(&map, &names), Outlook::Left);
    }

    #[test]
    fn nor_does_one_that_was_put_back_since_the_node_may_have_joined_again() {
        let (mut map, names) = (ClusterMap::new(ClusterId(1)), ["n4".to_string()]);
        let seat = map.register(Profile { name: "n1".into(), ..Profile::default() });
        map.cells.insert(CellId(0), Wish::new(vec![seat], Stage::Open));
        map.departed.push("n4".into());
        assert_eq!(outlook(&map, &names), Outlook::Left);

        let put_back = map.put_back(None);
        assert_eq!(outlook(&put_back, &names), Outlook::Leaving);
        assert!(progress(&put_back, &names).contains("etcd may have lost data"));
        // The leader has confirmed a roll with a node that the map does not know.
        map.cells.get_mut(&CellId(0)).unwrap().roll.nodes.insert(NodeId(4));
        assert_eq!(outlook(&map, &names), Outlook::Leaving);
    }

    #[test]
    fn a_drain_says_what_the_planner_waits_for() {
        let map = ClusterMap { waits: vec!["It waits for room".into()], ..ClusterMap::new(ClusterId(1)) };
        assert!(progress(&map, &[]).ends_with("It waits for room"));
    }
}
