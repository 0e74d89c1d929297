//! Stored objects as JSON, for people to read. It needs none of the game's types, and never fails: what JSON has no
//! way to say is shown as `{"$hex": "..."}`.

use bytes::Bytes;
use rmpv::Value;
use serde::{Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};
use unzoned_api::Key;
use unzoned_api::host::{Stored, without_hash};
use unzoned_cell::finding::SessionRecord;

/// As the decoder counts it, which is twice for each level.
const MAX_DEPTH: usize = 200;
/// The kinds that maps are made of.
const TREES: [&str; 3] = ["@map", "@sorted", "@node"];

/// The version of the object's type, and its value.
pub fn to_json(key: &Key, bytes: &Bytes) -> (u16, Box<RawValue>) {
    let (version, value) = match SessionRecord::read(key, bytes) {
        Some(record) => (1, session(record)),
        None if TREES.contains(&key.kind()) => (1, unpack_tree(unstamp(bytes).1)),
        None if key.kind().starts_with(['@', '$']) && key.kind() != "$id" && key.kind() != "$operator_id" => {
            (1, unpack(unstamp(bytes).1))
        }
        None => unstamp(bytes),
    };
    (version, to_raw_value(&Readable(&value)).expect("every key has been made a string"))
}

/// An object as `export` prints it.
pub fn json_line(key: &Key, bytes: &Bytes) -> String {
    let (version, value) = to_json(key, bytes);
    format!(r#"{{"key":{},"version":{version},"value":{value}}}"#, serde_json::Value::from(key.as_str()))
}

fn decode(mut bytes: &[u8]) -> Value {
    let whole = bytes;
    let value = rmpv::decode::read_value_with_max_depth(&mut bytes, MAX_DEPTH);
    value.ok().filter(|_| bytes.is_empty()).unwrap_or_else(|| Value::Binary(whole.into()))
}

fn unstamp(bytes: &[u8]) -> (u16, Value) {
    let stored = Stored::of(bytes);
    (stored.version, decode(stored.body))
}

/// The runtime's own objects hold the game's values as bytes: a timer's arguments, a collection's entries.
fn unpack(value: Value) -> Value {
    match value {
        Value::Binary(bytes) if bytes.is_empty() => Value::Nil,
        Value::Binary(bytes) => unstamp(&bytes).1,
        Value::Array(items) => Value::Array(items.into_iter().map(unpack).collect()),
        Value::Map(fields) => Value::Map(fields.into_iter().map(unpack_field).collect()),
        other => other,
    }
}

/// A `Map`'s keys are encoded, each behind its hash. Those of other maps are stored as they are, and may be bytes.
fn unpack_tree(node: Value) -> Value {
    let Value::Map(fields) = node else { return node };
    let unhash = |key: Value| match &key {
        Value::Binary(stored) => without_hash(stored).map(decode).unwrap_or(key),
        _ => key,
    };
    let field = |(name, value): (Value, Value)| match value {
        Value::Array(keys) if name.as_str() == Some("keys") => {
            (name, Value::Array(keys.into_iter().map(unhash).collect()))
        }
        other => (name, unpack(other)),
    };
    Value::Map(fields.into_iter().map(field).collect())
}

fn unpack_field((name, value): (Value, Value)) -> (Value, Value) {
    let value = match value {
        // A channel's or an inbox's entries, end to end.
        Value::Binary(bytes) if name.as_str() == Some("kept") => {
            let mut rest = &bytes[..];
            let entries = std::iter::from_fn(|| rmpv::decode::read_value_with_max_depth(&mut rest, 16).ok());
            Value::Array(entries.map(unpack).collect())
        }
        other => unpack(other),
    };
    (name, value)
}

fn session(record: SessionRecord) -> Value {
    let first = record.next.saturating_sub(record.answers.len() as u64);
    let answers = (first..).zip(record.answers).map(|(seq, answer)| match answer {
        Ok(reply) => map([("seq", seq.into()), ("reply", decode(&reply))]),
        Err(why) => map([
            ("seq", seq.into()),
            ("rejected", why.code.as_str().into()),
            ("message", why.message.into()),
        ]),
    });
    map([
        ("account", record.identity.account.as_str().into()),
        ("operator", record.identity.operator.into()),
        ("presence", record.presence.into()),
        ("node", record.node.0.into()),
        ("epoch", record.epoch.into()),
        ("used_ms", record.used_ms.into()),
        ("next", record.next.into()),
        ("unacknowledged", Value::Array(answers.collect())),
    ])
}

fn map<const N: usize>(fields: [(&str, Value); N]) -> Value {
    Value::Map(fields.map(|(name, value)| (name.into(), value)).into())
}

/// Keeps the order of fields, which `serde_json::Value` would not.
struct Readable<'a>(&'a Value);

