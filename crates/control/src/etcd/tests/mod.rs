//! The control plane of nodes without cells, on a real etcd.

mod changes;
mod doorstep;
mod dropping;
mod logins;
mod milestones;
mod proxy;
mod restores;
mod server;
mod stopwatch;

use std::time::Duration;

use tempfile::TempDir;
use tokio::sync::watch;
use unzoned_wire::{CellId, NodeId, Stage, Wish};

use self::server::{MAP, Server};
use super::client::Op;
use super::history::{self, Limits};
use super::stopwatch::{GAP, LIFE};
use crate::etcd_term::Stopwatch;
use crate::{Backend, ClusterId, ClusterMap, Control, Credentials, Policy, Profile, Settings};

const CELL: CellId = CellId(0);
const STRUCK: NodeId = NodeId(3);

async fn until(what: &str, done: impl AsyncFn() -> bool) {
    let polling = async {
        while !done().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let patience = Duration::from_secs(120);
    tokio::time::timeout(patience, polling).await.unwrap_or_else(|_| panic!("gave up waiting for {what}"));
}

async fn delete(server: &Server, key: &str) {
    server.client.write_if(&[], &[Op::Delete(key.into()..format!("{key}\0"))]).await.unwrap();
}

fn profile(number: u16) -> Profile {
    Profile { name: format!("n{number}"), peer: format!("here:{number}"), ..Profile::default() }
}

fn settings(dir: &TempDir, url: &str, number: u16) -> Settings {
    Settings {
        profile: profile(number),
        dir: dir.path().into(),
        owner: None,
        backend: Backend::Etcd { endpoints: vec![url.into()], prefix: "/c/".into() },
        policy: Policy::default(),
        credentials: None,
    }
}

/// An open world of one cell, whose third node is away and off the roll. It is believed in etcd's present term.
async fn store_a_world(server: &Server, nodes: u16) -> ClusterMap {
    let mut map = ClusterMap::new(ClusterId(1)).renewed_in(server.term().await, 0).unwrap();
    let ids = Vec::from_iter((1..=nodes).map(|number| map.register(profile(number))));
    let mut wish = Wish::new(ids[..3].into(), Stage::Open);
    wish.roll.nodes.remove(&STRUCK);
    wish.away.insert(STRUCK);
    (map.cells, map.births, map.opened) = ([(CELL, wish)].into(), 1, true);
    map.settle_founders();
    let first = server.client.grant(LIFE).await.unwrap().0;
    tokio::time::sleep(GAP).await;
    map.ancestry.stopwatch = Some(Stopwatch { first, second: server.client.grant(LIFE).await.unwrap().0 });
    server.client.put_if(&[], MAP, &map, None).await.unwrap();
    map
}

struct Node {
    control: Control,
    dir: TempDir,
}

impl Node {
    /// It has seen no map.
    async fn join(url: &str, number: u16) -> Node {
        Node::join_with(tempfile::tempdir().unwrap(), url, number, None).await
    }

    async fn join_with(
        dir: TempDir,
        url: &str,
        number: u16,
        credentials: Option<watch::Receiver<Credentials>>,
    ) -> Node {
        let settings = Settings { credentials, ..settings(&dir, url, number) };
        Node { control: Control::join(settings).await.unwrap(), dir }
    }

    fn wish(&self) -> Wish {
        self.control.map().cells[&CELL].clone()
    }

    /// Returns once the planner has written a plan, which shows that it had nothing to write before that.
    async fn await_a_plan(&self) {
        let id = self.control.id();
        let before = self.wish().roll.edition;
        self.control.report(crate::Report { new_holder: vec![(CELL, before)], ..Default::default() });
        until("a plan", async || self.wish().holders.contains(&id) || self.wish().roll.edition != before)
            .await;
    }
}

#[tokio::test]
async fn the_history_of_a_large_etcd_is_left_alone_and_only_one_that_nobody_compacts_is_warned_of() {
    let server = Server::start(1).await;
    let etcd = super::Etcd::new(server.new_client(), "/c");
    for value in 0..50 {
        server.client.put_if(&[], "theirs", &value, None).await.unwrap();
    }
    let limits = Limits { bytes: 0, interval: Duration::from_millis(10) };
    drop(tokio::time::timeout(50 * limits.interval, history::warn_if_kept(&etcd, limits)).await);
    assert!(server.client.has_all_history("theirs").await, "another user's history is gone");

    assert!(history::uncompacted_bytes(&etcd).await.is_some_and(|bytes| bytes > 0));
    server.call(0, "kv/compaction", serde_json::json!({"revision": 10})).await.unwrap();
    assert_eq!(history::uncompacted_bytes(&etcd).await, None);
}
