//! Asks nodes' admin ports, all at once, so that a silent node costs one timeout.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::runtime::{Builder, Runtime};
use unzoned_control::local::{Addresses, SecretsFolder};
use unzoned_node::{AdminAccess, AdminClient, AdminError, NodeStatus};

const TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Admin {
    pub runtime: Runtime,
    pub client: AdminClient,
}

impl Admin {
    pub fn new(access: &AdminAccess, cluster: &Addresses) -> anyhow::Result<Admin> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Admin { runtime, client: access.client(cluster)? })
    }

    /// For the cluster of `cluster up` in this folder.
    pub fn of_folder(dir: &std::path::Path) -> anyhow::Result<Admin> {
        Admin::new(
            &AdminAccess::default(),
            &Addresses { secrets: SecretsFolder::find(dir), ..Addresses::default() },
        )
    }

    /// For each address, whether its node is ready.
    pub fn readiness<'a>(&self, addresses: impl Iterator<Item = &'a String>) -> Vec<bool> {
        let ask = |admin: &String| self.client.send(self.client.get(admin, "readyz").timeout(TIMEOUT));
        self.runtime.block_on(join_all(addresses.map(async |admin| ask(admin).await.is_ok())))
    }

    /// For each address, its node's `/status`.
    pub fn statuses(&self, addresses: &[String]) -> Vec<Result<NodeStatus, AdminError>> {
        self.runtime.block_on(join_all(addresses.iter().map(|it| self.client.fetch(it, "status", TIMEOUT))))
    }
}
