//! Times what Tidefall's `peak` leaves out, through the Rust and the TypeScript client, each case on a new cluster.

mod cases;
mod players;

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures_util::future::try_join_all;
use serde_json::json;
use unzoned_client::Client;

use self::cases::{Case, Push, Rooms};
use self::players::{Job, Played};
use crate::cluster::{Cluster, Game};
use crate::interrupt;
use crate::machine::{Waits, data_folder, runtime, seconds, servers_cpu_us};
use crate::servers::Process;

const KEYS_PER_TASK: usize = 200;
/// For a case's preparation, and for its last operations.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
enum Language {
    Rust,
    Typescript,
}

#[derive(clap::Args)]
pub struct Args {
    /// Only the cases whose names begin with one of these
    #[arg(long, value_delimiter = ',', default_value = "")]
    cases: Vec<String>,
    #[arg(long, value_delimiter = ',', default_value = "rust,typescript")]
    clients: Vec<Language>,
    /// Each waits for one operation before it starts the next
    #[arg(long, default_value_t = 256)]
    players: usize,
    /// How long each case is measured
    #[arg(long, default_value = "2", value_parser = seconds)]
    seconds: Duration,
    /// Unmeasured seconds before that
    #[arg(long, default_value = "1", value_parser = seconds)]
    warm_up: Duration,
    /// Where the nodes keep their data. It must be on a real disk
    #[arg(long, default_value = "/var/tmp")]
    under: PathBuf,
    /// Another build of peers-features
    #[arg(long)]
    game: Option<PathBuf>,
    /// Flags for `cluster up`
    #[arg(last = true)]
    settings: Vec<String>,
}

pub fn measure(args: &Args) -> Result<()> {
    let (all, mut failures) = (cases::all(), Vec::new());
    let chosen: Vec<_> =
        all.iter().filter(|case| args.cases.iter().any(|it| case.name.starts_with(it))).collect();
    let names: Vec<_> = all.iter().map(|case| case.name).collect();
    ensure!(!chosen.is_empty(), "no case has such a name. They are {}", names.join(", "));
    ensure!(args.players > 0 && !args.seconds.is_zero(), "--players and --seconds must be more than 0");

    interrupt::catch()?;
    println!(
        "{} players. Operations a second, p50 and p99 in ms, and µs of CPU at the nodes and the client.",
        args.players
    );
    println!(
        "{:13}{}",
        "",
        args.clients.iter().map(|it| format!(" | {it:<28}")).collect::<String>().trim_end()
    );
    for case in chosen {
        let mut row = format!("{:13}", case.name);
        for &language in &args.clients {
            interrupt::check()?;
            let figures = time(case, language, args).with_context(|| format!("{} in {language}", case.name));
            row += &format!(" | {}", figures.as_deref().unwrap_or("FAILED"));
            failures.extend(figures.err().map(|error| format!("{error:#}")));
        }
        println!("{row}");
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

fn time(case: &Case, language: Language, args: &Args) -> Result<String> {
    let dir = data_folder(&args.under)?;
    let game = Game::new(args.game.as_deref(), "peers-features")?;
    let game = Game { variables: case.with_hooks.then_some("HOOKS").into_iter().collect(), ..game };
    let cluster = Cluster::up(game, dir.path(), 3, &args.settings)?;
    runtime()?
        .block_on(async { tokio::time::timeout(PATIENCE, prepare(case, &cluster, args.players)).await })??;

    let urls = (0..args.players).map(|number| cluster.options(number, "").urls).collect();
    let [warm_up_ms, window_ms] = [args.warm_up, args.seconds].map(|it| it.as_millis() as u64);
    let (job, mut cpu_us) = (Job { case, urls, warm_up_ms, window_ms }, Vec::new());
    let on_edge = || cpu_us.push(servers_cpu_us(dir.path()).unwrap_or(0));
    let played = match language {
        Language::Rust => runtime()?.block_on(async {
            tokio::time::timeout(args.warm_up + args.seconds + PATIENCE, players::play(&job, on_edge)).await?
        })?,
        Language::Typescript => play_in_node(&job, on_edge)?,
    };

    let mut waits = Waits::default();
    played.waits_us.iter().for_each(|&us| waits.add(Duration::from_micros(us)));
    let (rate, p50, p99) = (waits.len() * 1_000_000 / played.took_us, waits.ms_at(0.5), waits.ms_at(0.99));
    let [nodes, client] =
        [cpu_us[1].saturating_sub(cpu_us[0]), played.cpu_us].map(|us| us / waits.len().max(1));
    Ok(format!("{rate:>6} {p50:>4.0} {p99:>4.0} {nodes:>5} {client:>5}"))
}

async fn prepare(case: &Case, cluster: &Cluster, players: usize) -> Result<()> {
    let mut calls = Vec::new();
    for player in (0..players).filter(|_| case.room.is_some()) {
        calls.push(("furnish", json!({ "room": player, "bytes": case.bytes, "items": case.items })));
        let room = if case.room == Some(Rooms::First) { 0 } else { player };
        if case.push == Some(Push::Message) {
            calls.push(("admit", json!({ "room": room, "account": player.to_string() })));
        }
    }
    let keys: Vec<u64> = (0..case.entries).collect();
    calls.extend(keys.chunks(KEYS_PER_TASK).map(|keys| ("fill", json!({ "keys": keys }))));
    let operator = Client::open(cluster.options(0, "dev-operator:bench")).await?;
    try_join_all(calls.iter().map(|(task, args)| operator.call::<(), _>(task, args))).await?;
    Ok(())
}

/// The program is sent its job, prints an empty line at each edge of the window, and then what was played.
fn play_in_node(job: &Job, mut on_edge: impl FnMut()) -> Result<Played> {
    let program = std::env::var_os("PLAYERS_JS").context("set PLAYERS_JS, or use bench/features.sh")?;
    let node = Command::new("node").arg(program).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let mut node = Process(node.context("cannot run node")?);
    serde_json::to_writer(node.0.stdin.take().expect("it is piped"), job)?;
    let mut lines = BufReader::new(node.0.stdout.take().expect("it is piped")).lines();
    let mut next_line = || anyhow::Ok(lines.next().context("the players have failed")??);
    (0..2).try_for_each(|_| next_line().map(|_| on_edge()))?;
    Ok(serde_json::from_str(&next_line()?)?)
}
