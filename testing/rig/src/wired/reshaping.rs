//! What an operator does and sees while the rig's world grows and shrinks.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use unzoned_cell::Stage;
use unzoned_control::ClusterMap;
use unzoned_node::{AdminError, DrainOrder};

use super::{Rig, within};

const CONFLICT: u16 = 409;

impl Rig {
    /// The newest that any node has.
    pub async fn map(&self) -> Option<ClusterMap> {
        let ask = async |admin: &String| self.admin.fetch(admin, "map", Duration::from_secs(2)).await.ok();
        join_all(self.admins().iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .max_by_key(|map: &ClusterMap| map.version)
    }

    /// Orders these nodes drained, or fails with the refusal. When one has left, a stranger gets its address.
    pub async fn drain(&self, nodes: &[usize], heirs_share: u8) -> Result<()> {
        let plan = |share| nodes.iter().for_each(|&node| self.process(node).heirs_share = share);
        plan(Some(heirs_share));
        let names = nodes.iter().map(|&node| self.process(node).name.clone()).collect();
        self.order_drain(names).await.inspect_err(|_| plan(None))
    }

    /// Asks one node after another, until one says yes or no.
    pub async fn order_drain(&self, names: Vec<String>) -> Result<()> {
        let order = DrainOrder { names, draining: true };
        within("a node to take an order to drain", async {
            loop {
                for admin in self.admins() {
                    let request = self.admin.post(&admin, "drain").json(&order);
                    match self.admin.send(request.timeout(Duration::from_secs(10))).await {
                        Ok(_) => return Ok(()),
                        Err(AdminError::Failed { status, text }) if status == CONFLICT => bail!(text),
                        Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                    }
                }
            }
        })
        .await?
    }

    /// Waits until the cluster is whole, and the planner has no cell left to bear, fill or retire.
    pub async fn in_shape(&self) -> Result<ClusterMap> {
        let lack = async || {
            let lack = self.lack(self.nodes().len()).await;
            let Some(map) = self.map().await.filter(|_| lack.is_none()) else {
                return lack.or(Some("no node has the map".into()));
            };
            let is_done = map.cells.len() == map.wanted_cells()
                && map.cells.values().all(|wish| wish.stage == Stage::Open)
                && map.moves.is_empty()
                && map.nodes.iter().all(|member| !member.draining);
            (!is_done).then(|| format!("{} cells are wanted, of {:?}", map.wanted_cells(), map.layout()))
        };
        self.await_none(lack).await?;
        self.map().await.ok_or_else(|| anyhow::anyhow!("no node has the map"))
    }
}
