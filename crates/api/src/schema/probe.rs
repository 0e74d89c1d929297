//! Finds out what a type stores, by offering it a deserializer and noting what it asks for.
//!
//! One probe follows one path into the type, and stops there with an error that holds the finding. So it needs no
//! value of the type, but for a map's key or the earlier parts of a tuple, and a game derives nothing for it.

use std::any::type_name;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::value::{BorrowedStrDeserializer, MapDeserializer, SeqDeserializer};
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

use super::Writer;
use crate::{encoding, panics};

/// A sample of a type that holds itself would never end.
const MAX_SAMPLE_DEPTH: u8 = 32;

/// One step of a path into a type.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    /// Into a part of a tuple. A map's key is 0 and its value 1, and any other container has only 0.
    Part(usize),
    /// Into a field or a variant.
    Named(&'static str),
    /// Asks which field or variant this name stands for.
    Identify(&'static str),
    /// Gives a struct samples for only some of its names, each a bit by its place, to see what else it insists on.
    Give(u128),
    /// Gives a tuple only its first parts, to the same end. A sample stands in for each `None`.
    Cut(&'a [Option<serde_json::Value>]),
}

/// What a type has asked for. `rust` is the name of the type that asked, and is empty for a variant's contents.
/// `within` is the type of the field or item, which may be made from that one.
#[derive(Debug)]
#[expect(missing_docs, reason = "these are serde's words")]
pub enum Asked {
    Plain {
        word: &'static str,
        within: &'static str,
        /// A `deserialize_with` function is on the way to it.
        is_by_function: bool,
    },
    Option,
    List {
        within: &'static str,
    },
    Map {
        within: &'static str,
    },
    Tuple(usize),
    Newtype {
        rust: &'static str,
    },
    Struct {
        rust: &'static str,
        names: Names,
    },
    Enum {
        rust: &'static str,
        names: Names,
    },
    /// It takes whatever is stored, as a tagged enum does.
    Anything {
        rust: &'static str,
        expected: String,
    },
    /// The answer to [`Step::Identify`]. A name and its aliases have the same.
    Identity(u64),
    /// The answer to [`Step::Give`] or [`Step::Cut`]: the first field that is missing, and has no default. A tuple's has an empty name.
    Missing(Option<&'static str>),
}

/// A plain value to try at the end of a path.
#[derive(Clone, Copy)]
#[expect(missing_docs)]
pub enum Leaf<'a> {
    Number(i64),
    Text(&'a str),
}

type Names = &'static [&'static str];

pub(crate) fn probe<T: DeserializeOwned>(path: &[Step]) -> Option<Asked> {
    T::deserialize(Probe { path: Some(path), within: type_name::<T>(), ..Probe::default() }).err()?.0
}

/// Whether the type at the end of the path takes this value.
pub(crate) fn takes<T: DeserializeOwned>(path: &[Step], leaf: Leaf) -> bool {
    let probe = Probe { path: Some(path), leaf: Some(leaf), ..Probe::default() };
    panics::attempt(|| probe.offer(PhantomData::<T>).err()?.0)
        .is_some_and(|it| matches!(it, Asked::Missing(None)))
}

/// Encodes a whole value that has this `leaf`, or any sample, at the end of the path. Here a struct's field is a [`Step::Part`].
pub(crate) fn written<T: DeserializeOwned + Serialize>(path: &[Step], leaf: Option<Leaf>) -> Option<Vec<u8>> {
    let probe = Probe { path: Some(path), leaf, is_whole: true, picks_tags: true, ..Probe::default() };
    panics::attempt(|| {
        let (value, mut bytes) = (probe.offer(PhantomData::<T>).ok()?, Vec::new());
        encoding::append(&mut bytes, &Writer::<_, false>(&value), &"a sample").ok().map(|()| bytes)
    })
}

/// Some value of a type, or another one. So at most one of the two is its default.
pub(super) fn sample<'de, S: DeserializeSeed<'de>>(seed: S, is_other: bool) -> Option<S::Value> {
    Probe { is_other, picks_tags: true, ..Probe::default() }.offer(seed).ok()
}

#[derive(Debug, thiserror::Error)]
#[error("the probe has ended")]
struct Stop(Option<Asked>);

impl de::Error for Stop {
    fn custom<T>(_: T) -> Stop {
        Stop(None)
    }

    fn invalid_length(_: usize, _: &dyn de::Expected) -> Stop {
        Stop::missing_field("")
    }

    fn missing_field(field: &'static str) -> Stop {
        Stop(Some(Asked::Missing(Some(field))))
    }
}

#[derive(Clone, Copy, Default)]
struct Probe<'a> {
    /// What is left of it. `None` beside the path, where any sample will do.
    path: Option<&'a [Step<'a>]>,
    within: &'static str,
    is_by_function: bool,
    /// What the end of the path gets.
    leaf: Option<Leaf<'a>>,
    /// The probe does not stop there, and makes a whole value.
    is_whole: bool,
    /// See [`sample`].
    is_other: bool,
    /// Whether a tagged enum gets a variant. A release's outline does without, so that it compares with those of older ones.
    picks_tags: bool,
    depth: u8,
    /// The next of a container's items or entries, and how many it has.
    part: usize,
    parts: usize,
}

