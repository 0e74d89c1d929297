//! Notices that etcd has been restored with `snapshot restore`, and doubts the map that it has brought back.
//!
//! That begins etcd's terms again, so it may reach the very [term](crate::EtcdTerm) that the map names. But each revision
//! takes an entry of etcd's own log, and a restore begins that log afresh and keeps the revision.
//!
//! No guard of a write can see that, so a plan from before a restore may be written after it. It is the readers that keep it
//! harmless: no node takes a map until the planner has doubted it.

use tracing::warn;

use super::Etcd;
use super::client::{Hiccup, Revision, Status};
use super::stored::Stored;

/// The planner's, for as long as it holds its key.
#[derive(Default)]
pub(super) struct Restores {
    /// It may not ask for etcd's status, and has taken for granted that there was a restore before it was elected.
    has_assumed_one: bool,
}

impl Restores {
    /// Nodes wait for this, so it comes in each of the planner's rounds. Fails if etcd does not say how it is.
    pub async fn doubt_the_map(&mut self, etcd: &Etcd) -> Result<(), Hiccup> {
        let Some(status) = status_of(etcd).await? else {
            if !std::mem::replace(&mut self.has_assumed_one, true) {
                warn!(
                    "this user may not ask for etcd's status, so each new planner acts as if etcd had been restored"
                );
                put_back(etcd).await?;
            }
            return Ok(());
        };
        let Some(restored) = restored_at(&status) else { return Ok(()) };
        let (noticed, ..) = etcd.client.last_changed(&etcd.restore_key).await?;
        if noticed <= restored {
            put_back(etcd).await?;
            warn!("etcd has been restored from a snapshot, so its map is taken for one that was put back");
            etcd.client.put_if(&[], &etcd.restore_key, &true, None).await?;
        }
        Ok(())
    }
}

/// Whether a map that has just been read may be one that a restore has brought back, or a plan that was made on such a one.
pub(super) async fn may_be_undoubted(etcd: &Etcd, read: &Stored) -> Result<bool, Hiccup> {
    let Some(restored) = status_of(etcd).await?.as_ref().and_then(restored_at) else { return Ok(false) };
    let (noticed, ..) = etcd.client.last_changed(&etcd.restore_key).await?;
    Ok(noticed <= restored || read.seen < noticed)
}

/// `None` if etcd does not say enough to show a restore.
async fn status_of(etcd: &Etcd) -> Result<Option<Status>, Hiccup> {
    Ok(etcd.client.status().await?.filter(|it| it.raft_index > 0))
}

/// If etcd shows that it has been restored, a revision that is no later than the snapshot's.
fn restored_at(&Status { revision: Revision(revision), raft_index, .. }: &Status) -> Option<Revision> {
    (raft_index < revision).then_some(Revision(revision - raft_index))
}

async fn put_back(etcd: &Etcd) -> Result<(), Hiccup> {
    while let Some(stored) = etcd.read_map().await? {
        let map = stored.map()?.put_back(None);
        if etcd.put_map(Some(&stored), None, &map, map.births).await? {
            break;
        }
    }
    Ok(())
}
