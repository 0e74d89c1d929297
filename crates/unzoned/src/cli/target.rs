//! The flags that say which cluster a command works on.

use std::time::Duration;

use unzoned_control::local::Addresses;
use unzoned_node::{AdminAccess, Remote};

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

    pub fn find(&self, cluster: &str) -> anyhow::Result<Remote> {
        let addresses: Addresses = cluster.parse()?;
        Remote::find(self.access.client(&addresses)?, &addresses.admin)
    }
}
