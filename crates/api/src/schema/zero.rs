//! The value of a field that was added after its object was stored: zero, `false`, `None` or empty.
//!
//! An enum, a reference, a key or a spot has no such value, and guessing one would be a wrong answer.

use std::any::type_name;
use std::iter::{empty, repeat_n};

use serde::de::value::{Error, MapDeserializer, SeqDeserializer};
use serde::de::{Deserializer, Error as _, IntoDeserializer, Visitor};

use crate::Key;
use crate::space::spot::Spot;

#[derive(Clone)]
pub(super) struct Zero;

macro_rules! zeros {
    ($($($method:ident($($type:ty),*))|+ => $visit:ident $zero:tt,)*) => {$($(
        fn $method<V: Visitor<'de>>(self, $(_: $type,)* visitor: V) -> Result<V::Value, Error> {
            if [type_name::<Key>(), type_name::<Spot>()].contains(&type_name::<V::Value>()) {
                return self.deserialize_any(visitor);
            }
            visitor.$visit $zero
        }
    )+)*};
}

impl<'de> Deserializer<'de> for Zero {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("it has no zero"))
    }

    serde::forward_to_deserialize_any!(char enum identifier);

    zeros! {
        deserialize_bool() => visit_bool(false),
        deserialize_u8() | deserialize_u16() | deserialize_u32() | deserialize_u64() | deserialize_u128() => visit_u8(0),
        deserialize_i8() | deserialize_i16() | deserialize_i32() | deserialize_i64() | deserialize_i128() => visit_i8(0),
        deserialize_ignored_any() => visit_u8(0),
        deserialize_f32() | deserialize_f64() => visit_f32(0.0),
        deserialize_str() | deserialize_string() => visit_borrowed_str(""),
        deserialize_bytes() | deserialize_byte_buf() => visit_borrowed_bytes(&[]),
        deserialize_option() => visit_none(),
        deserialize_unit() => visit_unit(),
        deserialize_unit_struct(&'static str) => visit_unit(),
        deserialize_newtype_struct(&'static str) => visit_newtype_struct(Zero),
        deserialize_seq() => visit_seq(SeqDeserializer::new(empty::<Zero>())),
        deserialize_map() => visit_map(MapDeserializer::new(empty::<(Zero, Zero)>())),
        deserialize_struct(&'static str, &'static [&'static str])
            => visit_map(MapDeserializer::new(empty::<(Zero, Zero)>())),
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(SeqDeserializer::new(repeat_n(Zero, length)))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }
}

impl IntoDeserializer<'_> for Zero {
    type Deserializer = Zero;

    fn into_deserializer(self) -> Zero {
        self
    }
}
