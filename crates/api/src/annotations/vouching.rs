//! Which strings of a schema are known to travel as strings.
//!
//! `schemars` gives a socket's address the very schema of a `String`. So a string is believed only if it comes from a Rust
//! type whose name is made of known types: those of some libraries, and those that have the prelude's derive.

use std::any::type_name;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::sync::{Mutex, MutexGuard, PoisonError};

use schemars::transform::{RecursiveTransform, Transform};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Value, json};

use super::{SOCKETS, names_a_socket};

/// On each plain string and each `$ref` in a field: the Rust names of the field's type, and of the field's owner.
pub const ORIGIN_KEYWORD: &str = "x-origin";

/// Crates in whose types, but for sockets' addresses, a plain string is one.
const KNOWN_CRATES: [&str; 11] = [
    "alloc",
    "arrayvec",
    "bytes",
    "chrono",
    "core",
    "indexmap",
    "serde_json",
    "smallvec",
    "smol_str",
    "std",
    "uuid",
];
/// Our types that travel as a name, whatever their parameters.
const HANDLES: [&str; 5] = ["Ref", "Map", "Queue", "RankedMap", "SortedMap"];

/// The paths of the types with the prelude's derive that have been described, with those of the types that each stands for.
fn derived() -> MutexGuard<'static, BTreeMap<&'static str, BTreeSet<&'static str>>> {
    static DERIVED: Mutex<BTreeMap<&str, BTreeSet<&str>>> = Mutex::new(BTreeMap::new());
    DERIVED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Whether every plain string of this Rust type is one, but for those in fields that have an origin of their own.
/// Its schema must have been made.
pub fn is_vouched_for(rust: &str) -> bool {
    let (derived, mut left, mut seen) = (derived(), paths(rust), BTreeSet::new());
    while let Some(path) = left.pop() {
        match derived.get(path) {
            Some(hidden) if seen.insert(path) => left.extend(hidden),
            Some(_) => {}
            None if is_known(path) => {}
            None => return false,
        }
    }
    true
}

fn is_known(path: &str) -> bool {
    let Some((home, _)) = path.split_once("::") else { return true };
    let is_a_hasher = path.ends_with("Hasher") || path.ends_with("RandomState");
    (KNOWN_CRATES.contains(&home) || ["unzoned_api", "unzoned_base"].contains(&home) || is_a_hasher)
        && !names_a_socket(path)
}

/// The types in a name such as `alloc::vec::Vec<(u8, game::Ship)>`, without the parameters of handles.
fn paths(rust: &str) -> Vec<&str> {
    let is_mark = |c: char| "<>()[],;& ".contains(c);
    let (mut paths, mut depth_in_handle) = (Vec::new(), 0);
    for piece in rust.split_inclusive(is_mark) {
        let path = piece.trim_end_matches(is_mark);
        let is_handle = path.starts_with("unzoned_api::")
            && HANDLES.iter().any(|&it| path.rsplit("::").next() == Some(it));
        paths.extend((depth_in_handle == 0).then_some(path));
        match piece.chars().last() {
            Some('<') if is_handle || depth_in_handle > 0 => depth_in_handle += 1,
            Some('>') if depth_in_handle > 0 => depth_in_handle -= 1,
            _ => {}
        }
    }
    paths
}

/// Whether this may be the schema of a socket's address.
pub fn is_plain_string(schema: &Value) -> bool {
    let types = schema["type"].as_array().map_or(std::slice::from_ref(&schema["type"]), Vec::as_slice);
    let says_more =
        ["const", "enum", "format", crate::shape::KIND_KEYWORD].iter().any(|it| schema.get(it).is_some());
    types.contains(&"string".into()) && !says_more && schema["maxLength"] != 1
}

/// Gives an origin to those parts that have none.
pub fn stamp(schema: &mut Schema, part: &str, owner: &str) {
    let stamp = |it: &mut Schema| {
        if is_plain_string(it.as_value()) || it.get("$ref").is_some() {
            it.ensure_object().entry(ORIGIN_KEYWORD).or_insert_with(|| json!([part, owner]));
        }
    };
    RecursiveTransform(stamp).transform(schema);
}

/// For a field. An `Owner` that has a socket's address as its parameter is marked as a whole, and may share its schema.
pub fn stamp_field<Owner: ?Sized, Part: ?Sized>(schema: &mut Schema) {
    if names_a_socket(type_name::<Owner>()) {
        stamp_written_field::<Owner, Part>(schema);
    } else {
        stamp(schema, type_name::<Part>(), type_name::<Owner>());
    }
}

/// For a field with a serializer of its own, where a socket's address is the string that it is said to be.
pub fn stamp_written_field<Owner: ?Sized, Part: ?Sized>(schema: &mut Schema) {
    stamp(schema, &type_name::<Part>().replace(SOCKETS, "::"), type_name::<Owner>());
}

/// For a type, which has `Hidden` in its schema but not as a field: it is flattened, or the type is converted to it.
pub fn register<Owner: ?Sized, Hidden: ?Sized>(_: &mut Schema) {
    let owner = paths(type_name::<Owner>());
    let hidden = paths(type_name::<Hidden>()).into_iter().filter(|it| !owner.contains(it));
    derived().entry(owner[0]).or_default().extend(hidden);
}

/// Has the schema of `Part`, and registers an `Owner` that only stands for it. A transform would give that a name of its own.
pub struct StandsFor<Owner: ?Sized, Part: ?Sized>(PhantomData<Owner>, PhantomData<Part>);

impl<Owner: ?Sized, Part: JsonSchema + ?Sized> JsonSchema for StandsFor<Owner, Part> {
    fn inline_schema() -> bool {
        register::<Owner, Part>(&mut Schema::default());
        Part::inline_schema()
    }

    fn schema_name() -> Cow<'static, str> {
        Part::schema_name()
    }

    fn schema_id() -> Cow<'static, str> {
        Part::schema_id()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        register::<Owner, Part>(&mut Schema::default());
        Part::json_schema(generator)
    }
}
