//! The floor under the rate and the connections of Tidefall's `peak`. No task crosses from one node to another.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::Ring;
use super::players::{FOREVER, TASKS_PER_PLAYER_PER_S};
use crate::interrupt;
use crate::machine::{Waits, data_folder, seconds, servers_cpu_us};
use crate::servers::Process;

/// Either keeps a thread about half busy.
const PLAYERS_PER_PROCESS: usize = 8_000;
const PLAYERS_PER_GATEWAY: usize = 7_000;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    #[arg(long)]
    players: usize,
    /// How long is measured
    #[arg(long, default_value = "10", value_parser = seconds)]
    seconds: Duration,
    /// Unmeasured seconds before that
    #[arg(long, default_value = "2", value_parser = seconds)]
    warm_up: Duration,
    /// Where the nodes keep their logs. It must be on a real disk
    #[arg(long, default_value = "/var/tmp")]
    under: PathBuf,
}

pub fn measure(&Args { nodes, players, seconds, warm_up, ref under }: &Args) -> Result<()> {
    ensure!(nodes >= 3 && players > 0 && !seconds.is_zero(), "it takes three nodes, a player and some time");
    interrupt::catch()?;
    let dir = data_folder(under)?;
    let gateways = players.div_ceil(nodes * PLAYERS_PER_GATEWAY);
    let ring = Ring::start(dir.path(), nodes, &[format!("--gateways={gateways}")])?;

    let (count, mut processes, mut outputs) = (players.div_ceil(PLAYERS_PER_PROCESS), Vec::new(), Vec::new());
    for number in 0..count {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["floor-players", &format!("--players={}", (players + number) / count)]);
        command.args([
            format!("--warm-up={}", warm_up.as_secs_f64()),
            format!("--seconds={}", seconds.as_secs_f64()),
        ]);
        command.args(ring.player_ports.iter().map(|port| format!("--nodes=127.0.0.1:{port}")));
        let mut process = Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        outputs.push(BufReader::new(process.0.stdout.take().expect("it is piped")).lines());
        processes.push(process);
    }
    let mut hear_all = || -> Result<Vec<String>> {
        outputs
            .iter_mut()
            .map(|lines| Ok(lines.next().context("the floor's players have failed")??))
            .collect()
    };
    hear_all()?;
    processes.iter_mut().try_for_each(|it| writeln!(it.0.stdin.as_mut().expect("it is piped")))?;
    let began = Instant::now();
    let cpu_us_at = |at: Duration| {
        sleep(at.saturating_sub(began.elapsed()));
        servers_cpu_us(dir.path())
    };
    // The second reading is a little early, so that it leaves out the closing of connections.
    let (before_us, after_us) = (cpu_us_at(warm_up)?, cpu_us_at(warm_up + seconds.mul_f64(0.98))?);

    let mut waits = Waits::default();
    for line in hear_all()? {
        waits.absorb(serde_json::from_str(&line)?);
    }
    let answered = waits.shorter_than(FOREVER);
    let (offered, rate) = (players as f64 * TASKS_PER_PLAYER_PER_S, answered as f64 / seconds.as_secs_f64());
    let cpu_us = after_us.saturating_sub(before_us) as f64 / 0.98 / answered.max(1) as f64;
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| waits.ms_at(quantile));
    println!(
        "floor P={players} N={nodes}; {rate:.0}/s of {offered:.0}; p50/99/99.9 {p50:.1}/{p99:.1}/{p999:.1}; {cpu_us:.1}us; {} unanswered",
        waits.len() - answered
    );
    Ok(())
}
