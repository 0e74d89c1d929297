//! The key by which a client watches a live query: its name, and then its arguments as JSON.

use rmp::{Marker, decode};

use crate::{MAX_DEPTH, Malformed, payload};

const PREFIX: &str = "@live:";

/// `args` is a MessagePack map. The query gets just what a task would, so arguments that JSON would change go as their bytes.
pub fn key(name: &str, args: &[u8]) -> Result<String, Malformed> {
    payload::check(args, MAX_DEPTH)?;
    let mut json = Vec::new();
    match survives_json(&mut &args[..]) {
        Some(true) => payload::write_json(args, &mut json),
        _ => payload::write_wrapped(args, &mut json),
    }
    Ok(format!("{PREFIX}{name}/{}", String::from_utf8_lossy(&json)))
}

/// Steps over the next value, unless it finds that JSON would change it.
fn survives_json(rest: &mut &[u8]) -> Option<bool> {
    use Marker::*;
    let next = |rest: &[u8]| rest.first().map(|&it| Marker::from_u8(it));
    let is_text = |rest: &[u8]| matches!(next(rest), Some(FixStr(_) | Str8 | Str16 | Str32));
    let survives = |rest: &mut &[u8]| survives_json(rest) == Some(true);
    Some(match next(rest)? {
        FixArray(_) | Array16 | Array32 => (0..decode::read_array_len(rest).ok()?).all(|_| survives(rest)),
        FixMap(_) | Map16 | Map32 => {
            (0..decode::read_map_len(rest).ok()?).all(|_| is_text(rest) && survives(rest) && survives(rest))
        }
        F64 => decode::read_f64(rest).ok()?.is_finite(),
        // A node reads its digits as an `f64`, so they are rounded twice.
        F32 => {
            let float = decode::read_f32(rest).ok()?;
            serde_json::from_str::<f64>(&serde_json::to_string(&float).ok()?).ok()? as f32 == float
        }
        FixExt1 | FixExt2 | FixExt4 | FixExt8 | FixExt16 | Ext8 | Ext16 | Ext32 => false,
        _ => {
            *rest = &rest[payload::skip(&mut payload::reader(rest, 1)).ok()?.len()..];
            true
        }
    })
}
