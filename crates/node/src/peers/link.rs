//! The sending end of one link: connect when there is something to say, and notice soon if nobody hears.
//!
//! One connection empties the outbox at a time. It is a direct one whenever that can be had.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Buf;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};
use unzoned_cell::NodeId;

use super::Caller;
use super::hello::{self, Call};
use super::outbound::Outboxes;
use super::outbox::Outbox;
use super::stream::{self, Stream};

const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(100);
/// A link is dead if a receipt is owed through this many waits. They are counted one by one, so that a
/// pause of our own is only one of them.
const RECEIPT_WAITS: u32 = 3;
const RECEIPT_WAIT: Duration = Duration::from_millis(500);
/// The direct call's head start. It doubles with each relay that fails, as the node is then probably dead.
const MIN_RELAY_PAUSE: Duration = Duration::from_millis(100);
const MAX_RELAY_PAUSE: Duration = Duration::from_secs(1);
/// While a relay is in use, the pause between direct calls.
const RETURN_PAUSE: Duration = Duration::from_millis(500);

pub struct Link {
    pub call: Call,
    pub caller: Arc<Caller>,
    pub outbox: Arc<Outbox>,
    /// All this node's links, which show who could be a relay.
    pub others: Arc<Outboxes>,
}

/// What the two halves of a connection know between them.
#[derive(Default)]
struct Debt {
    writing: AtomicBool,
    /// Something was written that no receipt has followed.
    owed: AtomicBool,
}

impl Link {
    pub async fn run(self) {
        let mut complaint = None;
        loop {
            let calling = Notify::new();
            let (mut stream, relay) = tokio::select! {
                biased;
                stream = self.keep_calling(&calling, &mut complaint) => (stream, None),
                (stream, relay) = self.find_relay(&calling) => (stream, Some(relay)),
            };
            self.outbox.is_down.store(false, Relaxed);
            let was_lost = complaint.take().is_some();
            let error = if let Some(relay) = relay {
                warn!("reached node {} only through node {}", self.name(self.call.to), self.name(relay));
                self.carry_until_healed(stream).await
            } else {
                if was_lost {
                    info!("reached node {}", self.name(self.call.to));
                }
                self.carry(&mut stream).await
            };
            self.fail(error, &mut complaint);
            sleep(MIN_BACKOFF).await;
        }
    }

    async fn keep_calling(&self, calling: &Notify, complaint: &mut Option<String>) -> Stream {
        let mut backoff = MIN_BACKOFF;
        loop {
            self.outbox.wait().await;
            calling.notify_one();
            match self.connect(None).await {
                Ok(stream) => return stream,
                Err(error) => self.fail(error, complaint),
            }
            self.outbox.clear();
            sleep(backoff).await;
            backoff = (2 * backoff).min(MAX_BACKOFF);
        }
    }

    /// Asks the other nodes in turn, for as long as there is something to send.
    async fn find_relay(&self, calling: &Notify) -> (Stream, NodeId) {
        let (mut pause, mut turn) = (MIN_RELAY_PAUSE, usize::from(rand::random::<u16>()));
        loop {
            calling.notified().await;
            // The later of two hellos ends the other's connection, so they must not tie every time.
            sleep(pause.mul_f32(rand::random_range(1.0..1.5))).await;
            let Some(relay) = self.relay(turn) else { continue };
            match self.connect(Some(relay)).await {
                Ok(stream) => return (stream, relay),
                Err(error) => debug!("node {relay} is no relay to node {}: {error}", self.call.to),
            }
            (pause, turn) = ((2 * pause).min(MAX_RELAY_PAUSE), turn + 1);
        }
    }

    /// One of the third nodes that are not known to be out of reach.
    fn relay(&self, turn: usize) -> Option<NodeId> {
        let (map, others) = (self.caller.map(), self.others.read());
        let is_third = |id: &NodeId| ![self.call.from, self.call.to].contains(id);
        let is_up = |id: &NodeId| others.get(id).is_none_or(|outbox| !outbox.is_down.load(Relaxed));
        let relays: Vec<NodeId> = map.nodes.iter().map(|it| it.id).filter(is_third).filter(is_up).collect();
        turn.checked_rem(relays.len()).map(|at| relays[at])
    }

    async fn connect(&self, relay: Option<NodeId>) -> anyhow::Result<Stream> {
        let connect = self.caller.call(self.call.to, relay);
        let hops = 1 + u32::from(relay.is_some());
        timeout(hops * hello::TIMEOUT, connect).await.context("it does not answer").flatten()
    }

