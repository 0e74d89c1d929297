//! Carries out operators' orders to drain nodes, which any node takes.

use std::convert::Infallible;

use tokio::sync::mpsc;

use super::client::Hiccup;
use super::{Etcd, presence};
use crate::control::Order;
use crate::{ClusterMap, DrainError};

pub(super) async fn run(etcd: &Etcd, orders: &mut mpsc::Receiver<Order>) -> Result<Infallible, Hiccup> {
    while let Some(Order { names, draining, answer }) = orders.recv().await {
        // Its sender has been told that etcd did not answer.
        if !answer.is_closed() {
            let _ = answer.send(carry_out(etcd, &names, draining).await?);
        }
    }
    Err(Hiccup("the node is stopping".into()))
}

async fn carry_out(etcd: &Etcd, names: &[String], draining: bool) -> Result<Result<(), DrainError>, Hiccup> {
    loop {
        let Some(stored) = etcd.read_map().await? else {
            return Err(Hiccup("the map in etcd was removed".into()));
        };
        let mut map = ClusterMap::clone(stored.map()?);
        let health = presence::health(etcd, &map).await?;
        let result = map.set_draining(names, draining, &health);
        if map == **stored.map()? || etcd.put_map(Some(&stored), None, &map, map.births).await? {
            return Ok(result);
        }
    }
}
