//! A thread that serves some of a node's players. It reads them once a tick, and answers as soon as it can.

use std::net::TcpStream;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::connections::Connections;
use super::work::Work;

/// The tasks of one tick. They go to the node's thread as requests, and come back as answers.
pub struct Round {
    pub gateway: usize,
    connections: Vec<usize>,
    pub bytes: Vec<u8>,
}

pub enum Input {
    Player(TcpStream),
    Answers(Round),
}

pub fn serve<W: Work>(
    gateway: usize,
    tick: Duration,
    inputs: &Receiver<Input>,
    submit: impl Fn(Round) -> Result<()>,
) -> Result<()> {
    let mut players = Connections::new()?;
    // One that never gets a player costs nothing.
    let mut input = Some(inputs.recv()?);
    let mut next_tick = Instant::now();
    loop {
        match input {
            Some(Input::Player(stream)) => players.add(stream)?,
            Some(Input::Answers(Round { connections, bytes, .. })) => {
                let mut rest = &bytes[..];
                for same in connections.chunk_by(usize::eq) {
                    let answers;
                    (answers, rest) = rest.split_at(same.len() * W::ANSWER_BYTES);
                    players.send(same[0], answers);
                }
            }
            None => {}
        }
        if Instant::now() >= next_tick {
            next_tick = Instant::now() + tick;
            let mut round = Round { gateway, connections: Vec::new(), bytes: Vec::new() };
            players.receive(Some(Duration::ZERO), |connection, bytes| {
                let tasks = bytes.len() / W::REQUEST_BYTES;
                round.connections.extend(std::iter::repeat_n(connection, tasks));
                round.bytes.extend_from_slice(&bytes[..tasks * W::REQUEST_BYTES]);
                tasks * W::REQUEST_BYTES
            })?;
            if !round.bytes.is_empty() {
                submit(round)?;
            }
        }
        input = inputs.recv_timeout(next_tick.saturating_duration_since(Instant::now())).ok();
    }
}