impl Probe<'_> {
    fn stop_if_there(self, asked: Asked) -> Result<Self, Stop> {
        match self.path {
            Some([]) if self.is_whole || self.leaf.is_some() => Ok(Probe { path: None, ..self }),
            Some([]) => Err(Stop(Some(asked))),
            None if self.depth > MAX_SAMPLE_DEPTH => Err(Stop(None)),
            _ => Ok(self),
        }
    }

    /// For a type that asks for a plain value. `Err` gives the visitor back, unless the leaf is due.
    fn give_leaf<'de, V: Visitor<'de>>(self, visitor: V) -> Result<Result<V::Value, Stop>, V> {
        match (self.path, self.leaf) {
            (Some([]), Some(Leaf::Number(it @ 0..))) => Ok(visitor.visit_u64(it.unsigned_abs())),
            (Some([]), Some(Leaf::Number(it))) => Ok(visitor.visit_i64(it)),
            (Some([]), Some(Leaf::Text(it))) => Ok(visitor.visit_str(it)),
            _ => Err(visitor),
        }
    }

    /// The type of the field or item. Where serde hides that, it is `Asker`.
    fn within<Asker>(self) -> &'static str {
        let is_hidden = self.within.is_empty() || self.within.contains("::__DeserializeWith");
        if is_hidden { type_name::<Asker>() } else { self.within }
    }

    fn inside(self, part: usize) -> Self {
        let path = match self.path {
            Some([Step::Part(other), ..]) if *other != part => None,
            path => path.and_then(|path| path.get(1..)),
        };
        Probe { path, depth: self.depth + u8::from(path.is_none()), part: 0, ..self }
    }

    fn with_parts(self, parts: usize) -> Self {
        Probe { parts, ..self }
    }

    /// The usual sample of a list or a map is empty.
    fn with_one_on_the_path(self) -> Self {
        Probe { is_other: false, ..self }.with_parts((self.path.is_some() || self.is_other).into())
    }

    fn next_part(&mut self) -> Option<Self> {
        self.part += 1;
        (self.part <= self.parts).then(|| self.inside(self.part - 1))
    }

    fn offer<'de, S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Stop> {
        let within = type_name::<S::Value>();
        let is_by_function = self.is_by_function || within.contains("::__DeserializeWith");
        let value = seed.deserialize(Probe { within, is_by_function, ..self });
        if value.is_ok() && self.path.is_some() && self.leaf.is_some() && !self.is_whole {
            return Err(Stop(Some(Asked::Missing(None))));
        }
        // What a sample lacks says nothing of the type at the end of the path.
        value.map_err(|stop| Stop(stop.0.filter(|_| self.path.is_some())))
    }

    /// Gives the name of the field or variant that the path goes into.
    fn name<'de, S: DeserializeSeed<'de>>(step: Step, seed: S) -> Result<S::Value, Stop> {
        let (Step::Named(name) | Step::Identify(name)) = step else { return Err(Stop(None)) };
        let known = seed.deserialize(BorrowedStrDeserializer::new(name))?;
        let Step::Identify(_) = step else { return Ok(known) };
        let identity = BuildHasherDefault::<DefaultHasher>::new().hash_one(std::mem::discriminant(&known));
        Err(Stop(Some(Asked::Identity(identity))))
    }

    fn fields<'de, V: Visitor<'de>>(
        self,
        rust: &'static str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        match self.stop_if_there(Asked::Struct { rust, names })?.path {
            Some(&[Step::Give(given)]) => {
                let sample = Probe { path: None, ..self };
                let names = names.iter().zip(0..u128::BITS).filter(|(_, at)| given >> at & 1 == 1);
                visitor.visit_map(MapDeserializer::new(names.map(|(&name, _)| (name, sample))))?;
                Err(Stop(Some(Asked::Missing(None))))
            }
            Some(_) if !self.is_whole => visitor.visit_map(self.with_parts(1)),
            _ => visitor.visit_seq(self.with_parts(names.len())),
        }
    }
}

