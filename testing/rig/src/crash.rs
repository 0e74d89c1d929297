//! How a node dies.

use std::path::Path;

use unzoned_node::{NodeConfig, drop_proof};

#[derive(Clone, Copy, Debug)]
pub enum Crash {
    /// The process alone. Its machine can prove to the next one that the disk is current.
    Kill,
    /// The machine's memory goes too, and with it that proof. Writes that were not synced still survive.
    PowerCut,
}

impl Crash {
    /// Does the rest, once the process of the node with this folder has been killed.
    pub(crate) fn finish(self, data: &Path) -> anyhow::Result<()> {
        match self {
            Crash::Kill => Ok(()),
            Crash::PowerCut => drop_proof(&NodeConfig { data: data.into(), ..NodeConfig::default() }),
        }
    }
}
