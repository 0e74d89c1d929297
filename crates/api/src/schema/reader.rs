//! Stands between MessagePack and a type, and notices wherever stored data might get lost on the way.
//!
//! The first pass only raises a flag. If that is raised, or the pass fails, `CAREFUL` passes follow, which
//! fill in missing fields and note where the doubts are. None of their code is in the first.

use std::cell::{Cell, RefCell};
use std::fmt;

use serde::de::value::MapDeserializer;
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, IgnoredAny, MapAccess, SeqAccess, VariantAccess,
    Visitor,
};

use super::complaints::Overheard;
use super::fields::{self, Alias, Gap};
use super::numbers::{Float, Wide};
use super::rounding::Number;
use super::variants;
use crate::depth::{pass_on, wrap_visitor};

/// What a pass has found.
#[derive(Default)]
pub(super) struct Notes {
    has_doubts: Cell<bool>,
    /// The numbers that the type has taken out of our sight, and that some float could not hold.
    pub long_numbers: RefCell<Vec<Number>>,
    /// Where the pass is. `None` until it has entered anything.
    pub at: Cell<Option<Part>>,
    /// The parts that may hold something which the type has dropped.
    pub suspects: RefCell<Vec<Part>>,
    /// The places of the outermost struct's stored fields that the type does not have.
    pub strangers: RefCell<Vec<usize>>,
    /// The addresses of the stored strings that the type has taken out of our sight, in order.
    pub hidden: RefCell<Vec<usize>>,
    /// Whether the pass is at a key of a map that is being taken out of our sight.
    is_at_hidden_key: Cell<bool>,
    /// Whether an untagged enum has passed over a variant.
    pub has_passed_over: bool,
    /// The fields that earlier passes found to be missing.
    pub gaps: RefCell<Vec<Gap>>,
    /// The names that earlier passes found to be aliases.
    pub aliases: RefCell<Vec<Alias>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    /// All of a value that is not a struct.
    Whole,
    /// The outermost struct's stored field in this place.
    Field(usize),
}

impl Notes {
    pub fn has_doubts(&self) -> bool {
        self.has_doubts.get()
    }

    /// Grows with each pass that fails, for as long as another is worth trying.
    pub fn lessons(&self) -> usize {
        self.gaps.borrow().len() + self.aliases.borrow().len()
    }

    pub fn for_next_pass(self) -> Notes {
        Notes { gaps: self.gaps, aliases: self.aliases, ..Notes::default() }
    }

    fn doubt<const CAREFUL: bool>(&self) {
        self.has_doubts.set(true);
        if CAREFUL {
            let (part, mut suspects) = (self.at.get().unwrap_or(Part::Whole), self.suspects.borrow_mut());
            if suspects.last() != Some(&part) {
                suspects.push(part);
            }
        }
    }

    fn hide(&self, number: Number) {
        self.long_numbers.borrow_mut().extend(number.roundings().next().map(|_| number));
    }

    fn enter<const CAREFUL: bool>(&self) {
        if CAREFUL && self.at.get().is_none() {
            self.at.set(Some(Part::Whole));
        }
    }
}

/// Acts as `inner`, which is any of the pieces that serde passes between a format and a type.
pub(super) struct Reader<'n, T, const CAREFUL: bool, S = Plain> {
    inner: T,
    notes: &'n Notes,
    shape: S,
}

impl<'n, T, const CAREFUL: bool> Reader<'n, T, CAREFUL> {
    pub fn new(inner: T, notes: &'n Notes) -> Self {
        Reader { inner, notes, shape: Plain }
    }
}

impl<'n, T, const CAREFUL: bool, S> Reader<'n, T, CAREFUL, S> {
    fn wrap<U>(&self, inner: U) -> Reader<'n, U, CAREFUL> {
        Reader::new(inner, self.notes)
    }

    fn wrap_as<U, R>(&self, shape: R, inner: U) -> Reader<'n, U, CAREFUL, R> {
        Reader { inner, notes: self.notes, shape }
    }

    fn enter<U>(&self, inner: U) -> Reader<'n, U, CAREFUL> {
        self.notes.enter::<CAREFUL>();
        self.wrap(inner)
    }
}

/// What the type has asked for.
pub(super) trait Shape {
    /// Tagged and untagged enums take in whatever is there, and then drop fields out of our sight.
    const IS_ANYTHING: bool = false;
    const IS_STRUCT: bool = false;
    const IS_UNIT_STRUCT: bool = false;

