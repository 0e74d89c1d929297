//! The flags that say which cluster a command works on.

use std::time::{Duration, Instant};

use anyhow::ensure;
use reqwest::Method;
use unzoned_control::local::Addresses;
use unzoned_node::{AdminAccess, Remote};

use super::admin::Admin;
use super::login::{Login, OneWorld};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(super) struct Target {
    #[command(flatten)]
    access: AdminAccess,
    /// Give up when a cell has been out of reach for this long
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    patience_s: u32,
}

impl Target {
    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.patience_s.into())
    }

    /// Waits while the nodes run, but have no world yet.
    pub fn await_world(&self, cluster: &str) -> anyhow::Result<()> {
        let addresses: Addresses = cluster.parse()?;
        let (admin, give_up) = (Admin::new(&self.access, &addresses)?, Instant::now() + self.patience());
        if !admin.lacks_world(&addresses.admin) {
            return Ok(());
        }
        unzoned_node::remark!("waiting for the nodes to have a world");
        while admin.lacks_world(&addresses.admin) {
            ensure!(
                Instant::now() < give_up,
                "the nodes have no world after {} s. Run `found`, and start as many nodes as it was told. \
                 Their logs say what they wait for",
                self.patience_s
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    pub fn may_only_read(&self, cluster: &str) -> bool {
        let Ok(addresses) = cluster.parse::<Addresses>() else { return false };
        Admin::new(&self.access, &addresses).is_ok_and(|admin| admin.may_only_read(&addresses.admin))
    }

    /// Has any one node do some work, and returns its answer.
    pub fn post_to_any(&self, cluster: &str, path: &str, query: &[(&str, &str)]) -> anyhow::Result<String> {
        let addresses = cluster.parse()?;
        Admin::new(&self.access, &addresses)?.ask_any_by(
            (Method::POST, self.patience()),
            &addresses,
            path,
            query,
        )
    }

    /// For a command that also logs in.
    pub fn find_for<'a>(&self, login: &'a Login) -> anyhow::Result<OneWorld<'a>> {
        OneWorld::find(login, &self.access, self.patience())
    }

    pub fn find(&self, cluster: &str) -> anyhow::Result<Remote> {
        let addresses: Addresses = cluster.parse()?;
        Ok(Remote::find(self.access.client(&addresses)?, &addresses.admin)?.within(&addresses))
    }
}
