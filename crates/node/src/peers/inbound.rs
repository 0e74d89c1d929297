//! The receiving end of each link. It never waits for a replica, so one that is slow holds up no other.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;
use unzoned_api::host::SaltedMap;
use unzoned_cell::NodeId;
use unzoned_control::Control;

use super::arrivals::{Arrival, Arrivals};
use super::frame::{Kind, MAX_BODY_BYTES, Reader};
use super::hello::{self, Accord, Call};
use super::namesakes::Claim;
use super::stream::{self, Stream};
use super::succession::Succession;
use super::{Links, isolation, relay};
use crate::births::Decoded;
use crate::clock::Throttle;
use crate::rollout::Rollout;
use crate::router::Router;
use crate::runaway::Bans;
use crate::security::{self, Known, Lobby};
use crate::{moderation, priority, process};

/// One receipt covers all that arrives in this long.
pub const RECEIPT_DELAY: Duration = Duration::from_millis(100);
/// With pauses that double from a millisecond, these outlast a dead connection.
const DOUBTING_PROBES: u32 = 12;

static COMPLAINTS: Throttle = Throttle::new();

/// What all of a node's inbound links share.
pub struct Receiver {
    pub router: Arc<Router>,
    pub arrivals: Arrivals,
    pub bans: Arc<Bans>,
    pub rollout: Arc<Rollout>,
    pub control: Control,
}

/// What they know of each other.
#[derive(Default)]
struct Inbound {
    /// Something has come from some node since [`isolation`] last looked.
    heard: Arc<AtomicBool>,
    succession: Succession,
}

/// Takes connections from other nodes, for ever. Handshakes run on `greeter`, since a stranger can ask for them.
pub async fn serve(
    listener: TcpListener,
    max_handshakes: usize,
    receiver: Receiver,
    greeter: Handle,
    election_timeout: Duration,
) {
    let (router, receiver) = (receiver.router.clone(), Arc::new(receiver));
    priority::wake_promptly();
    router.links.reader.get_or_init(Handle::current);
    let (id, inbound) = (router.id, Arc::<Inbound>::default());
    tokio::spawn(isolation::watch(router.clone(), inbound.heard.clone(), election_timeout));
    tokio::spawn(isolation::suspect_the_silent(router.clone(), election_timeout));
    let (mut handshakes, mut lobby) = (JoinSet::new(), Lobby::new(max_handshakes));
    let mut relayed: SaltedMap<Call, AbortHandle> = SaltedMap::default();
    loop {
        tokio::select! {
            (socket, address) = process::accept(&listener), if handshakes.len() < 2 * max_handshakes => {
                let us = router.links.caller.clone();
                let handshake = async move {
                    let heard = timeout(hello::PATIENCE, us.answer(socket)).await;
                    (heard.context("it said nothing").flatten(), address)
                };
                if lobby.enter(address.ip(), Known::default(), handshakes.spawn_on(handshake, &greeter)) {
                    router.board.count("peers_refused");
                }
                // The links come first.
                tokio::task::yield_now().await;
            }
            Some(handshake) = handshakes.join_next() => match handshake {
                Err(_thrown_out) => {}
                Ok((Ok((stream, call, accord)), _)) if call.to == id => {
                    let task = receive(stream, call.from, accord, receiver.clone(), inbound.clone());
                    inbound.succession.add(call.from, tokio::spawn(task).abort_handle());
                }
                Ok((Ok((stream, call, _)), _)) => {
                    let task = tokio::spawn(relay::serve(stream, call.to, router.clone()));
                    // A sender asks again only when it has given up on the last, perhaps unheard.
                    if let Some(last) = relayed.insert(call, task.abort_handle()) {
                        last.abort();
                    }
                }
                // A sender that has found a way drops its other calls.
                Ok((Err(error), _)) if stream::is_hang_up(&error) => {}
                Ok((Err(error), address)) => {
                    router.board.count("peers_refused");
                    if COMPLAINTS.allows() {
                        warn!("refused a connection from {address} to the peer port: {error}");
                    }
                }
            },
        }
    }
}