    fn fields(&self) -> &'static [&'static str] {
        &[]
    }
}

pub(super) struct Plain;
struct Anything;
struct UnitStruct;
struct Struct(&'static [&'static str]);

impl Shape for Plain {}

impl Shape for Anything {
    const IS_ANYTHING: bool = true;
}

impl Shape for UnitStruct {
    const IS_UNIT_STRUCT: bool = true;
}

impl Shape for Struct {
    const IS_STRUCT: bool = true;

    fn fields(&self) -> &'static [&'static str] {
        self.0
    }
}

impl<'de, D: Deserializer<'de>, const CAREFUL: bool> Deserializer<'de> for Reader<'_, D, CAREFUL> {
    type Error = Overheard<D::Error>;

    wrap_visitor! {
        deserialize_bool() deserialize_char()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_option() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_tuple(length: usize)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    #[inline]
    fn deserialize_f32<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
        self.inner.deserialize_f32(Float { inner, is_narrow: true }).map_err(Overheard)
    }

    #[inline]
    fn deserialize_f64<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
        self.inner.deserialize_f64(Float { inner, is_narrow: false }).map_err(Overheard)
    }

    // These two ask for whatever is there, in the one way to which `Zero` has an answer too.
    fn deserialize_i128<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
        self.inner.deserialize_ignored_any(Wide { inner, is_signed: true }).map_err(Overheard)
    }

    fn deserialize_u128<V: Visitor<'de>>(self, inner: V) -> Result<V::Value, Self::Error> {
        self.inner.deserialize_ignored_any(Wide { inner, is_signed: false }).map_err(Overheard)
    }

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        let visitor = self.wrap_as(Anything, visitor);
        self.inner.deserialize_any(visitor).map_err(Overheard)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        let visitor = self.wrap_as(Struct(fields), visitor);
        self.inner.deserialize_struct(name, fields, visitor).map_err(Overheard)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        let visitor = self.wrap_as(UnitStruct, visitor);
        self.inner.deserialize_unit_struct(name, visitor).map_err(Overheard)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.notes.doubt::<CAREFUL>();
        self.inner.deserialize_ignored_any(visitor).map_err(Overheard)
    }

    /// The names of fields and variants do not come this way, except in a struct that flattens another.
    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        self.notes.doubt::<CAREFUL>();
        let visitor = self.wrap_as(Anything, visitor);
        self.inner.deserialize_identifier(visitor).map_err(Overheard)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Visits to the integers that may be too large for a float.
macro_rules! large_integers {
    ($($method:ident($type:ty))*) => {$(
        #[inline]
        fn $method<E: Error>(self, stored: $type) -> Result<V::Value, E> {
            if S::IS_ANYTHING && i128::from(stored).abs() > 1 << f32::MANTISSA_DIGITS {
                self.notes.hide(Number::Integer(stored.into()));
            }
            self.inner.$method(stored)
        }
    )*};
}

impl<'de, V: Visitor<'de>, const CAREFUL: bool, S: Shape> Visitor<'de> for Reader<'_, V, CAREFUL, S> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    pass_on! {
        visit_none() visit_unit() visit_bool(v: bool) visit_f32(v: f32) visit_char(v: char)
        visit_i8(v: i8) visit_i16(v: i16) visit_i128(v: i128)
        visit_u8(v: u8) visit_u16(v: u16) visit_u128(v: u128)
        visit_str(v: &str) visit_string(v: String)
        visit_bytes(v: &[u8]) visit_borrowed_bytes(v: &'de [u8]) visit_byte_buf(v: Vec<u8>)
    }

    large_integers! { visit_i32(i32) visit_i64(i64) visit_u32(u32) visit_u64(u64) }

    #[inline]
    fn visit_borrowed_str<E: Error>(self, stored: &'de str) -> Result<V::Value, E> {
        if CAREFUL && (S::IS_ANYTHING || self.notes.is_at_hidden_key.get()) {
            self.notes.hidden.borrow_mut().push(stored.as_ptr().addr());
        }
        self.inner.visit_borrowed_str(stored)
    }

