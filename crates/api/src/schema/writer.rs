//! Stands between a type and MessagePack, so that integers of 128 bits keep [their signs](super::numbers).
//!
//! It can also note the fields that `skip_serializing_if` leaves out, for [a comparison](super::misread).

use std::any::type_name;
use std::cell::Cell;
use std::ops::Range;

use serde::ser::{self, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::numbers::write_wide;

/// Acts as any of the pieces that serde passes between a type and a format. If it is `NOTING`, each struct ends
/// in one more field: its name, whether its first field is a tag, the names that it has skipped or nil if there is no
/// telling, and a digest of its fields' types. So does any map that is no collection. A collection ends in that
/// field's name: a map with nil for its value, a list as one more item. None of that is ever stored.
pub(super) struct Writer<T, const NOTING: bool>(pub T);

/// The name of that field.
pub(super) const NOTE: &str = "\0note";

thread_local! {
    /// The memory of the value that was last asked to write itself with notes.
    static LATEST: Cell<Range<usize>> = const { Cell::new(0..0) };
}

fn memory_of<T: ?Sized>(value: &T) -> Range<usize> {
    let start = std::ptr::from_ref(value).addr();
    start..start + size_of_val(value)
}

impl<T: Serialize + ?Sized, const NOTING: bool> Serialize for Writer<&T, NOTING> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if NOTING {
            LATEST.set(memory_of(self.0));
        }
        self.0.serialize(Writer::<_, NOTING>(serializer))
    }
}

type Name = &'static str;

/// Methods for values with nothing inside.
macro_rules! plain {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method(self, $($name: $type),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        }
    )*};
}

/// Methods for values with one inside.
macro_rules! wrapping {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<T: Serialize + ?Sized>(self, $($name: $type,)* inside: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($name,)* &Writer::<_, NOTING>(inside))
        }
    )*};
}

/// Methods that begin a value with many inside.
macro_rules! opening {
    ($($method:ident($($name:ident: $type:ty),*) -> $compound:ident)*) => {$(
        type $compound = Writer<S::$compound, NOTING>;

        #[inline]
        fn $method(self, $($name: $type),*) -> Result<Self::$compound, S::Error> {
            self.0.$method($($name),*).map(Writer)
        }
    )*};
}

/// The same, where those have names.
macro_rules! opening_fields {
    ($($method:ident($($name:ident: $type:ty),*) -> $compound:ident named $title:ident)*) => {$(
        type $compound = Fields<S::$compound, NOTING>;

        #[inline]
        fn $method(self, $($name: $type,)* length: usize) -> Result<Self::$compound, S::Error> {
            let inner = self.0.$method($($name,)* length + usize::from(NOTING))?;
            let (count, types, skipped) = Default::default();
            Ok(Fields { inner, name: $title, count, types, has_tag: false, is_copy: false, skipped })
        }
    )*};
}

impl<S: Serializer, const NOTING: bool> Serializer for Writer<S, NOTING> {
    type Ok = S::Ok;
    type Error = S::Error;

    plain! {
        serialize_i8(v: i8) serialize_i16(v: i16) serialize_i32(v: i32) serialize_i64(v: i64)
        serialize_u8(v: u8) serialize_u16(v: u16) serialize_u32(v: u32) serialize_u64(v: u64)
        serialize_bool(v: bool) serialize_f32(v: f32) serialize_f64(v: f64) serialize_char(v: char)
        serialize_str(v: &str) serialize_bytes(v: &[u8]) serialize_none() serialize_unit()
        serialize_unit_struct(name: Name) serialize_unit_variant(name: Name, index: u32, variant: Name)
    }

    wrapping! {
        serialize_some() serialize_newtype_struct(name: Name)
        serialize_newtype_variant(name: Name, index: u32, variant: Name)
    }

    opening! {
        serialize_tuple(length: usize) -> SerializeTuple
        serialize_tuple_struct(name: Name, length: usize) -> SerializeTupleStruct
        serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeTupleVariant
    }

    opening_fields! {
        serialize_struct(name: Name) -> SerializeStruct named name
        serialize_struct_variant(name: Name, index: u32, variant: Name) -> SerializeStructVariant named variant
    }

    type SerializeSeq = Writer<S::SerializeSeq, NOTING>;

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Self::SerializeSeq, S::Error> {
        self.0.serialize_seq(length.map(|length| length + usize::from(NOTING))).map(Writer)
    }

    type SerializeMap = Entries<S::SerializeMap, NOTING>;

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Self::SerializeMap, S::Error> {
        let inner = self.0.serialize_map(length.map(|length| length + usize::from(NOTING)))?;
        Ok(Entries { inner, whole: if NOTING { LATEST.take() } else { 0..0 }, parts: Vec::new(), types: 0 })
    }

