//! `restore`, and the part of `cluster up` that restores.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use unzoned_backup::{Archive, OnDisk, Restored, restore};

use super::backup::{describe, warn_of_doubts};
use crate::cli::admin::Admin;
use crate::cli::remote::{Remote, Target};

/// In the folder of a local cluster, until its restore has finished.
const MARKER: &str = "restoring";

#[derive(clap::Args)]
pub(in crate::cli) struct Restore {
    /// The backup's folder
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// The admin addresses of some nodes of a new cluster, which were started with --await-restore
    #[arg(long, required_unless_present = "check")]
    cluster: Option<String>,
    /// Only check that the backup is whole
    #[arg(long, conflicts_with = "cluster")]
    check: bool,
    #[command(flatten)]
    target: Target,
}

impl Restore {
    pub fn run(self) -> anyhow::Result<()> {
        let remote = self.cluster.map(|cluster| self.target.find(&cluster)).transpose()?;
        let folder = OnDisk(self.from);
        let archive = open(&folder)?;
        let Some(remote) = remote else {
            println!("The backup is whole: {}", describe(&archive.manifest));
            warn_of_doubts(&archive.manifest);
            return Ok(());
        };
        archive.manifest.check_game(&remote.game())?;
        let restored = load(&remote, &archive, self.target.patience())?;
        ensure!(
            restored == Restored::Now,
            "this backup has been restored here already, and the world is live"
        );
        Ok(())
    }
}

/// The flag of `cluster up` that makes it restore.
#[derive(clap::Args)]
pub(in crate::cli) struct Restoring {
    /// Make the new world from this backup
    #[arg(long, value_name = "BACKUP", value_parser = |path: &str| anyhow::Ok(OnDisk(path.into())))]
    restore: Option<OnDisk>,
}

impl Restoring {
    /// The backup, if one is to be restored into the cluster's folder, and may be.
    pub fn prepare(&self, dir: &Path, is_new: bool, game: &str) -> anyhow::Result<Option<Archive<'_>>> {
        let (marker, shown) = (dir.join(MARKER), dir.display());
        let begun_with = fs::read_to_string(&marker).ok().filter(|_| !is_new);
        let Some(folder) = &self.restore else {
            if let Some(backup) = begun_with {
                bail!("the restore into {shown} never finished: run this again with --restore {backup}");
            }
            _ = fs::remove_file(marker);
            return Ok(None);
        };
        ensure!(
            is_new || begun_with.is_some(),
            "{shown} holds a world already, and a restore never writes over one: choose a new --dir"
        );
        let archive = open(folder)?;
        archive.manifest.check_game(game)?;
        if is_new {
            let backup = std::path::absolute(&folder.0)?.display().to_string();
            fs::write(&marker, backup).with_context(|| format!("cannot write {}", marker.display()))?;
        }
        Ok(Some(archive))
    }

    /// The cluster's nodes must have joined.
    pub fn finish(
        dir: &Path,
        nodes: &[String],
        archive: &Archive<'_>,
        patience: Duration,
    ) -> anyhow::Result<()> {
        load(&Remote::find(Admin::of_folder(dir)?, nodes)?, archive, patience)?;
        Ok(fs::remove_file(dir.join(MARKER))?)
    }
}

fn open(folder: &OnDisk) -> anyhow::Result<Archive<'_>> {
    Archive::open(folder).with_context(|| format!("the backup in {} is refused", folder.0.display()))
}

fn load(remote: &Remote, archive: &Archive<'_>, patience: Duration) -> anyhow::Result<Restored> {
    let restored = remote.run(restore(remote, archive, patience)).context("cannot restore")?;
    if restored == Restored::Now {
        println!("Restored {}. The world is open", describe(&archive.manifest));
        warn_of_doubts(&archive.manifest);
    }
    Ok(restored)
}
