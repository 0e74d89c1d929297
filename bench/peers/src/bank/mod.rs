//! Runs one bank workload on each system in turn, at rising numbers of clients. The rules are in the README.

mod link;
mod load;
pub mod logins;
mod plain;
mod postgres;
mod report;
mod session;
mod system;
mod unzoned;
mod valkey;
pub mod workload;

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};

use self::load::Step;
use self::report::{DRIVER_CPU_US, HEADING, Point, Report, SERVERS_CPU_US, Sweep, TICK_MS, row};
use self::system::System;
use self::workload::{Ledger, Script, Workload};
use crate::interrupt;
use crate::machine::{self, seconds};

/// A sweep ends after two steps in a row whose p99 is over this.
const HOPELESS_MS: f64 = 1.5 * TICK_MS;

#[derive(Clone, Copy, PartialEq, ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum Name {
    Unzoned,
    Floor,
    Aeron,
    Valkey,
    Postgres,
}

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_delimiter = ',', default_value = "unzoned,floor,aeron,valkey,postgres")]
    systems: Vec<Name>,
    #[arg(long, value_delimiter = ',', default_value = "uniform,zipf,hot")]
    workloads: Vec<Workload>,
    /// Try these numbers of clients, in place of those that suit each system
    #[arg(long, value_delimiter = ',')]
    clients: Vec<usize>,
    /// How many transfers each client sends at once, before it waits for their answers
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..=256))]
    in_flight: u64,
    /// How long each step is measured
    #[arg(long, default_value = "3", value_parser = seconds)]
    seconds: Duration,
    /// Unmeasured seconds before each step
    #[arg(long, default_value = "1", value_parser = seconds)]
    warm_up: Duration,
    /// Show each step's commits second by second, from the start of its warm-up
    #[arg(long)]
    by_second: bool,
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(i32).range(2..))]
    accounts: i32,
    /// Where the servers keep their data. It must be on a real disk
    #[arg(long, default_value = "/var/tmp")]
    under: PathBuf,
    /// Where to write every step, as JSON
    #[arg(long)]
    report: Option<PathBuf>,
    #[arg(long, default_value_t = 3, help_heading = "Only for Unzoned")]
    nodes: usize,
    /// Each transfer also computes for this long
    #[arg(long, default_value_t = 0, help_heading = "Only for Unzoned")]
    compute_us: u64,
    /// Another build of peers-bank
    #[arg(long, help_heading = "Only for Unzoned")]
    game: Option<PathBuf>,
    /// For experiments on one system: flags for `cluster up` or its servers, or lines for postgresql.conf
    #[arg(last = true)]
    settings: Vec<String>,
}

pub fn compare(args: &Args) -> Result<()> {
    ensure!(!args.seconds.is_zero(), "--seconds must be more than 0");
    ensure!(
        args.settings.is_empty() || args.systems.len() == 1,
        "settings are for one system: pass --systems"
    );
    ensure!(
        (args.nodes, args.compute_us) == (3, 0) || args.systems == [Name::Unzoned],
        "--nodes and --compute-us are only for Unzoned: pass --systems unzoned"
    );
    interrupt::catch()?;

    let mut report = Report {
        machine: machine::describe(machine::data_folder(&args.under)?.path())?,
        accounts: args.accounts,
        in_flight: args.in_flight,
        window_s: args.seconds.as_secs_f64(),
        warm_up_s: args.warm_up.as_secs_f64(),
        versions: Vec::new(),
        sweeps: Vec::new(),
    };
    eprintln!("{HEADING}");
    // One system's failure should not cost the others their turns.
    let mut outcome = Ok(());
    for &name in args.systems.iter().take_while(|_| interrupt::check().is_ok()) {
        let measured = measure(name, args, &mut report).context(format!("{name} failed"));
        outcome = outcome.and(measured.inspect_err(|error| eprintln!("{error:#}")));
    }
    print!("\n{report}");
    if let Some(path) = &args.report {
        let json = serde_json::to_string_pretty(&report)?;
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
    }
    outcome
}

/// Starts a system, and runs every sweep on it.
fn measure(name: Name, args: &Args, report: &mut Report) -> Result<()> {
    let folder = machine::data_folder(&args.under)?;
    let dir = folder.path();
    let system: Box<dyn System> = match name {
        Name::Unzoned => Box::new(unzoned::Unzoned::start(dir, args)?),
        Name::Floor => Box::new(plain::Plain::floor(dir, args)?),
        Name::Aeron => Box::new(plain::Plain::aeron(dir, args)?),
        Name::Valkey => Box::new(valkey::Valkey::start(dir, args)?),
        Name::Postgres => Box::new(postgres::Postgres::start(dir, args)?),
    };
    report.versions.push(system.version());
    let mut priming = system.priming();
    let mut bank = Bank {
        system,
        dir,
        ledger: Ledger::new(args.accounts),
        next: AtomicU64::new(0),
        in_flight: args.in_flight,
    };
    for &workload in &args.workloads {
        let script = Script::new(workload, args.accounts);
        let suitable = bank.system.ladder(workload).iter().map(|it| it.div_ceil(args.in_flight as usize));
        let ladder = if args.clients.is_empty() { suitable.collect() } else { args.clients.clone() };
        let mut points: Vec<Point> = Vec::new();
        for clients in ladder {
            let point =
                bank.step(&script, clients, args.warm_up + std::mem::take(&mut priming), args.seconds)?;
            eprintln!("{}", row(&name.to_string(), workload, &point));
            if args.by_second {
                eprintln!("  by second: {:?}", point.by_second);
            }
            points.push(point);
            if points.last_chunk::<2>().is_some_and(|last| last.iter().all(|it| it.p99_ms > HOPELESS_MS)) {
                break;
            }
        }
        for (replica, balances) in bank.system.balances()?.iter().enumerate() {
            bank.ledger.verify(balances).with_context(|| format!("replica {replica}, after {workload}"))?;
        }
        report.sweeps.push(Sweep { system: name.to_string(), workload, points });
    }
    Ok(())
}

/// A system, and what it has promised so far.
struct Bank<'a> {
    system: Box<dyn System>,
    dir: &'a Path,
    ledger: Ledger,
    /// The number of the next transfer.
    next: AtomicU64,
    in_flight: u64,
}

impl Bank<'_> {
    fn step(
        &mut self,
        script: &Script,
        clients: usize,
        warm_up: Duration,
        window: Duration,
    ) -> Result<Point> {
        interrupt::check()?;
        let step = Step { script, next: &self.next, clients, in_flight: self.in_flight, warm_up, window };
        let gauge = || {
            let cpu = [
                (SERVERS_CPU_US, machine::servers_cpu_us(self.dir)?),
                (DRIVER_CPU_US, machine::own_cpu_us()),
            ];
            Ok(cpu.map(|(name, us)| (name.into(), us)).into())
        };
        let tally = self.system.run(&step, &gauge)?;
        self.ledger.absorb(&tally.ledger);
        Ok(Point::new(&step, tally))
    }
}
