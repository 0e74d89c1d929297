//! The command line.

use std::path::PathBuf;

use clap::{ArgGroup, Args, Parser, Subcommand, value_parser};
use unzoned_control::local::Addresses;

use crate::check::Depth;
use crate::credentials::Credentials;
use crate::play::Share;
use crate::traffic::Scenario;

/// Plays Tidefall with simulated players, times it, and checks every answer
#[derive(Debug, Parser)]
#[command(name = "tidefall-load", version)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub credentials: Credentials,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Fill an empty world, or finish one whose seeding was cut short
    Seed {
        #[command(flatten)]
        cluster: Cluster,
        /// How many players are online
        #[arg(long, value_name = "P")]
        players: u32,
        /// How many accounts exist [default: 4 for each player]
        #[arg(long, value_name = "A")]
        accounts: Option<u32>,
        /// Give offline accounts no lore and no quests, so that each takes about 1 KB and not 20
        #[arg(long)]
        shrunk: bool,
        #[command(flatten)]
        sharing: Sharing,
    },
    /// Play a scenario or a trace, then check and audit. Exits with 0 only if both pass
    Run(Box<Run>),
    /// Read the whole world, and apply the rules that need no history. Nobody may be playing
    Audit {
        #[command(flatten)]
        cluster: Cluster,
        #[command(flatten)]
        sharing: Sharing,
    },
    /// Write a scenario as a trace
    Trace {
        #[command(flatten)]
        traffic: Traffic,
        /// The file to write, compressed if its name ends in .zst
        #[arg(long, value_name = "FILE", requires_all = ["scenario", "players"])]
        out: PathBuf,
    },
    /// Join the whole histories of a run from several machines, then check and audit
    Merge {
        #[command(flatten)]
        cluster: Cluster,
        #[command(flatten)]
        judging: Judging,
        /// How far apart the machines' clocks may be. Too little can fail a correct run
        #[arg(long, value_name = "MS", default_value_t = 10)]
        clock_tolerance_ms: u32,
        /// The file of each part
        #[arg(required = true)]
        parts: Vec<PathBuf>,
    },
    /// Summarize one machine's part of a run once more, now that the time of a fault is known
    Summarize {
        /// What `run --out` left
        part: PathBuf,
        /// When the fault came, in seconds from the start of the run, or since 1970
        #[arg(long, value_name = "S", value_parser = moment_as_us)]
        fault_at: u64,
        /// When it was undone [default: never]
        #[arg(long, value_name = "S", value_parser = moment_as_us)]
        back_at: Option<u64>,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        summary: PathBuf,
    },
    /// Make one checked report of the summaries from several machines. It needs no cluster
    Combine {
        /// Where to write the report, as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        /// Which run to report [default: the last]
        #[arg(long, value_name = "TIME")]
        start_at: Option<u32>,
        /// Every summary of one world: of its seeding, its runs and its audits
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
    },
    #[command(hide = true)]
    Worker { file: PathBuf },
}

impl Command {
    pub fn cluster(&self) -> Option<&Cluster> {
        match self {
            Command::Seed { cluster, .. }
            | Command::Audit { cluster, .. }
            | Command::Merge { cluster, .. } => Some(cluster),
            Command::Run(run) => Some(&run.cluster),
            _ => None,
        }
    }
}

#[derive(Debug, Args)]
pub struct Cluster {
    /// A cluster's folder, or addresses with commas between: ws://HOST:PORT/play for players, and
    /// http://HOST:PORT for each node's admin port
    #[arg(long = "cluster", value_name = "DIR|ADDRESSES")]
    pub addresses: Addresses,
    #[command(flatten)]
    pub access: unzoned_node::AdminAccess,
}

#[derive(Debug, Args)]
pub struct Sharing {
    /// Do only this share of the world
    #[arg(long, value_name = "I/N", requires = "summary", help_heading = "On several machines")]
    pub part: Option<Share>,
    /// Leave a small file for `combine`
    #[arg(long, value_name = "FILE", requires = "part", help_heading = "On several machines")]
    pub summary: Option<PathBuf>,
}

