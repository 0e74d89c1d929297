//! What the prelude's `JsonSchema` derive adds to a field's schema. `schemars` describes what serde writes for people,
//! and these two things about MessagePack cannot be told from that.

use std::any::type_name;
use std::ops::Deref;

use rmp_serde::config::{DefaultConfig, StructMapConfig};
use schemars::Schema;
use serde::Serialize;

/// Has the MessagePack of a default that a reply may leave out, as a list of bytes. It is null if that cannot be encoded.
pub const DEFAULT_KEYWORD: &str = "x-default";
/// Marks a part that holds a socket's address. It says whether the part is an `Option`.
pub const SOCKET_KEYWORD: &str = "x-socket";

/// Whether the name of a Rust type has a socket's address in it, whose schema is that of any string.
pub fn names_a_socket(rust: &str) -> bool {
    rust.contains("::net::socket_addr::")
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

/// A field's default. If it is not `Serialize`, `encode` is that of [`Unencodable`].
pub struct FieldDefault<T>(pub T);

impl<T: Serialize> FieldDefault<T> {
    /// The value for [`DEFAULT_KEYWORD`].
    pub fn encode(&self) -> Option<Vec<u8>> {
        self.encode_with(|value, to| value.serialize(to))
    }
}

impl<T> FieldDefault<T> {
    /// The same for a field with `serialize_with`.
    pub fn encode_with<E>(&self, write: impl FnOnce(&T, &mut Encoder) -> Result<(), E>) -> Option<Vec<u8>> {
        let (mut encoder, mut sorted) =
            (rmp_serde::Serializer::new(Vec::new()).with_struct_map(), Vec::new());
        write(&self.0, &mut encoder).ok()?;
        let mut value = rmpv::decode::read_value(&mut &encoder.into_inner()[..]).ok()?;
        sort_maps(&mut value);
        rmpv::encode::write_value(&mut sorted, &value).ok().map(|()| sorted)
    }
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
    pub fn encode(&self) -> Option<Vec<u8>> {
        None
    }
}

impl<T> Deref for FieldDefault<T> {
    type Target = Unencodable;

    fn deref(&self) -> &Unencodable {
        &Unencodable
    }
}
