//! A process of players for the floor, each on its own connection. They send open loop, and a task's wait runs from when
//! it was due.
//!
//! It prints a line once it is connected, starts when it is sent one, and ends by printing its waits as JSON.
//! A timed task that is never answered counts as a wait of [`FOREVER`].

use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::Rng;
use rand_distr::Exp1;

use super::connections::Connections;
use super::work::{Game, Work};
use crate::machine::{Waits, address, connect, runtime, seconds};

pub const TASKS_PER_PLAYER_PER_S: f64 = 5.0;
/// The sleep between looks at the clock and the sockets. It is part of every wait.
const NAP: Duration = Duration::from_micros(200);
const PATIENCE: Duration = Duration::from_secs(10);
/// As in the reports of `tidefall-load`.
pub const FOREVER: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_parser = address)]
    nodes: Vec<SocketAddr>,
    #[arg(long)]
    players: usize,
    #[arg(long, value_parser = seconds)]
    warm_up: Duration,
    #[arg(long, value_parser = seconds)]
    seconds: Duration,
}

pub fn play(args: &Args) -> Result<()> {
    let mut connections = Connections::new()?;
    let runtime = runtime()?;
    for (player, node) in args.nodes.iter().cycle().take(args.players).enumerate() {
        connections.add(match node.ip() == Ipv4Addr::LOCALHOST {
            true => runtime.block_on(connect(player, node.port()))?.into_std()?,
            false => TcpStream::connect(node)?,
        })?;
    }
    println!();
    ensure!(std::io::stdin().read_line(&mut String::new())? > 0, "nobody is left to want the result");
    let waits = send_on_time(&mut connections, args.players, args.warm_up..args.warm_up + args.seconds)?;
    println!("{}", serde_json::to_string(&waits.buckets())?);
    Ok(())
}

/// One Poisson stream whose tasks go to players at random is the same as one stream for each.
fn send_on_time(connections: &mut Connections, players: usize, timed: Range<Duration>) -> Result<Waits> {
    let mean_gap = Duration::from_secs_f64(1.0 / TASKS_PER_PLAYER_PER_S / players as f64);
    let (began, mut random, mut request) = (Instant::now(), rand::rng(), [0; Game::REQUEST_BYTES]);
    let (mut due, mut unanswered, mut waits) = (Duration::ZERO, 0u64, Waits::default());
    while due < timed.end || (unanswered > 0 && began.elapsed() < timed.end + PATIENCE) {
        let now = began.elapsed();
        while due < now.min(timed.end) {
            request[..8].copy_from_slice(&(due.as_nanos() as u64).to_le_bytes());
            let player = random.random_range(0..players);
            connections.delay_acknowledgement(player);
            connections.send(player, &request);
            unanswered += u64::from(timed.contains(&due));
            due += mean_gap.mul_f64(random.sample(Exp1));
        }
        connections.receive(Some(Duration::ZERO), |_, bytes| {
            let (answers, rest) = bytes.as_chunks::<{ Game::ANSWER_BYTES }>();
            for due in answers.iter().map(|it| Duration::from_nanos(u64::from_le_bytes(it.as_chunks().0[0])))
            {
                if timed.contains(&due) {
                    unanswered -= 1;
                    waits.add(began.elapsed() - due);
                }
            }
            bytes.len() - rest.len()
        })?;
        thread::sleep(NAP);
    }
    (0..unanswered).for_each(|_| waits.add(FOREVER));
    Ok(waits)
}
