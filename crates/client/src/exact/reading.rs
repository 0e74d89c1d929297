//! Stands between a decoder and a type. It refuses a number that a float would round, and notes one that serde copies.

use std::fmt;

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

use super::copied::{self, StandIn};
use super::probe::{PROBE, Watched};
use super::{Number, as_f32};

/// Acts as any of the pieces that serde passes between a format and a type.
pub(super) struct Exact<T>(pub T);

/// Acts as the visitor of a type that takes whatever comes.
struct Any<V>(V);

/// Acts as the visitor of a float, which is an `f32` if it `is_narrow`.
struct Float<V> {
    inner: V,
    is_narrow: bool,
}

impl<V> Float<V> {
    fn check<E: Error>(&self, is_held: bool, sent: Number) -> Result<(), E> {
        let name = if self.is_narrow { "f32" } else { "f64" };
        if is_held { Ok(()) } else { Err(E::custom(format_args!("an `{name}` cannot hold {sent}"))) }
    }

    fn check_whole<E: Error>(&self, sent: Number) -> Result<(), E> {
        self.check(sent.is(if self.is_narrow { sent.narrow().into() } else { sent.wide() }), sent)
    }
}

/// Visits to values with nothing inside, which go to this field.
macro_rules! pass_on {
    ($inner:tt: $($method:ident($($name:ident: $type:ty)?))*) => {
        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            self.$inner.expecting(f)
        }

        $(fn $method<E: Error>(self, $($name: $type)?) -> Result<V::Value, E> {
            self.$inner.$method($($name)?)
        })*
    };
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Float<V> {
    type Value = V::Value;

    pass_on! { inner: visit_unit() visit_bool(v: bool) visit_f32(v: f32) }

    #[inline]
    fn visit_f64<E: Error>(self, sent: f64) -> Result<V::Value, E> {
        let read = if self.is_narrow { as_f32(sent).map(f64::from) } else { Some(sent) };
        self.check(read.is_some(), Number::Real(sent))
            .and_then(|()| self.inner.visit_f64(read.unwrap_or(sent)))
    }

    #[inline]
    fn visit_i64<E: Error>(self, sent: i64) -> Result<V::Value, E> {
        self.check_whole(Number::Signed(sent)).and_then(|()| self.inner.visit_i64(sent))
    }

    #[inline]
    fn visit_u64<E: Error>(self, sent: u64) -> Result<V::Value, E> {
        self.check_whole(Number::Unsigned(sent)).and_then(|()| self.inner.visit_u64(sent))
    }
}

/// Methods whose last argument is wrapped in its turn.
macro_rules! wrap {
    ($bound:ident: $($method:ident($($name:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<N: $bound<'de>>(self, $($name: $type,)* next: N) -> Result<N::Value, Self::Error> {
            self.0.$method($($name,)* Exact(next)).map_err(Watched)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Exact<D> {
    type Error = Watched<D::Error>;

    wrap! {
        Visitor: deserialize_ignored_any() deserialize_identifier() deserialize_bool()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_char() deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_option() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_tuple(length: usize)
        deserialize_unit_struct(name: &'static str)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
        self.0.deserialize_any(Any(inner)).map_err(Watched)
    }

    #[inline]
    fn deserialize_f32<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
        self.0.deserialize_f32(Float { inner, is_narrow: true }).map_err(Watched)
    }

    #[inline]
    fn deserialize_f64<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
        self.0.deserialize_f64(Float { inner, is_narrow: false }).map_err(Watched)
    }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

/// All visits but those to numbers that an `f32` may not hold.
macro_rules! visit_the_rest {
    () => {
        pass_on! {
            0: visit_none() visit_unit() visit_bool(v: bool) visit_f32(v: f32) visit_char(v: char)
            visit_i8(v: i8) visit_i16(v: i16) visit_i128(v: i128) visit_u8(v: u8) visit_u16(v: u16) visit_u128(v: u128)
            visit_str(v: &str) visit_borrowed_str(v: &'de str) visit_string(v: String)
            visit_bytes(v: &[u8]) visit_borrowed_bytes(v: &'de [u8]) visit_byte_buf(v: Vec<u8>)
        }

        visit_the_rest! {
            visit_some(Deserializer) visit_newtype_struct(Deserializer)
            visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
        }
    };
    ($($method:ident($access:ident))+) => {$(
        #[inline]
        fn $method<A: $access<'de>>(self, inside: A) -> Result<V::Value, A::Error> {
            self.0.$method(Exact(inside)).map_err(|it| it.0)
        }
    )*};
}

/// Visits to those numbers. They are noted if they have a `$kind`.
macro_rules! visit_numbers {
    ($($method:ident($type:ty $(, $kind:ident)?))*) => {$(
        #[inline]
        fn $method<E: Error>(self, sent: $type) -> Result<V::Value, E> {
            $(match copied::note(Number::$kind(sent.into())) {
                Some(StandIn::Neighbour(other)) => return self.0.$method(other as $type),
                Some(StandIn::Probe) => return self.0.visit_bytes(PROBE),
                None => {}
            })?
            self.0.$method(sent)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Exact<V> {
    type Value = V::Value;

    visit_the_rest! {}
    visit_numbers! { visit_i32(i32) visit_i64(i64) visit_u32(u32) visit_u64(u64) visit_f64(f64) }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Any<V> {
    type Value = V::Value;

    visit_the_rest! {}
    visit_numbers! {
        visit_i32(i32, Signed) visit_i64(i64, Signed) visit_u32(u32, Unsigned) visit_u64(u64, Unsigned) visit_f64(f64, Real)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Exact<S> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Exact(from)).map_err(|it| it.0)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Exact<A> {
    type Error = Watched<A::Error>;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Self::Error> {
        self.0.next_element_seed(Exact(seed)).map_err(Watched)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Exact<A> {
    type Error = Watched<A::Error>;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Self::Error> {
        self.0.next_key_seed(Exact(seed)).map_err(Watched)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Self::Error> {
        self.0.next_value_seed(Exact(seed)).map_err(Watched)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }
}

impl<'de, A: EnumAccess<'de>> EnumAccess<'de> for Exact<A> {
    type Error = Watched<A::Error>;
    type Variant = Exact<A::Variant>;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Self::Error> {
        self.0.variant_seed(seed).map(|(name, contents)| (name, Exact(contents))).map_err(Watched)
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Exact<A> {
    type Error = Watched<A::Error>;

    fn unit_variant(self) -> Result<(), Self::Error> {
        self.0.unit_variant().map_err(Watched)
    }

    wrap! { DeserializeSeed: newtype_variant_seed() }
    wrap! { Visitor: tuple_variant(length: usize) struct_variant(fields: &'static [&'static str]) }
}
