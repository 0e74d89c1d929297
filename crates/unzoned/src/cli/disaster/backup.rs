//! `backup`: one moment of a running world, in a folder or a bucket.

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use unzoned_backup::{Manifest, Plan, Reach, back_up};
use unzoned_cell::CellId;
use unzoned_node::Storage;

use super::place::{S3, is_shared};
use crate::cli::target::Target;

/// For each machine that writes.
const DEFAULT_MIB_PER_S: u64 = 32;
const DOUBTS_SHOWN: usize = 20;

#[derive(clap::Args)]
pub(in crate::cli) struct Backup {
    /// The cluster's folder, or the admin addresses of some of its nodes, with commas between them
    #[arg(long)]
    cluster: String,
    /// A new or empty folder for the backup, or s3://BUCKET/FOLDER
    #[arg(long, value_name = "DIR|URL")]
    to: String,
    /// Every node has that folder at the same path, and writes its own cells there
    #[arg(long)]
    shared: bool,
    /// How fast all nodes together copy [default: 32, or 32 for each node if they write themselves]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    mib_per_s: Option<u32>,
    /// Only when `recover` says so: take what can be had of a world whose cells disagree
    #[arg(long)]
    salvage: bool,
    /// Salvage without these cells, of which no replica is left
    #[arg(long, requires = "salvage", value_delimiter = ',', value_name = "CELL")]
    without: Vec<u32>,
    #[command(flatten)]
    s3: S3,
    #[command(flatten)]
    target: Target,
}

impl Backup {
    pub fn run(self) -> anyhow::Result<()> {
        let place = self.s3.place(&self.to)?;
        let (folder, remote) = (Storage::open(&place)?, self.target.find(&self.cluster)?);
        let shared = is_shared(&place, self.shared).then(|| place.clone());
        let writers = if shared.is_some() { remote.map().nodes.len() as u64 } else { 1 };
        let plan = Plan {
            shared,
            salvage: self.salvage,
            without: self.without.into_iter().map(CellId).collect(),
            bytes_per_s: self.mib_per_s.map_or(DEFAULT_MIB_PER_S * writers, u64::from) << 20,
            patience: self.target.patience(),
            ..Plan::new(remote.origin())
        };
        ensure!(
            remote.run(folder.prepare()).with_context(|| format!("cannot use {place} as a folder"))?,
            "{place} is not empty, and a backup never writes over anything: choose another --to"
        );
        let outcome = remote.run(back_up(&remote, &folder, &plan));
        let manifest = outcome.with_context(|| format!("no backup was made in {place}"))?;
        say!("Backed up {} to {place} in {:.1?}", describe(&manifest), remote.now());
        warn_of_doubts(&manifest);
        Ok(())
    }
}

pub(super) fn describe(manifest: &Manifest) -> String {
    format!("{} objects ({})", manifest.objects(), ByteSize(manifest.bytes()))
}

pub(super) fn warn_of_doubts(manifest: &Manifest) {
    let Some(doubts) = &manifest.doubts else { return };
    say!("This is a SALVAGE. It may lack acknowledged tasks, and hold some only in part: audit the world.");
    doubts.iter().take(DOUBTS_SHOWN).for_each(|doubt| say!("  {doubt}"));
    if doubts.len() > DOUBTS_SHOWN {
        say!("  The other {} are in backup.json", doubts.len() - DOUBTS_SHOWN);
    }
}
