//! Players' WebSockets. Each is upgraded here, at the door, and then belongs to one gateway.

mod buffers;
mod conduct;
mod connection;
mod greeters;
mod inside;
mod mailbox;
mod pings;
mod rounds;
mod shard;
mod socket;
mod strangers;
pub mod workers;

use std::io::Write;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConnection;
use tokio_tungstenite::accept_hdr_async_with_config;
use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::handshake::server::{Callback, ErrorResponse, Request, Response};
use tokio_tungstenite::tungstenite::http::header::{CONTENT_LENGTH, SEC_WEBSOCKET_PROTOCOL};
use tokio_tungstenite::tungstenite::http::{HeaderValue, StatusCode};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tracing::warn;
use unzoned_protocol::Encoding;

pub use self::greeters::Greeters;
pub use self::inside::{Inside, OwnTokens};
pub use self::mailbox::Mailbox;
pub use self::shard::Shard;
use self::strangers::{Place, Strangers};
use crate::board::Board;
use crate::clock::Throttle;
use crate::login::{Excess, Login, Seat};
use crate::process;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const NOT_A_WEBSOCKET: &[u8] =
    b"HTTP/1.1 426 Upgrade Required\r\nupgrade: websocket\r\nconnection: close\r\n\r\n\
    This port is for players: open a WebSocket to /play.\n";
const FULL: &[u8] =
    b"HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\n\r\nThis node is full: try another.\n";
const NOT_TLS: &[u8] =
    b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\r\nThis port speaks TLS: connect with wss://.\n";
/// The first byte that a client of TLS sends.
const TLS_HANDSHAKE: u8 = 22;

pub struct Door {
    pub gateways: Vec<Arc<Mailbox>>,
    pub greeters: Greeters,
    pub login: Arc<Login>,
    pub board: Arc<Board>,
    pub max_files: u64,
    pub max_strangers: usize,
}

/// A connection whose handshakes are done.
pub struct Arrival {
    greeted: Greeted,
    seat: Option<Seat<IpAddr>>,
    place: Place,
}

struct Greeted {
    stream: std::net::TcpStream,
    tls: Option<Box<ServerConnection>>,
    encoding: Encoding,
}

/// Deals new connections to the gateways in turn, for ever.
///
/// This thread only accepts, and the greeters' threads do the handshakes. When a node dies
/// its players all come at once, and one who finds the kernel's backlog full is not heard for a second.
pub async fn serve(listener: TcpListener, door: Door) {
    let Door { gateways, greeters, login, board, max_files, max_strangers } = door;
    let mut strangers = Strangers::new(max_strangers);
    for gateway in gateways.into_iter().cycle() {
        let (stream, from) = process::accept(&listener).await;
        let Ok(mut stream) = stream.into_std() else { continue };
        // A new file gets the lowest free number, so all below this one are taken.
        let fits = |stream: &std::net::TcpStream| (stream.as_raw_fd() as u64) < max_files;
        if !fits(&stream) {
            let Some(renumbered) = strangers.make_room(|| stream.try_clone().ok().filter(fits)).await else {
                turn_away(&stream, max_files);
                continue;
            };
            stream = renumbered;
        }
        let Ok(seat) = login.admit(from.ip()).map_err(|excess| limit(&stream, from.ip(), excess)) else {
            board.count("connections_limited");
            continue;
        };
        // Meanwhile, further connections wait in the kernel's backlog.
        let mut place = strangers.enter().await;
        let (tls, board) = (login.tls(), board.clone());
        greeters.spawn(async move {
            tokio::select! {
                biased;
                greeted = timeout(HANDSHAKE_TIMEOUT, greet(stream, tls)) => {
                    if let Ok(Some(greeted)) = greeted {
                        gateway.push_connection(Arrival { greeted, seat, place });
                    }
                }
                () = place.forfeited() => board.count("strangers_evicted"),
            }
        });
    }
}

/// The answer is in the clear even on a port with TLS, since the handshake is the cost to be spared.
fn limit(mut stream: &std::net::TcpStream, address: IpAddr, excess: Excess) {
    static COMPLAINTS: Throttle = Throttle::new();
    let advice = excess.advice("address");
    let answer = format!("HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\n\r\n{advice}\n");
    drop(stream.write(answer.as_bytes()));
    if COMPLAINTS.allows() {
        warn!(?excess, "turning away {address}: if it is a proxy of yours, add it to --unlimited-from");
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
async fn greet(stream: std::net::TcpStream, tls: Option<TlsAcceptor>) -> Option<Greeted> {
    let mut stream = TcpStream::from_std(stream).ok()?;
    stream.set_nodelay(true).ok()?;
    let Some(acceptor) = tls else {
        let encoding = shake_hands(&mut rationed(&mut stream)).await?;
        return Some(Greeted { stream: stream.into_std().ok()?, tls: None, encoding });
    };
    let mut first = [0];
    if stream.peek(&mut first).await.is_err() || first != [TLS_HANDSHAKE] {
        // To close with the request unread would reset the connection, and lose the advice.
        drop(stream.try_read(&mut vec![0; 4096]));
        drop(stream.write_all(NOT_TLS).await);
        return None;
    }
    // Boxed, so that a node without TLS does not make room for it in every greeting.
    Box::pin(async {
        let mut sealed = acceptor.accept(rationed(&mut stream)).await.ok()?;
        let encoding = shake_hands(&mut sealed).await?;
        let tls = sealed.into_inner().1;
        Some(Greeted { stream: stream.into_std().ok()?, tls: Some(Box::new(tls)), encoding })
    })
    .await
}

/// The stream, which seems to end after as much as a stranger may send. Each library would gather 64 KiB.
fn rationed(stream: &mut TcpStream) -> impl AsyncRead + AsyncWrite + Unpin {
    let (input, output) = stream.split();
    tokio::io::join(input.take(strangers::MAX_BYTES as u64), output)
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
