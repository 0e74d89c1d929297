//! A node leads one log, and follows those of the two nodes before it on the ring. No answer leaves before two of the
//! three replicas have synced its task. A follower applies an entry as it comes, since here none is ever undone.

use std::collections::{BTreeMap, VecDeque};
use std::io::{Read, Write};
use std::mem::{replace, take};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::connections::Connections;
use super::disk::Disk;
use super::gateway::{self, Round};
use super::work::{Bank, Game, Work};
use crate::machine::address;

/// A message between nodes starts with four words: its kind, an entry's number, and its records' length and CRC.
const HEADER_BYTES: usize = 32;
const APPEND: u64 = 0;
const SYNCED: u64 = 1;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    index: usize,
    /// Each node's address for the others, as HOST:PORT
    #[arg(long, value_parser = address)]
    peers: Vec<SocketAddr>,
    #[arg(long, default_value = "127.0.0.1")]
    listen_at: IpAddr,
    #[arg(long)]
    port: u16,
    #[arg(long)]
    audit: u16,
    /// Be a bank, and not a game
    #[arg(long)]
    accounts: Option<usize>,
    #[arg(long, default_value_t = 1)]
    gateways: usize,
    #[arg(long, default_value_t = 2000)]
    tick_us: u64,
}

enum Input {
    Requests(Round),
    /// The last entry of each log that is on the disk.
    Synced([u64; 3]),
    Audit(TcpStream),
}

/// Log 0 is this node's own, and log `n` is led by the node `n` places before it.
struct Log<W> {
    state: W,
    tasks: u64,
    last: u64,
    synced: u64,
}

struct Node<W> {
    logs: [Log<W>; 3],
    /// The entry that is being filled, and the answers that wait for it.
    records: Vec<u8>,
    answers: Vec<Round>,
    uncommitted: VecDeque<(u64, Vec<Round>)>,
    /// How far each of the two followers has synced this node's log.
    matched: [u64; 2],
    unsynced: Vec<u8>,
    is_syncing: bool,
}

pub fn serve(args: &Args) -> Result<()> {
    ensure!(args.peers.len() >= 3 && args.index < args.peers.len(), "a ring has three nodes or more");
    match args.accounts {
        Some(accounts) => run(args, [(); 3].map(|()| Bank::new(accounts))),
        None => run(args, [Game::new()?, Game::new()?, Game::new()?]),
    }
}

fn run<W: Work>(args: &Args, states: [W; 3]) -> Result<()> {
    let mut peers = join_ring(args)?;
    let (waker, (sender, inputs)) = (Arc::new(peers.waker()?), channel());
    let tell = move |input| {
        _ = sender.send(input);
        Ok(waker.wake()?)
    };

    let (mut disk, (to_disk, writes), synced) =
        (Disk::create()?, channel::<(Vec<u8>, [u64; 3])>(), tell.clone());
    spawn(move || {
        writes.iter().try_for_each(|(bytes, upto)| {
            disk.write_and_sync(&bytes).and_then(|()| synced(Input::Synced(upto)))
        })
    });
    let mut gateways = Vec::new();
    for number in 0..args.gateways {
        let ((sender, inputs), tell, tick) = (channel(), tell.clone(), Duration::from_micros(args.tick_us));
        spawn(move || gateway::serve::<W>(number, tick, &inputs, |round| tell(Input::Requests(round))));
        gateways.push(sender);
    }
    let (players, audits, dealt_to) = (listen(args, args.port)?, listen(args, args.audit)?, gateways.clone());
    spawn(move || {
        let mut dealt = players.incoming().zip(dealt_to.iter().cycle());
        dealt.try_for_each(|(player, to)| Ok(to.send(gateway::Input::Player(player?))?))
    });
    spawn(move || audits.incoming().try_for_each(|auditor| tell(Input::Audit(auditor?))));

    let mut node = Node {
        logs: states.map(|state| Log { state, tasks: 0, last: 0, synced: 0 }),
        records: Vec::new(),
        answers: Vec::new(),
        uncommitted: VecDeque::new(),
        matched: [0; 2],
        unsynced: Vec::new(),
        is_syncing: false,
    };
    loop {
        peers.receive(None, |peer, bytes| node.handle_messages(peer, bytes))?;
        for input in inputs.try_iter() {
            match input {
                Input::Requests(round) => node.handle_requests(round),
                Input::Synced(upto) => node.handle_synced(upto, &mut peers),
                // Of the log that the first node leads.
                Input::Audit(mut auditor) => _ = auditor.write_all(&node.logs[args.index % 3].audit()),
            }
        }
        node.release(&gateways)?;
        node.seal(&mut peers);
        if !node.unsynced.is_empty() && !replace(&mut node.is_syncing, true) {
            to_disk.send((take(&mut node.unsynced), node.logs.each_ref().map(|log| log.last)))?;
        }
    }
}

