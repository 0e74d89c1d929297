//! Reads a backup with no cluster, for `export`, `list` and `inspect` with `--from`, and for `history` and `diff`.

use anyhow::{Context, Result, ensure};
use tokio::runtime::{Builder, Runtime};
use unzoned_api::prelude::Bytes;
use unzoned_api::{Handlers, Key};
use unzoned_backup::{Archive, Manifest, Place, Time};
use unzoned_node::Storage;

use super::place::S3;
use crate::cli::upgrading::Upgrading;

/// The flags of a command that reads either a cluster or a backup. It must have an argument `cluster`.
#[derive(clap::Args)]
pub(in crate::cli) struct FromBackup {
    /// Read this backup, and no cluster: a folder, or s3://BUCKET/FOLDER
    #[arg(long, value_name = "DIR|URL", conflicts_with = "cluster", required_unless_present = "cluster")]
    pub from: Option<String>,
    /// With --from: the last cut at or before this time, such as 2027-01-31T14:02:00Z [default: the last of all]
    #[arg(long, value_name = "TIME", conflicts_with = "cluster")]
    pub at: Option<Time>,
    #[command(flatten)]
    pub manner: Manner,
}

/// The flags that say how.
#[derive(clap::Args)]
pub(in crate::cli) struct Manner {
    /// Print a backup's objects as they are stored, and not as this build's types and upgrades read them
    #[arg(long)]
    raw: bool,
    #[command(flatten)]
    s3: S3,
}

pub(in crate::cli) struct Reader<'a> {
    pub folder: Storage,
    place: Place,
    runtime: Runtime,
    game: &'a Handlers,
    /// `None` with `--raw`.
    upgrades: Option<Upgrading>,
}

impl<'a> Reader<'a> {
    pub fn new(from: &str, manner: &Manner, game: &'a Handlers) -> Result<Reader<'a>> {
        let place = manner.s3.place(from)?;
        let (folder, runtime) = (Storage::open(&place)?, Builder::new_current_thread().enable_all().build()?);
        let upgrades = (!manner.raw).then(|| Upgrading::new(game));
        Ok(Reader { folder, place, runtime, game, upgrades })
    }

    /// For work that reads the backup.
    pub fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.runtime.block_on(work).with_context(|| format!("cannot read the backup in {}", self.place))
    }

    /// Finds a moment, and says which it is. None of its objects has been read yet.
    pub fn find(&self, at: Option<Time>) -> Result<Archive<&Storage>> {
        let archive = self.run(Archive::at(&self.folder, at))?;
        self.check_game(&archive.manifest)?;
        let salvage =
            if archive.manifest.doubts.is_some() { ". It is a SALVAGE, and may lack tasks" } else { "" };
        unzoned_node::remark!("Reading the world as it was at {}{salvage}", archive.manifest.taken());
        Ok(archive)
    }

    /// The same, but all of it is known to be whole, so that no output ends half way.
    pub fn open(&self, at: Option<Time>) -> Result<Archive<&Storage>> {
        let archive = self.find(at)?;
        self.run(archive.check()).map(|_| archive)
    }

    pub fn check_game(&self, manifest: &Manifest) -> Result<()> {
        let (theirs, ours) = (&manifest.origin.game, unzoned_api::host::Logic::game(self.game));
        ensure!(
            self.upgrades.is_none() || manifest.check_game(ours).is_ok(),
            "the backup is of another game: {theirs:?}, and not {ours:?}. Read it with its own program, or pass --raw"
        );
        Ok(())
    }

    /// The object as this build would store it. One that it cannot read stays as it is, and fails [`Reader::finish`].
    pub fn upgrade(&self, key: &Key, bytes: Bytes) -> Bytes {
        match &self.upgrades {
            Some(upgrades) => upgrades.upgrade(key, bytes),
            None => bytes,
        }
    }

    pub fn finish(&self) -> Result<()> {
        self.upgrades.as_ref().map_or(Ok(()), |it| it.finish("pass --raw"))
    }
}