#[derive(Debug, Args)]
pub struct Traffic {
    #[arg(long, value_name = "NAME")]
    pub scenario: Option<Scenario>,
    /// How many players are online [default: as the world was seeded]
    #[arg(long, value_name = "P")]
    pub players: Option<u32>,
    /// How many accounts exist [default: as the world was seeded, or 4 for each player]
    #[arg(long, value_name = "A")]
    pub accounts: Option<u32>,
    /// How long the timed part lasts [default: 60, or the rest of the trace]
    #[arg(long, value_name = "S", value_parser = seconds_as_us)]
    pub seconds: Option<u64>,
    /// How long to play before the timed part
    #[arg(long, value_name = "S", value_parser = seconds_as_us, default_value = "10")]
    pub warm_up: u64,
    /// Players log in and begin evenly over this long, and not all at once
    #[arg(long, value_name = "S", value_parser = seconds_as_us)]
    pub ramp: Option<u64>,
    /// Decides all of a scenario's traffic [default: a new one]
    #[arg(long, value_name = "K")]
    pub seed: Option<u64>,
    /// The tasks a second that a storm adds
    #[arg(long, value_name = "N", default_value_t = 30_000, value_parser = value_parser!(u32).range(1..))]
    pub storm_rate: u32,
}

#[derive(Debug, Args)]
pub struct Judging {
    /// Where to write the report, as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Which check to do [default: full, up to 20 million tasks]
    #[arg(long, value_name = "DEPTH")]
    pub check: Option<Depth>,
    /// Report the recovery from the fault that bench/fault.py will have described in this file. Give it once for each fault, in order
    #[arg(long, value_name = "FILE")]
    pub fault: Vec<PathBuf>,
}

#[derive(Debug, Args)]
#[command(group(ArgGroup::new("files").args(["out", "summary"]).multiple(true)))]
pub struct Run {
    #[command(flatten)]
    pub cluster: Cluster,
    #[command(flatten)]
    pub traffic: Traffic,
    /// Replay this trace, in place of a scenario
    #[arg(long, value_name = "FILE", required_unless_present = "scenario")]
    #[arg(conflicts_with_all = ["scenario", "players", "accounts", "seed", "ramp"])]
    pub trace: Option<PathBuf>,
    #[command(flatten)]
    pub judging: Judging,
    /// How long to wait for answers after the end
    #[arg(long, value_name = "S", value_parser = seconds_as_us, default_value = "120")]
    pub patience: u64,
    /// Give up a task that has waited this long, or a quarter of it for a move, a blow or a look. A move replaces an unsent one
    #[arg(long, value_name = "S", value_parser = seconds_as_us)]
    pub give_up_after: Option<u64>,
    /// Run this shell command once the world has been read, which warms it, and before anybody logs in. It may restart the cluster
    #[arg(long, value_name = "COMMAND")]
    pub before_connecting: Option<String>,
    /// Threads for the players [default: one for each 15,000 tasks a second, up to half of the cores, or all but one with --summary]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=256))]
    pub threads: Option<u32>,
    /// Processes for the players [default: enough for the limit on open files]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=256))]
    pub processes: Option<u32>,
    /// Play only this share of the players, and leave a file for `combine` or `merge`
    #[arg(long, value_name = "I/N", requires_all = ["start_at", "files"], help_heading = "On several machines")]
    #[arg(conflicts_with_all = ["report", "check", "fault"])]
    pub part: Option<Share>,
    /// When every part starts, in seconds since 1970, as from `date +%s`
    #[arg(long, value_name = "TIME", requires = "part", help_heading = "On several machines")]
    pub start_at: Option<u32>,
    /// Leave a small file for `combine`. The world is then not read before the run
    #[arg(long, value_name = "FILE", requires = "part", help_heading = "On several machines")]
    pub summary: Option<PathBuf>,
    /// Leave this part's whole history, for `merge` or `summarize`
    #[arg(long, value_name = "FILE", requires = "part", help_heading = "On several machines")]
    pub out: Option<PathBuf>,
}

fn moment_as_us(text: &str) -> Result<u64, &'static str> {
    match text.parse::<f64>() {
        Ok(seconds) if (0.0..=1e10).contains(&seconds) => Ok((seconds * 1e6).round() as u64),
        _ => Err("write a number of seconds, such as 45.2 or 1800000045.2"),
    }
}

fn seconds_as_us(text: &str) -> Result<u64, &'static str> {
    match text.parse::<f64>() {
        Ok(seconds) if (0.0..=1e7).contains(&seconds) => Ok((seconds * 1e6).round() as u64),
        _ => Err("write a number of seconds, such as 30 or 0.5"),
    }
}
