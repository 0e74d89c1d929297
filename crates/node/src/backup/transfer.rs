//! A request to a bucket takes as long as it needs, and fails only if it stops moving.
//!
//! The library's own limit is for a whole request, which would set a least speed for the link.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpService,
};
use parking_lot::Mutex;
use reqwest_of_object_store as http;
use tokio::time::{Instant, sleep_until};

const CONNECT_WITHIN: Duration = Duration::from_secs(5);
const SILENCE: Duration = Duration::from_secs(30);
const CHUNK_BYTES: usize = 32 << 10;

static UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

pub fn is_under_way() -> bool {
    UNDER_WAY.load(Relaxed) > 0
}

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = http::Client::builder().no_proxy().redirect(http::redirect::Policy::none());
        let client = client.connect_timeout(CONNECT_WITHIN).http1_only().no_gzip().build();
        let client =
            client.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Watched(client)))
    }
}

#[derive(Debug)]
struct Watched(http::Client);

#[async_trait]
impl HttpService for Watched {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let transfer = Transfer::begin();
        tokio::select! {
            biased;
            response = transfer.exchange(&self.0, request) => response,
            () = transfer.falls_silent() => {
                Err(HttpError::new(HttpErrorKind::Timeout, io::Error::from(io::ErrorKind::TimedOut)))
            }
        }
    }
}

struct Transfer {
    began: Instant,
    moved_at: Arc<Mutex<Instant>>,
}

impl Transfer {
    fn begin() -> Transfer {
        UNDER_WAY.fetch_add(1, Relaxed);
        Transfer { began: Instant::now(), moved_at: Arc::new(Instant::now().into()) }
    }

    async fn exchange(&self, client: &http::Client, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let request = request.map(|body| self.watch(body)).try_into().map_err(classify)?;
        let (mut answer, mut bytes) = (client.execute(request).await.map_err(classify)?, Vec::new());
        while let Some(chunk) = answer.chunk().await.map_err(classify)? {
            *self.moved_at.lock() = Instant::now();
            bytes.extend_from_slice(&chunk);
        }
        let mut response = HttpResponse::new(bytes.into());
        (*response.status_mut(), *response.headers_mut()) = (answer.status(), answer.headers().clone());
        Ok(response)
    }

    /// The connection asks for another chunk only when the socket has taken the earlier ones.
    fn watch(&self, body: HttpRequestBody) -> http::Body {
        if let Some(small) = body.as_bytes() {
            return small.clone().into();
        }
        let split = |piece: Bytes| {
            stream::iter(Vec::from_iter(
                piece.chunks(CHUNK_BYTES).map(|it| Ok::<_, HttpError>(piece.slice_ref(it))),
            ))
        };
        let (chunks, moved_at) = (body.into_data_stream().map_ok(split).try_flatten(), self.moved_at.clone());
        http::Body::wrap_stream(chunks.inspect_ok(move |_| *moved_at.lock() = Instant::now()))
    }

    /// The last bytes wait in buffers where nobody sees them move, and for the longer, the slower the link has been.
    async fn falls_silent(&self) {
        loop {
            let moved_at = *self.moved_at.lock();
            sleep_until(moved_at + SILENCE + (moved_at - self.began)).await;
            if *self.moved_at.lock() == moved_at {
                return;
            }
        }
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        UNDER_WAY.fetch_sub(1, Relaxed);
    }
}

/// The kind tells the library whether to try again.
fn classify(error: http::Error) -> HttpError {
    let kind = match &error {
        it if it.is_builder() => HttpErrorKind::InvalidRequest,
        it if it.is_connect() => HttpErrorKind::Connect,
        it if it.is_request() => HttpErrorKind::Request,
        _ => HttpErrorKind::Interrupted,
    };
    HttpError::new(kind, error.without_url())
}
