//! One player's WebSocket: frames to messages and back, with a bound on what waits to be sent.
//!
//! ```text
//! open ──close()──> closing ──the client hangs up, or takes too long──> gone
//! ```
//!
//! A closing connection still reads, and discards. To close a socket with unread input is to reset it,
//! and then the client may never see the error that says why, nor the answers before it. After a logout those
//! cannot be fetched again. So a player is waited for as long as it takes bytes.

use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use mio::event::Event;
use smol_str::SmolStr;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use unzoned_cell::Time;
use unzoned_client::frames::{self, End, FromClient, Kind};
use unzoned_gateway::Held;
use unzoned_protocol::{Encoding, MAX_FRAME_BYTES, Malformed, ServerMessage, code};

use super::conduct::Conduct;
use super::pings::{Finding, Pings, Silence};
use super::socket::{Gone, Socket};
use super::strangers::{self, Place};
use crate::login::Seat;

/// A client with this much waiting for it is disconnected.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// So is one that takes nothing of its backlog for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the kernel is asked what such a client has taken. It offers room only once a third of its buffer is free.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// This much is written without waiting for the end of the round.
const WRITE_BYTES: usize = 64 << 10;
/// Room for a few answers, so that the buffer seldom has to grow.
const FIRST_BUFFER_BYTES: usize = 512;
/// How long a closing connection is kept for a stranger, or for a player that has vanished.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a player has to hang up once its machine has taken everything. Nothing shows how fast it reads that.
const HANG_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// Linux holds back its acknowledgement of a task for 40 ms. A round may have found the task some time after it came.
const ACKNOWLEDGED_AFTER: Duration = Duration::from_millis(33);

pub enum Received<'a> {
    /// Of the type that its encoding takes, and not yet decoded.
    Frame(Encoding, &'a [u8]),
    Malformed(Malformed),
    /// The client has said goodbye, or has been told why it must go. The connection is closing.
    Ended,
}

/// A wait for the client to take its output.
#[derive(Clone, Copy)]
struct Stall {
    /// Since when the client has taken nothing, and what it had taken by then.
    since: Time,
    delivered_bytes: u64,
    checked_at: Time,
}

impl Stall {
    fn new(now: Time, socket: &Socket) -> Stall {
        Stall { since: now, delivered_bytes: socket.delivered_bytes(), checked_at: now }
    }

    fn check(&mut self, now: Time, socket: &Socket) {
        if self.checked_at + STALL_CHECK_INTERVAL <= now {
            let latest = Stall::new(now, socket);
            let since = if latest.delivered_bytes > self.delivered_bytes { now } else { self.since };
            *self = Stall { since, ..latest };
        }
    }
}

#[derive(Clone, Copy)]
enum Closing {
    By(Time),
    AfterDelivery(Stall),
}

pub struct Connection {
    socket: Socket,
    reader: FromClient,
    encoding: Encoding,
    unsent: Vec<u8>,
    /// While output waits for room in the socket.
    stalled: Option<Stall>,
    closing: Option<Closing>,
    /// What a close would say now. It follows the last message, since that gives its reason.
    close_code: CloseCode,
    silence: Silence,
    /// The part of its output that was on its way at the last look.
    undelivered: Range<u64>,
    /// Until it has logged in.
    pub place: Option<Place>,
    /// How much more it may send before that.
    ration_bytes: usize,
    pub conduct: Conduct,
    /// What the gateway has been told not to push to it.
    pub held: Held,
    /// What it takes of the quotas of its address and its account.
    pub seats: (Option<Seat<IpAddr>>, Option<Seat<SmolStr>>),
    /// Whether it is in one of its shard's lists of connections to read, and in that of those to flush.
    pub to_read: bool,
    pub to_flush: bool,
}

impl Connection {
    pub fn new(socket: Socket, encoding: Encoding, seat: Option<Seat<IpAddr>>, place: Place) -> Connection {
        Connection {
            socket,
            seats: (seat, None),
            reader: FromClient::default(),
            encoding,
            unsent: Vec::new(),
            stalled: None,
            closing: None,
            close_code: CloseCode::Normal,
            silence: Silence::default(),
            undelivered: 0..0,
            place: Some(place),
            ration_bytes: strangers::MAX_BYTES,
            conduct: Conduct::default(),
            held: Held::default(),
            to_read: false,
            to_flush: false,
        }
    }

    pub fn handle_event(&mut self, now: Time, event: &Event) {
        if !self.socket.is_readable() {
            self.conduct.unread_since = now;
        }
        self.socket.handle_event(event);
    }