impl Serialize for Readable<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Value::Array(items) => to.collect_seq(items.iter().map(Readable)),
            Value::Map(fields) if fields.iter().all(|(name, _)| name.is_str() || name.is_number()) => {
                let text = |name: &Value| name.as_str().map_or_else(|| name.to_string(), String::from);
                to.collect_map(fields.iter().map(|(name, value)| (text(name), Readable(value))))
            }
            Value::Map(fields) => {
                to.collect_seq(fields.iter().map(|(name, value)| [name, value].map(Readable)))
            }
            Value::Binary(bytes) | Value::Ext(_, bytes) => to.collect_map([("$hex", hex(bytes))]),
            Value::String(text) if text.is_err() => to.collect_map([("$hex", hex(text.as_bytes()))]),
            number if number.as_f64().is_some_and(|number| !number.is_finite()) => to.collect_str(number),
            other => other.serialize(to),
        }
    }
}

fn hex(bytes: &[u8]) -> String {
    let digits = bytes
        .iter()
        .flat_map(|byte| [byte >> 4, byte & 15].map(|half| b"0123456789abcdef"[usize::from(half)]));
    String::from_utf8(digits.collect()).expect("digits are text")
}

#[cfg(test)]
mod tests {
    use unzoned_api::host::Timer;

    use super::*;

    #[track_caller]
    fn check(key: &str, stored: &[u8], version: u16, json: &str) {
        let shown = to_json(&Key::from(key), &Bytes::copy_from_slice(stored));
        assert_eq!((shown.0, shown.1.get()), (version, json));
    }

    #[test]
    fn fields_keep_their_order_and_numbers_their_digits() {
        check(
            "a/1",
            b"\x82\xa1z\xcf\xff\xff\xff\xff\xff\xff\xff\xff\xa1a\xc0",
            1,
            r#"{"z":18446744073709551615,"a":null}"#,
        );
    }

    #[test]
    fn a_types_version_is_taken_off_its_value() {
        check("a/1", b"\x92\xd5v\x00\x03\x81\x07\xc3", 3, r#"{"7":true}"#);
        check("a/1", b"\x92\xd7s\x00\x03\x00\x01abcd\x81\x07\xc3", 3, r#"{"7":true}"#);
    }

    #[test]
    fn what_json_cannot_say_is_still_shown() {
        check("a/1", b"\x81\x92\x01\x02\xca\x7f\xc0\x00\x00", 1, r#"[[[1,2],"NaN"]]"#);
        check("a/1", b"\x91\xc4\x01\x2a", 1, r#"[{"$hex":"2a"}]"#);
        check("a/1", b"\xdd\xff\xff\xff\xff", 1, r#"{"$hex":"ddffffffff"}"#);
        check("a/1", &[0x91; 5000], 1, &format!(r#"{{"$hex":"{}"}}"#, "91".repeat(5000)));
    }

    #[test]
    fn a_maps_keys_are_shown_without_their_hashes_and_keys_of_bytes_as_bytes() {
        let node = |key: &[u8]| [b"\x81\xa4keys\x91\xc4", &[key.len() as u8][..], key].concat();
        for number in 0..1500_u64 {
            let mut encoded = Vec::new();
            rmpv::encode::write_value(&mut encoded, &number.into()).unwrap();
            let hashed = [&xxhash_rust::xxh3::xxh3_64(&encoded).to_be_bytes()[..4], &encoded].concat();
            for key in ["@map/m", "@node/~1.a"] {
                check(key, &node(&hashed), 1, &format!(r#"{{"keys":[{number}]}}"#));
            }
        }
        for key in ["@sorted/s", "@node/~1.a"] {
            check(key, &node(b"*"), 1, r#"{"keys":[{"$hex":"2a"}]}"#);
        }
    }

    #[test]
    fn a_timer_shows_its_arguments() {
        let args = Bytes::from_static(b"\x81\xa3lot\x05");
        let timer = Timer {
            name: "settle".into(),
            args,
            caller: "7".into(),
            due_ms: 9,
            period_ms: None,
            skips: false,
            unrun: Vec::new(),
        };
        let (_, json) = to_json(&"$timer/~1.1.1".into(), timer.to_value().bytes());
        assert!(
            json.get().starts_with(r#"{"name":"settle","args":{"lot":5},"caller":"7","due_ms":9,"#),
            "{json}"
        );
    }
}
