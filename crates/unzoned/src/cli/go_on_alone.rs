//! `go-on-alone`: tells a world of one node that it has never had another. Run it on that node's machine and as its user.

use std::path::PathBuf;

#[derive(clap::Args)]
pub(super) struct GoOnAlone {
    /// The data folder of the node that waits
    #[arg(long, env = "UNZONED_DATA", value_name = "DIR")]
    data: PathBuf,
}

impl GoOnAlone {
    pub fn run(self) -> anyhow::Result<()> {
        unzoned_control::go_on_alone(&self.data)?;
        say!("The node will go on with what its disk has. If etcd restarts first, run this again.");
        Ok(())
    }
}
