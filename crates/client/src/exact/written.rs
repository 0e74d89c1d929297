//! The numbers in a value, found by having it serialize itself. Nothing is written.

use rmp_serde::decode::Error;
use serde::de::Error as _;
use serde::ser::{self, Serialize, Serializer};

/// A float goes by its bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Exactly {
    Narrow(u32),
    Wide(u64),
    Whole(i128),
}

/// Sorted.
#[derive(Default)]
pub(super) struct Written(Vec<Exactly>);

impl Written {
    pub fn of(value: &impl Serialize) -> Result<Written, Error> {
        let mut written = Written::default();
        value.serialize(&mut written).map_err(|why| {
            Error::custom(format_args!("its type must be serialized to check its numbers: {why}"))
        })?;
        written.0.sort_unstable();
        Ok(written)
    }

    pub fn count(&self, number: Exactly) -> usize {
        self.0.partition_point(|&it| it <= number) - self.0.partition_point(|&it| it < number)
    }
}

type Outcome<T = ()> = Result<T, rmp_serde::encode::Error>;
type Name = &'static str;

macro_rules! keep {
    ($($method:ident($number:ident: $type:ty) $kind:ident($kept:expr);)*) => {$(
        fn $method(self, $number: $type) -> Outcome {
            self.0.push(Exactly::$kind($kept));
            Ok(())
        }
    )*};
}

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

impl Serializer for &mut Written {
    type Ok = ();
    type Error = rmp_serde::encode::Error;

    keep! {
        serialize_f32(it: f32) Narrow(it.to_bits());
        serialize_f64(it: f64) Wide(it.to_bits());
        serialize_i32(it: i32) Whole(it.into());
        serialize_i64(it: i64) Whole(it.into());
        serialize_u32(it: u32) Whole(it.into());
        serialize_u64(it: u64) Whole(it.into());
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    pass_over! {
        serialize_bool(bool) serialize_char(char) serialize_str(&str) serialize_bytes(&[u8])
        serialize_i8(i8) serialize_i16(i16) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u128(u128)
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
        impl ser::$parts for &mut Written {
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
