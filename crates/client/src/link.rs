//! One WebSocket to one node. It is polled, never awaited, so a node that stops reading blocks nothing.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::lookup_host;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::handshake::client::{Request, Response, generate_request};
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::handshake::machine::TryParse;
use tokio_tungstenite::tungstenite::http::header::{SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_PROTOCOL};
use tokio_tungstenite::tungstenite::http::{HeaderValue, StatusCode};
use tokio_util::either::Either;
use unzoned_protocol::{ClientMessage, Encoding, ServerMessage};

use crate::frames::{self, End, FromNode, Kind};
use crate::noting::Noting;
use crate::{Trust, dial, release_if_empty};

/// The most that is read at once, and the longest answer to a handshake.
const READ_BYTES: usize = 64 << 10;
/// Room for a few tasks, so that the buffer seldom has to grow.
const FIRST_BUFFER_BYTES: usize = 256;
const CLOSED: &str = "the node closed the connection";

thread_local! {
    /// All of a thread's links are read into this.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

pub(crate) type Failure = Box<dyn std::error::Error + Send + Sync>;
type Stream = Either<Noting, Box<TlsStream<Noting>>>;

pub(crate) struct Link {
    stream: Stream,
    encoding: Encoding,
    reader: FromNode,
    received: VecDeque<Result<Option<ServerMessage>, Failure>>,
    /// Frames, until the stream has flushed them, and how much of them it has taken.
    output: Vec<u8>,
    taken_bytes: usize,
    /// What the last ping held, until it is answered.
    ping: Option<Vec<u8>>,
}

/// The handshake for this URL, or what is wrong with the URL.
pub(crate) fn request(url: &str, encoding: Encoding) -> Result<Request, String> {
    let request = url
        .into_client_request()
        .ok()
        .filter(|request| matches!(request.uri().scheme_str(), Some("ws" | "wss")));
    let mut request = request.ok_or_else(|| format!("`{url}` is not a URL like ws://127.0.0.1:7001/play"))?;
    request.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(encoding.subprotocol()));
    Ok(request)
}

impl Link {
    pub async fn connect(
        url: String,
        encoding: Encoding,
        bind: Option<IpAddr>,
        trust: Trust,
    ) -> Result<Link, Failure> {
        let request = request(&url, encoding)?;
        let host = request.uri().host().unwrap_or_default().trim_matches(['[', ']']);
        let is_secure = request.uri().scheme_str() == Some("wss");
        let port = request.uri().port_u16().unwrap_or(if is_secure { 443 } else { 80 });
        let stream =
            Noting { stream: dial::any(lookup_host((host, port)).await?, bind).await?, has_read: false };
        let mut stream = match is_secure {
            true => Either::Right(Box::new(
                Box::pin(trust.connector().connect(host.to_owned().try_into()?, stream)).await?,
            )),
            false => Either::Left(stream),
        };
        let mut early = upgrade(&mut stream, request, encoding).await?;
        let (reader, received, output, taken_bytes, ping) = Default::default();
        let mut link = Link { stream, encoding, reader, received, output, taken_bytes, ping };
        link.receive(&mut early);
        Ok(link)
    }

    pub fn send(&mut self, message: &ClientMessage) {
        let encoding = self.encoding;
        self.write(if encoding == Encoding::Json { Kind::Text } else { Kind::Binary }, |bytes| {
            encoding.append_client(message, bytes).expect("tokens and calls are checked on their way in")
        });
    }

    pub fn ping(&mut self) {
        self.write(Kind::Ping, |_| {});
    }

    /// Writes what it can, and reads the next frame. One that holds no message is only a sign of life.
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<ServerMessage>, Failure>> {
        let written = self.poll_write(cx);
        // Even after a failed write, what the node said last may explain it.
        while self.received.is_empty() && self.poll_read(cx)?.is_ready() {}
        if let Some(frame) = self.received.pop_front() {
            release_if_empty(&mut self.received);
            return Poll::Ready(frame);
        }
        ready!(written)?;
        Poll::Pending
    }

    /// Whether any bytes have arrived since the last call.
    pub fn take_has_read(&mut self) -> bool {
        std::mem::take(match &mut self.stream {
            Either::Left(plain) => &mut plain.has_read,
            Either::Right(secure) => &mut secure.get_mut().0.has_read,
        })
    }

    fn write(&mut self, kind: Kind, fill: impl FnOnce(&mut Vec<u8>)) {
        self.output.reserve(FIRST_BUFFER_BYTES);
        frames::write_masked(&mut self.output, kind, Some(rand::random::<u32>().to_ne_bytes()), fill);
    }

    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Failure>> {
        BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
            self.receive(buffer.filled_mut());
            Poll::Ready(if buffer.filled().is_empty() { Err(CLOSED.into()) } else { Ok(()) })
        })
    }

    fn receive(&mut self, bytes: &mut [u8]) {
        let read = self.reader.read(bytes, |kind, payload| {
            if kind == Kind::Ping {
                self.ping = Some(payload.into());
            }
            let is_message = matches!(kind, Kind::Text | Kind::Binary);
            let message = is_message.then(|| self.encoding.decode_server(payload));
            self.received.push_back(message.transpose().map_err(Into::into));
        });
        if let Err(end) = read {
            self.received.push_back(Err(Failure::from(match end {
                End::Closed(_) => CLOSED,
                End::TooLarge => "the node sent a message that is too large",
                End::NotText => "the node sent text that is not UTF-8",
                End::Broken(why) => why,
            })));
        }
    }

    fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        // A pong waits for the rest, so that pongs cannot pile up for a node that takes nothing.
        ready!(self.poll_flush(cx))?;
        if let Some(ping) = self.ping.take() {
            self.write(Kind::Pong, |bytes| bytes.extend(ping));
        }
        self.poll_flush(cx)
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.taken_bytes < self.output.len() {
            if self.taken_bytes > self.output.len() / 2 {
                self.output.drain(..std::mem::take(&mut self.taken_bytes));
            }
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.output[self.taken_bytes..]))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                bytes => self.taken_bytes += bytes,
            }
        }
        if !self.output.is_empty() {
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
            (self.output, self.taken_bytes) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

/// The WebSocket's handshake. Returns what came behind the node's answer, which the library's own would keep.
async fn upgrade(stream: &mut Stream, request: Request, encoding: Encoding) -> Result<Vec<u8>, Failure> {
    let (request, key) = generate_request(request)?;
    stream.write_all(&request).await?;
    stream.flush().await?;
    let mut bytes = Vec::with_capacity(FIRST_BUFFER_BYTES);
    let (length, response) = loop {
        match Response::try_parse(&bytes)? {
            Some(whole) => break whole,
            None if bytes.len() > READ_BYTES => return Err("its answer to the handshake is too long".into()),
            None if stream.read_buf(&mut bytes).await? == 0 => return Err(CLOSED.into()),
            None => {}
        }
    };
    if response.status() != StatusCode::SWITCHING_PROTOCOLS {
        return Err(Error::Http(response.into()).into());
    }
    let has = |name, value: &str| response.headers().get(name).is_some_and(|it| it == value);
    if !has(SEC_WEBSOCKET_ACCEPT, &derive_accept_key(key.as_bytes()))
        || !has(SEC_WEBSOCKET_PROTOCOL, encoding.subprotocol())
    {
        return Err(format!("it did not agree to a WebSocket that speaks {}", encoding.subprotocol()).into());
    }
    Ok(bytes.split_off(length))
}