impl<W: Work> Node<W> {
    fn handle_requests(&mut self, mut round: Round) {
        let (tasks, logged) = (round.bytes.len() / W::REQUEST_BYTES, self.records.len());
        let requests = replace(&mut round.bytes, vec![0; tasks * W::ANSWER_BYTES]);
        self.records.resize(logged + tasks * W::RECORD_BYTES, 0);
        let outputs =
            round.bytes.chunks_mut(W::ANSWER_BYTES).zip(self.records[logged..].chunks_mut(W::RECORD_BYTES));
        for (request, (answer, record)) in requests.chunks(W::REQUEST_BYTES).zip(outputs) {
            self.logs[0].state.run(request, answer, record);
        }
        self.logs[0].tasks += tasks as u64;
        self.answers.push(round);
    }

    /// Two entries may be in flight. More would only make them smaller.
    fn seal(&mut self, peers: &mut Connections) {
        if self.answers.is_empty() || self.uncommitted.len() >= 2 {
            return;
        }
        self.logs[0].last += 1;
        let append = message(APPEND, self.logs[0].last, &take(&mut self.records));
        [0, 1].into_iter().for_each(|follower| peers.send(follower, &append));
        self.unsynced.extend_from_slice(&append);
        self.uncommitted.push_back((self.logs[0].last, take(&mut self.answers)));
    }

    /// Returns how many bytes were whole messages.
    fn handle_messages(&mut self, peer: usize, bytes: &[u8]) -> usize {
        let mut rest = bytes;
        while let Some((header, after)) = rest.split_first_chunk::<HEADER_BYTES>()
            && let [kind, entry, length, crc] =
                std::array::from_fn(|nth| u64::from_le_bytes(header.as_chunks().0[nth]))
            && let Some((records, after)) = after.split_at_checked(length as usize)
        {
            if kind == SYNCED {
                self.matched[peer] = entry;
            } else {
                let log = &mut self.logs[peer - 1];
                assert_eq!((entry, crc), (log.last + 1, crc32fast::hash(records).into()));
                (log.last, log.tasks) = (entry, log.tasks + length / W::RECORD_BYTES as u64);
                records.chunks(W::RECORD_BYTES).for_each(|record| log.state.apply(record));
                self.unsynced.extend_from_slice(&rest[..HEADER_BYTES + records.len()]);
            }
            rest = after;
        }
        bytes.len() - rest.len()
    }

    fn handle_synced(&mut self, upto: [u64; 3], peers: &mut Connections) {
        self.is_syncing = false;
        for (number, (log, upto)) in self.logs.iter_mut().zip(upto).enumerate() {
            if replace(&mut log.synced, upto) < upto && number > 0 {
                peers.send(number + 1, &message(SYNCED, upto, &[]));
            }
        }
    }

    fn release(&mut self, gateways: &[Sender<gateway::Input>]) -> Result<()> {
        let mut synced = [self.logs[0].synced, self.matched[0], self.matched[1]];
        synced.sort_unstable();
        while let Some((_, answers)) = self.uncommitted.pop_front_if(|(entry, _)| *entry <= synced[1]) {
            answers.into_iter().try_for_each(|it| gateways[it.gateway].send(gateway::Input::Answers(it)))?;
        }
        Ok(())
    }
}

impl<W: Work> Log<W> {
    fn audit(&self) -> Vec<u8> {
        [self.tasks as i64].iter().chain(self.state.balances()).flat_map(|it| it.to_be_bytes()).collect()
    }
}

fn message(kind: u64, entry: u64, records: &[u8]) -> Vec<u8> {
    let header = [kind, entry, records.len() as u64, crc32fast::hash(records).into()];
    [header.map(u64::to_le_bytes).as_flattened(), records].concat()
}

/// Connections 0 and 1 go to this node's followers, and 2 and 3 to the leaders of its logs 1 and 2.
fn join_ring(args: &Args) -> Result<Connections> {
    let (listener, mut peers) = (listen(args, args.peers[args.index].port())?, Connections::new()?);
    for places in [1u8, 2] {
        let address = args.peers[(args.index + usize::from(places)) % args.peers.len()];
        let mut follower = loop {
            match TcpStream::connect(address) {
                Ok(follower) => break follower,
                Err(_) => thread::sleep(Duration::from_millis(20)),
            }
        };
        follower.write_all(&[places])?;
        peers.add(follower)?;
    }
    let mut leaders = BTreeMap::new();
    for leader in listener.incoming().take(2) {
        let (mut leader, mut places) = (leader?, [0]);
        leader.read_exact(&mut places)?;
        leaders.insert(places, leader);
    }
    leaders.into_values().try_for_each(|leader| peers.add(leader))?;
    Ok(peers)
}

fn listen(args: &Args, port: u16) -> Result<TcpListener> {
    let listener = TcpListener::bind((args.listen_at, port))?;
    rustix::net::listen(&listener, 4096)?;
    Ok(listener)
}

/// The node cannot do without any of its threads.
fn spawn(work: impl FnOnce() -> Result<()> + Send + 'static) {
    thread::spawn(|| {
        eprintln!("a thread has stopped: {:?}", work());
        std::process::exit(1)
    });
}