    fn visit_f64<E: Error>(self, stored: f64) -> Result<V::Value, E> {
        if S::IS_ANYTHING {
            self.notes.doubt::<CAREFUL>();
            if CAREFUL {
                self.notes.hide(Number::F64(stored.to_bits()));
            }
        }
        self.inner.visit_f64(stored)
    }

    fn visit_some<D: Deserializer<'de>>(self, inside: D) -> Result<V::Value, D::Error> {
        let inside = self.wrap(inside);
        self.inner.visit_some(inside).map_err(|error| error.0)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, inside: D) -> Result<V::Value, D::Error> {
        let inside = self.wrap(inside);
        self.inner.visit_newtype_struct(inside).map_err(|error| error.0)
    }

    fn visit_enum<A: EnumAccess<'de>>(self, inside: A) -> Result<V::Value, A::Error> {
        let inside = self.enter(inside);
        self.inner.visit_enum(inside)
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, inside: A) -> Result<V::Value, A::Error> {
        // A unit struct is stored as an empty array, and may have been given fields since.
        if CAREFUL && S::IS_STRUCT && inside.size_hint() == Some(0) {
            return self.visit_map(MapDeserializer::new(std::iter::empty::<((), ())>()));
        }
        let inside = self.enter(inside);
        self.inner.visit_seq(inside)
    }

    #[inline]
    fn visit_map<A: MapAccess<'de>>(self, inside: A) -> Result<V::Value, A::Error> {
        if CAREFUL && S::IS_STRUCT {
            return fields::visit(self.inner, self.shape.fields(), inside, self.notes);
        }
        if CAREFUL && S::IS_UNIT_STRUCT {
            self.notes.doubt::<CAREFUL>();
            return IgnoredAny.visit_map(inside).and_then(|_| self.inner.visit_unit());
        }
        if S::IS_ANYTHING {
            self.notes.doubt::<CAREFUL>();
        }
        self.notes.enter::<CAREFUL>();
        let inside = Reader::<_, CAREFUL, S> { inner: inside, notes: self.notes, shape: self.shape };
        self.inner.visit_map(inside).map_err(|error| error.0)
    }
}

impl<'de, S: DeserializeSeed<'de>, const CAREFUL: bool> DeserializeSeed<'de> for Reader<'_, S, CAREFUL> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        let deserializer = self.wrap(deserializer);
        self.inner.deserialize(deserializer).map_err(|error| error.0)
    }
}

impl<'de, A: SeqAccess<'de>, const CAREFUL: bool> SeqAccess<'de> for Reader<'_, A, CAREFUL> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(self.wrap(seed))
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>, const CAREFUL: bool, R: Shape> MapAccess<'de> for Reader<'_, A, CAREFUL, R> {
    type Error = Overheard<A::Error>;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Self::Error> {
        Ok(if R::IS_STRUCT {
            self.inner.next_key_seed(seed)?
        } else if CAREFUL && R::IS_ANYTHING {
            // JSON asks for its keys as strings, and not as anything.
            let outer = self.notes.is_at_hidden_key.replace(true);
            let key = self.inner.next_key_seed(self.wrap(seed));
            self.notes.is_at_hidden_key.set(outer);
            key?
        } else {
            self.inner.next_key_seed(self.wrap(seed))?
        })
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Self::Error> {
        self.inner.next_value_seed(self.wrap(seed)).map_err(Overheard)
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, 'n, A: EnumAccess<'de>, const CAREFUL: bool> EnumAccess<'de> for Reader<'n, A, CAREFUL> {
    type Error = A::Error;
    type Variant = Reader<'n, A::Variant, CAREFUL>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let (name, inner) = self.inner.variant_seed(seed)?;
        Ok((name, Reader::new(inner, self.notes)))
    }
}

impl<'de, A: VariantAccess<'de>, const CAREFUL: bool> VariantAccess<'de> for Reader<'_, A, CAREFUL> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        if !CAREFUL {
            return self.inner.unit_variant();
        }
        if variants::without_fields(self.inner)? {
            self.notes.doubt::<CAREFUL>();
        }
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap(seed);
        self.inner.newtype_variant_seed(seed)
    }

    wrap_visitor! { tuple_variant(length: usize) }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, A::Error> {
        let visitor = self.wrap_as(Struct(fields), visitor);
        match CAREFUL {
            true => variants::with_fields(self.inner, fields, visitor),
            false => self.inner.struct_variant(fields, visitor),
        }
    }
}