macro_rules! plain {
    ($($($method:ident $word:literal)|+ => $visit:ident $sample:tt or $other:tt,)*) => {$($(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
            self.stop_if_there(Asked::Plain { word: $word, within: self.within::<V::Value>(), is_by_function: self.is_by_function })?;
            self.give_leaf(visitor).unwrap_or_else(|it| if self.is_other { it.$visit $other } else { it.$visit $sample })
        }
    )+)*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Stop;

    // The samples suit a number that may not be zero, a timer's handle and a UUID.
    plain! {
        deserialize_bool "bool" => visit_bool(false) or (true),
        deserialize_u8 "u8" | deserialize_u16 "u16" | deserialize_u32 "u32" | deserialize_u64 "u64" => visit_u64(1) or (2),
        deserialize_i8 "i8" | deserialize_i16 "i16" | deserialize_i32 "i32" | deserialize_i64 "i64" => visit_i64(1) or (2),
        deserialize_u128 "u128" | deserialize_i128 "i128" => visit_u64(1) or (2),
        deserialize_f32 "f32" | deserialize_f64 "f64" => visit_f64(1.0) or (2.0),
        deserialize_char "char" => visit_char('a') or ('b'),
        deserialize_identifier "a name" => visit_str("~1") or ("~2"),
        deserialize_bytes "bytes" | deserialize_byte_buf "bytes" => visit_bytes(&[0; 16]) or (&[1; 16]),
        deserialize_unit "nothing" | deserialize_ignored_any "anything" => visit_unit() or (),
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        let within = self.within::<V::Value>();
        self.stop_if_there(Asked::Plain { word: "a string", within, is_by_function: self.is_by_function })?;
        let text = if self.is_other { "~2" } else { "~1" };
        self.give_leaf(visitor).unwrap_or_else(|it| {
            it.visit_str(crate::handles::sample_handle(within).as_deref().unwrap_or(text))
        })
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        self.deserialize_str(visitor)
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        let expected = (&visitor as &dyn de::Expected).to_string();
        self.stop_if_there(Asked::Anything { rust: type_name::<V::Value>(), expected })?;
        if self.picks_tags && type_name::<V>().contains("::TaggedContentVisitor<") {
            // A variant's number stands for its name. What fields it needs is out of our sight.
            return visitor.visit_seq(SeqDeserializer::new([u64::from(self.is_other)].into_iter()));
        }
        visitor.visit_u64(1)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        let some = type_name::<V::Value>().strip_prefix("core::option::Option<");
        let within = some.and_then(|it| it.strip_suffix('>')).unwrap_or_default();
        match self.stop_if_there(Asked::Option)?.path {
            None if !self.is_other => visitor.visit_none(),
            _ => visitor.visit_some(Probe { within, is_other: false, ..self.inside(0) }),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        visitor.visit_seq(
            self.stop_if_there(Asked::List { within: self.within::<V::Value>() })?.with_one_on_the_path(),
        )
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        visitor.visit_map(
            self.stop_if_there(Asked::Map { within: self.within::<V::Value>() })?.with_one_on_the_path(),
        )
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Stop> {
        match self.stop_if_there(Asked::Tuple(length))?.path {
            // Only the parts of a struct or a variant can have defaults.
            Some([Step::Cut(_)]) => Err(de::Error::missing_field("")),
            _ => visitor.visit_seq(self.with_parts(length)),
        }
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        let Some(&[Step::Cut(parts)]) = self.path else { return self.deserialize_tuple(length, visitor) };
        visitor.visit_seq(FirstParts(parts.iter(), Probe { path: None, ..self }))?;
        Err(Stop(Some(Asked::Missing(None))))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Stop> {
        self.stop_if_there(Asked::Tuple(0))?;
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Stop> {
        self.stop_if_there(Asked::Newtype { rust: type_name::<V::Value>() })?;
        // A derived visitor takes a list of one too, and only that shows the type inside.
        match type_name::<V>().contains("::__Visitor") {
            true => visitor.visit_seq(self.with_parts(1)),
            false => visitor.visit_newtype_struct(Probe { within: "", ..self.inside(0) }),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.fields(type_name::<V::Value>(), names, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, names: Names, visitor: V) -> Result<V::Value, Stop> {
        let step = match self.stop_if_there(Asked::Enum { rust: type_name::<V::Value>(), names })?.path {
            Some(path) => path[0],
            None => Step::Named(if self.is_other { names.last() } else { names.first() }.ok_or(Stop(None))?),
        };
        visitor.visit_enum(Variant(
            step,
            Probe { is_other: self.is_other && names.len() == 1, ..self.inside(0) },
        ))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl IntoDeserializer<'_, Stop> for Probe<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'de> SeqAccess<'de> for Probe<'_> {
    type Error = Stop;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Stop> {
        self.next_part().map(|part| part.offer(seed)).transpose()
    }
}

impl<'de> MapAccess<'de> for Probe<'_> {
    type Error = Stop;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Stop> {
        let Some(key) = self.next_part() else { return Ok(None) };
        match self.path {
            Some([Step::Part(_), ..] | []) | None => key.offer(seed).map(Some),
            Some([step, ..]) => Probe::name(*step, seed).map(Some),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Stop> {
        self.inside(1).offer(seed)
    }
}

/// See [`Step::Cut`].
struct FirstParts<'a>(std::slice::Iter<'a, Option<serde_json::Value>>, Probe<'a>);

impl<'de> SeqAccess<'de> for FirstParts<'_> {
    type Error = Stop;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Stop> {
        let part = self.0.next().map(|given| match given {
            Some(value) => seed.deserialize(value.clone()).map_err(|_| Stop(None)),
            None => self.1.offer(seed),
        });
        part.transpose()
    }
}

struct Variant<'a>(Step<'a>, Probe<'a>);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Stop;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Probe<'a>), Stop> {
        Ok((Probe::name(self.0, seed)?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_> {
    type Error = Stop;

    /// It may gain fields, as a struct may.
    fn unit_variant(self) -> Result<(), Stop> {
        self.stop_if_there(Asked::Struct { rust: "", names: &[] }).map(drop)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Stop> {
        self.offer(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Stop> {
        self.deserialize_tuple_struct("", length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value, Stop> {
        self.fields("", names, visitor)
    }
}
