//! Keeps two backups out of one folder.
//!
//! Each writes a file of its own name, and goes on only if it then finds nothing else there. Of two, the later to look
//! finds the other's. That needs no conditional write, which some stores ignore. A node writes only where it finds the claim.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::reach::RETRY;
use crate::{Folder, Reach};

const PREFIX: &str = "unfinished-";
const MAX_RIVALS: usize = 1000;
/// Of claims that meet, the first by name waits this long for the others to be withdrawn.
const RIVALS_GO_WITHIN: Duration = Duration::from_secs(5);

fn name(backup: u64) -> String {
    format!("{PREFIX}{backup:016x}")
}

pub(crate) fn is_one(file: &str) -> bool {
    file.starts_with(PREFIX)
}

/// Whatever else is there.
pub(crate) async fn write(folder: &impl Folder, backup: u64) -> Result<()> {
    folder.write(&name(backup), backup.to_string().into()).await.context("cannot write there")
}

pub(crate) async fn make(reach: &impl Reach, folder: &impl Folder, backup: u64) -> Result<()> {
    let (ours, give_up) = (name(backup), reach.now() + RIVALS_GO_WITHIN);
    let contest = async {
        write(folder, backup).await?;
        loop {
            let files = folder.list(MAX_RIVALS).await.context("cannot list what is there")?;
            if files.iter().eq([&ours]) {
                return Ok(());
            }
            let is_first = files.iter().all(|file| is_one(file) && *file >= ours);
            ensure!(is_first && reach.now() < give_up, "it is not empty: another backup has begun there");
            reach.sleep(RETRY).await;
        }
    };
    let outcome = contest.await;
    if outcome.is_err() {
        withdraw(folder, backup).await;
    }
    outcome
}

pub(crate) async fn check(folder: &impl Folder, backup: u64) -> Result<()> {
    let ours = name(backup);
    folder.size(&ours).await.map(drop).with_context(|| format!("cannot read the file `{ours}`"))
}

/// A claim that stays does no harm to a finished backup, and only keeps later ones out of the folder.
pub(crate) async fn withdraw(folder: &impl Folder, backup: u64) {
    _ = folder.remove(&name(backup)).await;
}
