//! `found`: has a waiting node make a new world. Run it once, on that node's machine and as its user.

use std::num::NonZeroUsize;
use std::path::PathBuf;

#[derive(clap::Args)]
pub(super) struct Found {
    /// Make the world once this many nodes have joined
    #[arg(long, value_name = "N")]
    nodes: NonZeroUsize,
    /// The data folder of one node, which has been started
    #[arg(long, env = "UNZONED_DATA", value_name = "DIR")]
    data: PathBuf,
}

impl Found {
    pub fn run(self) -> anyhow::Result<()> {
        unzoned_control::order_world(&self.data, self.nodes)?;
        println!("The node will make a world once {} nodes have joined, unless etcd has one.", self.nodes);
        Ok(())
    }
}