    fn fail(&self, error: anyhow::Error, complaint: &mut Option<String>) {
        self.outbox.is_down.store(true, Relaxed);
        let reason = error.to_string();
        if complaint.as_ref() != Some(&reason) {
            warn!("cannot reach node {}: {reason}", self.name(self.call.to));
            *complaint = Some(reason);
        }
    }

    fn name(&self, node: NodeId) -> String {
        match self.caller.map().member(node) {
            Some(member) => format!("{} at {}", member.profile.name, member.profile.peer),
            None => node.to_string(),
        }
    }

    /// Uses `relayed` until a direct call gets through, and then that. Returns why the last one ended.
    async fn carry_until_healed(&self, mut relayed: Stream) -> anyhow::Error {
        let healed = async {
            loop {
                sleep(RETURN_PAUSE).await;
                if let Ok(direct) = self.connect(None).await {
                    return direct;
                }
            }
        };
        let mut direct = tokio::select! {
            biased;
            direct = healed => direct,
            error = self.carry(&mut relayed) => return error,
        };
        info!("reached node {} directly again", self.name(self.call.to));
        // `relayed` is left for the receiver to close: it would take our closing it for a crash.
        self.carry(&mut direct).await
    }

    /// Returns why the connection ended.
    async fn carry(&self, stream: &mut Stream) -> anyhow::Error {
        let debt = Debt::default();
        let distrust = self.caller.lock.distrust(stream);
        let (receipts, frames) = tokio::io::split(&mut *stream);
        let Err(error) = tokio::select! {
            ended = self.write(frames, &debt) => ended,
            ended = expect_receipts(receipts, &debt) => ended,
            error = distrust => Err(error),
        };
        // A reset, so that the kernel stops trying to deliver stale packets.
        drop(socket2::SockRef::from(stream.socket()).set_linger(Some(Duration::ZERO)));
        stream::plainly(error)
    }

    async fn write(&self, mut stream: WriteHalf<&mut Stream>, debt: &Debt) -> anyhow::Result<Infallible> {
        loop {
            self.outbox.wait().await;
            let (urgent, ordinary) = self.outbox.take();
            debt.owed.store(true, Relaxed);
            debt.writing.store(true, Relaxed);
            stream.write_all_buf(&mut Buf::chain(&urgent[..], &ordinary[..])).await?;
            stream.flush().await?;
            debt.writing.store(false, Relaxed);
        }
    }
}

async fn expect_receipts(mut stream: ReadHalf<&mut Stream>, debt: &Debt) -> anyhow::Result<Infallible> {
    let mut waits = 0;
    loop {
        match timeout(RECEIPT_WAIT, stream.read(&mut [0; 64])).await {
            Ok(read) => {
                ensure!(read? > 0, "it hung up");
                debt.owed.store(debt.writing.load(Relaxed), Relaxed);
                waits = 0;
            }
            Err(_) => {
                waits += u32::from(debt.owed.load(Relaxed));
                ensure!(waits < RECEIPT_WAITS, "it has gone silent");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::runtime::Handle;
    use unzoned_cell::CellId;
    use unzoned_cell::packet::{Body, LeaderNews, Packet};
    use unzoned_control::{ClusterId, ClusterMap, Profile};

    use super::*;
    use crate::peers::Links;

    #[tokio::test]
    async fn a_connection_that_swallows_everything_is_replaced() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut map = ClusterMap::new(ClusterId(1));
        let to =
            map.register(Profile { peer: listener.local_addr().unwrap().to_string(), ..Profile::default() });
        let from = NodeId(9);
        let maps = tokio::sync::watch::channel(Arc::new(map)).1;
        let caller = Caller { id: from, build: Default::default(), lock: Default::default(), maps };
        let (card, links) = (caller.card(), Links::new(caller, Handle::current()));
        let packet =
            Packet { from, to, body: Body::News(LeaderNews { cell: CellId(0), leader: from, term: 1 }) };
        for _ in 0..2 {
            links.send([&packet]);
            let (mut stream, _) = listener.accept().await.unwrap();
            assert_eq!(hello::hear(&mut stream, &card, to).await.unwrap().0, Call { from, to });
            // Returns only when the sender gives up, having had no receipt.
            drop(stream.read_to_end(&mut Vec::new()).await);
        }
    }
}
