//! Decides on each request to the admin port, before any route sees it. So a new route is protected unless
//! it is named here. A route that changes something must not answer to `GET`.
//!
//! A browser is the danger even on loopback, since any page that the operator visits can make it send requests:
//!
//! - To this port's own address, with the password that the browser remembers. It says so, in `Sec-Fetch-Site`
//!   or `Origin`, and is refused.
//! - To the page's own name, after pointing that at this port. It then has no password for it. A port that
//!   needs none answers only to names that no stranger can own.

use std::net::IpAddr;

use axum::http::header::{AUTHORIZATION, HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use subtle::ConstantTimeEq;

use super::{Renewed, Texts, files};
use crate::NodeConfig;

const PROBES: [&str; 3] = ["/healthz", "/readyz", "/servingz"];
const PRIVATE_SUFFIXES: [&str; 4] = [".localhost", ".local", ".internal", ".svc"];
const MAX_TOKENS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Probe,
    Welcome,
    NeedsTls,
    NeedsToken,
    MetricsOnly,
    ReadOnly,
    OtherSite,
    OtherHost,
}

pub struct Guard {
    tokens: Option<Renewed<Tokens>>,
    advertised: Option<String>,
}

struct Tokens {
    admin: Vec<String>,
    read: Vec<String>,
    metrics: Vec<String>,
}

/// The lines of a file of tokens. There is at least one.
pub fn token_lines(text: &str) -> anyhow::Result<Vec<String>> {
    Ok(files::secrets(text, MAX_TOKENS)?.into_iter().map(String::from).collect())
}

impl Tokens {
    fn new(texts: Texts<'_, 3>) -> anyhow::Result<Tokens> {
        let [admin, read, metrics] = texts.map(|text| text.map_or(Ok(Vec::new()), token_lines));
        Ok(Tokens { admin: admin?, read: read?, metrics: metrics? })
    }
}

impl Guard {
    pub fn new(config: &NodeConfig) -> anyhow::Result<Guard> {
        let files =
            [&config.admin_token_file, &config.read_token_file, &config.metrics_token_file].map(Clone::clone);
        let advertised = config.admin_advertise.as_deref().map(host_of);
        Ok(Guard { tokens: Renewed::start(files, Tokens::new)?, advertised })
    }

    /// `lacks_tls` if the port has a certificate, and this connection does not use it.
    pub fn judge(&self, method: &Method, path: &str, headers: &HeaderMap, lacks_tls: bool) -> Verdict {
        if PROBES.contains(&path) {
            return Verdict::Probe;
        } else if lacks_tls {
            return Verdict::NeedsTls;
        } else if is_from_another_site(method, path, headers) {
            return Verdict::OtherSite;
        }
        let Some(tokens) = self.tokens.as_ref().map(Renewed::get) else {
            let is_ours = headers.get(HOST).is_none_or(|host| self.is_private(host));
            return if is_ours { Verdict::Welcome } else { Verdict::OtherHost };
        };
        let token = token_in(headers).unwrap_or_default();
        let is_among = |known: &[String]| known.iter().any(|it| it.as_bytes().ct_eq(&token).into());
        match [&tokens.admin, &tokens.read, &tokens.metrics].map(|known| is_among(known)) {
            [true, ..] => Verdict::Welcome,
            [_, true, _] if only_reads(method, path) => Verdict::Welcome,
            [_, true, _] => Verdict::ReadOnly,
            [.., true] if path == "/metrics" => Verdict::Welcome,
            [.., true] => Verdict::MetricsOnly,
            [false, false, false] => Verdict::NeedsToken,
        }
    }

    fn is_private(&self, host: &HeaderValue) -> bool {
        let Ok(host) = host.to_str().map(host_of) else { return false };
        host.parse::<IpAddr>().is_ok()
            || !host.contains('.')
            || PRIVATE_SUFFIXES.iter().any(|suffix| host.ends_with(suffix))
            || self.advertised.as_ref() == Some(&host)
    }
}

impl Verdict {
    /// `None` if the request may go on to its route.
    pub fn objection(self) -> Option<&'static str> {
        Some(match self {
            Verdict::Probe | Verdict::Welcome => return None,
            Verdict::NeedsTls => "this port has TLS: use https://",
            Verdict::MetricsOnly => "that token is good only for /metrics",
            Verdict::ReadOnly => {
                "that token can only read: it is good for the console, `top`, `inspect`, `list` and `export`"
            }
            Verdict::OtherSite => "a page from another site may not call the admin port",
            Verdict::OtherHost => {
                "without --admin-token-file, this port answers only to an IP address, a private name, or the \
                 name in --admin-advertise"
            }
            Verdict::NeedsToken => {
                "this needs a line of the node's --admin-token-file: as a bearer token, as the password of any \
                 user, or in a command's --admin-token-file"
            }
        })
    }

    pub fn refusal(self, objection: &str) -> Response {
        let text = format!("{objection}\n");
        if self == Verdict::NeedsToken {
            (StatusCode::UNAUTHORIZED, [(WWW_AUTHENTICATE, "Basic realm=\"Unzoned\"")], text).into_response()
        } else {
            (StatusCode::FORBIDDEN, text).into_response()
        }
    }
}

/// Not `/query` or `/job`, by which a tool also gives orders, and has nodes write to a place of its choice.
fn only_reads(method: &Method, path: &str) -> bool {
    match *method {
        Method::GET | Method::HEAD => {
            ["/", "/status", "/metrics", "/api/overview", "/api/object"].contains(&path)
                || path.starts_with("/console/")
        }
        Method::POST => ["/api/keys", "/api/export"].contains(&path),
        _ => false,
    }
}

