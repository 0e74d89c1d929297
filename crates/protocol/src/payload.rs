//! Arguments and replies: any value at all, held as MessagePack. No tree of values is ever built.

use std::fmt::Display;
use std::io;

use bytes::Bytes;
use rmp::Marker;
use rmp_serde::decode::ReadReader;
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer};

use crate::Malformed;

/// Common JSON parsers stop at 128 levels, and the message takes one.
const MAX_JSON_DEPTH: usize = 100;

/// Less than any reader's limit.
const USUAL_DEPTH: usize = 8;

/// MessagePack's `nil`.
pub(crate) const NIL: &[u8] = &[0xc0];

/// The start of a map whose only key is `$msgpack`.
const WRAPPER: &[u8] = b"\x81\xa8$msgpack";

/// Reads MessagePack, and can tell what is left.
pub(crate) type Reader<'a> = rmp_serde::Deserializer<ReadReader<&'a [u8]>>;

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

impl Payload {
    /// Undoes what [`write_json`] does to a value that JSON cannot say.
    pub fn unwrap_bytes(&mut self, max_depth: usize) {
        let inner = self.0.strip_prefix(WRAPPER).and_then(|list| rmp_serde::from_slice::<Vec<u8>>(list).ok());
        if let Some(inner) = inner.filter(|it| check(it, max_depth).is_ok()) {
            self.0 = inner.into();
        }
    }
}

fn is_like_wrapper(value: &[u8]) -> bool {
    let is_list_or_bytes = |rest: &[u8]| matches!(rest, [0x90..=0x9f | 0xdc | 0xdd | 0xc4..=0xc6, ..]);
    value.strip_prefix(WRAPPER).is_some_and(is_list_or_bytes)
}

pub(crate) fn reader(bytes: &[u8], max_depth: usize) -> Reader<'_> {
    let mut reader = Reader::new(bytes);
    reader.set_max_depth(max_depth + 1);
    reader
}

/// Steps over the next value, and returns its bytes.
pub(crate) fn skip<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], rmp_serde::decode::Error> {
    let before = *reader.get_ref();
    match after_usual(before, USUAL_DEPTH) {
        Some(rest) => *reader.get_mut() = rest,
        None => _ = IgnoredAny::deserialize(&mut *reader)?,
    }
    Ok(&before[..before.len() - reader.get_ref().len()])
}

/// What follows a value of small maps, lists and strings, and of numbers. The library copies and checks each string that
/// it steps over. `None` says nothing.
fn after_usual(bytes: &[u8], depth: usize) -> Option<&[u8]> {
    let (&first, rest) = bytes.split_first()?;
    let after = |values: u8| {
        let depth = depth.checked_sub(1)?;
        (0..values).try_fold(rest, |rest, _| after_usual(rest, depth))
    };
    match Marker::from_u8(first) {
        Marker::FixPos(_) | Marker::FixNeg(_) | Marker::Null | Marker::True | Marker::False => Some(rest),
        Marker::FixStr(length) => rest.get(length.into()..),
        Marker::U8 | Marker::I8 => rest.get(1..),
        Marker::U16 | Marker::I16 => rest.get(2..),
        Marker::U32 | Marker::I32 | Marker::F32 => rest.get(4..),
        Marker::U64 | Marker::I64 | Marker::F64 => rest.get(8..),
        Marker::FixArray(length) => after(length),
        Marker::FixMap(length) => after(2 * length),
        _ => None,
    }
}

/// Checks that `bytes` are one whole value, no deeper than `max_depth`.
pub(crate) fn check(bytes: &[u8], max_depth: usize) -> Result<(), Malformed> {
    match skip(&mut reader(bytes, max_depth)) {
        Ok(value) if value.len() == bytes.len() => Ok(()),
        Ok(_) => Err(Malformed::new("the arguments are more than one value")),
        Err(error) => {
            Err(Malformed::new(format!("the arguments must be whole, and at most {max_depth} deep: {error}")))
        }
    }
}

/// Checks that JSON would carry this whole value unchanged.
pub(crate) fn check_for_json(value: &[u8]) -> Result<(), Malformed> {
    let refuse = |why: &dyn Display| {
        Malformed::new(format!("JSON cannot carry these arguments: {why}. Use MessagePack"))
    };
    transcode_to_json(value, io::sink()).map_err(|error| refuse(&error))?;
    if has_only_finite_floats(value) == Some(true) {
        Ok(())
    } else {
        Err(refuse(&"a float is NaN or infinite"))
    }
}

/// The items of a list or a map follow its header, so nesting can be ignored. `None` if the value is not whole.
fn has_only_finite_floats(mut bytes: &[u8]) -> Option<bool> {
    while let Some((&first, rest)) = bytes.split_first() {
        bytes = match Marker::from_u8(first) {
            Marker::F32 if !f32::from_be_bytes(*rest.first_chunk()?).is_finite() => return Some(false),
            Marker::F64 if !f64::from_be_bytes(*rest.first_chunk()?).is_finite() => return Some(false),
            Marker::FixArray(_) | Marker::FixMap(_) => rest,
            Marker::Array16 | Marker::Map16 => rest.get(2..)?,
            Marker::Array32 | Marker::Map32 => rest.get(4..)?,
            _ => &bytes[skip(&mut reader(bytes, USUAL_DEPTH)).ok()?.len()..],
        };
    }
    Some(true)
}

fn transcode_to_json(value: &[u8], json: impl io::Write) -> serde_json::Result<()> {
    let mut from = rmp_serde::Deserializer::from_read_ref(value);
    from.set_max_depth(MAX_JSON_DEPTH + 1);
    serde_transcode::transcode(&mut from, &mut serde_json::Serializer::new(json))
}

/// Appends MessagePack as JSON. This cannot fail, since a task that has committed must be answered: what
/// JSON has no way to say is sent as its bytes. So is a value that would look like those, since a player may choose a map's key.
pub fn write_json(value: &[u8], json: &mut Vec<u8>) {
    let start = json.len();
    if is_like_wrapper(value) || transcode_to_json(value, &mut *json).is_err() {
        json.truncate(start);
        write_wrapped(value, json);
    }
}

/// Appends MessagePack as its bytes.
pub(crate) fn write_wrapped(value: &[u8], json: &mut Vec<u8>) {
    serde_json::to_writer(json, &serde_json::json!({ "$msgpack": value })).expect("bytes are plain data");
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_quick_way_over_a_value_ends_where_the_librarys_does() {
        let (mut rng, mut quick) = (rand::rngs::SmallRng::seed_from_u64(1), 0);
        for _ in 0..100_000 {
            let bytes: [u8; 48] = rng.random();
            let Some(rest) = after_usual(&bytes, USUAL_DEPTH) else { continue };
            let mut library = reader(&bytes, USUAL_DEPTH);
            IgnoredAny::deserialize(&mut library).unwrap();
            assert_eq!(rest, *library.get_ref());
            quick += usize::from(matches!(bytes[0], 0x81..=0x9f));
        }
        assert!(quick > 1000, "{quick}");
    }
}
