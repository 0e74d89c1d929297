//! Arguments and replies: any value at all, held as MessagePack. No tree of values is ever built.

use bytes::Bytes;
use rmp::Marker;
use serde::{Deserialize, Deserializer};

use crate::Malformed;

/// Common JSON parsers stop at 128 levels, and the message takes one.
const MAX_JSON_DEPTH: usize = 100;

/// MessagePack's `nil`.
pub(crate) const NIL: &[u8] = &[0xc0];

/// Why some bytes do not start with a value.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Flaw {
    #[error("it is cut short")]
    CutShort,
    #[error("it is over the depth limit")]
    TooDeep,
    #[error("it is not MessagePack")]
    Reserved,
}

/// A value that turns into MessagePack as it is deserialized.
pub(crate) struct Payload(pub Bytes);

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Payload, D::Error> {
        let mut bytes = Vec::with_capacity(64);
        serde_transcode::transcode(from, &mut rmp_serde::Serializer::new(&mut bytes))
            .map_err(serde::de::Error::custom)?;
        Ok(Payload(bytes.into()))
    }
}

/// Takes the first value off `bytes`, without decoding it.
#[inline]
pub(crate) fn take<'a>(bytes: &mut &'a [u8], max_depth: usize) -> Result<&'a [u8], Flaw> {
    let whole = *bytes;
    *bytes = skip(whole, max_depth)?;
    Ok(&whole[..whole.len() - bytes.len()])
}

/// Returns what follows the first value. `rmp_serde` can do this too, but copies every string that it passes.
#[inline(always)]
pub(crate) fn skip(bytes: &[u8], max_depth: usize) -> Result<&[u8], Flaw> {
    let (&marker, mut rest) = bytes.split_first().ok_or(Flaw::CutShort)?;
    let mut count = |width| {
        let digits = rest.split_off(..width).ok_or(Flaw::CutShort)?;
        Ok(digits.iter().fold(0, |count, &digit| count << 8 | u64::from(digit)))
    };
    let length = match Marker::from_u8(marker) {
        Marker::FixPos(_) | Marker::FixNeg(_) | Marker::Null | Marker::True | Marker::False => 0,
        Marker::FixStr(length) => length.into(),
        Marker::U8 | Marker::I8 => 1,
        Marker::U16 | Marker::I16 | Marker::FixExt1 => 2,
        Marker::FixExt2 => 3,
        Marker::U32 | Marker::I32 | Marker::F32 => 4,
        Marker::FixExt4 => 5,
        Marker::U64 | Marker::I64 | Marker::F64 => 8,
        Marker::FixExt8 => 9,
        Marker::FixExt16 => 17,
        Marker::Str8 | Marker::Bin8 => count(1)?,
        Marker::Str16 | Marker::Bin16 => count(2)?,
        Marker::Str32 | Marker::Bin32 => count(4)?,
        Marker::Ext8 => count(1)? + 1,
        Marker::Ext16 => count(2)? + 1,
        Marker::Ext32 => count(4)? + 1,
        Marker::FixArray(values) => return skip_inner(values.into(), rest, max_depth),
        Marker::Array16 => return skip_inner(count(2)?, rest, max_depth),
        Marker::Array32 => return skip_inner(count(4)?, rest, max_depth),
        Marker::FixMap(pairs) => return skip_inner(2 * u64::from(pairs), rest, max_depth),
        Marker::Map16 => return skip_inner(2 * count(2)?, rest, max_depth),
        Marker::Map32 => return skip_inner(2 * count(4)?, rest, max_depth),
        Marker::Reserved => return Err(Flaw::Reserved),
    };
    usize::try_from(length).ok().and_then(|length| rest.get(length..)).ok_or(Flaw::CutShort)
}

fn skip_inner(values: u64, bytes: &[u8], max_depth: usize) -> Result<&[u8], Flaw> {
    let max_depth = max_depth.checked_sub(1).ok_or(Flaw::TooDeep)?;
    (0..values).try_fold(bytes, |rest, _| skip(rest, max_depth))
}

/// Checks that `bytes` are one whole value, no deeper than `max_depth`.
pub(crate) fn check(bytes: &[u8], max_depth: usize) -> Result<(), Malformed> {
    match skip(bytes, max_depth) {
        Ok([]) => Ok(()),
        Ok(_) => Err(Malformed::new("the arguments are more than one value")),
        Err(error) => {
            Err(Malformed::new(format!("the arguments must be whole, and at most {max_depth} deep: {error}")))
        }
    }
}

/// Appends the value as JSON. This cannot fail, since a task that has committed must be answered: what
/// JSON has no way to say is sent as its bytes.
pub(crate) fn write_json(value: &[u8], json: &mut Vec<u8>) {
    let start = json.len();
    let mut from = rmp_serde::Deserializer::from_read_ref(value);
    from.set_max_depth(MAX_JSON_DEPTH + 1);
    if serde_transcode::transcode(&mut from, &mut serde_json::Serializer::new(&mut *json)).is_err() {
        json.truncate(start);
        serde_json::to_writer(json, &serde_json::json!({ "$msgpack": value })).expect("bytes are plain data");
    }
}