fn is_from_another_site(method: &Method, path: &str, headers: &HeaderMap) -> bool {
    let header = |name: &str| headers.get(name).map(HeaderValue::as_bytes);
    match (header("sec-fetch-site"), header(ORIGIN.as_str())) {
        (Some(b"same-origin" | b"none"), _) | (None, None) => false,
        // A link to the console, as in an alert.
        (Some(_), _) => {
            !(method == Method::GET && path == "/" && header("sec-fetch-dest") == Some(b"document"))
        }
        (None, Some(origin)) => {
            let host = origin.strip_prefix(b"http://").or(origin.strip_prefix(b"https://"));
            host.is_none() || host != header(HOST.as_str())
        }
    }
}

fn token_in(headers: &HeaderMap) -> Option<Vec<u8>> {
    let (scheme, rest) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let pair = BASE64_STANDARD.decode(rest.trim()).ok()?;
        return Some(pair.splitn(2, |&byte| byte == b':').nth(1)?.to_vec());
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| rest.trim().into())
}

fn host_of(address: &str) -> String {
    let host = address.rsplit_once(':').filter(|(_, port)| !port.contains(']')).map_or(address, |it| it.0);
    host.trim_matches(['[', ']']).to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    fn guard(has_tokens: bool) -> Guard {
        let tokens = Tokens {
            admin: vec!["old".into(), "new".into()],
            read: vec!["look".into()],
            metrics: vec!["scrape".into()],
        };
        Guard {
            tokens: has_tokens.then(|| Renewed::fixed(tokens)),
            advertised: Some("n1.example.com".into()),
        }
    }

    /// `request` is its first line and its headers, with bars between them.
    fn judge(guard: &Guard, request: &str) -> Verdict {
        let mut lines = request.split(" | ");
        let (method, path) = lines.next().unwrap().split_once(' ').unwrap();
        let headers = lines.map(|line| line.split_once(": ").unwrap());
        let headers = headers.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect();
        guard.judge(&method.parse().unwrap(), path, &headers, false)
    }

    #[test]
    fn every_path_but_the_probes_needs_a_token() {
        for (request, verdict) in [
            ("GET /readyz", Probe),
            ("GET /servingz", Probe),
            ("GET /readyz/../status", NeedsToken),
            ("GET /added-next-year", NeedsToken),
            ("GET /metrics | authorization: Bearer ", NeedsToken),
            ("GET /metrics | authorization: Bearer ne", NeedsToken),
            ("GET /metrics | authorization: bearer scrape", Welcome),
            ("GET /status | authorization: Bearer scrape", MetricsOnly),
            ("POST /drain | authorization: Bearer new | host: anything.example.com", Welcome),
            ("GET / | authorization: Basic bWU6b2xk", Welcome),
            ("GET / | authorization: Basic b2xk", NeedsToken),
        ] {
            assert_eq!(judge(&guard(true), request), verdict, "{request}");
        }
    }

    #[test]
    fn another_sites_page_is_refused_even_with_the_browsers_password() {
        for (request, verdict) in [
            ("POST /drain | sec-fetch-site: same-origin", Welcome),
            ("POST /drain | sec-fetch-site: cross-site | sec-fetch-dest: document", OtherSite),
            ("POST /drain | sec-fetch-site: same-site", OtherSite),
            ("GET /status | sec-fetch-site: cross-site | sec-fetch-dest: script", OtherSite),
            ("GET / | sec-fetch-site: cross-site | sec-fetch-dest: iframe", OtherSite),
            ("GET / | sec-fetch-site: cross-site | sec-fetch-dest: document", Welcome),
            ("POST /drain | host: n1:2 | origin: http://n1:2", Welcome),
            ("POST /drain | host: n1:2 | origin: http://n1:3", OtherSite),
            ("POST /drain | origin: null", OtherSite),
        ] {
            let request = format!("{request} | authorization: Bearer new");
            assert_eq!([true, false].map(|it| judge(&guard(it), &request)), [verdict; 2], "{request}");
        }
    }

    #[test]
    fn a_port_without_tokens_answers_to_no_name_that_a_stranger_could_own() {
        let verdict = |host| judge(&guard(false), &format!("GET /status | host: {host}"));
        for host in ["127.0.0.1:2", "[::1]:2", "[::1]", "localhost:2", "n1.game.svc", "N1.example.com:2"] {
            assert_eq!(verdict(host), Welcome, "{host}");
        }
        for host in ["example.com:2", "127.0.0.1.example.com", "localhost.example.com"] {
            assert_eq!(verdict(host), OtherHost, "{host}");
        }
    }

    #[test]
    fn a_token_that_can_only_read_opens_nothing_that_changes_or_sends_anything() {
        let verdict = |request| judge(&guard(true), &format!("{request} | authorization: Bearer look"));
        for request in
            ["GET /", "GET /console/views.js", "GET /api/object", "POST /api/export", "GET /metrics"]
        {
            assert_eq!(verdict(request), Welcome, "{request}");
        }
        for request in
            ["POST /drain", "POST /query/1/1/0", "POST /job/1/1", "POST /record", "GET /map", "PUT /status"]
        {
            assert_eq!(verdict(request), ReadOnly, "{request}");
        }
    }
}