    pub fn prefetch_tls(&self) {
        self.socket.prefetch_tls();
    }

    pub fn is_readable(&self) -> bool {
        self.socket.is_readable()
    }

    /// Reads at most one `buffer` full, and says how much that was.
    pub fn read(
        &mut self,
        now: Time,
        buffer: &mut [u8],
        mut receive: impl FnMut(Received),
    ) -> Result<usize, Gone> {
        if self.closing.is_some() {
            return self.socket.read(buffer).map(|bytes| bytes.len());
        }
        let most = if self.place.is_some() { self.ration_bytes.min(buffer.len()) } else { buffer.len() };
        if most == 0 {
            let advice = format!("send `open` or `resume` within the first {} bytes", strangers::MAX_BYTES);
            self.send(&ServerMessage::error(code::TOO_LARGE, advice))?;
            self.close(now);
            receive(Received::Ended);
            return Ok(0);
        }
        let bytes = self.socket.read(&mut buffer[..most])?;
        let length = bytes.len();
        if length > 0 {
            self.silence = Silence::default();
        }
        self.ration_bytes = self.ration_bytes.saturating_sub(length);
        let read = self.reader.read(bytes, |kind, frame| match kind {
            Kind::Ping => frames::write(&mut self.unsent, Kind::Pong, |bytes| bytes.extend(frame)),
            Kind::Pong => {}
            _ if kind == kind_of(self.encoding) => receive(Received::Frame(self.encoding, frame)),
            Kind::Text => receive(wrong_type(self.encoding, "binary")),
            _ => receive(wrong_type(self.encoding, "text")),
        });
        let Err(end) = read else { return self.limit_backlog().map(|()| length) };
        match end {
            End::Closed(code) => self.close_code = code.into(),
            End::TooLarge => {
                let advice = format!("a frame may have at most {MAX_FRAME_BYTES} bytes: send less at once");
                self.send(&ServerMessage::error(code::TOO_LARGE, advice))?;
            }
            End::NotText => self.refuse_frame("a text frame is not UTF-8", CloseCode::Invalid)?,
            End::Broken(why) => self.refuse_frame(why, CloseCode::Protocol)?,
        }
        self.close(now);
        receive(Received::Ended);
        Ok(length)
    }

    fn refuse_frame(&mut self, why: &str, close_code: CloseCode) -> Result<(), Gone> {
        self.send(&ServerMessage::error(code::MALFORMED, format!("{why}. Connect again")))?;
        self.close_code = close_code;
        Ok(())
    }

    /// Queues a ping if it has been quiet. If it has vanished, it is closing.
    pub fn look_in(&mut self, now: Time, pings: &Pings) -> Finding {
        // Input that waits for its turn is a sign of life. Strangers and backlogs have limits of their own.
        if self.is_reading_slowly() || self.is_readable() || self.place.is_some() || self.deadline().is_some()
        {
            self.silence = Silence::default();
        }
        let finding = pings.look(&mut self.silence);
        match finding {
            Finding::Alive => {}
            Finding::Quiet => frames::write(&mut self.unsent, Kind::Ping, |_| {}),
            Finding::Vanished => {
                _ = self.send(&ServerMessage::error(
                    code::UNAVAILABLE,
                    "this connection has answered no ping; resume",
                ));
                self.begin_closing(Closing::By(now + CLOSE_TIMEOUT));
            }
        }
        finding
    }

    /// Whether it has taken some, but not all, of what was on its way at the last look. A ping would be behind that.
    fn is_reading_slowly(&mut self) -> bool {
        let delivered = self.socket.delivered_bytes();
        let before = std::mem::replace(&mut self.undelivered, delivered..self.socket.written_bytes());
        before.start < delivered && delivered < before.end
    }

    /// A task's answer should carry TCP's acknowledgement of it. After one that came too late for that, the kernel would send
    /// the next task a packet of its own at once. So a network that is slow because it is full would get yet more.
    pub fn note_answer(&mut self, now: Time) {
        if now - self.conduct.unread_since > ACKNOWLEDGED_AFTER {
            self.socket.delay_acknowledgements();
        }
        self.conduct.answered_at = now;
    }

    /// Queues a message, for the next [`Connection::flush`].
    pub fn send(&mut self, message: &ServerMessage) -> Result<(), Gone> {
        if self.closing.is_some() {
            return Ok(());
        }
        self.close_code = close_code_after(message);
        self.unsent.reserve(FIRST_BUFFER_BYTES.saturating_sub(self.unsent.len()));
        frames::write(&mut self.unsent, kind_of(self.encoding.of(message)), |bytes| {
            self.encoding.append_server(message, bytes)
        });
        self.limit_backlog()
    }

