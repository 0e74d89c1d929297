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

use crate::schema::{Narrow, Wide};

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

/// The same, for values that count.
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

/// The decoder would cast these two. So they ask for whatever is there, in the one way to which a missing field's zero
/// has an answer too.
macro_rules! read_wide {
    (may_be_list: $may_be_list:literal) => {
        fn deserialize_i128<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
            self.inner.deserialize_ignored_any(Wide { inner, is_signed: true, may_be_list: $may_be_list })
        }

        fn deserialize_u128<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
            self.inner.deserialize_ignored_any(Wide { inner, is_signed: false, may_be_list: $may_be_list })
        }
    };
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

/// Visits to values with nothing inside. Without a list, all of them but `visit_f64`.
macro_rules! pass_on {
    () => {
        pass_on! {
            visit_none() visit_unit() visit_bool(v: bool) visit_f32(v: f32) visit_char(v: char)
            visit_i8(v: i8) visit_i16(v: i16) visit_i32(v: i32) visit_i64(v: i64) visit_i128(v: i128)
            visit_u8(v: u8) visit_u16(v: u16) visit_u32(v: u32) visit_u64(v: u64) visit_u128(v: u128)
            visit_str(v: &str) visit_string(v: String)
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

/// Has a wrapper pass itself on to each item of a list and each part of a map.
macro_rules! wrap_parts {
    ($wrapper:ident $(<$flag:ident>)?) => {
        impl<'de, S: DeserializeSeed<'de>, $(const $flag: bool)?> DeserializeSeed<'de> for $wrapper<'_, S, $($flag)?> {
            type Value = S::Value;

            #[inline]
            fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
                let deserializer = self.wrap(deserializer);
                self.inner.deserialize(deserializer)
            }
        }

        impl<'de, A: SeqAccess<'de>, $(const $flag: bool)?> SeqAccess<'de> for $wrapper<'_, A, $($flag)?> {
            type Error = A::Error;

            #[inline]
            fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
                self.inner.next_element_seed(self.wrap(seed))
            }

            fn size_hint(&self) -> Option<usize> {
                self.inner.size_hint()
            }
        }

        impl<'de, A: MapAccess<'de>, $(const $flag: bool)?> MapAccess<'de> for $wrapper<'_, A, $($flag)?> {
            type Error = A::Error;

            #[inline]
            fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
                self.inner.next_key_seed(self.wrap(seed))
            }

            #[inline]
            fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
                self.inner.next_value_seed(self.wrap(seed))
            }

            fn size_hint(&self) -> Option<usize> {
                self.inner.size_hint()
            }
        }
    };
}

wrap_parts!(Shallow);

pub(crate) use {pass_on, read_wide, wrap_parts, wrap_visitor};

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
