//! The client over real WebSockets, with the test playing the node's lines.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::{ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::{WebSocketStream, accept_hdr_async};
use unzoned_client::{Call, Client, Encoding, Error, Event, Group, Options, Timeouts};
use unzoned_protocol::{ClientMessage, ServerMessage};

struct Peer(WebSocketStream<TcpStream>, Encoding);

#[allow(clippy::result_large_err, reason = "the library chooses the callback's type")]
fn agree(request: &Request, mut response: Response) -> Result<Response, ErrorResponse> {
    let header = "Sec-WebSocket-Protocol";
    response.headers_mut().insert(header, request.headers()[header].clone());
    Ok(response)
}

impl Peer {
    async fn log_in(listener: &TcpListener, encoding: Encoding, next: u64) -> (Peer, ClientMessage) {
        Peer::greet(listener.accept().await.unwrap().0, encoding, next).await
    }

    async fn greet(stream: TcpStream, encoding: Encoding, next: u64) -> (Peer, ClientMessage) {
        let mut peer = Peer(accept_hdr_async(stream, agree).await.unwrap(), encoding);
        let login = peer.hear().await;
        peer.say(ServerMessage::Opened { session: "s".into(), next }).await;
        (peer, login)
    }

    async fn hear(&mut self) -> ClientMessage {
        loop {
            let frame = self.0.next().await.unwrap().unwrap();
            if !frame.is_ping() {
                return self.1.decode_client(&frame.into_data()).unwrap();
            }
        }
    }

    async fn say(&mut self, message: ServerMessage) {
        self.0.send(Message::binary(self.1.encode_server(&message))).await.unwrap();
    }

    async fn echo(&mut self) {
        let ClientMessage::Task(task) = self.hear().await else { panic!("expected a task") };
        self.say(ServerMessage::Committed { seq: task.seq, reply: task.args }).await;
    }
}

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("ws://{}/play", listener.local_addr().unwrap());
    (listener, url)
}

#[tokio::test]
async fn a_client_carries_on_at_another_node_and_says_when_its_session_is_lost() {
    for encoding in Encoding::ALL {
        let ((first, first_url), (second, second_url)) = (listen().await, listen().await);
        let mut options = Options { encoding, ..Options::new([first_url, second_url], "dev:1") };
        options.timeouts.silence = Duration::from_secs(600);
        let (events, mut heard) = mpsc::unbounded_channel();
        let opening = Client::open_with(options, move |event| _ = events.send(event));
        let (client, (mut peer, _)) = tokio::join!(opening, Peer::log_in(&first, encoding, 1));
        let client = client.unwrap();

        let args = BTreeMap::from([("text".to_owned(), "x".repeat(100_000))]);
        let reply = client.call::<BTreeMap<String, String>, _>("echo", &args);
        assert!(matches!(client.submit(Call::raw("cut", vec![0x81]), 0), Err(Error::BadCall(_))));
        peer.hear().await;
        drop(peer);
        let (mut peer, login) = Peer::log_in(&second, encoding, 2).await;
        assert_eq!(
            login,
            ClientMessage::Resume {
                token: "dev:1".into(),
                session: "s".into(),
                moves: true,
                cell: None,
                number: 1
            }
        );
        peer.echo().await;
        assert!(reply.await.unwrap() == args);
        assert!(matches!(heard.recv().await, Some(Event::Resumed { node: 1 })));

        let call = Call::new("echo", &()).unwrap();
        client.submit(call.clone(), 7).unwrap();
        client.submit(call.clone(), 8).unwrap();
        let doomed = client.send(call);
        peer.echo().await;
        peer.say(ServerMessage::error("unknown_session", "expired")).await;
        assert!(matches!(heard.recv().await, Some(Event::Answered { tag: 7, seq: 2, .. })));
        assert!(matches!(heard.recv().await, Some(Event::Unanswered { tag: 8, .. })));
        assert!(doomed.await.unwrap_err().to_string().contains("expired (unknown_session)"));
    }
}

#[tokio::test]
async fn a_node_that_answers_no_ping_is_left_without_waiting_out_the_silence() {
    let ((first, first_url), (second, second_url)) = (listen().await, listen().await);
    let mut options = Options::new([first_url, second_url], "dev:1");
    options.timeouts.silence = Duration::from_secs(600);
    let encoding = options.encoding;
    let (client, _paused) = tokio::join!(Client::open(options), Peer::log_in(&first, encoding, 1));
    let reply = client.unwrap().send(Call::new("echo", &()).unwrap());
    Peer::log_in(&second, encoding, 1).await.0.echo().await;
    reply.await.unwrap();
}

