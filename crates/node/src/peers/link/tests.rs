//! One real sender, among nodes that are played by hand.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use unzoned_cell::CellId;
use unzoned_cell::packet::{Body, LeaderNews, Packet};
use unzoned_control::{ClusterId, ClusterMap, Profile};

use super::*;
use crate::peers::frame::{MAX_BODY_BYTES, Reader};
use crate::peers::hello::{self, Call, Card};
use crate::peers::{Links, Sender};

const SENDER: NodeId = NodeId(99);

struct Stage {
    links: Links,
    card: Card,
    map: watch::Sender<Arc<ClusterMap>>,
    /// The first is the receiver.
    nodes: Vec<(NodeId, TcpListener)>,
}

impl Stage {
    async fn new(count: usize) -> Stage {
        let (mut map, mut nodes) = (ClusterMap::new(ClusterId(1)), Vec::new());
        for number in 0..count {
            let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (name, peer) = (format!("n{number}"), port.local_addr().unwrap().to_string());
            nodes.push((map.register(Profile { name, peer, ..Profile::default() }), port));
        }
        map.opened = true;
        let (map, maps) = watch::channel(Arc::new(map));
        let caller =
            Caller { id: SENDER, build: Default::default(), lock: Default::default(), guard: None, maps };
        Stage {
            card: caller.card(),
            links: Links::new(caller, Handle::current(), Arc::default()).unwrap(),
            nodes,
            map,
        }
    }

    fn send(&self) {
        let news = LeaderNews { cell: CellId(0), leader: SENDER, term: 1 };
        self.send_all([&Packet { from: SENDER, to: self.nodes[0].0, body: Body::News(news) }]);
    }

    /// Returns how many were dropped at once.
    fn send_all<'a>(&self, packets: impl IntoIterator<Item = &'a Packet>) -> usize {
        let mut writes = self.links.writes(Sender::Replica);
        let dropped = packets.into_iter().filter(|packet| !writes.add(packet)).count();
        while writes.make_next() {}
        dropped
    }

    async fn accept(&self, node: usize) -> TcpStream {
        self.nodes[node].1.accept().await.unwrap().0
    }

    /// Answers as the receiver.
    async fn greet(&self, stream: &mut TcpStream) {
        let to = self.nodes[0].0;
        assert_eq!(hello::hear(stream, &self.card, to).await.unwrap().0, Call { from: SENDER, to });
    }

    /// A direct connection that has carried a packet, for which it owes a receipt.
    async fn in_debt(&self) -> TcpStream {
        self.send();
        let mut stream = self.accept(0).await;
        self.greet(&mut stream).await;
        assert!(has_frames(&mut stream).await);
        stream
    }

    /// A call that `node` has put through, and that the receiver has answered. On a slow machine the sender may
    /// have hung up on a few earlier ones.
    async fn relayed_by(&self, node: usize) -> TcpStream {
        for _ in 0..5 {
            let (mut stream, to) = (self.accept(node).await, self.nodes[0].0);
            let call = async {
                hello::hear(&mut stream, &self.card, self.nodes[node].0).await?;
                hello::welcome(&mut stream, &self.card).await?;
                anyhow::Ok(hello::hear(&mut stream, &self.card, to).await?.0)
            };
            match call.await {
                Ok(call) => {
                    assert_eq!(call, Call { from: SENDER, to });
                    return stream;
                }
                Err(error) => {
                    let kind = error.downcast_ref().map(std::io::Error::kind);
                    assert!(matches!(kind, Some(UnexpectedEof | ConnectionReset | BrokenPipe)), "{error:#}");
                }
            }
        }
        panic!("the sender hangs up on every call that is put through");
    }
}

/// False if the sender hangs up instead.
async fn has_frames(stream: &mut TcpStream) -> bool {
    stream.read(&mut [0; 4096]).await.is_ok_and(|bytes| bytes > 0)
}

#[tokio::test]
async fn a_connection_that_swallows_everything_is_replaced() {
    let stage = Stage::new(1).await;
    let mut silent = stage.in_debt().await;
    let mut fresh = stage.accept(0).await;
    stage.greet(&mut fresh).await;
    stage.send();
    assert!(has_frames(&mut fresh).await);
    fresh.write_all(&[0]).await.unwrap();
    assert!(!has_frames(&mut silent).await);
}

