//! Many sockets on one thread, at the least cost: one `epoll` call a round, one `recv` and one `send` a message.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Interest, Poll, Token, Waker};

const WAKER: Token = Token(usize::MAX);

/// They are numbered in the order of [`Connections::add`]. One that fails is closed, and what is sent to it is dropped.
pub struct Connections {
    poll: Poll,
    events: Events,
    all: Vec<Option<Connection>>,
    buffer: Vec<u8>,
}

struct Connection {
    stream: mio::net::TcpStream,
    /// The start of a message that has not come whole.
    unread: Vec<u8>,
    unsent: Vec<u8>,
}

impl Connections {
    pub fn new() -> Result<Connections> {
        let events = Events::with_capacity(16_384);
        Ok(Connections { poll: Poll::new()?, events, all: Vec::new(), buffer: vec![0; 256 << 10] })
    }

    /// Cuts a [`Connections::receive`] short.
    pub fn waker(&self) -> Result<Waker> {
        Ok(Waker::new(self.poll.registry(), WAKER)?)
    }

    pub fn add(&mut self, stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let mut stream = mio::net::TcpStream::from_std(stream);
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut stream, Token(self.all.len()), interest)?;
        self.all.push(Some(Connection { stream, unread: Vec::new(), unsent: Vec::new() }));
        Ok(())
    }

    /// Shows `take` what has come on each connection. It returns how many of the bytes it has used.
    pub fn receive(
        &mut self,
        wait: Option<Duration>,
        mut take: impl FnMut(usize, &[u8]) -> usize,
    ) -> Result<()> {
        match self.poll.poll(&mut self.events, wait) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            polled => polled?,
        }
        for event in self.events.iter().filter(|event| event.token() != WAKER) {
            let Token(number) = event.token();
            let Some(Connection { stream, unread, unsent }) = &mut self.all[number] else { continue };
            if !unsent.is_empty() {
                unsent.drain(..stream.write(unsent).unwrap_or(0));
            }
            while let Ok(got @ 1..) = stream.read(&mut self.buffer) {
                let fresh = &self.buffer[..got];
                if unread.is_empty() {
                    unread.extend_from_slice(&fresh[take(number, fresh)..]);
                } else {
                    unread.extend_from_slice(fresh);
                    unread.drain(..take(number, unread));
                }
                // A short read means that the socket is empty, which saves the read that would only say so.
                if got < self.buffer.len() {
                    break;
                }
            }
            self.all[number].take_if(|_| event.is_read_closed());
        }
        Ok(())
    }

    /// Lets TCP's acknowledgement of the next answer wait for a task to ride on, as Unzoned's client does.
    pub fn delay_acknowledgement(&self, number: usize) {
        #[cfg(target_os = "linux")]
        if let Some(Connection { stream, .. }) = &self.all[number] {
            let _best_effort = rustix::net::sockopt::set_tcp_quickack(stream, false);
        }
        #[cfg(not(target_os = "linux"))]
        let _ = number;
    }

    pub fn send(&mut self, number: usize, bytes: &[u8]) {
        let Some(Connection { stream, unsent, .. }) = &mut self.all[number] else { return };
        let sent = if unsent.is_empty() { stream.write(bytes).unwrap_or(0) } else { 0 };
        unsent.extend_from_slice(&bytes[sent..]);
    }
}
