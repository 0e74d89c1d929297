//! Whose data the folder holds, and what becomes of a store that can no longer say.
//!
//! The cluster map and the store each name their owner, so either can be lost. Nothing is moved until the
//! cluster has accepted the node, and nothing at all on a lone node, which has nobody to catch up from.

use std::path::{Path, PathBuf};

use anyhow::Context;
use tracing::warn;
use unzoned_control::{ClusterId, Owner};
use unzoned_store::{DAMAGED, Identity, OpenError, aside};

use crate::{NodeConfig, preserved};

/// Makes the machine forget a stopped node's disk, as a reboot would. For tests of power cuts.
pub fn drop_proof(config: &NodeConfig) -> anyhow::Result<()> {
    // Where the store cannot say whose it is, it starts empty, and so without a proof.
    let Ok(Some(identity)) = Identity::read(&config.store_dir()) else { return Ok(()) };
    Ok(unzoned_store::drop_proof(&config.proof_dir, &identity)?)
}

/// The node has caught up, so what it has set aside may make room for the next damaged copy.
pub fn note_ready(store: &Path) {
    for folder in [store.join(DAMAGED), store.with_extension(DAMAGED)] {
        if let Err(error) = aside::note_replaced(&folder) {
            warn!("cannot write to {}, so it stays until you delete it: {error}", folder.display());
        }
    }
}

pub enum Contents {
    Nothing,
    Owned(Owner),
    /// A store that has lost both copies of its identity.
    Nameless(PathBuf),
}

impl Contents {
    /// Changes nothing that any build would notice.
    pub fn of(config: &NodeConfig) -> anyhow::Result<Contents> {
        let store = config.store_dir();
        unzoned_store::check_upgrade(&store, unzoned_cell::check_readable)?;
        let is_replicated = !config.etcd.is_empty();
        match Identity::read(&store) {
            Ok(None) => Ok(Contents::Nothing),
            Ok(Some(identity)) => {
                let (is_converted, is_scratch) =
                    (identity.has_converted(&store), preserved::is_scratch(config)?);
                let Identity { cluster, node } = identity;
                let id = u64::from_str_radix(&cluster, 16);
                let id =
                    id.with_context(|| format!("{} is not a node's: pass another --data", store.display()))?;
                Ok(Contents::Owned(Owner { cluster: ClusterId(id), name: node, is_converted, is_scratch }))
            }
            Err(OpenError::Unidentified(_) | OpenError::NotOurs { .. })
                if is_replicated && unzoned_control::has_joined(&config.data)? =>
            {
                Ok(Contents::Nameless(store))
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn owner(&self) -> Option<Owner> {
        match self {
            Contents::Owned(owner) => Some(owner.clone()),
            Contents::Nothing | Contents::Nameless(_) => None,
        }
    }

    /// Moves a nameless store out of the way.
    pub fn set_aside_if_nameless(self) -> anyhow::Result<()> {
        let Contents::Nameless(store) = self else { return Ok(()) };
        let aside = store.with_extension(DAMAGED);
        warn!("the store has lost its identity: moving it to {}, and catching up", aside.display());
        aside::set_aside(&store, &aside)
            .with_context(|| format!("cannot move {}: move it by hand", store.display()))
    }
}
