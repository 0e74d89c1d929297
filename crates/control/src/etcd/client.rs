//! The few etcd calls that we need, through the JSON gateway that every etcd serves on its client port.
//!
//! The gRPC crates need `protoc` to build, and a game must build with cargo alone.

use std::ops::Range;
use std::str::FromStr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use reqwest::header::{AUTHORIZATION, HeaderValue};
use reqwest::{StatusCode, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::{Mutex, watch};

use super::login::{self, Token};
use super::packing;
use crate::{ControlError, Credentials, EtcdTerm};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A watch on a member that is cut off from the others stays silent, so none is trusted for longer.
const LONGEST_WATCH: Duration = Duration::from_secs(30);
const REFUSED_WATCH_PAUSE: Duration = Duration::from_millis(100);

/// Something that may be better next time.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Hiccup(pub String);

impl From<reqwest::Error> for Hiccup {
    fn from(error: reqwest::Error) -> Hiccup {
        let root = std::iter::successors(std::error::Error::source(&error), |cause| cause.source()).last();
        let text = root.map_or_else(|| error.to_string(), |root| format!("{error}: {root}"));
        // TLS 1.3 refuses a client after the handshake, so its alert may be lost in a reset.
        let is_secure = error.url().is_some_and(|url| url.scheme() == "https");
        let advice = if text.contains("peer certificate") {
            ". etcd's certificate will not do: see --etcd-ca-file"
        } else if is_secure && !error.is_timeout() && !text.contains("Connection refused") {
            ". If this lasts, etcd may be refusing this node: see --etcd-cert-file"
        } else {
            ""
        };
        Hiccup(text + advice)
    }
}

/// etcd has answered, with an error.
struct Refusal {
    url: Url,
    status: StatusCode,
    text: String,
}

impl From<Refusal> for Hiccup {
    fn from(Refusal { url, status, text }: Refusal) -> Hiccup {
        Hiccup(format!("{url} answered {status}: {:.200}{}", text.trim(), login::advice(&text)))
    }
}

/// etcd's count of changes. A key that does not exist was last changed at revision 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd)]
pub(crate) struct Revision(pub i64);

/// Keys that are put under a lease vanish when it is not renewed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lease(pub(super) i64);

#[derive(Clone, Debug)]
pub(crate) struct Entry<T> {
    pub key: String,
    pub value: T,
    pub changed: Revision,
    pub lease: Lease,
}

/// What an etcd member says of itself.
pub(super) struct Status {
    pub revision: Revision,
    /// How many entries its own log has had.
    pub raft_index: i64,
    /// Of its quota, history included.
    pub bytes_in_use: i64,
    pub alarm: Option<String>,
}

/// A transaction's condition.
pub(super) enum Guard<'a> {
    LastChanged(&'a str, Revision),
    HeldBy(&'a str, Lease),
    Has(&'a str, Vec<u8>),
}

/// A transaction's step.
pub(super) enum Op {
    Read(Range<String>),
    Put(String, Vec<u8>, Option<Lease>),
    Delete(Range<String>),
}

/// Wherever a key is read or watched, one that ends in a slash stands for all the keys below it.
pub(super) struct Client {
    plain: reqwest::Client,
    credentials: Option<watch::Receiver<Credentials>>,
    endpoints: Vec<Url>,
    turn: AtomicUsize,
    /// Locked during a login, which costs etcd a tenth of a second. So calls that are refused together make one.
    token: Mutex<Token>,
}

/// How any client for etcd begins. Logins and the map go to its endpoints, and nowhere else.
pub fn etcd_http() -> reqwest::ClientBuilder {
    reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none())
}

impl Client {
    pub fn new(
        endpoints: &[String],
        credentials: Option<watch::Receiver<Credentials>>,
    ) -> Result<Client, ControlError> {
        if endpoints.iter().any(|text| text.contains('@')) {
            return Err(ControlError::EtcdPassword);
        }
        let parse = |text: &String| {
            let url = Url::parse(&if text.contains("://") { text.clone() } else { format!("http://{text}") });
            url.ok()
                .filter(|url| ["http", "https"].contains(&url.scheme()))
                .ok_or(ControlError::EtcdAddress(text.clone()))
        };
        let endpoints: Vec<Url> = endpoints.iter().map(parse).collect::<Result<_, _>>()?;
        if endpoints.is_empty() {
            return Err(ControlError::EtcdAddress(String::new()));
        }
        let plain = etcd_http().build().expect("plain HTTP needs nothing set up");
        Ok(Client { plain, credentials, endpoints, turn: AtomicUsize::new(0), token: Mutex::default() })
    }

    /// Sends later calls to the next of the endpoints.
    pub fn try_another(&self) {
        self.turn.fetch_add(1, Relaxed);
    }

    /// The entries, and the revision at which they were read.
    pub async fn list<T: DeserializeOwned>(&self, key: &str) -> Result<(Vec<Entry<T>>, Revision), Hiccup> {
        listing(&self.read("kv/range", range(key)).await?)
    }

    pub async fn get<T: DeserializeOwned>(&self, key: &str) -> Result<(Option<Entry<T>>, Revision), Hiccup> {
        self.list(key).await.map(|(mut entries, revision)| (entries.pop(), revision))
    }

    /// The entries that have changed since `seen`, how many there are in all, and the revision now.
    pub async fn list_since<T: DeserializeOwned>(
        &self,
        key: &str,
        seen: Revision,
    ) -> Result<(Vec<Entry<T>>, usize, Revision), Hiccup> {
        let mut request = range(key);
        request["min_mod_revision"] = json!(seen.0 + 1);
        let reply = self.read("kv/range", request).await?;
        listing(&reply).map(|(entries, seen)| (entries, number(&reply["count"]), seen))
    }

    /// When a key last changed, the revision now, and the term. It does not fetch the value.
    pub async fn last_changed(&self, key: &str) -> Result<(Revision, Revision, EtcdTerm), Hiccup> {
        let reply = self.read("kv/range", json!({"key": encode(key), "keys_only": true})).await?;
        let (changed, seen) = (&reply["kvs"][0]["mod_revision"], &reply["header"]["revision"]);
        Ok((Revision(number(changed)), Revision(number(seen)), term(&reply)))
    }

    /// False if a guard did not hold.
    pub async fn put_if(
        &self,
        guards: &[Guard<'_>],
        key: &str,
        value: &impl Serialize,
        lease: Option<Lease>,
    ) -> Result<bool, Hiccup> {
        self.write_if(guards, &[Op::Put(key.into(), packing::pack(value), lease)]).await
    }

    pub async fn write_if(&self, guards: &[Guard<'_>], ops: &[Op]) -> Result<bool, Hiccup> {
        Ok(self.call("kv/txn", transaction(guards, ops, &[])).await?["succeeded"] == true)
    }

    /// Whether the guard held, what was read, at which revision, and the term. etcd fills that in last, so it is no earlier than the values.
    pub async fn read_if(
        &self,
        guard: Guard<'_>,
        then: Range<String>,
        otherwise: Range<String>,
    ) -> Result<(bool, Vec<Entry<Vec<u8>>>, Revision, EtcdTerm), Hiccup> {
        let reply =
            self.read("kv/txn", transaction(&[guard], &[Op::Read(then)], &[Op::Read(otherwise)])).await?;
        let entries = entries(&reply["responses"][0]["response_range"]).collect();
        Ok((
            reply["succeeded"] == true,
            entries,
            Revision(number(&reply["header"]["revision"])),
            term(&reply),
        ))
    }

    pub async fn grant(&self, ttl: Duration) -> Result<Lease, Hiccup> {
        Ok(Lease(number(&self.call("lease/grant", json!({"TTL": ttl.as_secs()})).await?["ID"])))
    }

    pub async fn renew(&self, lease: Lease) -> Result<(), Hiccup> {
        let reply = self.call("lease/keepalive", json!({"ID": lease.0})).await?;
        let renewed = number::<i64>(&reply["result"]["TTL"]) > 0;
        renewed.then_some(()).ok_or_else(|| Hiccup("this node's lease ran out".into()))
    }

    /// Rounded down to whole seconds.
    pub async fn time_left(&self, lease: Lease) -> Result<Duration, Hiccup> {
        Ok(Duration::from_secs(number(&self.read("lease/timetolive", json!({"ID": lease.0})).await?["TTL"])))
    }

    /// `None` if this user is not allowed to ask.
    pub async fn status(&self) -> Result<Option<Status>, Hiccup> {
        let status = match self.ask("maintenance/status", &json!({})).await? {
            Err(Refusal { status: StatusCode::FORBIDDEN, .. }) => return Ok(None),
            answer => answer?,
        };
        let mut errors = status["errors"].as_array().into_iter().flatten().filter_map(Value::as_str);
        Ok(Some(Status {
            revision: Revision(number(&status["header"]["revision"])),
            raft_index: number(&status["raftIndex"]),
            bytes_in_use: number(&status["dbSizeInUse"]),
            alarm: errors.find(|error| error.contains("alarm:")).map(|alarm| alarm.trim().into()),
        }))
    }

    /// Whether etcd can still show what a key was at its very first revision. It cannot once it has been compacted.
    pub async fn has_all_history(&self, key: &str) -> bool {
        self.read("kv/range", json!({"key": encode(key), "revision": 1})).await.is_ok()
    }

    pub async fn revoke(&self, lease: Lease) -> Result<(), Hiccup> {
        self.call("lease/revoke", json!({"ID": lease.0})).await.map(drop)
    }

    /// Returns when the key may have changed since `seen`. Read it again to find out.
    pub async fn watch(&self, key: &str, seen: Revision) -> Result<(), Hiccup> {
        let mut request = range(key);
        request["start_revision"] = json!(seen.0 + 1);
        let watch = async {
            let token = self.token.lock().await.clone();
            let mut stream = self.post("watch", &json!({"create_request": request}), &token).send().await?;
            // The first line says that the watch has begun. Whatever follows is news.
            let mut received = Vec::new();
            while !received.trim_ascii_end().contains(&b'\n') {
                let chunk = stream.chunk().await?.ok_or_else(|| Hiccup("etcd ended a watch".into()))?;
                received.extend(chunk);
                // A watch that is refused, as for an old token, is left open. The read that follows logs in again.
                if serde_json::from_slice::<Value>(&received).is_ok_and(|it| it["result"]["canceled"] == true)
                {
                    tokio::time::sleep(REFUSED_WATCH_PAUSE).await;
                    break;
                }
            }
            Ok(())
        };
        tokio::time::timeout(LONGEST_WATCH, watch).await.unwrap_or(Ok(()))
    }

    async fn call(&self, method: &str, request: Value) -> Result<Value, Hiccup> {
        Ok(self.ask(method, &request).await??)
    }

    async fn read(&self, method: &str, request: Value) -> Result<Value, Hiccup> {
        match self.ask(method, &request).await? {
            // Or each node that was reading during an election would take a new lease.
            Err(refusal) if refusal.text.contains("leader changed") => self.call(method, request).await,
            answer => Ok(answer?),
        }
    }

    /// Logs in if etcd asks for that. A call that is refused for its token has had no effect, so it can be sent again.
    async fn ask(&self, method: &str, request: &Value) -> Result<Result<Value, Refusal>, Hiccup> {
        let used = self.token.lock().await.clone();
        let answer = self.send(method, request, &used).await;
        if answer.is_err() {
            // An etcd that has lost data does not refuse a token from further on in its log. It waits to get there.
            self.token.lock().await.take_if(|token| Some(&*token) == used.as_ref());
        }
        let answer = answer?;
        let is_wanted = answer.as_ref().is_err_and(|it| login::asks_for_a_token(&it.text));
        let login = self.credentials.as_ref().filter(|_| is_wanted).and_then(|it| it.borrow().login.clone());
        let Some(login) = login else { return Ok(answer) };
        let mut token = self.token.lock().await;
        if *token == used || token.is_none() {
            *token = None;
            let granted = self.send("auth/authenticate", &json!(login), &None).await??;
            *token = granted["token"].as_str().and_then(|text| HeaderValue::from_str(text).ok());
        }
        let renewed = token.clone();
        drop(token);
        self.send(method, request, &renewed).await
    }

    async fn send(
        &self,
        method: &str,
        request: &Value,
        token: &Token,
    ) -> Result<Result<Value, Refusal>, Hiccup> {
        let response = self.post(method, request, token).timeout(CALL_TIMEOUT).send().await?;
        if !response.status().is_success() {
            let (url, status) = (response.url().clone(), response.status());
            return Ok(Err(Refusal { url, status, text: response.text().await? }));
        }
        Ok(Ok(response.json().await?))
    }

    fn post(&self, method: &str, request: &Value, token: &Token) -> reqwest::RequestBuilder {
        let mut url = self.endpoints[self.turn.load(Relaxed) % self.endpoints.len()].clone();
        url.set_path(&format!("/v3/{method}"));
        let http =
            self.credentials.as_ref().map_or_else(|| self.plain.clone(), |it| it.borrow().http.clone());
        crate::generation::check();
        http.post(url)
            .headers(token.iter().map(|token| (AUTHORIZATION, token.clone())).collect())
            .json(request)
    }
}

fn range(key: &str) -> Value {
    match key.strip_suffix('/') {
        // '0' is the character after '/'.
        Some(stem) => json!({"key": encode(key), "range_end": encode(format!("{stem}0"))}),
        None => json!({"key": encode(key)}),
    }
}

fn transaction(guards: &[Guard<'_>], then: &[Op], otherwise: &[Op]) -> Value {
    let compare = Vec::from_iter(guards.iter().map(|guard| match guard {
        Guard::LastChanged(key, at) => json!({"key": encode(key), "target": "MOD", "mod_revision": at.0}),
        Guard::HeldBy(key, lease) => json!({"key": encode(key), "target": "LEASE", "lease": lease.0}),
        Guard::Has(key, value) => json!({"key": encode(key), "target": "VALUE", "value": encode(value)}),
    }));
    let keys = |keys: &Range<String>| json!({"key": encode(&keys.start), "range_end": encode(&keys.end)});
    let request = |op: &Op| match op {
        Op::Read(range) => json!({"request_range": keys(range)}),
        Op::Delete(range) => json!({"request_delete_range": keys(range)}),
        Op::Put(key, value, lease) => {
            json!({"request_put": {"key": encode(key), "value": encode(value), "lease": lease.map_or(0, |it| it.0)}})
        }
    };
    let [success, failure] = [then, otherwise].map(|ops| Vec::from_iter(ops.iter().map(request)));
    json!({"compare": compare, "success": success, "failure": failure})
}

pub(crate) fn listing<T: DeserializeOwned>(reply: &Value) -> Result<(Vec<Entry<T>>, Revision), Hiccup> {
    let unpack = |Entry { key, value, changed, lease }: Entry<Vec<u8>>| match packing::unpack(&value) {
        Ok(value) => Ok(Entry { key, value, changed, lease }),
        Err(error) => {
            Err(Hiccup(format!("etcd's {key} was not written by this version of Unzoned: {error}")))
        }
    };
    let entries = entries(reply).map(unpack).collect::<Result<_, _>>()?;
    Ok((entries, Revision(number(&reply["header"]["revision"]))))
}

fn entries(reply: &Value) -> impl Iterator<Item = Entry<Vec<u8>>> {
    reply["kvs"].as_array().into_iter().flatten().map(|kv| Entry {
        key: String::from_utf8_lossy(&decode(&kv["key"])).into_owned(),
        value: decode(&kv["value"]),
        changed: Revision(number(&kv["mod_revision"])),
        lease: Lease(number(&kv["lease"])),
    })
}

fn term(reply: &Value) -> EtcdTerm {
    EtcdTerm {
        cluster_id: number(&reply["header"]["cluster_id"]),
        raft_term: number(&reply["header"]["raft_term"]),
    }
}

fn encode(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

fn decode(field: &Value) -> Vec<u8> {
    field.as_str().and_then(|text| BASE64_STANDARD.decode(text).ok()).unwrap_or_default()
}

/// The gateway writes 64-bit numbers as strings, and leaves out zeros.
fn number<T: FromStr + Default>(field: &Value) -> T {
    field.as_str().and_then(|text| text.parse().ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    #[tokio::test]
    async fn a_redirect_is_not_followed() {
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let elsewhere = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = super::Client::new(&[port.local_addr().unwrap().to_string()], None).unwrap();
        let redirect = async {
            let mut link = BufReader::new(port.accept().await.unwrap().0);
            link.read_until(b'}', &mut Vec::new()).await.unwrap();
            let to = elsewhere.local_addr().unwrap();
            let answer = format!("HTTP/1.1 307 -\r\nLocation: http://{to}/\r\nContent-Length: 0\r\n\r\n");
            link.write_all(answer.as_bytes()).await.unwrap();
            elsewhere.accept().await
        };
        tokio::select! {
            _ = redirect => panic!("it was followed"),
            read = client.get::<u8>("key") => assert!(read.is_err_and(|why| why.0.contains("307"))),
        }
    }
}