/// It takes three times the client's patience, at its longest.
#[tokio::test]
async fn a_reply_that_arrives_slowly_is_waited_for() {
    let (listener, url) = listen().await;
    let mut options = Options { encoding: Encoding::MessagePack, ..Options::new([url], "dev:1") };
    options.timeouts.patience = Duration::from_secs(1);
    let (client, (mut peer, _)) =
        tokio::join!(Client::open(options), Peer::log_in(&listener, Encoding::MessagePack, 1));
    let reply = client.unwrap().send(Call::new("echo", &"x".repeat(6000)).unwrap());
    let ClientMessage::Task(task) = peer.hear().await else { panic!("expected a task") };
    let body = peer.1.encode_server(&ServerMessage::Committed { seq: 1, reply: task.args });
    let frame = [&[0x82, 126][..], &(body.len() as u16).to_be_bytes(), &body].concat();
    let socket = peer.0.get_mut();
    socket.set_nodelay(true).unwrap();
    let mut pace = tokio::time::interval(Duration::from_millis(20));
    for piece in frame.chunks(20) {
        pace.tick().await;
        socket.write_all(piece).await.expect("the client is still there");
    }
    reply.await.unwrap();
}

/// The second node reads nothing for a second, as if the task took that long to reach it.
#[tokio::test]
async fn a_large_task_gets_through_though_the_pings_behind_it_go_unanswered() {
    let ((first, first_url), (second, second_url)) = (listen().await, listen().await);
    let options = Options::new([first_url, second_url], "dev:1");
    let encoding = options.encoding;
    let (client, _slow) = tokio::join!(Client::open(options), Peer::log_in(&first, encoding, 1));
    let reply = client.unwrap().send(Call::new("echo", &"x".repeat(100_000)).unwrap());
    let (mut peer, _) = Peer::log_in(&second, encoding, 1).await;
    let left = tokio::time::timeout(Duration::from_secs(1), first.accept()).await;
    assert!(left.is_err(), "the client has left the second node too");
    peer.echo().await;
    reply.await.unwrap();
}

#[tokio::test]
async fn a_task_that_is_given_up_tells_its_own_caller_in_a_session_that_was_taken_over() {
    let (listener, url) = listen().await;
    let mut options = Options { take_over: Some("s".into()), ..Options::new([url], "dev:1") };
    options.timeouts.silence = Duration::from_secs(600);
    let encoding = options.encoding;
    let (client, (mut peer, _)) = tokio::join!(Client::open(options), Peer::log_in(&listener, encoding, 41));
    let client = client.unwrap();
    let call = |n: u32| Call::new("echo", &BTreeMap::from([("n", n)])).unwrap();
    // These are as many as it sends after a resume, so the rest stay unsent.
    let sent = Vec::from_iter((0..32).map(|n| client.send(call(n))));
    let replaced = client.send(call(32).in_slot("step"));
    let expired = client.send(call(33).with_time_to_live(Duration::from_millis(1)));
    let kept = client.send(call(34).in_slot("step").with_time_to_live(Duration::MAX));
    assert!(matches!(expired.await, Err(Error::Rejected(why)) if why.code == "expired"));
    assert!(matches!(replaced.await, Err(Error::Rejected(why)) if why.code == "replaced"));
    for (n, reply) in (0..32).chain([34]).zip(sent.into_iter().chain([kept])) {
        peer.echo().await;
        assert_eq!(reply.await.unwrap().0, call(n).args);
    }
    assert_eq!(client.unanswered(), 0);
}

#[tokio::test]
async fn a_client_plays_with_every_wait_at_either_extreme() {
    for time in [Duration::ZERO, Duration::MAX] {
        let (listener, url) = listen().await;
        let timeouts = Timeouts { silence: time, patience: time, min_backoff: time, max_backoff: time };
        let usual = Options::new([url], "dev:1");
        let options = Options { timeouts, open_timeout: Duration::MAX, max_backlog: usize::MAX, ..usual };
        let encoding = options.encoding;
        // A client with no patience may rightly give up on a connection or two.
        let node = tokio::spawn(async move {
            loop {
                let stream = listener.accept().await.unwrap().0;
                tokio::spawn(async move { Peer::greet(stream, encoding, 1).await.0.echo().await });
            }
        });
        let client = Client::open(options).await.unwrap();
        client.send(Call::new("echo", &()).unwrap()).await.unwrap();
        node.abort();
    }
}

#[tokio::test]
async fn an_open_that_cannot_succeed_says_why() {
    let cases = [
        (vec![], "at least one node"),
        (vec!["localhost:7001"], "not a URL like"),
        (vec!["ws://127.0.0.1:1/"], ""),
    ];
    for (urls, expected) in cases {
        let options = Options { open_timeout: Duration::from_millis(50), ..Options::new(urls, "dev:1") };
        assert!(matches!(Client::open(options).await, Err(Error::CannotOpen(why)) if why.contains(expected)));
    }
}

