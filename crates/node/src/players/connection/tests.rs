//! A connection on a real socket, under a clock that the test moves. No event says that the socket has room, just as
//! none does until a third of its buffer has drained.

use std::io::Read;
use std::net::{TcpListener, TcpStream};

use socket2::SockRef;

use super::*;
use crate::players::strangers::Strangers;

fn at_s(seconds: u64) -> Time {
    Time(seconds * 1_000_000)
}

/// A player's connection that has been given a reply of this size, and the player's end.
async fn sending(bytes: usize) -> (Connection, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    SockRef::from(&listener).set_recv_buffer_size(2 << 10).unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    SockRef::from(&stream).set_send_buffer_size(200 << 10).unwrap();
    stream.set_nonblocking(true).unwrap();
    let socket = Socket::new(mio::net::TcpStream::from_std(stream), None);
    let mut connection =
        Connection::new(socket, Encoding::MessagePack, None, Strangers::new(1).enter().await);
    connection.place = None;
    assert!(connection.send(&ServerMessage::Committed { seq: 1, reply: vec![0; bytes].into() }).is_ok());
    assert!(connection.flush(at_s(0)).is_ok());
    (connection, listener.accept().unwrap().0)
}

/// Several times what its own buffer holds, so the node must have heard that some has arrived.
fn read_some(player: &mut TcpStream) {
    player.read_exact(&mut [0; 12 << 10]).unwrap();
}

#[tokio::test]
async fn a_player_is_not_shed_while_it_reads_however_slowly() {
    let (mut connection, mut player) = sending(4 << 20).await;
    for step in 1..=5 {
        read_some(&mut player);
        assert!(!connection.is_overdue(at_s(9 * step)), "at step {step}");
    }
    assert!((6..100).any(|step| connection.is_overdue(at_s(9 * step))));
}

#[tokio::test]
async fn a_player_has_not_vanished_while_it_reads_what_is_ahead_of_the_ping() {
    let ((mut connection, mut player), pings) = (sending(100 << 10).await, Pings::new(None));
    assert!(!connection.is_stalled(), "the kernel has taken it all");
    for step in 1..=6 {
        read_some(&mut player);
        assert_ne!(connection.look_in(at_s(15 * step), &pings), Finding::Vanished);
    }
    assert!((7..100).any(|step| connection.look_in(at_s(15 * step), &pings) == Finding::Vanished));
}
