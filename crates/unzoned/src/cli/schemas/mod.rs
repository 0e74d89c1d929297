//! A game's tasks, views and messages as JSON Schema, for the commands that go by their types.

mod doubts;

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value, json};
use unzoned_api::Handlers;
use unzoned_api::annotations::{DEFAULT_KEYWORD, ORIGIN_KEYWORD, SOCKET_KEYWORD, names_a_socket, stamp};
use unzoned_api::schemars::generate::SchemaSettings;
use unzoned_api::schemars::transform::{RecursiveTransform, Transform};
use unzoned_api::schemars::{Schema, SchemaGenerator};
use unzoned_api::shape::{Parameter, Shape, Signature};

/// The named types that a `$ref` may point to.
pub(super) type Definitions = Map<String, Value>;

/// A type that does not describe itself has the schema `true`, which allows anything.
pub(super) struct Schemas {
    pub tasks: Vec<Task>,
    pub live_queries: Vec<Task>,
    /// By the kind of object.
    pub views: BTreeMap<&'static str, Vec<Value>>,
    pub messages: Vec<Value>,
    /// Those of arguments. They differ from the rest: a field with a default need not be sent, but always comes back.
    pub inputs: Definitions,
    pub outputs: Definitions,
    /// The Rust names of the types that clients get no type for, or not for all of.
    pub undescribed: BTreeSet<(String, Lack)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lack {
    /// It does not implement `JsonSchema`, or has a decoder of its own.
    Schema,
    /// It is a view, and nothing says whether it does.
    Describe,
    /// It holds a socket's address.
    Socket,
    /// Nobody vouches for a string in it.
    Origin,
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
    /// Takes each string at its word, as suits arguments that an operator types.
    pub fn of(handlers: &Handlers, for_operators: bool) -> Schemas {
        Schemas::as_derived(handlers, for_operators).corrected()
    }

    /// A string that may be a socket's address gets no type.
    pub fn for_clients(handlers: &Handlers, for_operators: bool) -> Schemas {
        let mut all = Schemas::as_derived(handlers, for_operators);
        let doubted = all.directions().map(|(roots, definitions)| doubts::mark(roots, definitions));
        let unexplained = doubted.into_iter().flatten().filter(|it| !names_a_socket(it));
        all.undescribed.extend(unexplained.map(|it| (it, Lack::Origin)));
        all.corrected()
    }

    /// What is sent, and what is received.
    fn directions(&mut self) -> [(Vec<&mut Value>, &mut Definitions); 2] {
        let mut sent = Vec::new();
        let mut received = Vec::from_iter(self.messages.iter_mut().chain(self.views.values_mut().flatten()));
        for task in self.tasks.iter_mut().chain(&mut self.live_queries) {
            sent.extend(task.arguments.iter_mut().map(|it| &mut it.schema));
            received.push(&mut task.reply);
        }
        [(sent, &mut self.inputs), (received, &mut self.outputs)]
    }

    fn corrected(mut self) -> Schemas {
        for (roots, definitions) in self.directions() {
            // A unit struct travels as an empty list, and a struct around `()`, which has the same schema, as null.
            definitions.values_mut().filter(|it| it["type"] == "null").for_each(|it| *it = Value::Bool(true));
            roots.into_iter().for_each(make_as_it_travels);
            definitions.values_mut().for_each(make_as_it_travels);
        }
        self
    }

    fn as_derived(handlers: &Handlers, for_operators: bool) -> Schemas {
        let mut sent = SchemaSettings::draft2020_12().for_deserialize().into_generator();
        let mut received = SchemaSettings::draft2020_12().for_serialize().into_generator();
        let mut undescribed = BTreeSet::new();
        let mut schema = |generator: &mut SchemaGenerator, shape: Shape, lack| {
            let is_socket = names_a_socket(shape.rust);
            let Some(schema) = shape.schema.filter(|_| !is_socket) else {
                undescribed.insert((shape.rust.into(), if is_socket { Lack::Socket } else { lack }));
                return Value::Bool(true);
            };
            let mut schema = schema(generator);
            stamp(&mut schema, shape.rust, "");
            schema.to_value()
        };
        let mut task = |(name, signature): (&'static str, Signature)| {
            let argument = |&Parameter { name, shape, has_default, has_own_default }| Argument {
                name,
                is_optional: has_default || shape.rust.starts_with("core::option::Option<"),
                has_own_default,
                schema: schema(&mut sent, shape, Lack::Schema),
            };
            let arguments = signature.parameters.iter().map(argument).collect();
            let reply = schema(&mut received, signature.reply, Lack::Schema);
            Task { name, docs: signature.docs.join("\n"), arguments, reply }
        };
        let tasks = handlers.signatures(for_operators).map(&mut task).collect();
        let live_queries = handlers.live_queries().map(task).collect();
        let messages =
            handlers.messages().iter().map(|&shape| schema(&mut received, shape, Lack::Schema)).collect();
        let mut views = BTreeMap::<_, Vec<_>>::new();
        for (kind, shape) in handlers.views() {
            views.entry(kind).or_default().push(schema(&mut received, shape, Lack::Describe));
        }
        let [inputs, outputs] = [sent, received].map(|mut it| it.take_definitions(false));
        Schemas { tasks, live_queries, views, messages, inputs, outputs, undescribed }
    }
}

/// `schemars` describes what serde writes for people. In MessagePack, addresses and UUIDs are bytes and not text,
/// and a part with a socket's address in it gets no type.
fn make_as_it_travels(schema: &mut Value) {
    each_part(schema, |part| {
        part.remove(ORIGIN_KEYWORD);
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
    });
}

fn each_part(schema: &mut Value, visit: impl FnMut(&mut Schema)) {
    if let Ok(schema) = <&mut Schema>::try_from(schema) {
        RecursiveTransform(visit).transform(schema);
    }
}

/// The name and the schema of the definition that this schema points to.
pub(super) fn referent<'a>(schema: &Value, definitions: &'a Definitions) -> Option<(&'a String, &'a Value)> {
    definitions.get_key_value(referent_name(schema)?)
}

fn referent_name(schema: &Value) -> Option<&str> {
    schema["$ref"].as_str()?.rsplit('/').next()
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
