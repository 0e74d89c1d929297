//! The key by which a client watches a live query: its name, and then its arguments as JSON.

use crate::{MAX_DEPTH, Malformed, payload};

const PREFIX: &str = "@live:";

/// `args` is a MessagePack map. Fails if JSON cannot carry it.
pub fn key(name: &str, args: &[u8]) -> Result<String, Malformed> {
    payload::check(args, MAX_DEPTH)?;
    payload::check_for_json(args)?;
    let mut json = Vec::new();
    payload::write_json(args, &mut json);
    Ok(format!("{PREFIX}{name}/{}", String::from_utf8_lossy(&json)))
}