#[tokio::test]
async fn a_link_follows_a_node_that_has_moved_though_its_old_process_still_answers() {
    let stage = Stage::new(2).await;
    let mut old = stage.in_debt().await;
    tokio::spawn(async move { while old.write_all(&[0]).await.is_ok() && has_frames(&mut old).await {} });
    let peer = stage.nodes[1].1.local_addr().unwrap().to_string();
    stage.map.send_modify(|map| {
        let nodes = &mut Arc::make_mut(map).nodes;
        nodes.retain(|it| it.id == stage.nodes[0].0);
        nodes[0].profile.peer = peer;
    });
    tokio::time::timeout(Duration::from_secs(30), stage.accept(1)).await.expect("it calls the new address");
}

/// Or an etcd that takes a tenth of a second would have each connection replaced by the next, for ever.
#[tokio::test]
async fn a_new_connection_is_kept_while_its_receiver_asks_etcd() {
    let stage = Stage::new(1).await;
    let mut slow = stage.in_debt().await;
    // The sender counts its waits on this thread, so a busy machine cannot make them more.
    sleep(Duration::from_millis(250) + crate::peers::inbound::RECEIPT_DELAY).await;
    slow.write_all(&[0]).await.unwrap();
    assert!(tokio::time::timeout(Duration::ZERO, stage.accept(0)).await.is_err(), "it has called again");
}

#[tokio::test]
async fn an_idle_connection_is_replaced_after_its_sender_has_been_paused() {
    let stage = Stage::new(1).await;
    let mut idle = stage.in_debt().await;
    idle.write_all(&[0]).await.unwrap();
    // The sender runs on this thread.
    std::thread::sleep(LONG_PAUSE);
    let called = tokio::time::timeout(Duration::from_secs(30), stage.accept(0)).await;
    stage.greet(&mut called.expect("it calls again")).await;
}

#[tokio::test]
async fn a_silent_connection_is_given_up_even_if_no_other_can_be_made() {
    let stage = Stage::new(1).await;
    assert!(!has_frames(&mut stage.in_debt().await).await);
}

#[tokio::test]
async fn silent_relays_hold_up_nobody_and_what_was_sent_meanwhile_takes_the_one_that_answers() {
    let stage = Stage::new(4).await;
    let mut cut = stage.in_debt().await;
    let _unanswered = stage.accept(0).await;
    stage.send();
    let mut relayed = stage.relayed_by(3).await;
    assert!(has_frames(&mut relayed).await);
    // It was found before the old connection had been given up.
    assert!(!stage.links.are_all_down());
    assert!(cut.try_read(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock));
    relayed.write_all(&[0]).await.unwrap();
    assert!(!has_frames(&mut cut).await);
}

#[tokio::test]
async fn a_node_that_was_only_late_keeps_its_connection_though_a_relay_got_through_first() {
    let stage = Stage::new(2).await;
    let mut late = stage.in_debt().await;
    let mut relayed = stage.relayed_by(1).await;
    stage.send();
    late.write_all(&[0]).await.unwrap();
    assert!(!has_frames(&mut relayed).await);
    assert!(has_frames(&mut late).await);
}

#[tokio::test]
async fn an_idle_connection_is_closed_with_notice_and_the_next_packet_makes_another() {
    let stage = Stage::new(1).await;
    let mut idle = stage.in_debt().await;
    let mut last = [0; 16];
    idle.write_all(&[0]).await.unwrap();
    idle.read_exact(&mut last).await.unwrap();
    assert_eq!(last[..], frame::of(Kind::Idle, &()));
    idle.write_all(&[0]).await.unwrap();
    assert!(!has_frames(&mut idle).await && !stage.links.are_all_down());
    stage.in_debt().await;
}

#[tokio::test]
async fn a_node_that_takes_seconds_over_every_handshake_is_reached() {
    let stage = Stage::new(1).await;
    let (card, to, mut calls) = (&stage.card, stage.nodes[0].0, FuturesUnordered::new());
    for _ in 0..30 {
        stage.send();
        tokio::select! {
            mut stream = stage.accept(0) => calls.push(async move {
                sleep(2 * hello::TIMEOUT).await;
                hello::hear(&mut stream, card, to).await.map(|_| stream)
            }),
            Some(Ok(mut stream)) = calls.next() => {
                stage.send();
                if has_frames(&mut stream).await {
                    return;
                }
            }
        }
    }
    panic!("the sender has given up every call");
}

