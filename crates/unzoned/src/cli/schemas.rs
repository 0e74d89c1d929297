//! A game's tasks, views and messages as JSON Schema, for the commands that go by their types.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value, json};
use unzoned_api::Handlers;
use unzoned_api::annotations::{DEFAULT_KEYWORD, SOCKET_KEYWORD, names_a_socket};
use unzoned_api::schemars::generate::SchemaSettings;
use unzoned_api::schemars::transform::{RecursiveTransform, Transform};
use unzoned_api::schemars::{Schema, SchemaGenerator};
use unzoned_api::shape::{Parameter, Shape};

/// The named types that a `$ref` may point to.
pub(super) type Definitions = Map<String, Value>;

/// A type that does not describe itself has the schema `true`, which allows anything.
pub(super) struct Schemas {
    pub tasks: Vec<Task>,
    /// By the kind of object.
    pub views: BTreeMap<&'static str, Vec<Value>>,
    pub messages: Vec<Value>,
    /// Those of arguments. They differ from the rest: a field with a default need not be sent, but always comes back.
    pub inputs: Definitions,
    pub outputs: Definitions,
    /// The Rust names of the types that do not describe themselves.
    pub undescribed: BTreeSet<&'static str>,
}

pub(super) struct Task {
    pub name: &'static str,
    pub docs: String,
    pub arguments: Vec<Argument>,
    pub reply: Value,
}

pub(super) struct Argument {
    pub name: &'static str,
    pub is_optional: bool,
    pub has_own_default: bool,
    pub schema: Value,
}

impl Schemas {
    pub fn of(handlers: &Handlers, for_operators: bool) -> Schemas {
        let mut sent = SchemaSettings::draft2020_12().for_deserialize().into_generator();
        let mut received = SchemaSettings::draft2020_12().for_serialize().into_generator();
        let mut undescribed = BTreeSet::new();
        let mut schema = |generator: &mut SchemaGenerator, shape: Shape| {
            // Its schema is that of any string, so it cannot be found and put right.
            let schema = shape.schema.filter(|_| !names_a_socket(shape.rust));
            undescribed.extend(schema.is_none().then_some(shape.rust));
            schema.map_or(Value::Bool(true), |schema| as_it_travels(schema(generator)))
        };
        let mut tasks = Vec::new();
        for (name, signature) in handlers.signatures(for_operators) {
            let argument = |&Parameter { name, shape, has_default, has_own_default }| Argument {
                name,
                is_optional: has_default || shape.rust.starts_with("core::option::Option<"),
                has_own_default,
                schema: schema(&mut sent, shape),
            };
            let arguments = signature.parameters.iter().map(argument).collect();
            let reply = schema(&mut received, signature.reply);
            tasks.push(Task { name, docs: signature.docs.join("\n"), arguments, reply });
        }
        let messages = handlers.messages().iter().map(|&shape| schema(&mut received, shape)).collect();
        let mut views = BTreeMap::<_, Vec<_>>::new();
        for (kind, shape) in handlers.views() {
            views.entry(kind).or_default().push(schema(&mut received, shape));
        }
        let definition = |(name, schema): (String, Value)| match Schema::try_from(schema) {
            // A unit struct travels as an empty list, and a struct around `()`, which has the same schema, as null.
            Ok(schema) if schema.as_value()["type"] != "null" => (name, as_it_travels(schema)),
            _ => (name, Value::Bool(true)),
        };
        let [inputs, outputs] =
            [sent, received].map(|mut it| it.take_definitions(false).into_iter().map(definition).collect());
        Schemas { tasks, views, messages, inputs, outputs, undescribed }
    }
}

/// `schemars` describes what serde writes for people. In MessagePack, addresses and UUIDs are bytes and not text,
/// and a part with a socket's address in it gets no type.
fn as_it_travels(mut schema: Schema) -> Value {
    let correct = |part: &mut Schema| {
        let (types, byte) = (list(part.as_value(), "type"), json!({"type": "integer", "format": "uint8"}));
        let is_optional = types.contains(&"null".into());
        let version = |name: &str| json!({"type": "object", "properties": {name: {"type": "array", "items": byte}}, "required": [name]});
        let right = match part.as_value()["format"].as_str().filter(|_| types.contains(&"string".into())) {
            _ if part.as_value()[SOCKET_KEYWORD] == true => json!({"anyOf": [true, {"type": "null"}]}),
            _ if part.as_value()[SOCKET_KEYWORD] == false => json!({}),
            Some("ipv4" | "ipv6" | "uuid") if is_optional => {
                json!({"type": ["array", "null"], "items": byte})
            }
            Some("ipv4" | "ipv6" | "uuid") => json!({"type": "array", "items": byte}),
            Some("ip") if is_optional => json!({"anyOf": [version("V4"), version("V6"), {"type": "null"}]}),
            Some("ip") => json!({"anyOf": [version("V4"), version("V6")]}),
            _ => return,
        };
        part.ensure_object()
            .retain(|keyword, _| ["description", "default", DEFAULT_KEYWORD].contains(&&keyword[..]));
        // A default is text too. All that can be said is that there is one.
        part.get_mut("default").into_iter().for_each(|it| *it = Value::Null);
        part.ensure_object().extend(right.as_object().cloned().unwrap_or_default());
    };
    RecursiveTransform(correct).transform(&mut schema);
    schema.to_value()
}

/// The name and the schema of the definition that this schema points to.
pub(super) fn referent<'a>(schema: &Value, definitions: &'a Definitions) -> Option<(&'a String, &'a Value)> {
    definitions.get_key_value(schema["$ref"].as_str()?.rsplit('/').next()?)
}

/// The schema of a map's values, and the pattern of its keys if they are not plain strings.
pub(super) fn entries(schema: &Value) -> (Option<&str>, &Value) {
    match schema["patternProperties"].as_object().and_then(|patterns| patterns.iter().next()) {
        Some((pattern, values)) => (Some(pattern), values),
        None => (None, &schema["additionalProperties"]),
    }
}

pub(super) fn description(schema: &Value) -> String {
    schema["description"].as_str().unwrap_or_default().into()
}

/// A keyword's values, whether it has none, one or several.
pub(super) fn list<'a>(schema: &'a Value, keyword: &str) -> &'a [Value] {
    match schema.get(keyword) {
        Some(Value::Array(values)) => values,
        other => other.map_or(&[], std::slice::from_ref),
    }
}
