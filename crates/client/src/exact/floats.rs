//! The floats in a value, found by having it serialize itself. Nothing is written.

use rmp_serde::decode::Error;
use serde::de::Error as _;
use serde::ser::{self, Serialize, Serializer};

/// By its bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Float {
    Narrow(u32),
    Wide(u64),
}

impl Float {
    pub fn name(self) -> &'static str {
        if matches!(self, Float::Narrow(_)) { "f32" } else { "f64" }
    }
}

/// Sorted.
#[derive(Default)]
pub(super) struct Floats(Vec<Float>);

impl Floats {
    pub fn of(value: &impl Serialize) -> Result<Floats, Error> {
        let mut floats = Floats::default();
        value.serialize(&mut floats).map_err(|why| {
            Error::custom(format_args!("its type must be serialized to check its numbers: {why}"))
        })?;
        floats.0.sort_unstable();
        Ok(floats)
    }

    pub fn count(&self, float: Float) -> usize {
        self.0.partition_point(|&it| it <= float) - self.0.partition_point(|&it| it < float)
    }
}

type Outcome<T = ()> = Result<T, rmp_serde::encode::Error>;
type Name = &'static str;

macro_rules! pass_over {
    ($($method:ident($($type:ty),*))*) => {$(
        fn $method(self, $(_: $type),*) -> Outcome {
            Ok(())
        }
    )*};
}

macro_rules! look_into {
    ($($method:ident($($type:ty),*))*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $(_: $type,)* inside: &T) -> Outcome {
            inside.serialize(self)
        }
    )*};
}

macro_rules! open {
    ($($method:ident($($type:ty),*) -> $parts:ident;)*) => {$(
        type $parts = Self;

        fn $method(self, $(_: $type),*) -> Outcome<Self> {
            Ok(self)
        }
    )*};
}

impl Serializer for &mut Floats {
    type Ok = ();
    type Error = rmp_serde::encode::Error;

    fn serialize_f32(self, it: f32) -> Outcome {
        self.0.push(Float::Narrow(it.to_bits()));
        Ok(())
    }

    fn serialize_f64(self, it: f64) -> Outcome {
        self.0.push(Float::Wide(it.to_bits()));
        Ok(())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    pass_over! {
        serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_none() serialize_unit() serialize_unit_struct(Name) serialize_unit_variant(Name, u32, Name)
    }

    look_into! { serialize_some() serialize_newtype_struct(Name) serialize_newtype_variant(Name, u32, Name) }

    open! {
        serialize_seq(Option<usize>) -> SerializeSeq;
        serialize_map(Option<usize>) -> SerializeMap;
        serialize_tuple(usize) -> SerializeTuple;
        serialize_tuple_struct(Name, usize) -> SerializeTupleStruct;
        serialize_tuple_variant(Name, u32, Name, usize) -> SerializeTupleVariant;
        serialize_struct(Name, usize) -> SerializeStruct;
        serialize_struct_variant(Name, u32, Name, usize) -> SerializeStructVariant;
    }
}

macro_rules! take_parts {
    ($($parts:ident: $($method:ident($($type:ty)?))+;)*) => {$(
        impl ser::$parts for &mut Floats {
            type Ok = ();
            type Error = rmp_serde::encode::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $type,)? part: &T) -> Outcome {
                part.serialize(&mut **self)
            })+

            pass_over! { end() }
        }
    )*};
}

take_parts! {
    SerializeSeq: serialize_element();
    SerializeMap: serialize_key() serialize_value();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
}
