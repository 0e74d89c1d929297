//! The log of what operators do: a line before each task may run, and one with its answer.
//!
//! Arguments may hold secrets, so only `operator=debug` shows them. A session's name is never shown.

use smol_str::SmolStr;
use tracing::{Level, enabled, info};
use unzoned_api::events::READ;
use unzoned_api::outside::calls::{CLAIM, REPORT};
use unzoned_protocol::ServerMessage;
use unzoned_wire::request::Task;

use crate::ConnectionId;

/// The node's log keeps a line whole up to 4 KiB.
const MAX_ARGS_CHARS: usize = 1000;
const MAX_ARGS_DEPTH: usize = 64;
/// Programs send these many times a second, which would bury what people do.
const UNLOGGED: [&str; 3] = [CLAIM, REPORT, READ];

#[cold]
pub(crate) fn log_task(ConnectionId(connection): ConnectionId, account: &SmolStr, task: &Task) {
    if UNLOGGED.contains(&&*task.name) {
        return;
    }
    let args = enabled!(target: "operator", Level::DEBUG).then(|| {
        let args = rmpv::decode::read_value_with_max_depth(&mut &task.args.to_bytes()[..], MAX_ARGS_DEPTH);
        format!("{:.MAX_ARGS_CHARS$}", args.map_or_else(|error| error.to_string(), |args| args.to_string()))
    });
    let (account, seq, id, task) = (account.as_str(), task.seq, task.id.as_deref(), task.name.as_str());
    info!(target: "operator", account, task, connection, seq, id, args, "an operator has sent a task");
}

#[cold]
pub(crate) fn log_answer(ConnectionId(connection): ConnectionId, task: &Task, answer: &ServerMessage) {
    if UNLOGGED.contains(&&*task.name) {
        return;
    }
    let (seq, task) = (task.seq, task.name.as_str());
    if let ServerMessage::Rejected { code, .. } = answer {
        info!(target: "operator", task, connection, seq, code = code.as_str(), "an operator's task was rejected");
    } else {
        info!(target: "operator", task, connection, seq, "an operator's task has committed");
    }
}
