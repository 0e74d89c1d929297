//! The default of a field that a reply has left out, or that a game has not set, where C# has no constant for it: a list, a
//! map, an enum or a class.

use std::net::IpAddr;

use serde_json::Value;
use unzoned_api::annotations::DEFAULT_KEYWORD;

use super::types::{BOOL, BYTES, DOUBLE, STRING, Type};
use crate::cli::schemas::list;

const NIL: u8 = 0xc0;

/// Whether the prelude's derive has said what the field is when it is left out.
pub(super) fn has_known_default(schema: &Value) -> bool {
    schema[DEFAULT_KEYWORD].is_array()
}

/// A statement that reads the default into `target`, as if it had been sent. `None` if the field has it from the start.
pub(super) fn fill_in(target: &str, of: &Type, schema: &Value) -> Option<String> {
    let bytes = schema[DEFAULT_KEYWORD].as_array()?;
    if bytes[..] == [NIL] || of.initial(&schema["default"]).is_some() {
        return None;
    }
    Some(format!("{{ r = {}; {target} = {}; }}", reader(bytes), of.read()))
}

fn reader(bytes: &[impl ToString]) -> String {
    let bytes = Vec::from_iter(bytes.iter().map(ToString::to_string)).join(", ");
    format!("new U::Reader(new byte[] {{ {bytes} }})")
}

/// An expression for the schema's `default`, or `None` if JSON does not say surely what that is.
pub(super) fn expression(of: &Type, default: &Value) -> Option<String> {
    let has_parts = default.as_array().is_some_and(|it| !it.is_empty())
        || default.as_object().is_some_and(|it| !it.is_empty());
    let read = || {
        let bytes = rmp_serde::to_vec(default).expect("JSON is plain data");
        format!("new global::System.Func<U::Reader, {}>(r => {})({})", of.name(), of.read(), reader(&bytes))
    };
    is_faithful(of, default).then(|| of.initial(default).filter(|_| !has_parts).unwrap_or_else(read))
}

/// JSON has null for an infinite number, and text for an address or any key.
fn is_faithful(of: &Type, json: &Value) -> bool {
    match (of, json) {
        (Type::Integer { .. } | Type::Single | &DOUBLE | Type::Ref(_), Value::Number(_)) => true,
        (&STRING | Type::Enum(_) | Type::Ref(_), Value::String(_)) | (&BOOL, Value::Bool(_)) => true,
        (&BYTES, Value::Array(_)) => true,
        (Type::Option(some), Value::Null) => !matches!(&**some, Type::Single | &DOUBLE | Type::Value),
        (Type::Option(some), _) => is_faithful(some, json),
        (Type::List(item), Value::Array(all)) => all.iter().all(|it| is_faithful(item, it)),
        (Type::Tuple(items), Value::Array(all)) => items.iter().zip(all).all(|(of, it)| is_faithful(of, it)),
        (Type::Map(key, value), Value::Object(all)) => {
            let is_text = |name: &str| name.parse::<Value>().is_err() && name.parse::<IpAddr>().is_err();
            all.iter().all(|(name, it)| **key == STRING && is_text(name) && is_faithful(value, it))
        }
        _ => false,
    }
}

pub(super) fn is_option(schema: &Value) -> bool {
    list(schema, "type").contains(&"null".into())
        || list(schema, "anyOf").iter().any(|it| it["type"] == "null")
}

/// A class that serves both ways is made from the reply's schema, which lacks a default that JSON cannot write.
/// This gives it null for each field that the `input` need not have.
pub(super) fn note_unwritten(input: &Value, output: &mut Value) {
    let is_required = |schema: &Value, name: &str| list(schema, "required").contains(&name.into());
    let fields = input["properties"].as_object().into_iter().flatten();
    let fields = fields.filter(|(name, it)| !is_required(input, name) && !is_option(it));
    let names = Vec::from_iter(fields.map(|(name, _)| name).filter(|name| is_required(output, name)));
    for name in names {
        let field = &mut output["properties"][name];
        if !field.is_object() {
            *field = Value::Object(Default::default());
        }
        field["default"] = field["default"].clone();
    }
    match output {
        Value::Object(parts) => parts.iter_mut().for_each(|(key, part)| note_unwritten(&input[key], part)),
        Value::Array(parts) => {
            parts.iter_mut().enumerate().for_each(|(at, part)| note_unwritten(&input[at], part))
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_default_is_not_known_if_its_keys_may_have_been_other_than_text() {
        let map = Type::Map(STRING.into(), BOOL.into());
        let known = ["ann", "true", "1.5", "::1"].map(|key| is_faithful(&map, &json!({key: true})));
        assert_eq!(known, [true, false, false, false]);
    }
}
