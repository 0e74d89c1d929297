//! The C# type of a schema, with the expressions that read and write it.
//!
//! In generated code, `r` is the reader, `w` the writer and `v` the value. Inner lambdas shadow them.

use std::collections::BTreeMap;

use serde_json::Value;
use unzoned_api::shape::KIND_KEYWORD;

use super::forms::{Form, form};
use super::names::literal;
use crate::cli::schemas::{Definitions, entries, list, referent};

#[derive(Clone, PartialEq)]
pub(super) enum Type {
    /// Whatever has no better type. It is never wrong.
    Value,
    /// With the names of its methods in the reader and the writer.
    Plain {
        name: &'static str,
        method: &'static str,
    },
    Integer {
        name: &'static str,
        is_signed: bool,
    },
    Single,
    Ref(String),
    Class(String),
    Enum(String),
    Option(Box<Type>),
    List(Box<Type>),
    Map(Box<Type>, Box<Type>),
    Tuple(Vec<Type>),
}

pub(super) const BOOL: Type = Type::Plain { name: "bool", method: "Bool" };
pub(super) const DOUBLE: Type = Type::Plain { name: "double", method: "Double" };
pub(super) const STRING: Type = Type::Plain { name: "string", method: "String" };
pub(super) const BYTES: Type = Type::Plain { name: "byte[]", method: "Bytes" };

/// The types that travel in one direction.
pub(super) struct Types<'a> {
    pub definitions: &'a Definitions,
    pub are_received: bool,
    /// The C# names of the definitions that have a [`Form`], and of the kinds.
    pub classes: BTreeMap<&'a str, String>,
    pub kinds: &'a BTreeMap<String, String>,
}

impl Types<'_> {
    pub fn of(&self, schema: &Value) -> Type {
        self.within(schema, &[])
    }

    /// `wrappers` are the definitions that have been looked through, since one may hold itself.
    fn within(&self, schema: &Value, wrappers: &[&str]) -> Type {
        let inner = |schema| self.within(schema, wrappers);
        if let Some((name, definition)) = referent(schema, self.definitions) {
            return match form(definition, self.definitions) {
                _ if schema.get("properties").is_some() || wrappers.contains(&name.as_str()) => Type::Value,
                Some(Form::Enum(_)) => Type::Enum(self.classes[name.as_str()].clone()),
                Some(_) => Type::Class(self.classes[name.as_str()].clone()),
                None => self.within(definition, &[wrappers, &[name]].concat()),
            };
        }
        match list(schema, "anyOf") {
            [some, none] if none["type"] == "null" => return inner(some).optional(),
            _ if ["anyOf", "oneOf", "allOf"].iter().any(|it| schema.get(it).is_some()) => return Type::Value,
            _ => {}
        }
        let (nulls, names): (Vec<_>, Vec<_>) =
            list(schema, "type").iter().filter_map(Value::as_str).partition(|&name| name == "null");
        let some = match (&names[..], schema["format"].as_str()) {
            _ if schema[KIND_KEYWORD].is_string() => {
                Type::Ref(self.kinds[schema[KIND_KEYWORD].as_str().unwrap_or_default()].clone())
            }
            (["boolean"], _) => BOOL,
            (["string"], _) => STRING,
            (["number"], Some("float")) => Type::Single,
            (["number"], _) => DOUBLE,
            (["integer"], format) => integer(format.unwrap_or_default()),
            (["array"], _) => match list(schema, "prefixItems") {
                [] if schema["items"]["format"] == "uint8" && schema["items"]["type"] == "integer" => BYTES,
                [] => Type::List(inner(&schema["items"]).into()),
                // C# has no tuple of one.
                [_] => Type::Value,
                items => Type::Tuple(items.iter().map(inner).collect()),
            },
            (["object"], _) if schema.get("properties").is_none() => {
                let (pattern, values) = entries(schema);
                let keys = match pattern {
                    Some(r"^\d+$") => integer("uint64"),
                    Some(r"^-?\d+$") => integer("int64"),
                    _ => STRING,
                };
                Type::Map(keys.into(), inner(values).into())
            }
            _ => return Type::Value,
        };
        if nulls.is_empty() { some } else { some.optional() }
    }
}

fn integer(format: &str) -> Type {
    let name = match format {
        "int8" => "sbyte",
        "uint8" => "byte",
        "int16" => "short",
        "uint16" => "ushort",
        "int32" => "int",
        "uint32" => "uint",
        "uint64" | "uint" => "ulong",
        // MessagePack has no such integers, so they travel as 16 bytes.
        "int128" | "uint128" => return Type::Value,
        _ => "long",
    };
    Type::Integer { name, is_signed: !format.starts_with('u') }
}

