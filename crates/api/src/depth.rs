//! A limit on how deeply a client's arguments may nest. Decoding recurses, and a stack overflow cannot be caught.
//!
//! The MessagePack decoder's own limit misses enums, options and newtypes. This counts the recursion itself,
//! by wrapping each piece that serde passes between a format and a type.

use std::fmt;

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

const MAX_DEPTH: usize = 64;

/// Acts as `inner`, with room for `levels` more of nesting.
pub(crate) struct Shallow<T> {
    inner: T,
    levels: usize,
}

impl<T> Shallow<T> {
    pub fn new(deserializer: T) -> Shallow<T> {
        Shallow { inner: deserializer, levels: MAX_DEPTH }
    }

    fn wrap<U>(&self, inner: U) -> Shallow<U> {
        Shallow { inner, levels: self.levels }
    }

    fn descend<U, E: Error>(&self, inner: U) -> Result<Shallow<U>, E> {
        match self.levels.checked_sub(1) {
            Some(levels) => Ok(Shallow { inner, levels }),
            None => Err(E::custom(format_args!("arguments may nest at most {MAX_DEPTH} deep"))),
        }
    }
}

/// Methods that end in a visitor, which they wrap.
macro_rules! wrap_visitor {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.wrap(visitor);
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Shallow<D> {
    type Error = D::Error;

    wrap_visitor! {
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_f32() deserialize_f64() deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit()
        deserialize_seq() deserialize_map() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: &'static str)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

/// Visits to values with nothing inside. Without a list, all of them but `visit_f64`.
macro_rules! pass_on {
    () => {
        pass_on! {
            visit_none() visit_unit() visit_bool(v: bool) visit_f32(v: f32) visit_char(v: char)
            visit_i8(v: i8) visit_i16(v: i16) visit_i32(v: i32) visit_i64(v: i64) visit_i128(v: i128)
            visit_u8(v: u8) visit_u16(v: u16) visit_u32(v: u32) visit_u64(v: u64) visit_u128(v: u128)
            visit_str(v: &str) visit_borrowed_str(v: &'de str) visit_string(v: String)
            visit_bytes(v: &[u8]) visit_borrowed_bytes(v: &'de [u8]) visit_byte_buf(v: Vec<u8>)
        }
    };
    ($($method:ident($($name:ident: $type:ty)?))+) => {$(
        #[inline]
        fn $method<E: Error>(self, $($name: $type)?) -> Result<Self::Value, E> {
            self.inner.$method($($name)?)
        }
    )*};
}

pub(crate) use {pass_on, wrap_visitor};

/// Visits that go one level down.
macro_rules! descend {
    ($($method:ident($access:ident))*) => {$(
        #[inline]
        fn $method<A: $access<'de>>(self, inside: A) -> Result<Self::Value, A::Error> {
            let inside = self.descend(inside)?;
            self.inner.$method(inside)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Shallow<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    pass_on!();
    pass_on! { visit_f64(v: f64) }

    descend! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Shallow<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        let deserializer = self.wrap(deserializer);
        self.inner.deserialize(deserializer)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Shallow<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(self.wrap(seed))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Shallow<A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_key_seed(self.wrap(seed))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(self.wrap(seed))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: EnumAccess<'de>> EnumAccess<'de> for Shallow<A> {
    type Error = A::Error;
    type Variant = Shallow<A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let seed = self.wrap(seed);
        let (name, inner) = self.inner.variant_seed(seed)?;
        Ok((name, Shallow { inner, levels: self.levels }))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Shallow<A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap(seed);
        self.inner.newtype_variant_seed(seed)
    }

    wrap_visitor! { tuple_variant(length: usize) struct_variant(fields: &'static [&'static str]) }
}
