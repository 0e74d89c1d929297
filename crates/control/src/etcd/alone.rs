//! Carries an operator's word that [the world has not grown](crate::alone) from the node's folder into the map.

use std::convert::Infallible;
use std::path::Path;

use tracing::info;

use super::Etcd;
use super::client::Hiccup;
use crate::alone;

pub(super) async fn run(etcd: &Etcd, dir: &Path) -> Result<Infallible, Hiccup> {
    loop {
        let word = alone::await_word(dir).await;
        let stored = etcd.read_map().await?.ok_or_else(|| Hiccup("the map in etcd was removed".into()))?;
        match stored.map()?.given(&word) {
            Some(map) if etcd.put_map(Some(&stored), None, &map, map.births).await? => {
                info!("told that no other node has had a replica, so this one may go on alone")
            }
            Some(_) => {}
            None => alone::forget_word(dir),
        }
    }
}
