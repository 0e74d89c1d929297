//! Checks one model at a size of your choice. `testing/model/README.md` lists the sizes that have been run.

use std::process::ExitCode;
use std::time::Instant;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Parser, Subcommand, value_parser};
use strum::VariantNames;
use unzoned_model::cells::{self, Cells, Deposed, MAX_CELLS};
use unzoned_model::changes::Changes;
use unzoned_model::explore::{Story, check, shortest};
use unzoned_model::objects::Objects;
use unzoned_model::restart::{self, Restart};
use unzoned_model::rules::{Rule, Rules};
use unzoned_model::sessions::Sessions;
use unzoned_model::slots::Slots;
use unzoned_model::stopwatch::Stopwatch;
use unzoned_model::witnesses::{self, Witnesses};

/// Visits every state of a model, and prints a shortest execution that breaks it, if there is one.
#[derive(Parser)]
struct Command {
    #[command(subcommand)]
    model: Which,
    /// Take a rule out. May be repeated.
    #[arg(long, global = true, value_parser = PossibleValuesParser::new(Rule::VARIANTS).try_map(|name| name.parse::<Rule>()))]
    without: Vec<Rule>,
    #[arg(long, global = true, default_value_t = 4, value_parser = value_parser!(u8).range(1..))]
    threads: u8,
}

#[derive(Subcommand)]
enum Which {
    /// Loans, keeps, copies and homes.
    Objects {
        #[command(flatten)]
        size: CellsSize,
        #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(..=8))]
        loans: u8,
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=4))]
        copies: u8,
        #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=8))]
        writes: u8,
        /// How often the object's slot may change hands.
        #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=4))]
        moves: u8,
        /// The first home may close. It needs a move.
        #[arg(long)]
        closes: bool,
        /// Each cell may cut its log for a backup.
        #[arg(long)]
        backup: bool,
    },
    /// A slot that moves.
    Slots {
        #[command(flatten)]
        size: CellsSize,
        #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(1..=8))]
        moves: u8,
    },
    /// A session that is resumed.
    Sessions {
        #[arg(long, default_value_t = 3)]
        ahead: usize,
        #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(2..=16))]
        resumes: u8,
    },
    /// The map's changes in an etcd that goes back.
    Changes {
        #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(2..=16))]
        writes: u8,
    },
    /// The two leases that show a restore of etcd.
    Stopwatch {
        #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=8))]
        doubts: u8,
        #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=8))]
        restores: u8,
        #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=8))]
        waits: u8,
    },
    /// A machine that goes back with its memory.
    Witnesses {
        #[command(flatten)]
        size: witnesses::Size,
    },
    /// Restarts, the roll and musters.
    Restart {
        #[command(flatten)]
        size: restart::Size,
        #[command(flatten)]
        extras: restart::Extras,
        /// Check only the executions that begin with these steps, one a line.
        #[arg(long, default_value = "")]
        after: String,
    },
}

#[derive(Args)]
struct CellsSize {
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(2..=MAX_CELLS as i64))]
    cells: u8,
    /// Uncommitted entries at any one time, over all cells. With 0, entries commit and receipts come at once.
    #[arg(long, default_value_t = 2)]
    ahead: usize,
    /// How long a deposed leader runs on.
    #[arg(long, default_value = "while-electable")]
    deposed: Deposed,
}

impl From<CellsSize> for cells::Size {
    fn from(CellsSize { cells, ahead, deposed }: CellsSize) -> Self {
        cells::Size { cells, ahead, deposed }
    }
}

fn main() -> ExitCode {
    let Command { model, without, threads } = Command::parse();
    let rules = without.into_iter().fold(Rules::ALL, Rules::without);
    match model {
        Which::Objects { size, loans, copies, writes, moves, closes, backup } => {
            let protocol = Objects { loans, copies, writes, moves, closes, backup };
            run(Cells { protocol, size: size.into(), rules }, threads)
        }
        Which::Slots { size, moves } => {
            run(Cells { protocol: Slots { moves }, size: size.into(), rules }, threads)
        }
        Which::Sessions { ahead, resumes } => {
            let size = cells::Size { cells: 1, ahead, deposed: Deposed::Forever };
            run(Cells { protocol: Sessions { resumes }, size, rules }, threads)
        }
        Which::Changes { writes } => run(Changes { writes, rules }, threads),
        Which::Stopwatch { doubts, restores, waits } => {
            run(Stopwatch { planners: 2, doubts, restores, waits, rules }, threads)
        }
        Which::Witnesses { size } => run(Witnesses { size, rules }, threads),
        Which::Restart { size, extras, after } => {
            match Restart::new(size, rules).with(extras).after(&after) {
                Ok(model) => run(model, threads),
                Err(error) => {
                    eprintln!(
                        "{error}. Write it as the checker prints it, and give a size that has room for it"
                    );
                    ExitCode::FAILURE
                }
            }
        }
    }
}

fn run(model: impl Story + Clone, threads: u8) -> ExitCode {
    let started = Instant::now();
    let mut verdict = check(model.clone(), threads.into());
    for (property, execution) in &mut verdict.broken {
        *execution = shortest(model.clone(), property, &[]).expect("it was found once");
    }
    println!("{:.1} s, {verdict}", started.elapsed().as_secs_f64());
    if verdict.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
