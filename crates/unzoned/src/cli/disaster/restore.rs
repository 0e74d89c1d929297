//! `restore`, and the part of `cluster up` that restores.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use unzoned_backup::{Archive, Pin, Place, Restored, Source, Time, Timeline, restore, restore_begun};
use unzoned_node::{Remote, Storage};

use super::backup::{describe, warn_of_doubts};
use super::pinning::Pinned;
use super::place::{S3, is_shared, within};
use super::scratch::Scratch;
use crate::cli::admin::Admin;
use crate::cli::target::Target;

/// How long a restore that has failed waits to hear whether it has left anything in the cluster.
const ASK_AFTER_A_FAILURE_FOR: Duration = Duration::from_secs(2);
const ANOTHER_HAS_BEGUN: &str = "cannot restore, since another backup or cut has been loaded here. Go on with that one, or start \
     new nodes with empty folders and another --cluster-name";
/// In the folder of a local cluster, until its restore has finished.
const MARKER: &str = "restoring";

#[derive(clap::Args)]
pub(in crate::cli) struct Restore {
    /// The backup's folder, or s3://BUCKET/FOLDER
    #[arg(long, value_name = "DIR|URL")]
    from: String,
    /// The last cut at or before this time, such as 2027-01-31T14:02:00Z [default: the last of all]
    #[arg(long, value_name = "TIME")]
    at: Option<Time>,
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
            let backup = Found::at(place, self.at).inspect(Found::tell)?.checked()?;
            say!("The backup is whole: {}", backup.describe());
            warn_of_doubts(&backup.archive.manifest);
            return Ok(());
        };
        let backup = Found::at(place, self.at)?;
        self.target.await_world(&cluster)?;
        let remote = self.target.find(&cluster)?;
        // A folder that is being followed has later cuts than when an earlier run of this command began.
        let is_open = self.at.is_none() && !backup.archive.is_plain();
        let begun = if is_open { remote.run(restore_begun(&remote, patience))? } else { None };
        let backup = backup.or_that_with(begun)?;
        backup.tell();
        let is_shared = is_shared(&backup.place, self.shared) && backup.archive.is_plain();
        let backup = if is_shared { backup } else { backup.secured()? };
        let restored = backup.load(&remote, is_shared, patience)?;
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
    /// With --restore: the last cut at or before this time, such as 2027-01-31T14:02:00Z [default: the last of all]
    #[arg(long, value_name = "TIME", requires = "restore")]
    at: Option<Time>,
    #[command(flatten)]
    s3: S3,
}

impl Restoring {
    /// The backup, if one is to be restored into the cluster's folder, and may be. It has been read from end to end.
    pub fn prepare(&self, dir: &Path, is_new: bool, game: &str) -> anyhow::Result<Option<Found>> {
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
        let begun_at = begun_with.and_then(|it| it.rsplit_once(" --at ")?.1.parse().ok());
        let backup =
            Found::at(self.s3.place(backup)?, self.at.or(begun_at)).inspect(Found::tell)?.secured()?;
        backup.archive.manifest.check_game(game)?;
        if is_new {
            // A folder that is being followed will have later cuts by then.
            let at =
                (!backup.archive.is_plain()).then(|| format!(" --at {}", backup.archive.manifest.taken()));
            fs::write(&marker, format!("{}{}", backup.place, at.unwrap_or_default()))
                .with_context(|| format!("cannot write {}", marker.display()))?;
        }
        Ok(Some(backup))
    }

    /// The cluster's nodes must have joined.
    pub fn finish(dir: &Path, nodes: &[String], backup: &Found, patience: Duration) -> anyhow::Result<()> {
        let remote = Remote::find(Admin::of_folder(dir)?.client, nodes)?;
        backup.load(&remote, backup.archive.is_plain(), patience)?;
        Ok(fs::remove_file(dir.join(MARKER))?)
    }
}

/// One moment of a backup.
pub(in crate::cli) struct Found {
    place: Place,
    archive: Archive<Storage>,
    objects: u64,
    pinned: Option<Pinned>,
    /// In place of a pin, where the folder takes none.
    copy: Option<Archive<Scratch>>,
}