    #[inline]
    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<S::Ok, S::Error> {
        use ser::SerializeMap;
        let entries = entries.into_iter();
        let (least, most) = entries.size_hint();
        let mut map =
            self.0.serialize_map(most.filter(|most| *most == least).map(|it| it + usize::from(NOTING)))?;
        for (key, value) in entries {
            map.serialize_entry(&Writer::<_, NOTING>(&key), &Writer::<_, NOTING>(&value))?;
        }
        if NOTING {
            map.serialize_entry(NOTE, &())?;
        }
        map.end()
    }

    fn serialize_i128(self, number: i128) -> Result<S::Ok, S::Error> {
        write_wide(self.0, number.to_be_bytes(), true)
    }

    fn serialize_u128(self, number: u128) -> Result<S::Ok, S::Error> {
        write_wide(self.0, number.to_be_bytes(), false)
    }

    fn is_human_readable(&self) -> bool {
        self.0.is_human_readable()
    }
}

macro_rules! compounds {
    ($($compound:ident { $($method:ident())+ })*) => {$(
        impl<S: ser::$compound, const NOTING: bool> ser::$compound for Writer<S, NOTING> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, part: &T) -> Result<(), S::Error> {
                    self.0.$method(&Writer::<_, NOTING>(part))
                }
            )+

            #[inline]
            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

compounds! {
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
}

impl<S: ser::SerializeSeq, const NOTING: bool> ser::SerializeSeq for Writer<S, NOTING> {
    type Ok = S::Ok;
    type Error = S::Error;

    #[inline]
    fn serialize_element<T: Serialize + ?Sized>(&mut self, part: &T) -> Result<(), S::Error> {
        self.0.serialize_element(&Writer::<_, NOTING>(part))
    }

    #[inline]
    fn end(mut self) -> Result<S::Ok, S::Error> {
        if NOTING {
            self.0.serialize_element(NOTE)?;
        }
        self.0.end()
    }
}

/// A struct that is written as a map, because it flattens another or writes itself by hand. Nobody tells us what
/// it skips. But it has no other field if those that it writes take up all of its memory.
pub(super) struct Entries<S, const NOTING: bool> {
    inner: S,
    whole: Range<usize>,
    parts: Vec<Range<usize>>,
    types: u64,
}

impl<S: ser::SerializeMap, const NOTING: bool> ser::SerializeMap for Entries<S, NOTING> {
    type Ok = S::Ok;
    type Error = S::Error;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), S::Error> {
        self.inner.serialize_key(&Writer::<_, NOTING>(key))
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, part: &T) -> Result<(), S::Error> {
        if NOTING {
            self.parts.push(memory_of(part));
            self.types = with_type::<T>(self.types);
        }
        self.inner.serialize_value(&Writer::<_, NOTING>(part))
    }

    #[inline]
    fn end(mut self) -> Result<S::Ok, S::Error> {
        if NOTING {
            self.parts.sort_by_key(|part| part.start);
            let extend = |end, part: &Range<usize>| if part.start == end { part.end } else { end };
            let is_full = self.parts.iter().fold(self.whole.start, extend) >= self.whole.end;
            self.inner.serialize_entry(NOTE, &("", false, is_full.then_some([""; 0]), self.types))?;
        }
        self.inner.end()
    }
}

fn with_type<T: ?Sized>(digest: u64) -> u64 {
    xxh3_64_with_seed(type_name::<T>().as_bytes(), digest)
}

pub(super) struct Fields<S, const NOTING: bool> {
    inner: S,
    name: Name,
    count: usize,
    types: u64,
    has_tag: bool,
    /// It comes from a buffer of serde's, as a flattened variant does. That has forgotten what was skipped.
    is_copy: bool,
    skipped: Vec<Name>,
}

macro_rules! structs {
    ($($compound:ident)*) => {$(
        impl<S: ser::$compound, const NOTING: bool> ser::$compound for Fields<S, NOTING> {
            type Ok = S::Ok;
            type Error = S::Error;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, part: &T) -> Result<(), S::Error> {
                if NOTING {
                    self.has_tag |= self.count == 0 && type_name::<T>() == "str";
                    self.is_copy |= type_name::<T>().ends_with("::content::Content");
                    self.count += 1;
                    self.types = with_type::<T>(self.types);
                }
                self.inner.serialize_field(name, &Writer::<_, NOTING>(part))
            }

            #[inline]
            fn skip_field(&mut self, name: Name) -> Result<(), S::Error> {
                self.skipped.extend(NOTING.then_some(name));
                Ok(())
            }

            #[inline]
            fn end(mut self) -> Result<S::Ok, S::Error> {
                if NOTING {
                    // An empty struct may be a copy too.
                    let is_told = !self.is_copy && self.count + self.skipped.len() > 0;
                    let note = (self.name, self.has_tag, is_told.then_some(&self.skipped), self.types);
                    self.inner.serialize_field(NOTE, &note)?;
                }
                self.inner.end()
            }
        }
    )*};
}

structs! { SerializeStruct SerializeStructVariant }
