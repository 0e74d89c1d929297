//! JSON Schema to TypeScript, for the schemas that `schemars` makes of serde's data model.

use std::collections::BTreeSet;

use serde_json::{Map, Value};
use unzoned_api::shape::KIND_KEYWORD;

/// Writes types. A schema that it does not understand is `unknown`, which is never wrong.
pub(super) struct Printer {
    /// Definitions that go by another name here, since what may be sent differs from what comes back.
    pub inputs: BTreeSet<String>,
}

/// What a generated file declares or uses besides the game's own types.
const RESERVED: [&str; 5] = ["Game", "Int64", "Ref", "Array", "Record"];

impl Printer {
    pub fn name(&self, definition: &str) -> String {
        let plain: String = definition.chars().map(|c| if c.is_alphanumeric() { c } else { '_' }).collect();
        let suffix = if self.inputs.contains(definition) { "Input" } else { "" };
        format!("{plain}{suffix}{}", if RESERVED.contains(&definition) { "_" } else { "" })
    }

    /// `depth` is the indentation of the line on which the type starts.
    pub fn print(&self, schema: &Value, depth: usize) -> String {
        let Value::Object(schema) = schema else {
            return if schema == false { "never" } else { "unknown" }.into();
        };
        if let Some(kind) = schema.get(KIND_KEYWORD) {
            let or_null = list(schema, "type").contains(&"null".into());
            return format!("Ref<{kind}>{}", if or_null { " | null" } else { "" });
        }
        if let Some(constant) = schema.get("const") {
            return constant.to_string();
        }
        if let Some(Value::Array(constants)) = schema.get("enum") {
            return union(constants.iter().map(Value::to_string));
        }
        // A flattened enum, or a tagged newtype, has several of these at once.
        let mut parts = Vec::new();
        if let Some(Value::String(path)) = schema.get("$ref") {
            parts.push(self.name(path.rsplit('/').next().unwrap_or(path)));
        }
        if schema.contains_key("type") {
            let types = list(schema, "type").iter().filter_map(Value::as_str);
            parts.push(union(types.map(|it| self.of_type(it, schema, depth))));
        }
        for choice in ["oneOf", "anyOf"].into_iter().filter(|&choice| schema.contains_key(choice)) {
            parts.push(union(list(schema, choice).iter().map(|it| self.print(it, depth))));
        }
        parts.extend(list(schema, "allOf").iter().map(|it| self.print(it, depth)));
        match &parts[..] {
            [] => "unknown".into(),
            [only] => only.clone(),
            _ => parts.iter().map(|part| format!("({part})")).collect::<Vec<_>>().join(" & "),
        }
    }

    fn of_type(&self, name: &str, schema: &Map<String, Value>, depth: usize) -> String {
        match (name, schema.get("format").and_then(Value::as_str)) {
            ("integer", Some("int8" | "uint8" | "int16" | "uint16" | "int32" | "uint32")) => "number".into(),
            // MessagePack has no such integers, so they travel as 16 bytes.
            ("integer", Some("int128" | "uint128")) => "number[]".into(),
            ("integer", _) => "Int64".into(),
            ("array", _) if schema.contains_key("prefixItems") => {
                let items: Vec<_> =
                    list(schema, "prefixItems").iter().map(|it| self.print(it, depth)).collect();
                format!("[{}]", items.join(", "))
            }
            ("array", _) => match self.print(schema.get("items").unwrap_or(&Value::Null), depth) {
                item if item.contains(' ') => format!("Array<{item}>"),
                item => format!("{item}[]"),
            },
            ("object", _) => self.object(schema, depth),
            (plain, _) => plain.into(),
        }
    }

    fn object(&self, schema: &Map<String, Value>, depth: usize) -> String {
        let fields = schema.get("properties").and_then(Value::as_object).filter(|it| !it.is_empty());
        let Some(fields) = fields else {
            let patterns = schema.get("patternProperties").and_then(Value::as_object);
            let values = patterns.and_then(|it| it.values().next()).or(schema.get("additionalProperties"));
            return format!("{{ [key: string]: {} }}", self.print(values.unwrap_or(&Value::Null), depth));
        };
        let required = list(schema, "required");
        let members = fields.iter().map(|(name, field)| Member {
            docs: description(field),
            name,
            is_optional: !required.contains(&name.as_str().into()),
            text: self.print(field, depth + 1),
        });
        block(members, depth)
    }
}

/// A field of an object type.
pub(super) struct Member<'a> {
    pub docs: String,
    pub name: &'a str,
    pub is_optional: bool,
    pub text: String,
}

impl<'a> Member<'a> {
    pub fn new(name: &'a str, text: String) -> Member<'a> {
        Member { docs: String::new(), name, is_optional: false, text }
    }
}

/// An object type with a field on each line.
pub(super) fn block<'a>(members: impl IntoIterator<Item = Member<'a>>, depth: usize) -> String {
    let mut lines = String::new();
    for Member { docs, name, is_optional, text } in members {
        let is_word = name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_')
            && name.starts_with(|c: char| !c.is_ascii_digit());
        let name = if is_word { name.into() } else { Value::from(name).to_string() };
        lines += &comment(&docs, depth + 1);
        lines += &format!("{}{name}{}: {text};\n", indent(depth + 1), if is_optional { "?" } else { "" });
    }
    if lines.is_empty() { "Record<never, never>".into() } else { format!("{{\n{lines}{}}}", indent(depth)) }
}

pub(super) fn description(schema: &Value) -> String {
    schema["description"].as_str().unwrap_or_default().into()
}

/// Whole lines, or nothing if there are no docs.
pub(super) fn comment(docs: &str, depth: usize) -> String {
    let (docs, indent) = (docs.trim().replace("*/", "*\\/"), indent(depth));
    match docs.lines().count() {
        0 => String::new(),
        1 => format!("{indent}/** {docs} */\n"),
        _ => {
            let line = |line: &str| format!("{indent} * {}", line.trim()).trim_end().to_owned() + "\n";
            format!("{indent}/**\n{}{indent} */\n", docs.lines().map(line).collect::<String>())
        }
    }
}

fn indent(depth: usize) -> String {
    "  ".repeat(depth)
}

/// A keyword's values, whether it has none, one or several.
fn list<'a>(schema: &'a Map<String, Value>, keyword: &str) -> &'a [Value] {
    match schema.get(keyword) {
        Some(Value::Array(values)) => values,
        other => other.map_or(&[], std::slice::from_ref),
    }
}

fn union(choices: impl Iterator<Item = String>) -> String {
    choices.reduce(|all, next| format!("{all} | {next}")).unwrap_or("never".into())
}
