use std::sync::Arc;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::*;
use crate::peers::connection::{Connection, Doubt};
use crate::peers::stream::Lock;

/// The sending end and the receiving end of a connection that holds little.
async fn pair() -> (Stream, TcpStream) {
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
    socket2::SockRef::from(&socket).set_send_buffer_size(32 << 10).unwrap();
    socket.set_nodelay(true).unwrap();
    (Box::new(socket), port.accept().await.unwrap().0)
}

fn send(outbox: &Outbox, frame: &[u8]) {
    assert!(outbox.push(frame, true));
    outbox.flush_now();
}

#[tokio::test]
async fn a_sender_needs_no_other_thread_to_reach_the_socket_and_a_receipt_is_then_owed() {
    let ((stream, mut receiver), outbox) = (pair().await, Outbox::default());
    let wire = Arc::new(Wire::new(stream));
    let _lent = outbox.lend(wire.clone(), watch::channel(false).1);
    send(&outbox, &[7]);
    assert_eq!(receiver.read_u8().await.unwrap(), 7);
    wire.debt().await;
}

#[tokio::test]
async fn a_sender_leaves_alone_a_connection_that_is_in_doubt_or_has_been_given_up() {
    let ((stream, _receiver), outbox, doubt) = (pair().await, Outbox::default(), Doubt::new(true));
    let lent = outbox.lend(Arc::new(Wire::new(stream)), doubt.subscribe());
    send(&outbox, b"in doubt");
    drop(lent);
    doubt.send_replace(false);
    send(&outbox, b"given up");
    assert_eq!(outbox.take(), ["in doubtgiven up"]);
}

#[tokio::test]
async fn a_failure_that_a_sender_meets_reaches_the_link() {
    let ((stream, _receiver), outbox) = (pair().await, Outbox::default());
    socket2::SockRef::from(stream.socket()).shutdown(std::net::Shutdown::Write).unwrap();
    let wire = Arc::new(Wire::new(stream));
    let _lent = outbox.lend(wire.clone(), watch::channel(false).1);
    send(&outbox, b"lost");
    wire.left_over().await;
    assert_eq!(wire.finish_write().await.unwrap_err().kind(), ErrorKind::BrokenPipe);
}

#[tokio::test]
async fn frames_of_many_senders_arrive_whole_and_in_order_through_a_socket_that_is_often_full() {
    const SENDERS: u8 = 3;
    const FRAMES: u8 = 200;
    const FRAME_BYTES: usize = 50_000;
    let ((stream, mut receiver), outbox) = (pair().await, Arc::<Outbox>::default());
    let (mut connection, lock, doubt) = (Connection::new(stream, None), Lock::default(), Doubt::new(false));
    let receive = async {
        let (mut next, mut frame) = ([0; SENDERS as usize], vec![0; FRAME_BYTES]);
        // Each sender's next frame is sent when its last has arrived, so the outbox stays short enough for it.
        let turns = Vec::from_iter((0..SENDERS).map(|sender| {
            let ((turn, numbers), outbox) = (std::sync::mpsc::channel(), outbox.clone());
            std::thread::spawn(move || {
                numbers.iter().for_each(|number| send(&outbox, &[sender, number].repeat(FRAME_BYTES / 2)))
            });
            turn.send(0).unwrap();
            turn
        }));
        while next != [FRAMES; SENDERS as usize] {
            receiver.read_exact(&mut frame).await.unwrap();
            tokio::io::AsyncWriteExt::write_all(&mut receiver, &[0]).await.unwrap();
            let sender = usize::from(frame[0]);
            assert!(frame == [frame[0], next[sender]].repeat(FRAME_BYTES / 2), "a frame is cut or misplaced");
            next[sender] += 1;
            if next[sender] < FRAMES {
                turns[sender].send(next[sender]).unwrap();
            }
        }
    };
    tokio::select! {
        biased;
        error = connection.carry(&outbox, &lock, &doubt, |_, _, _| ()) => panic!("{error}"),
        () = receive => {}
    }
}
