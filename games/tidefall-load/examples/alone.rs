//! What the players cost, against stand-ins for nodes that answer every task at once.
//!
//!     cargo run --release -p tidefall-load --example alone -- --players 60000 --storm-rate 100000
//!
//! No answer is a real one, so nothing is checked.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use futures_util::{SinkExt, StreamExt};
use serde_json::json;
use tidefall::Size;
use tidefall_load::play::{Clock, Job, Script, Share, unix_us, workers};
use tidefall_load::report::Timing;
use tidefall_load::traffic::{Plan, SECOND_US, Scenario};
use tokio::net::{TcpSocket, TcpStream};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::{Request, Response};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use unzoned_protocol::{ClientMessage, Encoding, ServerMessage};

const TASKS_PER_STAND_IN_PER_S: u32 = 40_000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 10_000)]
    players: u32,
    /// Tasks a second on top of five for each player
    #[arg(long, default_value_t = 1)]
    storm_rate: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long)]
    threads: Option<u32>,
    #[command(subcommand)]
    role: Option<Role>,
}

#[derive(Subcommand)]
enum Role {
    #[command(hide = true)]
    StandIn,
    #[command(hide = true)]
    Worker { file: PathBuf },
}

fn main() -> Result<()> {
    let args = Args::parse();
    match &args.role {
        Some(Role::StandIn) => stand_in(),
        Some(Role::Worker { file }) => workers::serve(file),
        None => measure(&args),
    }
}

fn measure(args: &Args) -> Result<()> {
    let (mut stand_ins, mut urls) = (Vec::new(), Vec::new());
    for _ in 0..(5 * args.players + args.storm_rate).div_ceil(TASKS_PER_STAND_IN_PER_S) {
        let mut command = Command::new(std::env::current_exe()?);
        let mut stand_in = command.arg("stand-in").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut lines = BufReader::new(stand_in.stdout.take().expect("it is piped")).lines();
        urls.push(lines.next().context("a stand-in has failed")??);
        stand_ins.push(stand_in);
    }
    let script = Script::Scenario(Plan {
        scenario: Scenario::Boss,
        size: Size::new(args.players, None).map_err(anyhow::Error::msg)?,
        seed: rand::random(),
        storm_per_s: args.storm_rate,
        timed_us: SECOND_US..(1 + args.seconds) * SECOND_US,
        ramp_us: 0,
        closed_lots: Default::default(),
    });
    let threads = args.threads.unwrap_or(script.threads(1.0));
    let job =
        Job { script, urls, share: Share::ALL, threads, patience_us: 10 * SECOND_US, give_up_after: None };
    let players = workers::connect(&job, None)?;
    let played = players.play(Clock::starting_at(unix_us() + SECOND_US / 5), &mut |_| {})?;

    let timing = Timing::of(&played.history, job.script.timed_us());
    println!(
        "{:.0} of {:.0} a second, {threads} threads in {} processes; {:.1} µs a task; wait p50 {} and p99 {} ms; late p99 {} ms",
        timing.committed_per_s,
        timing.offered_per_s,
        played.clocks,
        played.cpu_us as f64 / played.history.len() as f64,
        timing.all.wait.p50_ms,
        timing.all.wait.p99_ms,
        timing.generator_lateness.p99_ms,
    );
    Ok(())
}

/// Prints its address, and serves until its input ends.
#[tokio::main(flavor = "current_thread")]
async fn stand_in() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    std::thread::spawn(|| std::process::exit(std::io::stdin().lines().count() as i32));
    let socket = TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    let listener = socket.listen(4096)?;
    println!("ws://{}/play", listener.local_addr()?);
    loop {
        tokio::spawn(answer(listener.accept().await?.0));
    }
}

async fn answer(stream: TcpStream) -> Result<()> {
    let encoding = Encoding::MessagePack;
    let agree = |_: &Request, mut response: Response| {
        response
            .headers_mut()
            .insert("Sec-WebSocket-Protocol", encoding.subprotocol().parse().expect("it is text"));
        Ok(response)
    };
    stream.set_nodelay(true)?;
    let config = WebSocketConfig::default().read_buffer_size(512);
    let mut socket = tokio_tungstenite::accept_hdr_async_with_config(stream, agree, Some(config)).await?;
    let seen = json!({ "player/12345": 1234, "ship/12345": 1234, "ship/54321": 4321 });
    let reply = rmp_serde::to_vec_named(&json!({ "hull": 990, "xp": 1234, "seen": seen }))?;
    while let Some(frame) = socket.next().await {
        let Message::Binary(frame) = frame? else { continue };
        let answer = match encoding.decode_client(&frame)? {
            ClientMessage::Task(task) => {
                ServerMessage::Committed { seq: task.seq, reply: reply.clone().into() }
            }
            _ => ServerMessage::Opened { session: "stand-in".into(), next: 1 },
        };
        socket.send(Message::binary(encoding.encode_server(&answer))).await?;
    }
    Ok(())
}
