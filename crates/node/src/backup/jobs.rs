//! `/job`: passes a tool's calls to its jobs, and gives each job a thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use tokio::time::timeout;
use unzoned_backup::{Answer, Call};

use super::site::ThisNode;
use crate::admin::Admin;
use crate::queries::{Refusal, check_addressee};

/// Well within the time for which a tool waits.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

pub async fn serve(
    State(admin): State<Arc<Admin>>,
    Path((cluster, node)): Path<(u64, u16)>,
    body: Bytes,
) -> Result<Vec<u8>, Refusal> {
    let (control, store) = check_addressee(&admin, cluster, node)?.clone();
    let call: Call = postcard::from_bytes(&body)
        .map_err(|_| (StatusCode::BAD_REQUEST, "That is no call: use the same build as the nodes.\n"))?;
    if call.tells_of_a_stored_cut() {
        admin.backups.last_cut_s.store(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(), Relaxed);
    }
    let (answer, new) = admin.backups.jobs.lock().handle(call);
    let started = new.map_or(Ok(()), |job| {
        tracing::info!("a backup, a restore, a listing or an export has started a job here");
        let node = admin.clone();
        admin.backups.spawn(move |runtime| {
            runtime.block_on(job.run(&ThisNode::new(node, control, store, runtime.clone())))
        })
    });
    let not_yet = || if super::transfer::is_under_way() { Answer::Transferring } else { Answer::Working };
    let answer = match started {
        Ok(()) => timeout(ANSWER_WITHIN, answer).await.ok().and_then(Result::ok).unwrap_or_else(not_yet),
        Err(error) => Answer::Failed(format!("{error:#}")),
    };
    Ok(postcard::to_stdvec(&answer).expect("an answer is plain data"))
}
