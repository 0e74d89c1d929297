//! Limits on how deeply a client's arguments may nest, and on how many values they hold. Decoding recurses,
//! where a stack overflow cannot be caught, and takes a cell's time before a handler can look at a length.
//!
//! The MessagePack decoder's own limit misses enums, options and newtypes. This counts the recursion itself,
//! by wrapping each piece that serde passes between a format and a type.

use std::cell::Cell;
use std::fmt;

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

use crate::schema::numbers::{Narrow, Wide};
use crate::schema::wrapping::{pass_on, read_wide, wrap_parts, wrap_visitor};

const MAX_DEPTH: usize = 64;
/// Plain numbers do not count. They cost little, and are how JSON spells bytes.
pub(crate) const MAX_VALUES: usize = 8192;

/// Acts as `inner`, with room for `levels` more of nesting, and for so many more `values` in all.
pub(crate) struct Shallow<'v, T> {
    inner: T,
    levels: usize,
    values: &'v Cell<usize>,
}

impl<'v, T> Shallow<'v, T> {
    pub fn new(deserializer: T, values: &'v Cell<usize>) -> Self {
        Shallow { inner: deserializer, levels: MAX_DEPTH, values }
    }

    fn wrap<U>(&self, inner: U) -> Shallow<'v, U> {
        Shallow { inner, levels: self.levels, values: self.values }
    }

    fn descend<U, E: Error>(&self, inner: U) -> Result<Shallow<'v, U>, E> {
        match self.levels.checked_sub(1) {
            Some(levels) => Ok(Shallow { inner, levels, values: self.values }),
            None => Err(E::custom(format_args!("arguments may nest at most {MAX_DEPTH} deep"))),
        }
    }

    fn count<E: Error>(&self) -> Result<(), E> {
        let left = self.values.get().checked_sub(1).ok_or_else(|| {
            E::custom(format_args!(
                "arguments may hold at most {MAX_VALUES} values besides numbers: split the work into more tasks"
            ))
        })?;
        self.values.set(left);
        Ok(())
    }
}

/// As `wrap_visitor`, for values that count.
macro_rules! count {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.count()?;
            let visitor = self.wrap(visitor);
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Shallow<'_, D> {
    type Error = D::Error;

    wrap_visitor! {
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64()
        deserialize_f64() deserialize_bool() deserialize_identifier()
        deserialize_newtype_struct(name: &'static str)
    }

    count! {
        deserialize_any() deserialize_ignored_any() deserialize_char() deserialize_str() deserialize_string()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit()
        deserialize_seq() deserialize_map() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    fn deserialize_f32<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
        self.inner.deserialize_f32(Narrow { inner })
    }

    read_wide!(may_be_list: true);

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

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

impl<'de, V: Visitor<'de>> Visitor<'de> for Shallow<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    pass_on!();
    pass_on! { visit_f64(v: f64) visit_borrowed_str(v: &'de str) }

    descend! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

wrap_parts!(Shallow);

impl<'de, 'v, A: EnumAccess<'de>> EnumAccess<'de> for Shallow<'v, A> {
    type Error = A::Error;
    type Variant = Shallow<'v, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let seed = self.wrap(seed);
        let (name, inner) = self.inner.variant_seed(seed)?;
        Ok((name, Shallow { inner, levels: self.levels, values: self.values }))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Shallow<'_, A> {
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
