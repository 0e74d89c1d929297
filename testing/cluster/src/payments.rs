//! A payment service on a port of this machine, for the game `shop`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::http::{HeaderMap, Uri};
use axum::response::Response;
use tokio::net::TcpListener;

/// One request, as it arrived.
#[derive(Clone, Debug)]
pub struct Charge {
    pub path: String,
    pub idempotency_key: String,
    pub secret: String,
    /// How many have had its path before it.
    pub earlier: usize,
}

pub struct Payments {
    pub url: String,
    charges: Arc<Mutex<BTreeMap<String, Vec<Charge>>>>,
}

impl Payments {
    /// If `answer` gives `None`, the connection stays silent.
    pub async fn start(
        answer: impl Fn(&Charge) -> Option<Response> + Clone + Send + Sync + 'static,
    ) -> Payments {
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let payments =
            Payments { url: format!("http://{}/v1", port.local_addr().unwrap()), charges: Arc::default() };
        let charges = payments.charges.clone();
        let serve = move |uri: Uri, headers: HeaderMap, _body: Bytes| async move {
            let header = |name: &str| headers.get(name).map_or("", |it| it.to_str().unwrap()).to_owned();
            let (idempotency_key, secret) = (header("idempotency-key"), header("x-secret"));
            let mut charge = Charge { path: uri.to_string(), idempotency_key, secret, earlier: 0 };
            if let Ok(mut charges) = charges.lock() {
                let same = charges.entry(charge.path.clone()).or_default();
                charge.earlier = same.len();
                same.push(charge.clone());
            }
            let Some(response) = answer(&charge) else { return std::future::pending().await };
            response
        };
        tokio::spawn(axum::serve(port, axum::Router::new().fallback(serve)).into_future());
        payments
    }

    pub fn charges(&self) -> Vec<Charge> {
        self.charges.lock().unwrap().values().flatten().cloned().collect()
    }
}