#[tokio::test]
async fn a_packet_of_any_length_arrives_whole() {
    use unzoned_cell::packet::CellMessage;
    use unzoned_cell::request::{Header, Requests, TaskRef};

    let stage = Stage::new(1).await;
    let mut requests = Requests::new(unzoned_cell::GatewayId { node: SENDER, shard: 0 });
    let header = Header { connection: 1, ticket: 1, born_us: 0, session: "$s/~0.1", epoch: 1, ack: 0 };
    let args = &b"0123456789a".repeat(7 << 20);
    requests.push_tasks(header, [TaskRef { seq: 1, name: "long", args, id: None }]);
    let body = Body::Cell { cell: CellId(0), message: CellMessage::requests(Default::default(), requests) };
    let (packet, mut sent) = (Packet { from: SENDER, to: stage.nodes[0].0, body }, Vec::new());
    packet.encode(&mut sent);
    // On a slow machine the sender may give a connection up, and with it the packet.
    let received = loop {
        let stage = Stage::new(1).await;
        assert_eq!(stage.send_all([&packet]), 0, "it was dropped");
        let (mut stream, mut reader) = (stage.accept(0).await, frame::Reader::default());
        let receive = async {
            hello::hear(&mut stream, &stage.card, packet.to).await.ok()?;
            while reader.fill(&mut stream).await.ok()? {
                stream.write_all(&[0]).await.ok()?;
                if let Some((_, body)) = reader.next(frame::MAX_BODY_BYTES).unwrap() {
                    return Some(body);
                }
            }
            None
        };
        if let Some(body) = receive.await {
            break body;
        }
    };
    assert!(received == sent);
}

/// Mail that asks for an answer, and has a receipt and another hint too.
fn probe(to: NodeId) -> Packet {
    let zero = json!({"secs": 0, "nanos": 0});
    let load = json!({
        "tasks_per_s": 0, "is_drowning": false, "is_in_storm": false, "mail_lag": zero, "credits": 2, "congested": false, "stuck": false,
        "room": 0, "crew": {"edition": 0, "last": 0}, "busy": 0, "handler_s": 0,
        "anchor_kind": {"edition": 0, "tag": 0}, "shuns_newcomers": false, "commit_us": 0,
    });
    let mail = json!({
        "from": LeaderNews { cell: CellId(0), leader: SENDER, term: 1 }, "load": load, "fullness": "Roomy",
        "dateline": {"cut": 0, "committed": 0, "last_era": 0}, "taken": 7, "rewinds": 0, "parcels": [],
        "asks": {"sent": 0, "read": null}, "is_urgent": false,
        "unnumbered": [{"Hint": {"Sent": {"letter": 3, "rewinds": 0}}}, {"Hint": "HowBusy"}],
    });
    let input = json!({"Mail": [{"term": 1, "sender": 5, "serial": 1}, mail]});
    let message = serde_json::from_value(json!({"ForLeader": {"input": input, "passed_on": false}})).unwrap();
    Packet { from: SENDER, to, body: Body::Cell { cell: CellId(1), message } }
}

#[tokio::test]
async fn mail_behind_a_backlog_sends_only_its_probe_ahead_under_a_postmark_of_its_own() {
    let stage = Stage::new(1).await;
    stage.send_all(std::iter::repeat_n(&probe(stage.nodes[0].0), 20_000));
    let (mut stream, mut reader) = (stage.accept(0).await, Reader::default());
    stage.greet(&mut stream).await;
    let first = loop {
        match reader.next(MAX_BODY_BYTES).unwrap() {
            Some((_, body)) => break json!(Packet::decode(&body).unwrap()),
            None => assert!(reader.fill(&mut stream).await.unwrap()),
        }
    };
    let sign = &first["body"]["Cell"]["message"]["ForLeader"]["input"]["Mail"];
    assert_eq!(json!([sign[1]["taken"], sign[1]["unnumbered"]]), json!([0, [{"Hint": "HowBusy"}]]));
    assert_ne!(sign[0]["sender"], 5);
}
