//! Keeps a folder to one writer.
//!
//! A command creates an empty file of its own name, and only then looks at what else is there. Of two, the later to look finds the
//! other's. That holds even in a store that ignores the condition of a write. A node writes only where it finds the claim.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

use crate::manifest::{Layer, MANIFEST, Unsound};
use crate::name::{Kind, Name, Number, layers_among};
use crate::prune::{delete, discard};
use crate::reach::RETRY;
use crate::{Folder, Origin, Reach};

/// A follower of release 0.4 had such a claim too.
const OF_A_BACKUP: &str = "unfinished-";
const OF_A_FOLLOWER: &str = "following-";
const MAX_RIVALS: usize = 1000;
/// Of claims that meet, the one that prevails waits this long for those of plain backups to be withdrawn.
const RIVALS_GO_WITHIN: Duration = Duration::from_secs(5);
/// The low bits of a [writer](Number::writer) are random, so that two which begin together differ.
const RANDOM_BITS: u32 = 32;

#[derive(Debug, thiserror::Error)]
#[error("another `backup --follow` has taken the folder over, or the folder has been emptied")]
pub(crate) struct Displaced;

pub(crate) async fn check(folder: &impl Folder, claim: &str) -> Result<()> {
    folder.size(claim).await.map(drop).with_context(|| format!("cannot read the file `{claim}`"))
}

/// A claim stays if `contest` succeeds.
async fn make<T>(folder: &impl Folder, claim: &str, contest: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = match folder.publish(claim, Bytes::new()).await {
        Ok(()) => contest.await,
        Err(error) => Err(error).context("cannot write there"),
    };
    if outcome.is_err() {
        discard(folder, [claim]).await;
    }
    outcome
}

async fn list(folder: &impl Folder, limit: usize) -> Result<Vec<String>> {
    folder.list(limit).await.context("cannot list what is there")
}

/// For a plain backup, which needs the folder empty. Of several, the first by name prevails.
pub(crate) async fn for_a_backup(reach: &impl Reach, folder: &impl Folder, id: u64) -> Result<String> {
    let (ours, give_up) = (format!("{OF_A_BACKUP}{id:016x}"), reach.now() + RIVALS_GO_WITHIN);
    let contest = async {
        loop {
            let files = list(folder, MAX_RIVALS).await?;
            if files.iter().eq([&ours]) {
                return Ok(());
            }
            let is_first = files.iter().all(|file| file.starts_with(OF_A_BACKUP) && *file >= ours);
            ensure!(is_first && reach.now() < give_up, "it is not empty: another backup has begun there");
            reach.sleep(RETRY).await;
        }
    };
    make(folder, &ours, contest).await.map(|()| ours)
}

/// A follower's right to write in a folder, which lasts until a later one deletes its file.
pub(crate) struct Tenure {
    pub claim: String,
    /// It comes after all that the folder has.
    pub first: Number,
}

impl Tenure {
    /// The folder must be empty, or follow this world. The command that does so will end.
    pub async fn take(reach: &impl Reach, folder: &impl Folder, origin: &Origin) -> Result<Tenure> {
        let files = judge(reach, folder, origin).await?;
        let term = files.iter().filter_map(|file| writer_of(file)).max().unwrap_or(0) >> RANDOM_BITS;
        let writer = (term + 1) << RANDOM_BITS | u64::from(origin.id as u32);
        check_deleting(folder, writer).await?;
        let claim = format!("{OF_A_FOLLOWER}{writer:x}");
        let contest = async {
            let files = judge(reach, folder, origin).await?;
            ensure!(files.iter().all(|file| writer_of(file) <= Some(writer)), Displaced);
            let is_claim =
                |file: &str| number_in(file, OF_A_FOLLOWER).or(number_in(file, OF_A_BACKUP)).is_some();
            delete(folder, files.iter().filter(|file| **file != claim && is_claim(file))).await?;
            // Only this listing is sure to have all that the others have reported.
            let last = layers_among(&judge(reach, folder, origin).await?).pop();
            Ok(match last.unwrap_or(probe(writer)).number {
                // That tick is a wall clock's, which may have been ahead.
                Number { writer: 0, tick } => tick.min(origin.began_ms),
                Number { tick, .. } => tick,
            })
        };
        let tick = make(folder, &claim, contest).await?;
        Ok(Tenure { claim, first: Number { writer, tick } })
    }

    /// Fails with [`Displaced`] once it has ended.
    pub async fn check(&self, folder: &impl Folder) -> Result<()> {
        check(folder, &self.claim).await.map_err(|error| match error.downcast_ref::<std::io::Error>() {
            Some(cause) if cause.kind() == ErrorKind::NotFound => Displaced.into(),
            _ => error,
        })
    }
}

/// Of a claim or a published layer.
fn writer_of(file: &str) -> Option<u64> {
    let layer = Name::of(file).filter(|&(_, is_manifest)| is_manifest);
    layer.map(|(name, _)| name.number.writer).or(number_in(file, OF_A_FOLLOWER))
}

/// `None` unless the file is a claim of that kind.
fn number_in(file: &str, kind: &str) -> Option<u64> {
    u64::from_str_radix(file.strip_prefix(kind).filter(|it| it.len() > RANDOM_BITS as usize / 4)?, 16).ok()
}

/// A try that is never published.
fn probe(writer: u64) -> Name {
    Name { number: Number { writer, tick: 0 }, kind: Kind::Cut, attempt: 0, label_ms: 0 }
}

/// A folder that keeps what is deleted would keep erased accounts.
async fn check_deleting(folder: &impl Folder, writer: u64) -> Result<()> {
    let file = format!("{}0.objects", probe(writer).prefix());
    folder.publish(&file, Bytes::new()).await.context("cannot write there")?;
    delete(folder, [file]).await.context("old cuts, and the erased accounts in them, would stay there")
}

/// Lists the folder, and fails unless this world may be followed into it.
async fn judge(reach: &impl Reach, folder: &impl Folder, origin: &Origin) -> Result<Vec<String>> {
    let give_up = reach.now() + RIVALS_GO_WITHIN;
    let files = loop {
        let files = list(folder, usize::MAX).await?;
        let has_layers = files.iter().filter_map(|file| Name::of(file)).any(|(name, _)| name.label_ms > 0);
        let is_foreign = |file: &&String| {
            *file == MANIFEST || !has_layers && Name::of(file).is_none() && writer_of(file).is_none()
        };
        let foreign = Vec::from_iter(files.iter().filter(is_foreign));
        let Some(other) = foreign.first() else { break files };
        if reach.now() >= give_up || !foreign.iter().all(|file| file.starts_with(OF_A_BACKUP)) {
            bail!("it has {other:?}, which `backup --follow` has not written: choose an empty folder");
        }
        reach.sleep(RETRY).await;
    };
    for &name in layers_among(&files).iter().rev() {
        match Layer::read(folder, name).await {
            Err(error) if error.is::<Unsound>() => {}
            layer => {
                let is_ours = layer?.manifest.origin.world == origin.world;
                ensure!(is_ours, "it follows another world. A restored one needs a folder of its own");
                break;
            }
        }
    }
    Ok(files)
}
