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

/// As [`sending`], and then it has logged out.
async fn logged_out(bytes: usize) -> (Connection, TcpStream) {
    let (mut connection, player) = sending(bytes).await;
    assert!(connection.send(&ServerMessage::LoggedOut).is_ok());
    connection.close(at_s(0));
    assert!(connection.flush(at_s(0)).is_ok());
    (connection, player)
}

#[tokio::test]
async fn a_closing_connection_is_kept_while_its_player_reads_whether_the_node_or_the_kernel_has_the_rest() {
    for bytes in [4 << 20, 100 << 10] {
        let (mut connection, mut player) = logged_out(bytes).await;
        for step in 1..=5 {
            read_some(&mut player);
            assert!(!connection.is_overdue(at_s(9 * step)), "with {bytes} bytes, at step {step}");
        }
        assert!((6..100).any(|step| connection.is_overdue(at_s(9 * step))));
    }
}

#[tokio::test]
async fn a_player_whose_machine_has_taken_everything_has_a_minute_to_read_it_and_hang_up() {
    let (mut connection, mut player) = logged_out(100).await;
    player.read_to_end(&mut Vec::new()).unwrap();
    while connection.socket.delivered_bytes() < connection.socket.written_bytes() {
        std::thread::yield_now();
    }
    assert_eq!([1, 59, 61].map(|it| connection.is_overdue(at_s(it))), [false, false, true]);
}

#[tokio::test]
async fn a_stranger_and_a_player_that_has_vanished_are_not_waited_for() {
    let (mut stranger, _end) = sending(100).await;
    stranger.place = Some(Strangers::new(1).enter().await);
    stranger.close(at_s(0));
    let ((mut vanished, _end), pings) = (sending(100).await, Pings::new(None));
    assert!((0..100).any(|_| vanished.look_in(at_s(0), &pings) == Finding::Vanished));
    for mut connection in [stranger, vanished] {
        assert_eq!([1, 2].map(|it| connection.is_overdue(at_s(it))), [false, true]);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn after_a_slow_answer_the_next_task_is_not_acknowledged_at_once() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let socket = Socket::new(mio::net::TcpStream::from_std(stream.try_clone().unwrap()), None);
    let mut connection = Connection::new(socket, Encoding::Json, None, Strangers::new(1).enter().await);
    let is_quick_after = [10, 50].map(|ms| {
        connection.note_answer(Time(ms * 1000));
        SockRef::from(&stream).tcp_quickack().unwrap()
    });
    assert_eq!(is_quick_after, [true, false]);
}
