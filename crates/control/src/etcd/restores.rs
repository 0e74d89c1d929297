//! Notices that etcd has been restored with `snapshot restore`, and doubts the map that it has brought back.
//!
//! That begins etcd's terms again, so it may reach the very [term](crate::EtcdTerm) that the map names. But each revision
//! takes an entry of etcd's own log, and a restore begins that log afresh and keeps the revision. So the log is then too
//! short: for all revisions, or for those since the planner noted the last restore, with the log's length at that time.
//!
//! Leases take entries too, and can hide that. The [`stopwatch`](super::stopwatch) does not miss those restores, but it needs
//! an etcd that does not checkpoint its leases. So there are both.
//!
//! No guard of a write can see that, so a plan from before a restore may be written after it. It is the readers that keep it
//! harmless: no node takes a map until the planner has doubted it.

use serde_json::Value;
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
        if last_restore(etcd, &status).await? == Some(Restore::Unnoticed) {
            put_back(etcd).await?;
            warn!("etcd has been restored from a snapshot, so its map is taken for one that was put back");
            etcd.client.put_if(&[], &etcd.restore_key, &status.raft_index, None).await?;
        }
        Ok(())
    }
}

/// Whether a map that has just been read may be one that a restore has brought back, or a plan that was made on such a one.
pub(super) async fn may_be_undoubted(etcd: &Etcd, read: &Stored) -> Result<bool, Hiccup> {
    let Some(status) = status_of(etcd).await? else { return Ok(false) };
    Ok(last_restore(etcd, &status).await?.is_some_and(|restore| match restore {
        Restore::Unnoticed => true,
        Restore::NoticedAt(noticed) => read.seen < noticed,
    }))
}

/// `None` if etcd does not say enough to show a restore.
async fn status_of(etcd: &Etcd) -> Result<Option<Status>, Hiccup> {
    Ok(etcd.client.status().await?.filter(|it| it.raft_index > 0))
}

#[derive(PartialEq)]
enum Restore {
    Unnoticed,
    NoticedAt(Revision),
}

/// `None` if etcd shows none.
async fn last_restore(etcd: &Etcd, status: &Status) -> Result<Option<Restore>, Hiccup> {
    if status.raft_index >= status.revision.0 {
        return Ok(None);
    }
    let (Some(note), _) = etcd.client.get::<Value>(&etcd.restore_key).await? else {
        return Ok(Some(Restore::Unnoticed));
    };
    // Format 7 noted no length.
    let (entries_before, revisions_since) =
        (note.value.as_i64().unwrap_or(0), status.revision.0 - note.changed.0);
    // A status from before the note says nothing of it.
    let is_too_short = revisions_since >= 0 && status.raft_index - revisions_since <= entries_before;
    Ok(Some(if is_too_short { Restore::Unnoticed } else { Restore::NoticedAt(note.changed) }))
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
