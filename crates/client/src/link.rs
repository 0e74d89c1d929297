//! One WebSocket to one node. It is polled, never awaited, so a node that stops reading blocks nothing.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::task::{Context, Poll, ready};

use futures_util::{SinkExt, StreamExt};
use tokio::net::lookup_host;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::handshake::client::Request;
use tokio_tungstenite::tungstenite::http::HeaderValue;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};
use tokio_util::either::Either;
use unzoned_protocol::{ClientMessage, Encoding, ServerMessage};

use crate::noting::Noting;
use crate::{Trust, dial};

/// The library's default is 128 KiB, which 50,000 sessions cannot afford. Larger messages still fit.
const BUFFER_BYTES: usize = 2048;

pub(crate) type Failure = Box<dyn std::error::Error + Send + Sync>;

pub(crate) struct Link {
    socket: WebSocketStream<Either<Noting, Box<TlsStream<Noting>>>>,
    encoding: Encoding,
    unsent: VecDeque<Message>,
    is_flushed: bool,
    /// The WebSocket has no whole frame left, so there is nothing to read until the socket has more.
    is_drained: bool,
}

/// The handshake for this URL, or what is wrong with the URL.
pub(crate) fn request(url: &str, encoding: Encoding) -> Result<Request, String> {
    let request = url
        .into_client_request()
        .ok()
        .filter(|request| matches!(request.uri().scheme_str(), Some("ws" | "wss")));
    let mut request = request.ok_or_else(|| format!("`{url}` is not a URL like ws://127.0.0.1:7001/play"))?;
    request.headers_mut().insert("Sec-WebSocket-Protocol", HeaderValue::from_static(encoding.subprotocol()));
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
        let stream = match is_secure {
            true => Either::Right(Box::new(
                Box::pin(trust.connector().connect(host.to_owned().try_into()?, stream)).await?,
            )),
            false => Either::Left(stream),
        };
        let config =
            WebSocketConfig::default().read_buffer_size(BUFFER_BYTES).write_buffer_size(BUFFER_BYTES);
        let (socket, _) = client_async_with_config(request, stream, Some(config)).await?;
        Ok(Link { socket, encoding, unsent: VecDeque::new(), is_flushed: true, is_drained: false })
    }

    pub fn send(&mut self, message: &ClientMessage) {
        let frame =
            self.encoding.encode_client(message).expect("tokens and calls are checked on their way in");
        self.unsent.push_back(match self.encoding {
            Encoding::Json => Message::text(String::from_utf8(frame).expect("JSON is UTF-8")),
            Encoding::MessagePack => Message::binary(frame),
        });
    }

    pub fn ping(&mut self) {
        self.unsent.push_back(Message::Ping(Default::default()));
    }

    /// Writes what it can, and reads the next frame. One that holds no message is only a sign of life.
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<ServerMessage>, Failure>> {
        let written = self.poll_write(cx);
        // Even after a failed write, what the node said last may explain it.
        if let Poll::Ready(frame) = self.poll_frame(cx) {
            return Poll::Ready(match frame.transpose()? {
                Some(frame @ (Message::Text(_) | Message::Binary(_))) => {
                    Ok(Some(self.encoding.decode_server(&frame.into_data())?))
                }
                Some(Message::Close(_)) | None => Err("the node closed the connection".into()),
                Some(_) => Ok(None),
            });
        }
        ready!(written)?;
        Poll::Pending
    }

    /// Whether any bytes have arrived since the last call.
    pub fn take_has_read(&mut self) -> bool {
        std::mem::take(match self.socket.get_mut() {
            Either::Left(plain) => &mut plain.has_read,
            Either::Right(secure) => &mut secure.get_mut().0.has_read,
        })
    }

    fn poll_frame(&mut self, cx: &mut Context<'_>) -> Poll<Option<Result<Message, Error>>> {
        if self.is_drained
            && let Either::Left(plain) = self.socket.get_ref()
        {
            ready!(plain.stream.poll_read_ready(cx))?;
        }
        let frame = self.socket.poll_next_unpin(cx);
        self.is_drained = frame.is_pending();
        frame
    }

    fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Error>> {
        while !self.unsent.is_empty() {
            ready!(self.socket.poll_ready_unpin(cx))?;
            self.socket.start_send_unpin(self.unsent.pop_front().expect("there is one"))?;
            self.is_flushed = false;
        }
        if !self.is_flushed {
            ready!(self.socket.poll_flush_unpin(cx))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }
}
