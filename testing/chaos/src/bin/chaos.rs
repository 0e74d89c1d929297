//! The command line of the fault tests. It exits with 0 only if every promise was kept.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};
use unzoned_chaos::judge::{Census, as_jepsen, judge};
use unzoned_chaos::rig::Shape;
use unzoned_chaos::run::{self, Faults, Load};
use unzoned_check::{History, Split};
use unzoned_control::local::Addresses;

/// Plays two games through faults, and judges what the players saw. See testing/chaos/README.md
#[derive(Parser)]
enum Command {
    /// Start a cluster on this machine, and break it at random
    Run {
        /// Where to make the run's folder. It is removed if the run passes, unless --keep is given
        #[arg(long, default_value = ".")]
        under: PathBuf,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        faults: Faults,
        #[command(flatten)]
        shape: Shape,
    },
    /// Play at a cluster of `arena` nodes that somebody else breaks
    Load {
        /// A cluster's folder, or addresses like ws://HOST:PORT/play with commas between
        #[arg(long)]
        cluster: Addresses,
        /// Where to make the run's folder. It is removed if the run passes, unless --keep is given
        #[arg(long, default_value = ".")]
        under: PathBuf,
        #[command(flatten)]
        load: Load,
    },
    /// Judge saved histories of the list-append game
    Judge {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// Partitions made from outside, as JSON: `[{"from": µs since 1970, "until": µs, "minority": [0]}]`
        #[arg(long, value_name = "FILE")]
        splits: Option<PathBuf>,
    },
    /// Print a saved history in Jepsen's format, for Elle or another checker
    Export { history: PathBuf },
    #[command(hide = true, subcommand)]
    Tidefall(Box<tidefall_load::cli::Command>),
}

fn main() -> ExitCode {
    match execute(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("FAILED: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn execute(command: Command) -> Result<()> {
    let chaos = std::env::current_exe()?;
    match command {
        Command::Run { under, load, faults, shape } => {
            in_folder(&under, load.keep, async |dir| run::local(&chaos, dir, shape, &faults, &load).await)
        }
        Command::Load { cluster, under, load } => {
            in_folder(&under, load.keep, async |dir| run::remote(&chaos, dir, cluster.play, &load).await)
        }
        Command::Judge { histories, splits } => {
            let splits: Vec<Split> = splits.as_deref().map(run::read).transpose()?.unwrap_or_default();
            let mut census = Census::default();
            for path in histories {
                let mut history: History = run::read(&path)?;
                history.splits.extend(splits.clone());
                judge(&history).with_context(|| path.display().to_string())?;
                census.add(&history);
            }
            println!("passed    {census}");
            Ok(())
        }
        Command::Export { history } => run::read(&history).map(|history| print!("{}", as_jepsen(&history))),
        Command::Tidefall(command) => {
            ensure!(tidefall_load::commands::execute(*command)?, "the check or the audit failed");
            Ok(())
        }
    }
}

/// A signal drops `work`, which kills the processes that it started.
fn in_folder(under: &Path, keep: bool, work: impl AsyncFnOnce(&Path) -> Result<()>) -> Result<()> {
    let folder = tempfile::Builder::new().prefix("chaos-").tempdir_in(under);
    let dir = folder.with_context(|| format!("cannot make a folder in {}", under.display()))?.keep();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
    let outcome = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            biased;
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
            outcome = work(&dir) => outcome,
        }
    });
    if keep || outcome.is_err() {
        println!("kept      {}", dir.display());
    } else {
        fs::remove_dir_all(dir)?;
    }
    outcome.map(|()| println!("PASSED    all five promises, and progress after the faults"))
}
