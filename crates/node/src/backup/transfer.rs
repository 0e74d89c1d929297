//! A request to a bucket takes as long as it needs, and fails only if it stops moving.
//!
//! The library's own limit is for a whole request, which would set a least speed for the link.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::TryStreamExt;
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, PutPayload};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const SILENCE: Duration = Duration::from_secs(30);
const CHUNK_BYTES: usize = 32 << 10;

static UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

pub fn is_under_way() -> bool {
    UNDER_WAY.load(Relaxed) > 0
}

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(&options.clone().with_timeout_disabled())?;
        Ok(HttpClient::new(Watched(client)))
    }
}

#[derive(Debug)]
struct Watched(HttpClient);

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

    async fn exchange(
        &self,
        client: &HttpClient,
        mut request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        if request.body().content_length() > CHUNK_BYTES {
            let pieces: Vec<Bytes> = request.body().clone().into_data_stream().try_collect().await?;
            let chunks =
                pieces.iter().flat_map(|piece| piece.chunks(CHUNK_BYTES).map(|it| piece.slice_ref(it)));
            let chunks =
                chunks.map(|bytes| Bytes::from_owner(Chunk { bytes, moved_at: self.moved_at.clone() }));
            *request.body_mut() = PutPayload::from_iter(chunks).into();
        }
        let ((head, body), mut bytes) = (client.execute(request).await?.into_parts(), Vec::new());
        let mut body = body.bytes_stream();
        while let Some(piece) = body.try_next().await? {
            *self.moved_at.lock() = Instant::now();
            bytes.extend_from_slice(&piece);
        }
        Ok(HttpResponse::from_parts(head, bytes.into()))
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

/// The connection drops it once the socket has taken it.
struct Chunk {
    bytes: Bytes,
    moved_at: Arc<Mutex<Instant>>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        *self.moved_at.lock() = Instant::now();
    }
}
