//! What is sent to a service, and what comes of it.

use std::fmt::Display;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use url::Url;

use super::service::{Service, parse_header};
use crate::{Key, Result, code, encoding, reject};

/// The largest request: its path, query, headers and body together.
pub const MAX_REQUEST_BYTES: usize = 64 << 10;
/// The largest body of a response.
pub const MAX_RESPONSE_BYTES: usize = 128 << 10;

/// The node sets these.
const RESERVED_HEADERS: [&str; 5] =
    ["connection", "content-length", "host", "idempotency-key", "transfer-encoding"];

/// An HTTP request to one of the game's services. It is stored until it has been answered, so put no secret in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use = "nothing is sent until this is given to `tx.call`"]
pub struct Request {
    /// As given to `Game::service`.
    pub service: String,
    /// Such as `POST`.
    pub method: String,
    /// The segments that follow the service's own path, not escaped.
    pub path: Vec<String>,
    /// Not escaped.
    pub query: Vec<(String, String)>,
    /// Besides the service's own.
    pub headers: Vec<(String, String)>,
    /// It may be empty.
    pub body: Bytes,
}

impl Request {
    /// With any method. The path is fixed text: add what varies with [`segment`](Request::segment) and [`query`](Request::query).
    pub fn new(method: &'static str, service: &str, path: &'static str) -> Request {
        let path = Some(path.strip_prefix('/').unwrap_or(path)).filter(|path| !path.is_empty());
        let path = path.into_iter().flat_map(|path| path.split('/')).map(Into::into).collect();
        let (query, headers, body) = Default::default();
        Request { service: service.into(), method: method.into(), path, query, headers, body }
    }

    /// A `GET`.
    pub fn get(service: &str, path: &'static str) -> Request {
        Request::new("GET", service, path)
    }

    /// A `POST`.
    pub fn post(service: &str, path: &'static str) -> Request {
        Request::new("POST", service, path)
    }

    /// Adds one segment to the path. It is escaped, so a player's text cannot lead elsewhere.
    pub fn segment(mut self, text: impl Display) -> Request {
        self.path.push(text.to_string());
        self
    }

    /// Adds a parameter to the query. It is escaped.
    pub fn query(mut self, name: &str, value: impl Display) -> Request {
        self.query.push((name.into(), value.to_string()));
        self
    }

    /// Adds a header.
    pub fn header(mut self, name: &'static str, value: impl Display) -> Request {
        self.headers.push((name.into(), value.to_string()));
        self
    }

    /// Sets the body.
    pub fn body(self, content_type: &str, body: impl Into<Bytes>) -> Request {
        Request { body: body.into(), ..self.header("content-type", content_type) }
    }

    /// Sets the body to anything that serde can write as JSON. Fails with `bad_value` otherwise.
    pub fn json(self, body: &(impl Serialize + ?Sized)) -> Result<Request> {
        let no_json = |why| reject!(code = code::BAD_VALUE, "the request's body cannot be JSON: {why}");
        Ok(self.body("application/json", serde_json::to_vec(body).map_err(no_json)?))
    }

    /// Where it goes, at this service.
    #[doc(hidden)]
    pub fn url(&self, service: &Service) -> Url {
        let mut url = service.url.clone();
        if !self.path.is_empty() {
            url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(&self.path);
        }
        if !self.query.is_empty() {
            url.query_pairs_mut().extend_pairs(&self.query);
        }
        url
    }

    /// The length of its path, query, headers and body together.
    #[doc(hidden)]
    pub fn bytes(&self) -> usize {
        let pairs = self.query.iter().chain(&self.headers).flat_map(|(name, value)| [name, value]);
        self.path.iter().chain(pairs).map(String::len).sum::<usize>() + self.body.len()
    }

    /// What could never be sent is refused while there is a caller to tell.
    pub(super) fn check(&self, service: &Service) -> Result<()> {
        encoding::encode(self, format_args!("a request to `{}`", self.service), MAX_REQUEST_BYTES)?;
        if let Err(why) = self.url(service).as_str().parse::<http::Uri>() {
            return Err(reject!(
                code = code::TOO_LARGE,
                "a request to `{}` cannot be sent once its path and query are escaped: {why}",
                self.service
            ));
        }
        let is_allowed = |(name, value): &(String, String)| {
            parse_header(name, value).is_some_and(|(name, _)| !RESERVED_HEADERS.contains(&name.as_str()))
        };
        let why = if self.method.parse::<http::Method>().is_err() {
            "its method is not one word".into()
        } else if self.path.iter().any(|segment| matches!(&**segment, "" | "." | "..")) {
            "a segment of its path is empty, `.` or `..`".into()
        } else if self.path.iter().any(|segment| segment.contains(char::is_control)) {
            "its path has a control character".into()
        } else if let Some((name, _)) = self.headers.iter().find(|header| !is_allowed(header)) {
            format!("its header `{name}` is the node's to set, or has a character that HTTP does not allow")
        } else {
            return Ok(());
        };
        Err(reject!(code = code::BAD_ARGUMENTS, "a request to `{}` cannot be sent: {why}", self.service))
    }
}

/// One try at a call, as its service sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Try {
    /// The same in each try.
    pub request: Request,
    /// The header `Idempotency-Key`: the same in each try, and in no other call.
    pub idempotency_key: String,
    /// From 1.
    pub number: u32,
}

/// A call that seems to be due. It comes from an attempt that may never commit.
#[doc(hidden)]
#[derive(Clone, Debug)]
pub struct Hint {
    pub call: Key,
    pub caller: SmolStr,
    /// Its number is yet to come, as the reply to a claim.
    pub tried: Try,
}

/// A service's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// Such as 200.
    pub status: u16,
    /// It may be empty.
    pub body: Bytes,
}

impl Response {
    /// For a test's service.
    pub fn new(status: u16, body: impl Into<Bytes>) -> Response {
        Response { status, body: body.into() }
    }

    /// Whether the status is 200 to 299.
    pub fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }

    /// Reads the body as JSON.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(serde_json::from_slice(&self.body)?)
    }
}

/// How a call has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// With a status that is not worth another try: any but 408, 409, 425, 429, and those from 500.
    Answered(Response),
    /// The runtime has given up, for this reason. **The service may have acted all the same.**
    Unknown(String),
}
