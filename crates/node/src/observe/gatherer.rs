//! `/api/overview`: asks every node for its digest, and answers with what has come in time.
//!
//! However many are looking, there is at most one round of questions in [`FRESH_FOR`], and at most one question
//! on its way to each node. Each node's history is fetched once, and then only added to.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::header::{ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use unzoned_cell::Time;
use unzoned_control::{ClusterId, Control, Member};

use super::digest::{Digest, Since};
use super::overview::Gathered;
use super::{Refusal, asking, not_joined};
use crate::admin::Admin;
use crate::clock;

const FRESH_FOR: Duration = Duration::from_millis(1500);
/// A round waits this long. Later answers count in the next one, and a node that was late is not waited for again.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Gatherer {
    gathered: Mutex<Gathered>,
    last: tokio::sync::Mutex<Option<Answer>>,
}

#[derive(Clone)]
struct Answer {
    at: Time,
    json: Bytes,
    gzipped: Bytes,
}

pub async fn serve(State(admin): State<Arc<Admin>>, headers: HeaderMap) -> Result<Response, Refusal> {
    let (control, _) = admin.joined.get().ok_or_else(not_joined)?;
    let answer = admin.observer.reactor.spawn(answer(admin.clone(), control.clone())).await;
    let answer = answer.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error}\n")))?;
    let kind = [(CONTENT_TYPE, "application/json"), (CACHE_CONTROL, "no-store")];
    let takes_gzip =
        headers.get(ACCEPT_ENCODING).is_some_and(|it| it.to_str().is_ok_and(|it| it.contains("gzip")));
    Ok(match takes_gzip {
        true => (kind, [(CONTENT_ENCODING, "gzip")], answer.gzipped).into_response(),
        false => (kind, answer.json).into_response(),
    })
}

async fn answer(admin: Arc<Admin>, control: Control) -> Answer {
    let gatherer = &admin.observer.gatherer;
    let mut last = gatherer.last.lock().await;
    if let Some(answer) = last.as_ref().filter(|answer| clock::time() - answer.at < FRESH_FOR) {
        return answer.clone();
    }
    let (map, deadline) = (control.map(), Instant::now() + PATIENCE);
    let mut awaited = Vec::new();
    for member in &map.nodes {
        let Some((since, is_prompt)) = gatherer.gathered.lock().ask(member.id) else { continue };
        let fetching = tokio::spawn(fetch(admin.clone(), control.world(), member.clone(), since));
        awaited.extend(is_prompt.then_some(fetching));
    }
    for fetching in awaited {
        let _late = timeout_at(deadline, fetching).await;
    }
    let overview = gatherer.gathered.lock().overview(clock::now(), &control.map(), &admin.name);
    let json = serde_json::to_vec(&overview).expect("an overview is plain data");
    last.insert(Answer { at: clock::time(), gzipped: gzip(&json).into(), json: json.into() }).clone()
}

async fn fetch(admin: Arc<Admin>, cluster: ClusterId, member: Member, since: Since) {
    let asked_at = clock::time();
    let digest = match member.profile.name == admin.name {
        true => Ok(Digest::of(&admin, since)),
        false => asking::ask(&admin.client, (cluster, &member), "api/digest", &since).await,
    };
    let now = clock::time();
    admin.observer.gatherer.gathered.lock().hear(now, member.id, digest, now - asked_at < PATIENCE);
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(3));
    encoder.write_all(bytes).and_then(|()| encoder.finish()).expect("writing to memory cannot fail")
}
