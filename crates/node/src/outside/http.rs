//! One try at a call, over HTTP. Each request, the first or a redirected one, goes to a listed service's origin or nowhere.

use std::collections::BTreeMap;

use reqwest::header::{AUTHORIZATION, COOKIE, LOCATION, RETRY_AFTER};
use reqwest::{Certificate, Client, Method, Url, redirect};
use unzoned_api::outside::calls::{Failure, judge};
use unzoned_api::outside::{MAX_RESPONSE_BYTES, Outcome, Response, Service, Try};

const MAX_REDIRECTS: usize = 5;

pub struct Http {
    client: Client,
    services: BTreeMap<&'static str, Service>,
}

impl Http {
    pub fn new(services: BTreeMap<&'static str, Service>) -> anyhow::Result<Http> {
        let mut client =
            Client::builder().redirect(redirect::Policy::none()).no_proxy().user_agent("unzoned");
        let mut parsed = tokio_rustls::rustls::RootCertStore::empty();
        for authority in rustls_native_certs::load_native_certs().certs {
            if parsed.add(authority.clone()).is_ok() {
                client = client.add_root_certificate(Certificate::from_der(&authority)?);
            }
        }
        Ok(Http { client: client.build()?, services })
    }

    pub async fn send(&self, tried: &Try) -> Result<Outcome, Failure> {
        let name = &*tried.request.service;
        let service = self.services.get(name).ok_or_else(|| format!("a node does not list `{name}`"))?;
        let exchange = tokio::time::timeout(service.timeout, self.follow(service, tried)).await;
        exchange.map_err(|_| format!("no answer within {:?}", service.timeout))?
    }

    async fn follow(
        &self,
        first: &Service,
        Try { request, idempotency_key, .. }: &Try,
    ) -> Result<Outcome, Failure> {
        let asked = request.url(first);
        let (mut url, mut body) = (asked.clone(), request.body.clone());
        let mut method: Method = request.method.parse().map_err(|why| format!("{why}"))?;
        // Once the call has been led away, it is another service that chooses where it goes next.
        let mut has_strayed = false;
        // A refusal may be of the way in which the call was sent on, and not of what it asks.
        let mut is_in_doubt = false;
        for _ in 0..=MAX_REDIRECTS {
            let Some(best) = self.services.values().filter_map(|service| claim(service, &url)).max() else {
                let origin = url.origin().ascii_serialization();
                return Ok(Outcome::Unknown(format!(
                    "it was redirected to {origin:.300}, which the game does not list"
                )));
            };
            has_strayed |= url != asked && claim(first, &url) < Some(best);
            is_in_doubt |= has_strayed;
            let mut next = self.client.request(method.clone(), url.clone());
            for (name, value) in
                request.headers.iter().filter(|(name, _)| !(has_strayed && is_credential(name)))
            {
                next = next.header(name, value);
            }
            if !has_strayed {
                next = next.headers(first.headers.clone());
            }
            next = next.header("idempotency-key", idempotency_key);
            // Some servers refuse a `POST` that does not give its length, even if that is zero.
            if method != Method::GET || !body.is_empty() {
                next = next.header("content-length", body.len()).body(body.clone());
            }
            let response = match next.send().await {
                // No later try could be built either.
                Err(error) if error.is_builder() => return Ok(Outcome::Unknown(failure(error).why)),
                sent => sent.map_err(failure)?,
            };
            let status @ (301..=303 | 307 | 308) = response.status().as_u16() else {
                return Ok(match read(response).await? {
                    Outcome::Answered(answer) if is_in_doubt && !answer.is_success() => {
                        Outcome::Unknown(format!(
                            "it was redirected, perhaps after it was carried out, and then got {}",
                            answer.status
                        ))
                    }
                    outcome => outcome,
                });
            };
            let location = response.headers().get(LOCATION).and_then(|it| str::from_utf8(it.as_bytes()).ok());
            let Some(location) = location.and_then(|location| url.join(location).ok()) else {
                return judge(Response::new(status, Vec::new()), 0);
            };
            url = location;
            // These may mean that the request has been carried out, and that its result is to be fetched.
            is_in_doubt |= matches!(status, 301..=303) && !method.is_safe();
            if status == 303 {
                (method, body) = (Method::GET, Default::default());
            }
        }
        Ok(Outcome::Unknown(format!("it was redirected more than {MAX_REDIRECTS} times")))
    }
}

/// How surely an address is this service's, which may share its origin with others. `None` at any other origin.
fn claim(service: &Service, url: &Url) -> Option<usize> {
    let base = service.url.path().trim_end_matches('/');
    let is_under = url.path().strip_prefix(base).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'));
    (service.url.origin() == url.origin()).then_some(if is_under { base.len() + 1 } else { 0 })
}

/// Of the headers that a task has set.
fn is_credential(header: &str) -> bool {
    [AUTHORIZATION, COOKIE].iter().any(|name| name == header)
}

async fn read(mut response: reqwest::Response) -> Result<Outcome, Failure> {
    let retry_after_s =
        response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
    let (status, mut body) = (response.status().as_u16(), Vec::new());
    while body.len() <= MAX_RESPONSE_BYTES
        && let Some(chunk) = response.chunk().await.map_err(failure)?
    {
        body.extend_from_slice(&chunk);
    }
    judge(Response::new(status, body), retry_after_s.unwrap_or(0).saturating_mul(1000))
}

/// Without the URL, which may hold a player's data.
fn failure(error: reqwest::Error) -> Failure {
    format!("{:#}", anyhow::Error::new(error.without_url())).into()
}
