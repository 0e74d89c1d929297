//! What the prelude's `JsonSchema` derive adds to a field's schema. `schemars` describes what serde writes for people,
//! and these two things about MessagePack cannot be told from that.

mod vouching;

use std::any::type_name;
use std::marker::PhantomData;
use std::ops::Deref;

use rmp_serde::config::{DefaultConfig, StructMapConfig};
use schemars::Schema;
use schemars::transform::Transform;
use serde::Serialize;

pub use self::vouching::{
    ORIGIN_KEYWORD, StandsFor, is_plain_string, is_vouched_for, register, stamp, stamp_field,
    stamp_written_field,
};
use crate::panics;

/// Has the MessagePack of a default that a reply may leave out, as a list of bytes. It is null if that cannot be encoded.
/// Without it, nobody knows what a field that is left out stands for.
pub const DEFAULT_KEYWORD: &str = "x-default";
/// Marks a part that holds a socket's address. It says whether the part is an `Option`.
pub const SOCKET_KEYWORD: &str = "x-socket";

const SOCKETS: &str = "::net::socket_addr::";

/// Whether the name of a Rust type has a socket's address in it, whose schema is that of any string.
pub fn names_a_socket(rust: &str) -> bool {
    rust.contains(SOCKETS)
}

/// A generic `Owner` has one schema for strings and for sockets. So it is marked where it is used, and not inside.
pub fn mark_socket<Owner: ?Sized, Part: ?Sized>(schema: &mut Schema) {
    let part = type_name::<Part>();
    if names_a_socket(part) && !names_a_socket(type_name::<Owner>()) {
        schema.insert(SOCKET_KEYWORD.into(), part.starts_with("core::option::Option<").into());
    }
}

/// As replies are encoded.
type Encoder = rmp_serde::Serializer<Vec<u8>, StructMapConfig<DefaultConfig>>;
type WriteReply<T> = fn(&T, &mut Encoder) -> Result<(), rmp_serde::encode::Error>;
type WriteJson<T> = fn(&T, serde_json::value::Serializer) -> serde_json::Result<serde_json::Value>;

/// Gives the [`Encoded`] default of a field of type `$of`. `$write` is its `serialize_with`.
/// The methods have long names, since the traits of the game are in scope.
#[doc(hidden)]
#[macro_export]
macro_rules! __field_default {
    ($of:ty, $default:expr, $skip:expr $(, $write:expr)?) => {{
        #[allow(unused_imports)]
        use $crate::annotations::OfAnotherType as _;
        let __value = $crate::annotations::Given::<$of, _>::new($default).into_field_default();
        // Never run. It may be the function's only use, or all that settles the value's type.
        let _ = || $skip(&__value);
        $crate::__field_default!(@encode $of, __value $(, $write)?)
    }};
    (@encode $of:ty, $value:ident) => {
        $crate::annotations::FieldDefault($value).encode_field_default()
    };
    (@encode $of:ty, $value:ident, $write:expr) => {
        $crate::annotations::Given::<$of, _>::new($value)
            .encode_field_default_with(|__value, __to| $write(__value, __to), |__value, __to| $write(__value, __to))
    };
}

/// What a default's function has returned. In a type that is only written, serde does not check that it is a `Field`.
/// It is taken for one if it can be, and otherwise the methods are those of [`OfAnotherType`].
pub struct Given<Field: ?Sized, Value>(Value, PhantomData<Field>);

impl<Field: ?Sized, Value> Given<Field, Value> {
    /// Leaves the value's type open.
    pub fn new(value: Value) -> Self {
        Self(value, PhantomData)
    }
}

impl<T> Given<T, T> {
    /// Settles the type of a generic function's value.
    pub fn into_field_default(self) -> T {
        self.0
    }

    /// For a field with `serialize_with`.
    pub fn encode_field_default_with(self, json: WriteJson<T>, reply: WriteReply<T>) -> Encoded {
        Encoded::new(&self.0, json, reply)
    }
}

/// For a default such as `&[u8; 2]` in a field of `&[u8]`.
pub trait OfAnotherType<Field: ?Sized, Value>: Sized {
    /// The value as it was given.
    fn into_field_default(self) -> Value;

    /// The field's `serialize_with` cannot be given the value.
    fn encode_field_default_with(self, _: WriteJson<Field>, _: WriteReply<Field>) -> Encoded {
        Encoded::default()
    }
}

impl<Field: ?Sized, Value> OfAnotherType<Field, Value> for Given<Field, Value> {
    fn into_field_default(self) -> Value {
        self.0
    }
}

/// A field's default. If it is not `Serialize`, its method is that of [`Unencodable`].
pub struct FieldDefault<T>(pub T);

impl<T: Serialize> FieldDefault<T> {
    /// For a field without `serialize_with`.
    pub fn encode_field_default(&self) -> Encoded {
        Encoded::new(&self.0, |value, to| value.serialize(to), |value, to| value.serialize(to))
    }
}

/// A default in those forms that it has. As a transform, it puts them into the field's schema.
#[derive(Default)]
pub struct Encoded {
    json: Option<serde_json::Value>,
    reply: Option<Vec<u8>>,
}

impl Encoded {
    /// For a field that is `None` if it is left out, or has no default at all.
    pub fn nil() -> Self {
        Self { json: None, reply: Some(vec![rmp::Marker::Null.to_u8()]) }
    }

    /// Leaves the schema's own `default` as `schemars` has made it.
    pub fn only_as_a_reply(self) -> Self {
        Self { json: None, ..self }
    }

    /// serde never writes a value that is skipped, so the game's serializer may well panic at this one.
    fn new<T: ?Sized>(value: &T, json: WriteJson<T>, reply: WriteReply<T>) -> Self {
        let encode = || {
            let mut encoder = rmp_serde::Serializer::new(Vec::new()).with_struct_map();
            reply(value, &mut encoder).ok().map(|()| encoder.into_inner())
        };
        Self {
            json: panics::attempt(|| json(value, serde_json::value::Serializer).ok()),
            reply: panics::attempt(encode).and_then(|bytes| sorted(&bytes)),
        }
    }
}

impl Transform for Encoded {
    fn transform(&mut self, schema: &mut Schema) {
        if let Some(json) = self.json.clone() {
            schema.insert("default".into(), json);
        }
        schema.insert(DEFAULT_KEYWORD.into(), self.reply.clone().into());
    }
}

fn sorted(mut bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut value, mut sorted) = (rmpv::decode::read_value(&mut bytes).ok()?, Vec::new());
    sort_maps(&mut value);
    rmpv::encode::write_value(&mut sorted, &value).ok().map(|()| sorted)
}

/// A `HashMap` must not change the generated file each time.
fn sort_maps(value: &mut rmpv::Value) {
    match value {
        rmpv::Value::Array(items) => items.iter_mut().for_each(sort_maps),
        rmpv::Value::Map(entries) => {
            entries.iter_mut().for_each(|(_, it)| sort_maps(it));
            entries.sort_by_cached_key(|(key, _)| (key.as_u64(), key.as_i64(), key.to_string()));
        }
        _ => {}
    }
}

/// The default of a type that is only ever read.
pub struct Unencodable;

impl Unencodable {
    /// No reply can have it.
    pub fn encode_field_default(&self) -> Encoded {
        Encoded::default()
    }
}

impl<T> Deref for FieldDefault<T> {
    type Target = Unencodable;

    fn deref(&self) -> &Unencodable {
        &Unencodable
    }
}
