//! `found`: has a waiting node make a new world. Run it once, on that node's machine and as its user.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;

/// A script may run this right after it has started the node.
const START_WITHIN: Duration = Duration::from_secs(5);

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
        // An order in any other folder would lie there unread, until a node is given that folder.
        let (lock, give_up) = (self.data.join("node.lock"), Instant::now() + START_WITHIN);
        while !lock.exists() {
            ensure!(
                Instant::now() < give_up,
                "no node has been started in {}. Start one there first, or give another --data",
                self.data.display()
            );
            std::thread::sleep(Duration::from_millis(20));
        }
        unzoned_control::order_world(&self.data, self.nodes)?;
        let have = if self.nodes.get() == 1 { "node has" } else { "nodes have" };
        say!("The node will make a world once {} {have} joined, unless etcd has one.", self.nodes);
        Ok(())
    }
}