impl Found {
    fn at(place: Place, at: Option<Time>) -> anyhow::Result<Found> {
        let archive = read(&place, async |folder| Archive::at(folder, at).await)?;
        Ok(Found { place, objects: archive.manifest.objects(), archive, pinned: None, copy: None })
    }

    /// The moment of the same folder that has this id, if there is one.
    fn or_that_with(self, id: Option<u64>) -> anyhow::Result<Found> {
        let Some(id) = id else { return Ok(self) };
        match read(&self.place, async |folder| Timeline::read(&folder).await?.time_of(id).await)? {
            Some(time) => Found::at(self.place, Some(time)),
            None => Ok(self),
        }
    }

    fn tell(&self) {
        if !self.archive.is_plain() {
            unzoned_node::remark!("Taking the cut of {}", self.archive.manifest.taken());
        }
    }

    /// Reads it from end to end.
    fn checked(self) -> anyhow::Result<Found> {
        let check = async |folder| {
            let archive = self.archive.read_through(folder);
            Ok((archive.check().await?, archive))
        };
        let (objects, archive) = read(&self.place, check)?;
        Ok(Found { objects, archive, ..self })
    }

    /// The same, and a follower will not delete it.
    fn secured(mut self) -> anyhow::Result<Found> {
        loop {
            match Pin::of(&self.archive, rand::random()).map(|pin| Pinned::new(&self.place, pin)).transpose()
            {
                Ok(pinned) => self.pinned = pinned,
                Err(error) => return Ok(self.checked()?.copied(&error)),
            }
            read(&self.place, async |folder| self.archive.read_through(folder).confirm().await)?;
            self = self.checked()?;
            // The way round a damaged file may lead to an earlier base.
            if self.pinned.as_ref().is_none_or(|it| it.pin.covers(&self.archive)) {
                return Ok(self);
            }
        }
    }

    /// A folder that cannot be written may be one that nobody follows, so a lack of room for the copy stops no restore.
    fn copied(self, why: &anyhow::Error) -> Found {
        unzoned_node::remark!("The cut cannot be pinned, so it is copied to a temporary folder: {why:#}");
        let copy = within(&self.place, async |folder| {
            self.archive.read_through(folder).copy_to(Scratch::default()).await
        });
        if let Err(error) = &copy {
            unzoned_node::remark!(
                "That has failed: {error:#}. Stop any `backup --follow` there until this has ended"
            );
        }
        Found { copy: copy.ok(), ..self }
    }

    fn describe(&self) -> String {
        format!("{}, as of {}", describe(self.objects, self.archive.bytes()), self.archive.manifest.taken())
    }

    /// Unless `nodes_read` it, it must have been checked.
    fn load(&self, remote: &Remote, nodes_read: bool, patience: Duration) -> anyhow::Result<Restored> {
        let (manifest, place) = (&self.archive.manifest, &self.place);
        manifest.check_game(&remote.game())?;
        let archive = self.archive.read_through(Storage::open(place)?);
        let source = if nodes_read {
            Source::Shared { manifest, place, run: rand::random() }
        } else {
            Source::Here(&archive)
        };
        let outcome = match &self.copy {
            Some(copy) => remote.run(restore(remote, &Source::Here(copy), patience)),
            None => remote.run(restore(remote, &source, patience)),
        };
        let restored = outcome.map_err(|error| {
            let begun = remote.run(restore_begun(remote, ASK_AFTER_A_FAILURE_FOR));
            let is_another = begun.as_ref().is_ok_and(|id| id.is_some_and(|id| id != manifest.origin.id));
            self.pinned.iter().for_each(|it| it.stays.set(!is_another && !matches!(begun, Ok(None))));
            error.context(if is_another { ANOTHER_HAS_BEGUN } else { "cannot restore" })
        })?;
        if restored == Restored::Now {
            say!("Restored {}. The world is open", self.describe());
            warn_of_doubts(manifest);
        }
        Ok(restored)
    }
}

fn read<T>(place: &Place, work: impl AsyncFnOnce(Storage) -> anyhow::Result<T>) -> anyhow::Result<T> {
    within(place, work).with_context(|| format!("the backup in {place} is refused"))
}