async fn serve<T>(
    group: &mut Group,
    events: &mpsc::UnboundedSender<(usize, Event)>,
    until: impl Future<Output = T>,
) -> T {
    let mut until = pin!(until);
    poll_fn(|cx| {
        group.poll(cx, |place, event| events.send((place, event)).unwrap());
        until.as_mut().poll(cx)
    })
    .await
}

#[tokio::test]
async fn in_a_group_one_session_leaves_a_silent_node_and_another_ends_without_harm_to_it() {
    let ((first, first_url), (second, second_url)) = (listen().await, listen().await);
    let mut options = Options { max_backlog: 1, ..Options::new([first_url, second_url], "dev:1") };
    options.timeouts.silence = Duration::from_secs(600);
    let (mut group, (events, mut heard), encoding) =
        (Group::default(), mpsc::unbounded_channel(), options.encoding);
    let mut peers = Vec::new();
    for urls in [options.urls.clone(), options.urls[..1].into()] {
        let opening = group.open(Options { urls, lookout: Default::default(), ..options.clone() }).unwrap();
        peers.push(serve(&mut group, &events, Peer::log_in(&first, encoding, 1)).await.0);
        assert_eq!(serve(&mut group, &events, opening).await, Ok(("s".into(), 0)));
    }
    let call = Call::new("echo", &()).unwrap();
    (0..2).for_each(|place| group.submit(place, call.clone(), 7).unwrap());
    assert_eq!((group.submit(0, call.clone(), 8), group.unanswered()), (Err(Error::Backlog(1)), 2));

    peers[1].say(ServerMessage::error("unknown_session", "expired")).await;
    let script = async {
        assert!(matches!(heard.recv().await, Some((1, Event::Unanswered { tag: 7, .. }))));
        let (mut peer, _) = Peer::log_in(&second, encoding, 1).await;
        peer.echo().await;
        assert!(matches!(heard.recv().await, Some((0, Event::Resumed { node: 1 }))));
        assert!(matches!(heard.recv().await, Some((0, Event::Answered { tag: 7, seq: 1, .. }))));
    };
    serve(&mut group, &events, script).await;
    assert_eq!((group.unanswered(), group.seats()[0].ending()), (0, None));
    assert!(group.submit(1, call, 9).unwrap_err().to_string().contains("expired"));
}

#[tokio::test]
async fn a_ping_that_comes_in_one_packet_with_the_handshakes_answer_gets_its_pong() {
    let (listener, url) = listen().await;
    let mut options = Options::new([url], "dev:1");
    options.timeouts.silence = Duration::from_secs(600);
    let _opening = tokio::spawn(Client::open(options));
    let (mut stream, mut packet) = (listener.accept().await.unwrap().0, Vec::new());
    let mut held = accept_hdr_async(tokio::io::join(&mut stream, &mut packet), agree).await.unwrap();
    held.send(Message::Ping("there?".into())).await.unwrap();
    stream.write_all(&packet).await.unwrap();
    let mut socket = WebSocketStream::from_raw_socket(stream, Role::Server, None).await;
    let frames = [socket.next().await, socket.next().await].map(|frame| frame.unwrap().unwrap());
    assert!(frames.contains(&Message::Pong("there?".into())), "{frames:?}");
}

#[tokio::test]
async fn a_client_with_one_address_and_no_tasks_leaves_a_connection_that_has_died() {
    let (listener, url) = listen().await;
    let (options, (resumes, mut resumed)) = (Options::new([url], "dev:1"), mpsc::unbounded_channel());
    let encoding = options.encoding;
    tokio::spawn(async move {
        loop {
            let (stream, resumes) = (listener.accept().await.unwrap().0, resumes.clone());
            tokio::spawn(async move {
                let (_frozen, login) = Peer::greet(stream, encoding, 1).await;
                matches!(login, ClientMessage::Resume { .. }).then(|| resumes.send(()));
                std::future::pending::<()>().await
            });
        }
    });
    let client = Client::open(options).await.unwrap();
    client.follow("ship/1").unwrap();
    tokio::time::timeout(Duration::from_secs(60), resumed.recv()).await.expect("it has not resumed");
}

#[tokio::test]
async fn a_task_is_not_sent_if_its_time_ran_out_while_the_thread_was_busy() {
    let (listener, url) = listen().await;
    let mut options = Options::new([url], "dev:1");
    options.timeouts.silence = Duration::from_secs(600);
    let encoding = options.encoding;
    let (client, (mut peer, _)) = tokio::join!(Client::open(options), Peer::log_in(&listener, encoding, 1));
    tokio::spawn(async move { peer.echo().await });
    let reply =
        client.unwrap().send(Call::new("echo", &()).unwrap().with_time_to_live(Duration::from_millis(100)));
    std::thread::sleep(Duration::from_millis(500));
    assert!(matches!(reply.await, Err(Error::Rejected(why)) if why.code == "expired"));
}