    fn limit_backlog(&mut self) -> Result<(), Gone> {
        if self.unsent.len() >= WRITE_BYTES {
            self.socket.write(&mut self.unsent)?;
            // One large value may go to every connection before the round ends.
            if self.unsent.is_empty() {
                self.unsent = Vec::new();
            }
        }
        if self.unsent.len() > MAX_BACKLOG_BYTES { Err(Gone) } else { Ok(()) }
    }

    pub fn close(&mut self, now: Time) {
        self.begin_closing(match self.place {
            Some(_) => Closing::By(now + CLOSE_TIMEOUT),
            None => Closing::AfterDelivery(self.stalled.unwrap_or_else(|| Stall::new(now, &self.socket))),
        });
    }

    fn begin_closing(&mut self, closing: Closing) {
        if self.closing.is_none() {
            (self.closing, self.reader) = (Some(closing), FromClient::default());
            let code = u16::from(self.close_code);
            frames::write(&mut self.unsent, Kind::Close, |bytes| bytes.extend(code.to_be_bytes()));
        }
    }

    pub fn flush(&mut self, now: Time) -> Result<(), Gone> {
        self.socket.write(&mut self.unsent)?;
        if self.closing.is_some() && self.unsent.is_empty() {
            self.socket.end_writing()?;
        }
        if !self.unsent.is_empty() || !self.socket.is_flushed() {
            // A stranger is sent nothing that would fill a socket, unless it asks for that.
            if self.place.is_some() {
                return Err(Gone);
            }
            self.stalled.get_or_insert_with(|| Stall::new(now, &self.socket));
            return Ok(());
        }
        // The next connection to be answered gets this buffer, while it is in the processor's cache.
        (self.unsent, self.stalled) = (Vec::new(), None);
        Ok(())
    }

    /// Whether it is a player's, with a signed token. Only those have a seat of their account.
    pub fn is_metered(&self) -> bool {
        self.seats.1.is_some()
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled.is_some()
    }

    /// Whether it has output that its socket was offered, and did not take.
    pub fn is_backed_up(&self) -> bool {
        self.is_stalled() || self.unsent.len() >= WRITE_BYTES
    }

    /// The memory that it takes of its gateway's buffers. Strangers have their own limits.
    pub fn held_bytes(&self) -> usize {
        let bytes = self.reader.held_bytes() + self.unsent.capacity() + self.socket.held_bytes();
        if self.place.is_some() { 0 } else { bytes }
    }

    /// Whether its deadline has passed. Call it several times a second while it has one.
    pub fn is_overdue(&mut self, now: Time) -> bool {
        if let (Some(Closing::AfterDelivery(stall)), _) | (_, Some(stall)) =
            (&mut self.closing, &mut self.stalled)
        {
            stall.check(now, &self.socket);
        }
        self.deadline().is_some_and(|at| at <= now)
    }

    /// When to give up on a connection that is closing or stalled.
    pub fn deadline(&self) -> Option<Time> {
        match self.closing {
            Some(Closing::By(at)) => Some(at),
            Some(Closing::AfterDelivery(stall)) => {
                let has_all = !self.is_stalled() && stall.delivered_bytes == self.socket.written_bytes();
                Some(stall.since + if has_all { HANG_UP_TIMEOUT } else { STALL_TIMEOUT })
            }
            None => self.stalled.map(|stall| stall.since + STALL_TIMEOUT),
        }
    }
}

fn close_code_after(message: &ServerMessage) -> CloseCode {
    match message {
        ServerMessage::Error { code, .. } if code == code::UNAVAILABLE => CloseCode::Again,
        ServerMessage::Error { code, .. } if code == code::TOO_LARGE => CloseCode::Size,
        ServerMessage::Error { .. } => CloseCode::Policy,
        _ => CloseCode::Normal,
    }
}

fn kind_of(encoding: Encoding) -> Kind {
    match encoding {
        Encoding::Json => Kind::Text,
        Encoding::MessagePack => Kind::Binary,
    }
}

fn wrong_type(encoding: Encoding, expected: &str) -> Received<'static> {
    let message = format!("{} takes {expected} frames", encoding.subprotocol());
    Received::Malformed(Malformed { code: code::MALFORMED, message })
}

#[cfg(test)]
mod tests;
