//! Players' WebSockets. Each is upgraded here, at the door, and then belongs to one gateway's thread.

mod conduct;
mod connection;
pub(crate) mod frames;
mod mailbox;
mod shard;
mod socket;

use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_tungstenite::accept_hdr_async_with_config;
use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::handshake::server::{Callback, ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::http::header::{CONTENT_LENGTH, SEC_WEBSOCKET_PROTOCOL};
use tokio_tungstenite::tungstenite::http::{HeaderValue, StatusCode};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tracing::warn;
use unzoned_protocol::Encoding;

pub use self::mailbox::Mailbox;
pub use self::shard::Shard;
use crate::clock::Throttle;
use crate::process;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Further connections wait in the kernel's backlog.
const MAX_HANDSHAKES: usize = 16_384;
/// A gateway keeps an idle player's session alive, so it must learn when the player's machine is gone.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(120)).with_interval(Duration::from_secs(20));
const NOT_A_WEBSOCKET: &[u8] =
    b"HTTP/1.1 426 Upgrade Required\r\nupgrade: websocket\r\nconnection: close\r\n\r\n\
    This port is for players: open a WebSocket to /play.\n";
const FULL: &[u8] =
    b"HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\n\r\nThis node is full: try another.\n";

/// Deals new connections to the gateways in turn, for ever.
///
/// This thread only accepts, and each gateway has a greeter's thread for its handshakes. When a node dies
/// its players all come at once, and one who finds the kernel's backlog full is not heard for a second.
pub async fn serve(
    listener: TcpListener,
    gateways: Vec<Arc<Mailbox>>,
    greeters: Vec<Handle>,
    max_files: u64,
) {
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    for (gateway, greeter) in gateways.into_iter().zip(greeters).cycle() {
        let permit = handshakes.clone().acquire_owned().await.expect("the semaphore is never closed");
        let Ok(stream) = process::accept(&listener).await.0.into_std() else { continue };
        // A new file gets the lowest free number, so all below this one are taken.
        if stream.as_raw_fd() as u64 >= max_files {
            turn_away(&stream, max_files);
            continue;
        }
        greeter.spawn(async move {
            if let Ok(mut stream) = TcpStream::from_std(stream)
                && let Ok(Some(encoding)) = timeout(HANDSHAKE_TIMEOUT, upgrade(&mut stream)).await
                && let Ok(stream) = stream.into_std()
            {
                gateway.push_connection(stream, encoding);
            }
            drop(permit);
        });
    }
}

/// A store that cannot open a file stops its node, so players must not take the last ones.
fn turn_away(mut stream: &std::net::TcpStream, max_files: u64) {
    static COMPLAINTS: Throttle = Throttle::new();
    drop(stream.write(FULL));
    if COMPLAINTS.allows() {
        warn!(
            "turning players away, since {max_files} files are open: raise the limit (ulimit -n), or add nodes"
        );
    }
}

/// A client may send no frame before it has the answer, so the bare stream can be handed on afterwards.
async fn upgrade(stream: &mut TcpStream) -> Option<Encoding> {
    stream.set_nodelay(true).ok()?;
    SockRef::from(&*stream).set_tcp_keepalive(&KEEPALIVE).ok()?;
    shake_hands(stream).await
}

pub(crate) async fn shake_hands(stream: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> Option<Encoding> {
    let mut encoding = Encoding::Json;
    // Its WebSocket is never used, so it needs no buffer.
    let config = WebSocketConfig::default().read_buffer_size(0);
    let upgraded = accept_hdr_async_with_config(&mut *stream, Negotiate(&mut encoding), Some(config));
    match upgraded.await.map(drop) {
        Ok(()) => return Some(encoding),
        Err(Error::Http(_) | Error::Io(_)) => {}
        Err(_) => drop(stream.write_all(NOT_A_WEBSOCKET).await),
    }
    None
}

/// Checks the path, and picks the first of the client's subprotocols that we speak.
struct Negotiate<'a>(&'a mut Encoding);

impl Callback for Negotiate<'_> {
    fn on_request(self, request: &Request, mut response: Response) -> Result<Response, ErrorResponse> {
        if request.uri().path() != "/play" {
            return Err(refusal(StatusCode::NOT_FOUND, "There is nothing here: connect to /play.\n"));
        }
        if !request.headers().contains_key(SEC_WEBSOCKET_PROTOCOL) {
            return Ok(response);
        }
        let headers = request.headers().get_all(SEC_WEBSOCKET_PROTOCOL);
        let mut offered = headers.iter().flat_map(|header| header.to_str().unwrap_or_default().split(','));
        let Some(encoding) = offered.find_map(|name| Encoding::from_subprotocol(name.trim())) else {
            let advice = "Unsupported subprotocol: ask for unzoned.json or unzoned.msgpack.\n";
            return Err(refusal(StatusCode::BAD_REQUEST, advice));
        };
        *self.0 = encoding;
        response
            .headers_mut()
            .insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(encoding.subprotocol()));
        Ok(response)
    }
}

fn refusal(status: StatusCode, advice: &str) -> ErrorResponse {
    let mut response = ErrorResponse::new(Some(advice.into()));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_LENGTH, advice.len().into());
    response
}
