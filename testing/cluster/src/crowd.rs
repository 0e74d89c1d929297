//! Players who send at a set rate, however the cluster is doing. The client library would back off, and the
//! cluster would never see the load that is meant. A task that gets `busy` is given up.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use hdrhistogram::Histogram;
use serde_json::Value;
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::ClientRequestBuilder;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};
use unzoned_protocol::{ClientMessage, Encoding, ServerMessage, Task};

const ENCODING: Encoding = Encoding::MessagePack;
/// A player who falls further behind than this, because the node is not reading, skips the rest.
const MAX_BURST: usize = 4096;
const TALLIES: usize = 16;

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// The crowd keeps this many tasks unanswered, and pauses when it is told `busy`.
    InFlight(usize),
    /// The crowd wants to send this many tasks a second, at random moments.
    Rate { per_s: f64, manners: Manners },
}

impl Pace {
    fn is_deaf(&self) -> bool {
        matches!(self, Pace::Rate { manners: Manners::Deaf, .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Manners {
    /// After `busy`, a player sends nothing for as long as it was asked to
    Polite,
    /// A player sends whatever it is told
    Rude,
    /// A player never reads, but acknowledges everything
    #[value(skip)]
    Deaf,
}

/// What a crowd has seen. Times are in microseconds, from sending a task.
pub struct Tally {
    pub sent: u64,
    pub committed: Histogram<u64>,
    pub busy: Histogram<u64>,
    pub rejected: u64,
    /// Second answers, to a number that was used again while its first task was still to be answered.
    pub repeated: u64,
    pub disconnected: u64,
    /// Tasks that had no answer when their connection ended.
    pub abandoned: u64,
}

impl Default for Tally {
    fn default() -> Tally {
        let (committed, busy) = (Histogram::new(2).unwrap(), Histogram::new(2).unwrap());
        Tally { sent: 0, committed, busy, rejected: 0, repeated: 0, disconnected: 0, abandoned: 0 }
    }
}

impl Tally {
    pub fn add(&mut self, other: &Tally) {
        self.sent += other.sent;
        self.committed += &other.committed;
        self.busy += &other.busy;
        self.rejected += other.rejected;
        self.repeated += other.repeated;
        self.disconnected += other.disconnected;
        self.abandoned += other.abandoned;
    }

    pub fn answered(&self) -> u64 {
        self.committed.len() + self.busy.len() + self.rejected + self.repeated
    }
}

/// Hangs up when it is dropped.
pub struct Crowd {
    pace: watch::Sender<Pace>,
    tallies: Vec<Arc<Mutex<Tally>>>,
    _players: JoinSet<()>,
}

impl Crowd {
    /// Each player sends one task again and again. Returns once all have sessions. They start out silent.
    pub async fn gather(
        urls: &[String],
        size: usize,
        task: impl Fn(usize) -> (&'static str, Value),
    ) -> Crowd {
        static ACCOUNTS: AtomicU64 = AtomicU64::new(0);
        let (pace, _) = watch::channel(Pace::InFlight(0));
        let tallies: Vec<Arc<Mutex<Tally>>> = (0..TALLIES).map(|_| Arc::default()).collect();
        let mut players = JoinSet::new();
        let account = || format!("dev:crowd{}", ACCOUNTS.fetch_add(1, Relaxed));
        let logins = (0..size).map(|number| log_in(urls[number % urls.len()].clone(), account()));
        let sockets: Vec<Socket> = futures_util::stream::iter(logins).buffered(32).collect().await;
        for (number, socket) in sockets.into_iter().enumerate() {
            let (name, args) = task(number);
            let args = rmp_serde::to_vec_named(&args).unwrap().into();
            let player = Player {
                place: (number, size),
                task: Task { seq: 0, name: name.into(), args, ack: 0, id: None },
                tally: tallies[number % TALLIES].clone(),
                line: Mutex::default(),
                answered: Notify::new(),
            };
            players.spawn(player.play(socket, pace.subscribe()));
        }
        Crowd { pace, tallies, _players: players }
    }

    pub fn set_pace(&self, pace: Pace) {
        self.pace.send_replace(pace);
    }

    /// All since the last call.
    pub fn take_tally(&self) -> Tally {
        let mut all = Tally::default();
        self.tallies.iter().for_each(|tally| all.add(&std::mem::take(&mut tally.lock().unwrap())));
        all
    }
}

async fn log_in(url: String, token: String) -> Socket {
    let request = ClientRequestBuilder::new(url.parse().unwrap()).with_sub_protocol(ENCODING.subprotocol());
    let config = WebSocketConfig::default().read_buffer_size(4 << 10);
    crate::within("a session", async {
        loop {
            let connecting =
                tokio_tungstenite::connect_async_with_config(request.clone(), Some(config), true);
            let (mut socket, _) = connecting.await.unwrap();
            socket
                .send(frame(&ClientMessage::Open { token: token.clone(), moves: false, confirms: false }))
                .await
                .unwrap();
            let answer = socket.next().await.and_then(Result::ok).map(Message::into_data).unwrap_or_default();
            if let Ok(ServerMessage::Opened { .. }) = ENCODING.decode_server(&answer) {
                return socket;
            }
        }
    })
    .await
}

fn frame(message: &ClientMessage) -> Message {
    ENCODING.encode_client(message).unwrap().into()
}

struct Player {
    /// Its number, and the size of the crowd.
    place: (usize, usize),
    task: Task,
    tally: Arc<Mutex<Tally>>,
    line: Mutex<Line>,
    answered: Notify,
}

#[derive(Default)]
struct Line {
    last_sent: u64,
    ack: u64,
    /// How many tasks have been sent. Their numbers may be used again.
    sent: u64,
    /// When each task was sent, by its number and how many went before it. A rude player may have tens of thousands.
    unanswered: BTreeMap<(u64, u64), Instant>,
    paused_until: Option<Instant>,
}

impl Line {
    /// The earliest task of this number that has had no answer.
    fn awaiting(&self, seq: u64) -> Option<(u64, u64)> {
        self.unanswered.range((seq, 0)..=(seq, u64::MAX)).next().map(|(&task, _)| task)
    }
}

impl Player {
    async fn play(self, socket: Socket, pace: watch::Receiver<Pace>) {
        let (sink, stream) = socket.split();
        tokio::select! {
            _ = self.send(sink, pace.clone()) => {}
            _ = self.receive(stream, pace) => {}
        }
        let (line, mut tally) = (self.line.lock().unwrap(), self.tally.lock().unwrap());
        tally.disconnected += 1;
        tally.abandoned += line.unanswered.len() as u64;
    }

    async fn send(
        &self,
        mut sink: SplitSink<Socket, Message>,
        mut paces: watch::Receiver<Pace>,
    ) -> Option<()> {
        let ((number, size), mut due) = (self.place, None);
        loop {
            let (pace, now) = (*paces.borrow_and_update(), Instant::now());
            let paused_until = self.line.lock().unwrap().paused_until.filter(|&until| now < until);
            let (count, wake_at) = match pace {
                Pace::InFlight(_) if paused_until.is_some() => (0, paused_until),
                Pace::InFlight(all) => {
                    let share = all / size + usize::from(number < all % size);
                    (share.saturating_sub(self.line.lock().unwrap().unanswered.len()), None)
                }
                Pace::Rate { per_s, manners } => {
                    let gap =
                        || Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() * size as f64 / per_s);
                    let (due, mut count) = (due.get_or_insert_with(|| now + gap()), 0);
                    while *due <= now {
                        (*due, count) = (if count < MAX_BURST { *due } else { now } + gap(), count + 1);
                    }
                    let holds_back = manners == Manners::Polite && paused_until.is_some();
                    (if holds_back { 0 } else { count }, Some(*due))
                }
            };
            for frame in self.frames(count, now, pace.is_deaf()) {
                sink.feed(frame).await.ok()?;
            }
            sink.flush().await.ok()?;
            tokio::select! {
                _ = paces.changed() => due = None,
                () = tokio::time::sleep_until(wake_at.unwrap_or(now).into()), if wake_at.is_some() => {}
                () = self.answered.notified(), if matches!(pace, Pace::InFlight(_)) => {}
            }
        }
    }

    fn frames(&self, count: usize, now: Instant, is_deaf: bool) -> Vec<Message> {
        self.tally.lock().unwrap().sent += count as u64;
        let Line { last_sent, ack, sent, unanswered, .. } = &mut *self.line.lock().unwrap();
        let next = |_| {
            *last_sent = (*last_sent).max(*ack) + 1;
            unanswered.insert((*last_sent, *sent), now);
            *sent += 1;
            let ack = if is_deaf { *last_sent - 1 } else { *ack };
            frame(&ClientMessage::Task(Task { seq: *last_sent, ack, ..self.task.clone() }))
        };
        (0..count).map(next).collect()
    }

    async fn receive(&self, mut stream: SplitStream<Socket>, mut paces: watch::Receiver<Pace>) -> Option<()> {
        loop {
            paces.wait_for(|pace| !pace.is_deaf()).await.ok()?;
            let message = ENCODING.decode_server(&stream.next().await?.ok()?.into_data()).ok()?;
            let (ServerMessage::Committed { seq, .. }
            | ServerMessage::Rejected { seq, .. }
            | ServerMessage::Busy { seq, .. }) = message
            else {
                continue;
            };
            let (mut line, mut tally) = (self.line.lock().unwrap(), self.tally.lock().unwrap());
            let task = line.awaiting(seq).expect("it answers what was sent");
            let sent_at = line.unanswered.remove(&task)?;
            let waited_us = sent_at.elapsed().as_micros() as u64;
            match message {
                ServerMessage::Busy { retry_after_ms, .. } => {
                    tally.busy.record(waited_us).unwrap();
                    line.paused_until = Some(Instant::now() + Duration::from_millis(retry_after_ms));
                    // If the number has been used again already, this is old news.
                    if seq <= line.last_sent && line.awaiting(seq).is_none() {
                        line.last_sent = seq - 1;
                    }
                }
                _ if seq <= line.ack => tally.repeated += 1,
                ServerMessage::Committed { .. } => {
                    line.ack = seq;
                    tally.committed.record(waited_us).unwrap();
                }
                _ => (line.ack, tally.rejected) = (seq, tally.rejected + 1),
            }
            self.answered.notify_one();
        }
    }
}
