//! `accept-loss`: lets a node go on without writes that its disk has lost. Run it on that node's machine and as its user.

use std::path::PathBuf;

#[derive(clap::Args)]
pub(super) struct AcceptLoss {
    /// The code that the node gives in its log and in `status`. Each loss has a new one
    code: String,
    /// The node's data folder. The node may be running
    #[arg(long, env = "UNZONED_DATA", value_name = "DIR")]
    data: PathBuf,
}

impl AcceptLoss {
    pub fn run(self) -> anyhow::Result<()> {
        unzoned_node::accept_loss(&self.data, &self.code)?;
        say!("The node will go on with what its disk has. Tasks that it had acknowledged may be undone.");
        Ok(())
    }
}
