//! The default of a field that a reply has left out, where C# has no constant for it: a list, a map, an enum or a class.

use serde_json::Value;
use unzoned_api::annotations::DEFAULT_KEYWORD;

use super::types::Type;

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
    let bytes = Vec::from_iter(bytes.iter().map(Value::to_string)).join(", ");
    Some(format!("{{ r = new U::Reader(new byte[] {{ {bytes} }}); {target} = {}; }}", of.read()))
}
