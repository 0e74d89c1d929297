//! The admin port's connections: TLS if the node has a certificate, then the guard, then the routes.
//!
//! A port with TLS still answers the probes in plain HTTP, so that whatever probes it needs no setting up.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use axum::Router;
use axum::http::header::{X_CONTENT_TYPE_OPTIONS, X_FRAME_OPTIONS};
use axum::http::{HeaderValue, Request};
use axum::response::Response;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tracing::{info, warn};

use super::guard::{Guard, Verdict};
use super::lobby::{Known, Lobby};
use super::{Certificate, Renewed, tls};
use crate::board::Board;
use crate::clock::Throttle;
use crate::{NodeConfig, process};

const MAX_HEAD_BYTES: usize = 64 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// For the head of each request, and so also for an idle connection.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// From 1970 to the last day of the year 9999.
const LAST_DATE: Duration = Duration::from_secs(253_402_214_400);

static COMPLAINTS: Throttle = Throttle::new();

pub struct AdminPort {
    guard: Guard,
    certificate: Option<Renewed<Certificate>>,
    board: Arc<Board>,
}

struct Caller {
    port: Arc<AdminPort>,
    routes: TowerToHyperService<Router>,
    address: SocketAddr,
    known: Known,
}

impl AdminPort {
    /// Fails if a file of tokens is of no use.
    pub fn new(
        config: &NodeConfig,
        certificate: Option<Renewed<Certificate>>,
        board: Arc<Board>,
    ) -> anyhow::Result<AdminPort> {
        Ok(AdminPort { guard: Guard::new(config)?, certificate, board })
    }

    /// Takes connections for ever.
    pub async fn serve(self, listener: TcpListener, max_connections: usize, routes: Router) {
        let (port, routes) = (Arc::new(self), TowerToHyperService::new(routes));
        let mut lobby = Lobby::new(max_connections);
        loop {
            let (stream, address) = process::accept(&listener).await;
            let known = Known::default();
            let caller = Caller { port: port.clone(), routes: routes.clone(), address, known: known.clone() };
            if lobby.enter(address.ip(), known, tokio::spawn(caller.serve(stream)).abort_handle()) {
                port.board.count("admin_connections_evicted");
            }
            // A flood must not push a caller out before it has had a turn.
            tokio::task::yield_now().await;
        }
    }
}

impl Caller {
    async fn serve(self, stream: TcpStream) {
        drop(stream.set_nodelay(true));
        let Some(certificate) = &self.port.certificate else { return self.converse(stream, false).await };
        let Ok(Ok(is_tls)) = timeout(HANDSHAKE_TIMEOUT, tls::is_next(&stream)).await else { return };
        if !is_tls {
            return self.converse(stream, true).await;
        }
        let acceptor = TlsAcceptor::from(certificate.get().admin_server.clone());
        match timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await {
            Ok(Ok(stream)) => self.converse(stream, false).await,
            Ok(Err(error)) => tls::explain(&error).into_iter().for_each(|why| self.complain(&why)),
            Err(_) => {}
        }
    }

    async fn converse(&self, stream: impl AsyncRead + AsyncWrite + Unpin, lacks_tls: bool) {
        let service = service_fn(|request| self.answer(request, lacks_tls));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
        let mut talk = pin!(http.serve_connection(TokioIo::new(stream), service));
        poll_fn(
            |cx| if http_can_write_the_date() { talk.as_mut().poll(cx).map(drop) } else { Poll::Ready(()) },
        )
        .await
    }

    async fn answer(&self, mut request: Request<Incoming>, lacks_tls: bool) -> Result<Response, Infallible> {
        request.extensions_mut().insert(self.address);
        let (method, path) = (request.method(), request.uri().path());
        let verdict = self.port.guard.judge(method, path, request.headers(), lacks_tls);
        if verdict == Verdict::Welcome {
            self.known.set();
            // A recorder or a backup asks many times a second, and its route logs the first. That of queries logs those that
            // change something.
            if !method.is_safe()
                && (method.as_str(), path) != ("POST", "/record")
                && !["/job/", "/query/"].iter().any(|it| path.starts_with(it))
            {
                info!("the admin port was asked by {} to {method} {path:.100}", self.address);
            }
        }
        let mut response = match verdict.objection() {
            None => self.routes.call(request).await?,
            Some(objection) => {
                let path = path.chars().take(100).flat_map(char::escape_default).collect::<String>();
                self.complain(&format!("it asked for {path}, but {objection}"));
                verdict.refusal(objection)
            }
        };
        let headers = response.headers_mut();
        headers.insert(X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
        headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        unzoned_control::generation::check();
        Ok(response)
    }

    fn complain(&self, why: &str) {
        self.port.board.count("admin_refused");
        if COMPLAINTS.allows() {
            warn!("refused {} at the admin port: {why}", self.address);
        }
    }
}

/// hyper writes the date whenever it is polled, even if it is to send none, and panics if it cannot.
fn http_can_write_the_date() -> bool {
    let can = UNIX_EPOCH.elapsed().is_ok_and(|date| date < LAST_DATE);
    if !can && COMPLAINTS.allows() {
        warn!("the admin port cannot answer while the year is before 1970 or after 9999. Set the clock");
    }
    can
}
