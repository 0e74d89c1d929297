//! Asks nodes' admin ports, all at once, so that a silent node costs one timeout.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use reqwest::{Method, StatusCode};
use tokio::runtime::{Builder, Runtime};
use unzoned_control::local::{Addresses, SecretsFolder};
use unzoned_control::{ClusterId, ClusterMap};
use unzoned_node::{AdminAccess, AdminClient, AdminError, NodeStatus};

pub(super) const TIMEOUT: Duration = Duration::from_secs(2);
/// For a node that must ask others first.
const LONG_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Admin {
    pub runtime: Runtime,
    pub client: AdminClient,
}

impl Admin {
    pub fn new(access: &AdminAccess, cluster: &Addresses) -> anyhow::Result<Admin> {
        // It takes a socket for each node, or several.
        unzoned_node::raise_open_file_limit();
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let admin = Admin { runtime, client: access.client(cluster)? };
        if cluster.names.is_empty() && cluster.admin.len() > 1 {
            admin.check_one_world(&cluster.admin)?;
        }
        Ok(admin)
    }

    fn check_one_world(&self, addresses: &[String]) -> anyhow::Result<()> {
        let ask = async |address| {
            let (world, _): (ClusterId, u64) =
                self.client.fetch(address, "world/version", TIMEOUT).await.ok()?;
            Some((address, world))
        };
        let answers = self.runtime.block_on(join_all(addresses.iter().map(String::as_str).map(ask)));
        for pair in Vec::from_iter(answers.into_iter().flatten()).windows(2) {
            let ((here, one), (there, other)) = (pair[0], pair[1]);
            ensure!(one == other, "{here} and {there} are in different clusters: give the addresses of one");
        }
        Ok(())
    }

    /// For the cluster of `cluster up` in this folder.
    pub fn of_folder(dir: &std::path::Path) -> anyhow::Result<Admin> {
        Admin::new(
            &AdminAccess::default(),
            &Addresses { secrets: SecretsFolder::find(dir), ..Addresses::default() },
        )
    }

    /// For each address, whether its node serves this page.
    pub fn serving<'a>(&self, page: &str, addresses: impl Iterator<Item = &'a String>) -> Vec<bool> {
        let ask = |admin: &String| self.client.send(self.client.get(admin, page).timeout(TIMEOUT));
        self.runtime.block_on(join_all(addresses.map(async |admin| ask(admin).await.is_ok())))
    }

    /// Whether none of these nodes has joined a cluster, and one is up to say so.
    pub fn lacks_world(&self, addresses: &[String]) -> bool {
        let ask = |admin: &String| self.client.send(self.client.get(admin, "world/version").timeout(TIMEOUT));
        let answers = self.runtime.block_on(join_all(addresses.iter().map(ask)));
        let says_so =
            |it: &_| matches!(it, &Err(AdminError::Failed { status: StatusCode::SERVICE_UNAVAILABLE, .. }));
        answers.iter().all(Result::is_err) && answers.iter().any(says_so)
    }

    /// Whether some node takes the token for one that can only read.
    pub fn may_only_read(&self, addresses: &[String]) -> bool {
        let ask = async |admin: &String| {
            let get = |page| self.client.send(self.client.get(admin, page).timeout(TIMEOUT));
            matches!(get("world/version").await, Err(AdminError::Refused(_))) && get("status").await.is_ok()
        };
        self.runtime.block_on(join_all(addresses.iter().map(ask))).contains(&true)
    }

    /// A page that any node can give, from the first that shows itself to be alive and has it.
    pub fn ask_any(&self, cluster: &Addresses, path: &str, query: &[(&str, &str)]) -> anyhow::Result<String> {
        self.ask_any_by((Method::GET, LONG_TIMEOUT), cluster, path, query)
    }

    pub fn ask_any_by(
        &self,
        (method, patience): (Method, Duration),
        cluster: &Addresses,
        path: &str,
        query: &[(&str, &str)],
    ) -> anyhow::Result<String> {
        ensure!(!cluster.admin.is_empty(), "this needs a node's admin address, like http://host:7002");
        let client = &self.client;
        let probe = async |admin| (admin, client.send(client.get(admin, "healthz").timeout(TIMEOUT)).await);
        self.runtime.block_on(async {
            let mut probes = FuturesUnordered::from_iter(cluster.admin.iter().map(String::as_str).map(probe));
            let (mut failure, mut asked) = (anyhow!("no node answers: is the cluster running?"), 0);
            while let Some((admin, alive)) = probes.next().await.filter(|_| asked < 3) {
                let request = client.request(method.clone(), admin, path).query(query).timeout(patience);
                asked += u32::from(alive.is_ok());
                match async {
                    alive?;
                    Ok(client.send(request).await?.text().await?)
                }
                .await
                {
                    Ok(page) => return Ok(page),
                    Err(AdminError::Down(_) | AdminError::Silent) => {}
                    Err(error) => failure = anyhow!("asking {admin}: {error}"),
                }
            }
            Err(failure)
        })
    }

    pub fn map(&self, address: &str) -> Result<ClusterMap, AdminError> {
        self.runtime.block_on(self.client.fetch(address, "map", TIMEOUT))
    }

    /// For each address, its node's `/status`.
    pub fn statuses(&self, addresses: &[String]) -> Vec<Result<NodeStatus, AdminError>> {
        self.runtime.block_on(join_all(addresses.iter().map(|it| self.client.fetch(it, "status", TIMEOUT))))
    }
}
