//! The default of a field that a reply has left out, where C# has no constant for it: a list, a map, an enum or a class.

use serde_json::Value;

use super::names::literal;
use super::types::Type;

/// A statement that reads the default into `target`, as if it had been sent. `None` if the field has it from the start.
pub(super) fn fill_in(target: &str, of: &Type, default: &Value) -> Option<String> {
    let value = as_sent(default).filter(|_| !default.is_null() && of.initial(default).is_none())?;
    Some(format!("{{ r = {value}.Read(); {target} = {}; }}", of.read()))
}

/// An expression for a `Value`. `None` if a part may be text only in JSON.
fn as_sent(value: &Value) -> Option<String> {
    let all = |parts: Vec<Option<String>>| Some(parts.into_iter().collect::<Option<Vec<_>>>()?.join(", "));
    Some(match value {
        Value::Null => "default(U::Value)".into(),
        Value::Bool(_) | Value::Number(_) => format!("((U::Value)({value}))"),
        Value::String(text) if may_be_bytes(text) => return None,
        Value::String(text) => format!("((U::Value){})", literal(text)),
        Value::Array(items) => format!("U::Value.List({})", all(items.iter().map(as_sent).collect())?),
        Value::Object(fields) => {
            let entry = |(key, value): (&String, _)| {
                key.parse::<i128>().is_err().then_some(format!("({}, {})", literal(key), as_sent(value)?))
            };
            format!("U::Value.Map({})", all(fields.iter().map(entry).collect())?)
        }
    })
}

/// Whether it looks like an address or a UUID.
fn may_be_bytes(text: &str) -> bool {
    text.parse::<std::net::IpAddr>().is_ok() || text.split('-').map(str::len).eq([8, 4, 4, 4, 12])
}