async fn receive(
    stream: Stream,
    from: NodeId,
    accord: Accord,
    receiver: Arc<Receiver>,
    inbound: Arc<Inbound>,
) {
    let router = &receiver.router;
    let distrust = router.links.caller.lock.distrust(&stream);
    let mut was_used = false;
    let ended = tokio::select! {
        biased;
        ended = read_frames(stream, from, accord, &receiver, &inbound, &mut was_used) => ended,
        error = distrust => return warn!("closed the connection from node {from}: {error}"),
    };
    // A sender hangs up on the connections that it made and did not need, or needs no more.
    if was_used {
        receiver.arrivals.batch(from, accord).add(Arrival::Closed);
    }
    if let Err(error) = ended
        && (!error.is::<std::io::Error>() || security::explain(error.as_ref()).is_some())
    {
        router.board.count("peer_frames_damaged");
        if COMPLAINTS.allows() {
            warn!("closed the connection from node {from}: {error}");
        }
    }
}

/// See [`namesakes`](super::namesakes). After a mere restart, a probe soon shows that the earlier process is gone.
async fn is_rightful(links: &Links, caller: NodeId, accord: Accord) -> bool {
    for pause in (0..DOUBTING_PROBES).map(|probes| Duration::from_millis(1 << probes)) {
        match links.caller.claim_of(caller, accord) {
            Claim::Doubtful if !links.is_troubled(caller) => links.probe(caller),
            Claim::Successor => {
                links.reconnect(caller);
                return true;
            }
            _ => return true,
        }
        sleep(pause).await;
    }
    false
}

async fn read_frames(
    mut stream: Stream,
    from: NodeId,
    accord: Accord,
    Receiver { router, arrivals, bans, rollout, control }: &Receiver,
    Inbound { heard, succession }: &Inbound,
    was_used: &mut bool,
) -> anyhow::Result<()> {
    // No connection in use outlasts a machine's going back to a snapshot. So a process that has been resumed hears of that
    // from etcd before it hears any other node, and so before it can vote or commit.
    control.check_milestone().await;
    if !is_rightful(&router.links, from, accord).await {
        router.board.count("peers_refused");
        if COMPLAINTS.allows() {
            warn!(
                "refused a second process of node {from}, which has no etcd and is not at that node's address: stop it"
            );
        }
        return Ok(());
    }
    let mut reader = Reader::default();
    let mut receipt = std::pin::pin!(sleep(Duration::ZERO));
    let (mut owed, mut has_taken_over) = (false, false);
    loop {
        tokio::select! {
            biased;
            () = &mut receipt, if owed => {
                // No sooner, so that what was on its way on the last connection still arrives.
                if !std::mem::replace(&mut has_taken_over, true) {
                    succession.take_over(from, tokio::task::id());
                }
                unzoned_control::generation::check();
                stream.write_all(&[0]).await?;
                stream.flush().await?;
                owed = false;
                continue;
            }
            more = reader.fill(&mut stream) => if !more? {
                return Ok(());
            },
        }
        moderation::note_read();
        heard.store(true, Relaxed);
        *was_used = true;
        if !accord.is_same_build {
            rollout.note_other_build();
        }
        if !std::mem::replace(&mut owed, true) {
            receipt.as_mut().reset(Instant::now() + RECEIPT_DELAY);
        }
        let mut batch = arrivals.batch(from, accord);
        while let Some((kind, body)) = reader.next(MAX_BODY_BYTES)? {
            *was_used = kind != Kind::Idle;
            match kind {
                Kind::Idle => {}
                Kind::Packet => {
                    let packet = match router.links.births.decode(&body)? {
                        Decoded::Packet(packet) => packet,
                        Decoded::OfAnotherHistory => {
                            router.board.count("packets_of_another_history");
                            if COMPLAINTS.allows() {
                                warn!(
                                    "node {from} has cells of another history, whose packets are dropped: see \"When etcd \
                                 has lost its data\" in docs/operate/recovery.md"
                                );
                            }
                            continue;
                        }
                    };
                    ensure!((packet.from, packet.to) == (from, router.id), "it sent another link's packet");
                    batch.add(Arrival::Packet(packet, body.len()));
                }
                Kind::Probe => batch.add(Arrival::Probe(postcard::from_bytes(&body)?)),
                Kind::Echo => batch.add(Arrival::Echo(postcard::from_bytes(&body)?)),
                // This build may be the fix, and would bar the call until its next restart.
                Kind::Offence if !accord.is_same_build => {}
                Kind::Offence => bans.learn(postcard::from_bytes(&body)?),
                Kind::Piece => unreachable!("the reader joins pieces"),
                Kind::Hello | Kind::Welcome | Kind::Relay => bail!("it repeated the handshake"),
            }
        }
    }
}