impl Type {
    pub fn optional(self) -> Type {
        if matches!(self, Type::Option(_)) { self } else { Type::Option(self.into()) }
    }

    pub fn name(&self) -> String {
        match self {
            Type::Value => "U::Value".into(),
            Type::Plain { name, .. } | Type::Integer { name, .. } => (*name).into(),
            Type::Single => "float".into(),
            Type::Ref(kind) => format!("U::Ref<G::Kind.{kind}>"),
            Type::Class(name) | Type::Enum(name) => format!("G::{name}"),
            Type::Option(some) => format!("{}?", some.name()),
            Type::List(item) => format!("List<{}>", item.name()),
            Type::Map(key, value) => format!("Dictionary<{}, {}>", key.name(), value.name()),
            Type::Tuple(items) => format!("({})", Vec::from_iter(items.iter().map(Type::name)).join(", ")),
        }
    }

    /// What a field holds until it is set, if that is not C#'s own default. `default` is the game's.
    pub fn initial(&self, default: &Value) -> Option<String> {
        match (self, default) {
            (Type::Option(some), _) if !default.is_null() && !default.is_array() && !default.is_object() => {
                some.initial(default).filter(|_| !matches!(&**some, Type::Class(_) | &BYTES))
            }
            (Type::Integer { .. } | &BOOL | &DOUBLE, Value::Number(_) | Value::Bool(_)) => {
                Some(default.to_string())
            }
            (Type::Single, Value::Number(_)) => Some(format!("{default}f")),
            (&STRING, _) => Some(literal(default.as_str().unwrap_or_default())),
            (&BYTES, _) => Some("new byte[0]".into()),
            (Type::List(_) | Type::Map(..), _) => Some("new()".into()),
            (Type::Class(_), _) => Some("null!".into()),
            _ => None,
        }
    }

    /// An expression that reads one from `r`.
    pub fn read(&self) -> String {
        match self {
            Type::Value => "r.Value()".into(),
            Type::Plain { method, .. } => format!("r.{method}()"),
            Type::Integer { name, is_signed } => {
                format!("({name})r.{}({name}.MaxValue)", if *is_signed { "Int" } else { "UInt" })
            }
            Type::Single => "r.Single()".into(),
            Type::Ref(kind) => format!("r.Ref<G::Kind.{kind}>()"),
            Type::Class(name) | Type::Enum(name) => format!("r.Read{name}()"),
            Type::Option(some) => format!("r.TakeNil() ? default({}) : {}", self.name(), some.read()),
            Type::List(item) => format!("r.List<{}>(r => {})", item.name(), item.read()),
            Type::Map(key, value) => {
                // A `Ref` looks like any string here, but may be written as a number.
                let read_key = if **key == STRING { "r.Key()".into() } else { key.read() };
                format!("r.{}(r => {read_key}, r => {})", self.name(), value.read())
            }
            Type::Tuple(items) => {
                let reads = Vec::from_iter(items.iter().map(Type::read)).join(", ");
                format!("r.Tuple({}, r => ({reads}))", items.len())
            }
        }
    }

    /// Calls that write this expression, to follow a writer.
    pub fn write(&self, value: &str) -> String {
        match self {
            Type::Value => format!(".Value({value})"),
            Type::Plain { method, .. } => format!(".{method}({value})"),
            Type::Integer { is_signed, .. } => {
                format!(".{}({value})", if *is_signed { "Int" } else { "UInt" })
            }
            Type::Single => format!(".Single({value})"),
            Type::Ref(_) => format!(".Ref({value})"),
            Type::Class(_) => format!(".Object({value}, (w, v) => w.Write(v))"),
            Type::Enum(_) => format!(".Write({value})"),
            Type::Option(some) => format!(".Option({value}, {})", some.writer()),
            Type::List(item) => format!(".List({value}, {})", item.writer()),
            Type::Map(key, item) => format!(".Dictionary({value}, {}, {})", key.writer(), item.writer()),
            Type::Tuple(items) => {
                let writes = (1..).zip(items).map(|(nth, item)| item.write(&format!("{value}.Item{nth}")));
                format!(".Array({}){}", items.len(), writes.collect::<String>())
            }
        }
    }

    /// A lambda that writes one.
    pub fn writer(&self) -> String {
        format!("(w, v) => w{}", self.write("v"))
    }
}
