//! `restore`, and the part of `cluster up` that restores.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::runtime::Builder;
use unzoned_backup::{Archive, Manifest, Place, Restored, Source, restore};
use unzoned_node::{Remote, Storage};

use super::backup::{describe, warn_of_doubts};
use super::place::{S3, is_shared};
use crate::cli::admin::Admin;
use crate::cli::target::Target;

/// In the folder of a local cluster, until its restore has finished.
const MARKER: &str = "restoring";

#[derive(clap::Args)]
pub(in crate::cli) struct Restore {
    /// The backup's folder, or s3://BUCKET/FOLDER
    #[arg(long, value_name = "DIR|URL")]
    from: String,
    /// Every node has that folder at the same path, and they read it side by side
    #[arg(long, conflicts_with = "check")]
    shared: bool,
    /// The admin addresses of some nodes of a new cluster, which were started with --await-restore
    #[arg(long, required_unless_present = "check")]
    cluster: Option<String>,
    /// Only check that the backup is whole
    #[arg(long, conflicts_with = "cluster")]
    check: bool,
    #[command(flatten)]
    s3: S3,
    #[command(flatten)]
    target: Target,
}

impl Restore {
    pub fn run(self) -> anyhow::Result<()> {
        let (place, patience) = (self.s3.place(&self.from)?, self.target.patience());
        let Some(cluster) = self.cluster else {
            let manifest = Whole::check(place)?.manifest;
            say!("The backup is whole: {}", describe(&manifest));
            warn_of_doubts(&manifest);
            return Ok(());
        };
        let folder = Storage::open(&place)?;
        self.target.await_world(&cluster)?;
        let remote = self.target.find(&cluster)?;
        let restored = if is_shared(&place, self.shared) {
            let manifest = &remote.run(Manifest::read(&folder)).with_context(|| refused(&place))?;
            load(&remote, &Source::Shared { manifest, place: &place, run: rand::random() }, patience)?
        } else {
            let archive = remote.run(Archive::open(folder)).with_context(|| refused(&place))?;
            load(&remote, &Source::Here(&archive), patience)?
        };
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
    #[arg(long, value_name = "BACKUP")]
    restore: Option<String>,
    #[command(flatten)]
    s3: S3,
}

impl Restoring {
    /// The backup, if one is to be restored into the cluster's folder, and may be.
    pub fn prepare(&self, dir: &Path, is_new: bool, game: &str) -> anyhow::Result<Option<Whole>> {
        let (marker, shown) = (dir.join(MARKER), dir.display());
        let begun_with = fs::read_to_string(&marker).ok().filter(|_| !is_new);
        let Some(backup) = &self.restore else {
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
        let backup = Whole::check(self.s3.place(backup)?)?;
        backup.manifest.check_game(game)?;
        if is_new {
            fs::write(&marker, backup.place.to_string())
                .with_context(|| format!("cannot write {}", marker.display()))?;
        }
        Ok(Some(backup))
    }

    /// The cluster's nodes must have joined.
    pub fn finish(dir: &Path, nodes: &[String], backup: &Whole, patience: Duration) -> anyhow::Result<()> {
        let source = Source::Shared { manifest: &backup.manifest, place: &backup.place, run: rand::random() };
        load(&Remote::find(Admin::of_folder(dir)?.client, nodes)?, &source, patience)?;
        Ok(fs::remove_file(dir.join(MARKER))?)
    }
}

/// A backup that has been read from end to end.
pub(in crate::cli) struct Whole {
    place: Place,
    manifest: Manifest,
}

impl Whole {
    fn check(place: Place) -> anyhow::Result<Whole> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let archive =
            runtime.block_on(Archive::open(Storage::open(&place)?)).with_context(|| refused(&place))?;
        Ok(Whole { place, manifest: archive.manifest })
    }
}

fn refused(place: &Place) -> String {
    format!("the backup in {place} is refused")
}

fn load(remote: &Remote, source: &Source<'_, Storage>, patience: Duration) -> anyhow::Result<Restored> {
    source.manifest().check_game(&remote.game())?;
    let restored = remote.run(restore(remote, source, patience)).context("cannot restore")?;
    if restored == Restored::Now {
        say!("Restored {}. The world is open", describe(source.manifest()));
        warn_of_doubts(source.manifest());
    }
    Ok(restored)
}
