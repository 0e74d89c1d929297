//! Lets a node drop fields only on the word of a map that is known to be fresh.
//!
//! A map in which all members drop fields is a lease: it is good for [`FRESH_FOR`] from when the node asked for it. A node that
//! ends that state by registering outwaits every such lease before it starts. So no watch, and no frame, has to arrive.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tracing::info;

use super::Etcd;
use super::client::Hiccup;
use super::stored::Stored;
use crate::control::Link;
use crate::{Build, ClusterMap};

const FRESH_FOR: Duration = Duration::from_secs(5);
const RENEW_INTERVAL: Duration = Duration::from_secs(1);
/// For machines whose clocks run at different rates.
const MARGIN: Duration = Duration::from_millis(250);

/// For a map that etcd had at `asked` or later.
pub(super) fn heed(map: &ClusterMap, asked: Instant, link: &Link) {
    link.may_drop_until.send_replace(map.only_dropping_build().map(|_| asked + FRESH_FOR));
}

/// Renews the lease of the `known` map, if it gives one. Returns when etcd has another.
pub(super) async fn renew(etcd: &Etcd, known: &Stored, link: &Link) -> Result<(), Hiccup> {
    let map = known.map()?;
    if map.only_dropping_build().is_none() {
        return std::future::pending().await;
    }
    loop {
        sleep(RENEW_INTERVAL).await;
        let asked = Instant::now();
        match etcd.read_map().await? {
            Some(stored) if (stored.json(), stored.term) == (known.json(), known.term) => {
                heed(map, asked, link)
            }
            _ => return Ok(()),
        }
    }
}

/// For a node that has just registered `build` in `map`, and has yet to start. Another node may have ended the dropping
/// only a moment before, so it is enough that any member would drop.
pub(super) async fn outwait(map: &ClusterMap, build: &Build) {
    let is_unlike = |other: &Build| other.drops_fields && !(build.drops_fields && build.id == other.id);
    if map.is_founded() && map.nodes.iter().any(|member| is_unlike(&member.profile.build)) {
        info!("waiting {} s, so that the nodes which drop fields have stopped doing so", FRESH_FOR.as_secs());
        sleep(FRESH_FOR + MARGIN).await;
    }
}
