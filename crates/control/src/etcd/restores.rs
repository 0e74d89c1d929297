//! Notices that etcd has been restored with `snapshot restore`, and doubts the map that it has brought back.
//!
//! No node need have seen a later map. A copy of etcd's folder shows no such sign.

use tracing::warn;

use super::Etcd;
use super::client::{Guard, Hiccup};
use crate::ClusterMap;

/// Comes before the node reports or plans. Every node does it, since a restore breaks every contact.
pub(super) async fn doubt_the_map(etcd: &Etcd) -> Result<(), Hiccup> {
    let Etcd { client, map_key, restore_key, .. } = etcd;
    let Some(restored) = client.restored_at().await else { return Ok(()) };
    let (noticed, _) = client.last_changed(restore_key).await?;
    if noticed > restored {
        return Ok(());
    }
    if let Some(map) = client.get::<ClusterMap>(map_key).await?.0.filter(|it| it.value.opened) {
        let unchanged = Guard::LastChanged(map_key, map.changed);
        if !etcd.put_map(&[unchanged], &map.value.put_back(None), map.value.births).await? {
            return Err(Hiccup("etcd has been restored, and its map is changing".into()));
        }
        warn!("etcd has been restored from a snapshot, so its map is taken for one that was put back");
    }
    client.put_if(&[], restore_key, &true, None).await.map(drop)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::path::Path;
    use std::process::{Child, Command, Stdio};
    use std::time::Duration;

    use unzoned_cell::{CellId, Stage, Wish};

    use super::super::client::Client;
    use crate::{Backend, ClusterId, ClusterMap, Control, Policy, Profile, Settings};

    struct Server {
        process: Child,
        url: String,
        client: Client,
    }

    impl Drop for Server {
        fn drop(&mut self) {
            drop(self.process.kill().and_then(|()| self.process.wait()));
        }
    }

    async fn start(folder: &Path) -> Server {
        let url = format!("http://{}", TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap());
        let mut etcd = Command::new(std::env::var_os("UNZONED_ETCD_BIN").unwrap_or("etcd".into()));
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        etcd.args(["--listen-peer-urls", "http://127.0.0.1:0", "--data-dir"]).arg(folder);
        let process = etcd.stderr(Stdio::null()).spawn().expect("etcd is on the PATH");
        let mut server =
            Server { process, client: Client::new(std::slice::from_ref(&url), None).unwrap(), url };
        while server.client.last_changed("/c/map").await.is_err() {
            assert!(server.process.try_wait().unwrap().is_none(), "etcd has stopped");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        server
    }

    /// The snapshot is taken after this etcd has seen some use.
    async fn restore(server: Server, to: &Path) -> Server {
        for _ in 0..50 {
            server.client.put_if(&[], "other", &0, None).await.unwrap();
        }
        let etcdctl = |args: &[&str]| {
            let done = Command::new("etcdctl").args(args).output().expect("etcdctl is on the PATH");
            assert!(done.status.success(), "{done:?}");
        };
        let (folder, file) = (to.to_str().unwrap(), &format!("{}.db", to.display()));
        etcdctl(&["--endpoints", &server.url, "--command-timeout=60s", "snapshot", "save", file]);
        etcdctl(&["snapshot", "restore", file, "--data-dir", folder]);
        start(to).await
    }

    fn profile() -> Profile {
        Profile { name: "n1".into(), peer: "here:1".into(), ..Profile::default() }
    }

    /// Whether the roll is doubted, and its edition, for a node that has seen no other map. A doubt makes the edition jump.
    async fn join(server: &Server) -> (bool, u64) {
        let dir = tempfile::tempdir().unwrap();
        let backend = Backend::Etcd { endpoints: vec![server.url.clone()], prefix: "/c/".into() };
        let (profile, dir, policy) = (profile(), dir.path().into(), Policy::default());
        let settings = Settings { profile, dir, owner: None, backend, policy, credentials: None };
        let wish = Control::join(settings).await.unwrap().map().cells[&CellId(0)].clone();
        (wish.doubted, wish.roll.edition)
    }

    #[tokio::test]
    async fn a_restored_etcd_is_doubted_once_each_time_and_a_restarted_one_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let mut map = ClusterMap::new(ClusterId(1));
        let wish = Wish::new(vec![map.register(profile())], Stage::Open);
        (map.cells, map.births, map.opened) = ([(CellId(0), wish)].into(), 1, true);
        let server = start(&dir.path().join("first")).await;
        server.client.put_if(&[], "/c/map", &map, None).await.unwrap();
        drop(server);
        let mut server = start(&dir.path().join("first")).await;
        let (is_doubted, mut known) = join(&server).await;
        assert!(!is_doubted);

        for name in ["second", "third"] {
            server = restore(server, &dir.path().join(name)).await;
            let (is_doubted, edition) = join(&server).await;
            assert!(is_doubted && edition > known + 1000, "the restore has gone unnoticed");
            (_, known) = join(&server).await;
            assert!(known < edition + 1000, "one restore is noticed twice");
        }
    }
}
