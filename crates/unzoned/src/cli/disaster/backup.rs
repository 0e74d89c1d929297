//! `backup`: one moment of a running world, or with `--follow` one every few seconds, in a folder or a bucket.

use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use tokio::signal::unix::{SignalKind, signal};
use unzoned_backup::{Following, Manifest, Plan, Reach, back_up, follow};
use unzoned_cell::CellId;
use unzoned_node::{Remote, Storage};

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
    /// Go on until SIGTERM, and store what has changed at a cut every few seconds. The folder may be an earlier run's
    #[arg(long, conflicts_with = "salvage")]
    follow: bool,
    /// With --follow: the time between two cuts
    #[arg(long, requires = "follow", default_value_t = 10, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..))]
    every_s: u32,
    /// With --follow: delete a cut once the folder has been followed for this long since, such as 90m, 36h or 7d. At least the last three quarters of it stay
    #[arg(long, requires = "follow", default_value = "7d", value_name = "TIME", value_parser = parse_duration)]
    keep: Duration,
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
        let is_empty =
            remote.run(folder.prepare()).with_context(|| format!("cannot use {place} as a folder"))?;
        if self.follow {
            let following = Following::new(Duration::from_secs(self.every_s.into()), self.keep);
            let outcome = remote.run(follow_until_stopped(&remote, &folder, &plan, following));
            return outcome.with_context(|| format!("cannot follow the world into {place}"));
        }
        ensure!(
            is_empty,
            "{place} is not empty, and a backup never writes over anything: choose another --to"
        );
        let outcome = remote.run(back_up(&remote, &folder, &plan));
        let manifest = outcome.with_context(|| format!("no backup was made in {place}"))?;
        say!(
            "Backed up {} to {place} in {:.1?}",
            describe(manifest.objects(), manifest.bytes()),
            remote.now()
        );
        warn_of_doubts(&manifest);
        Ok(())
    }
}

/// A cut that is under way is left unfinished, as by a kill.
async fn follow_until_stopped(
    remote: &Remote,
    folder: &Storage,
    plan: &Plan,
    following: Following,
) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        Err(error) = follow(remote, folder, plan, following, || remote.origin()) => Err(error),
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let in_unit = |(unit, seconds): (char, u64)| {
        Some(seconds * u64::from(text.strip_suffix(unit)?.parse::<u32>().ok()?))
    };
    let seconds = [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400)].into_iter().find_map(in_unit);
    seconds
        .filter(|&it| it > 0)
        .map(Duration::from_secs)
        .ok_or("give a whole number above 0 and a unit, as in 45s, 90m, 36h or 7d")
}

pub(super) fn describe(objects: u64, bytes: u64) -> String {
    format!("{objects} objects ({})", ByteSize(bytes))
}

pub(super) fn warn_of_doubts(manifest: &Manifest) {
    let Some(doubts) = &manifest.doubts else { return };
    say!("This is a SALVAGE. It may lack acknowledged tasks, and hold some only in part: audit the world.");
    doubts.iter().take(DOUBTS_SHOWN).for_each(|doubt| say!("  {doubt}"));
    if doubts.len() > DOUBTS_SHOWN {
        say!("  The other {} are in backup.json", doubts.len() - DOUBTS_SHOWN);
    }
}
