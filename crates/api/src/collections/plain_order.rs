//! The order that `#[derive(Ord)]` gives a key, as bytes that sort alike. It is found through serde, so it is known even
//! when the type has since got an `Ord` of its own. Nothing stored depends on it.

use serde::Serialize;
use serde::de::value::Error;
use serde::ser::{self, Serializer};

/// A key that cannot be written gets the bytes of its beginning.
pub(super) fn plainly(key: &impl Serialize) -> Vec<u8> {
    let mut plain = Plain(Vec::with_capacity(64));
    _ = key.serialize(&mut plain);
    plain.0
}

struct Plain(Vec<u8>);

/// Before each item of a list, and after the last. So a list comes before those that begin with it.
const MORE: u8 = 1;
const END: u8 = 0;

type Done = Result<(), Error>;
type Name = &'static str;

impl Plain {
    fn put(&mut self, bytes: &[u8]) -> Done {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn item(&mut self, item: &(impl Serialize + ?Sized)) -> Done {
        self.put(&[MORE]).and_then(|()| item.serialize(self))
    }
}

macro_rules! values {
    ($($method:ident($value:ident: $type:ty) $bytes:expr;)*) => {$(
        fn $method(self, $value: $type) -> Done {
            self.put(&$bytes.to_be_bytes())
        }
    )*};
}

macro_rules! openings {
    ($($method:ident($($argument:tt: $type:ty),*) $($variant:ident)?;)*) => {$(
        fn $method(self, $($argument: $type),*) -> Result<Self, Error> {
            $(self.put(&$variant.to_be_bytes())?;)?
            Ok(self)
        }
    )*};
}

impl Serializer for &mut Plain {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    values! {
        serialize_bool(it: bool) u8::from(it);
        serialize_char(it: char) u32::from(it);
        serialize_u8(it: u8) it;
        serialize_u16(it: u16) it;
        serialize_u32(it: u32) it;
        serialize_u64(it: u64) it;
        serialize_u128(it: u128) it;
        serialize_i8(it: i8) it ^ i8::MIN;
        serialize_i16(it: i16) it ^ i16::MIN;
        serialize_i32(it: i32) it ^ i32::MIN;
        serialize_i64(it: i64) it ^ i64::MIN;
        serialize_i128(it: i128) it ^ i128::MIN;
        serialize_f32(it: f32) it;
        serialize_f64(it: f64) it;
    }

    openings! {
        serialize_seq(_: Option<usize>);
        serialize_map(_: Option<usize>);
        serialize_tuple(_: usize);
        serialize_tuple_struct(_: Name, _: usize);
        serialize_struct(_: Name, _: usize);
        serialize_tuple_variant(_: Name, variant: u32, _: Name, _: usize) variant;
        serialize_struct_variant(_: Name, variant: u32, _: Name, _: usize) variant;
    }

    fn serialize_str(self, text: &str) -> Done {
        self.serialize_bytes(text.as_bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Done {
        self.0.extend(bytes.iter().flat_map(|&byte| [MORE, byte]));
        self.put(&[END])
    }

    fn serialize_none(self) -> Done {
        self.put(&[END])
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        self.item(value)
    }

    fn serialize_unit(self) -> Done {
        Ok(())
    }

    fn serialize_unit_struct(self, _: Name) -> Done {
        Ok(())
    }

    fn serialize_unit_variant(self, _: Name, variant: u32, _: Name) -> Done {
        self.serialize_u32(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Done {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        variant: u32,
        _: Name,
        value: &T,
    ) -> Done {
        self.put(&variant.to_be_bytes()).and_then(|()| value.serialize(self))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

macro_rules! compounds {
    ($($compound:ident: $($method:ident($($name:ty)?))+;)*) => {$(
        impl ser::$compound for &mut Plain {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? item: &T) -> Done {
                self.item(item)
            })+

            fn end(self) -> Done {
                self.put(&[END])
            }
        }
    )*};
}

compounds! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key() serialize_value();
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, PartialEq, Eq, PartialOrd, Ord)]
    enum Key {
        Zebra,
        Number(i16),
        Pair(String, Option<u8>),
        Ant { path: Vec<bool>, last: u64 },
    }

    #[test]
    fn the_bytes_sort_as_a_derived_order_does() {
        let pairs = [("", None), ("a", None), ("a", Some(0)), ("a\0", None), ("b", None)];
        let ants =
            [(vec![], 9), (vec![false], 255), (vec![false], 256), (vec![false, false], 0), (vec![true], 0)];
        let keys = [Key::Zebra].into_iter().chain([-300, -1, 0, 300].map(Key::Number));
        let keys = keys.chain(pairs.map(|(text, it)| Key::Pair(text.into(), it)));
        let keys = Vec::from_iter(keys.chain(ants.map(|(path, last)| Key::Ant { path, last })));
        assert!(keys.is_sorted_by(|one, next| one < next && plainly(one) < plainly(next)));
    }
}
