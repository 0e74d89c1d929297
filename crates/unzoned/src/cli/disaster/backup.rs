//! `backup`: one moment of a running world, in a folder.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use unzoned_backup::{Manifest, OnDisk, Origin, Plan, Reach, back_up};
use unzoned_cell::CellId;

use crate::cli::remote::Target;

/// Keeps two backups out of one folder.
const CLAIM: &str = "unfinished";
const DOUBTS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub(in crate::cli) struct Backup {
    /// The cluster's folder, or the admin addresses of some of its nodes, with commas between them
    #[arg(long)]
    cluster: String,
    /// A new or empty folder for the backup
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// How fast objects are read, from all nodes together
    #[arg(long, default_value_t = 32, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    mib_per_s: u32,
    /// Only when `recover` says so: take what can be had of a world whose cells disagree
    #[arg(long)]
    salvage: bool,
    /// Salvage without these cells, of which no replica is left
    #[arg(long, requires = "salvage", value_delimiter = ',', value_name = "CELL")]
    without: Vec<u32>,
    #[command(flatten)]
    target: Target,
}

impl Backup {
    pub fn run(self) -> anyhow::Result<()> {
        let remote = self.target.find(&self.cluster)?;
        let origin = Origin {
            id: rand::random(),
            world: remote.map().cluster.to_string(),
            game: remote.game(),
            began_ms: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64,
        };
        let plan = Plan {
            salvage: self.salvage,
            without: self.without.into_iter().map(CellId).collect(),
            bytes_per_s: u64::from(self.mib_per_s) << 20,
            patience: self.target.patience(),
            ..Plan::new(origin)
        };
        claim(&self.to)?;
        let outcome = remote.run(back_up(&remote, &OnDisk(self.to.clone()), &plan));
        // The folder was empty, so all that is in it is ours.
        let files = fs::read_dir(&self.to).into_iter().flatten().flatten();
        for file in files.filter(|file| outcome.is_err() || file.file_name() == CLAIM) {
            _ = fs::remove_file(file.path());
        }
        let manifest = outcome.with_context(|| format!("no backup was made in {}", self.to.display()))?;
        println!("Backed up {} to {} in {:.1?}", describe(&manifest), self.to.display(), remote.now());
        warn_of_doubts(&manifest);
        Ok(())
    }
}

fn claim(dir: &Path) -> anyhow::Result<()> {
    let cannot = || format!("cannot use {} as a folder: choose another --to", dir.display());
    unzoned_node::create_folder(dir).with_context(cannot)?;
    ensure!(
        fs::read_dir(dir).with_context(cannot)?.next().is_none(),
        "{} is not empty, and a backup never writes over anything: choose another --to",
        dir.display()
    );
    File::create_new(dir.join(CLAIM)).map(drop).with_context(cannot)
}

pub(super) fn describe(manifest: &Manifest) -> String {
    format!("{} objects ({})", manifest.objects(), ByteSize(manifest.bytes()))
}

pub(super) fn warn_of_doubts(manifest: &Manifest) {
    let Some(doubts) = &manifest.doubts else { return };
    println!(
        "This is a SALVAGE. It may lack acknowledged tasks, and hold some only in part: audit the world."
    );
    doubts.iter().take(DOUBTS_SHOWN).for_each(|doubt| println!("  {doubt}"));
    if doubts.len() > DOUBTS_SHOWN {
        println!("  The other {} are in backup.json", doubts.len() - DOUBTS_SHOWN);
    }
}
