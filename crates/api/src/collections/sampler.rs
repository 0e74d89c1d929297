//! Makes up values of a key's type, by being its deserializer.
//!
//! Wherever the type asks for something there is a *choice*: of a variant, of a number, of whether a list has an item.
//! The first sample takes the first option everywhere. Each other one differs from an earlier one in one choice. So
//! together they have every variant, and their order shows which field counts before which.

use std::any::type_name;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::iter::repeat_n;

use serde::de::value::{Error, MapDeserializer, SeqDeserializer, StrDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer, VariantAccess,
    Visitor,
};

use crate::{Key, panics};

/// A type that holds itself has no end of samples.
const MAX_DEPTH: u8 = 12;
const MAX_TRIES: usize = 2048;

/// Stored roots depend on these: with others, a key's type would look renamed. Most types that check their values
/// take one of them, such as a `NonZeroU8`, a timer's handle, a date or a UUID. The texts tell the usual orders apart.
const NUMBERS: [i64; 3] = [1, 2, -1];
const TEXTS: [&str; 7] = ["~a", "B", "a", "10", "Bbbb", "aaaaaa", "2001-01-01"];
const BYTES: [&[u8]; 2] = [&[0; 16], &[1; 16]];

/// Some values of a type, and whether they show all of its parts and variants.
pub(super) fn samples<K: DeserializeOwned>() -> (Vec<K>, bool) {
    let (mut samples, mut is_whole) = (Vec::new(), true);
    let mut plans = VecDeque::from([Plan { options: Vec::new(), varied: None, is_needed: true }]);
    for _ in 0..MAX_TRIES {
        let Some(plan) = plans.pop_front() else { break };
        let walk = Walk { plan, choices: RefCell::default(), is_blind: Cell::new(false) };
        let sample = panics::attempt(|| K::deserialize(Sampler { walk: &walk, depth: 0 }).ok());
        is_whole &= !walk.is_blind.get();
        let (plan, choices) = (walk.plan, walk.choices.into_inner());
        // The choices outside the one that was varied are those of an earlier sample.
        let inside = plan.varied.map_or(0..choices.len(), |at| at + 1..choices[at].end.min(choices.len()));
        if let Some(sample) = sample {
            samples.push(sample);
            for (at, option) in
                inside.flat_map(|at| (plan.option(at) + 1..choices[at].options).map(move |it| (at, it)))
            {
                plans.push_back(Plan {
                    varied: Some(at),
                    is_needed: choices[at].has_parts,
                    ..plan.with(at, option)
                });
            }
        } else if let Some(last) =
            inside.last().filter(|&at| !choices[at].has_parts && plan.option(at) + 1 < choices[at].options)
        {
            // The type has checked its last value, and may take the next.
            plans.push_front(plan.with(last, plan.option(last) + 1));
        } else {
            is_whole &= !plan.is_needed;
        }
    }
    (samples, is_whole && plans.is_empty())
}

struct Plan {
    /// The choices, each by its place, at which to take another option than the first. A later one overrides.
    options: Vec<(usize, usize)>,
    /// The choice in which it differs from an earlier sample.
    varied: Option<usize>,
    /// Without this sample, some part of the type has none.
    is_needed: bool,
}

impl Plan {
    fn option(&self, at: usize) -> usize {
        self.options.iter().rfind(|it| it.0 == at).map_or(0, |it| it.1)
    }

    fn with(&self, at: usize, option: usize) -> Plan {
        Plan { options: [&self.options[..], &[(at, option)]].concat(), ..*self }
    }
}

/// The making of one sample.
struct Walk {
    plan: Plan,
    choices: RefCell<Vec<Choice>>,
    /// The type has not said what it wants, as an untagged enum does not.
    is_blind: Cell<bool>,
}

struct Choice {
    options: usize,
    /// The place after the last choice inside this one.
    end: usize,
    /// An option is a part of the type, and not just another value.
    has_parts: bool,
}

#[derive(Clone, Copy)]
struct Sampler<'w> {
    walk: &'w Walk,
    depth: u8,
}

impl Sampler<'_> {
    fn choose<R>(self, options: usize, has_parts: bool, visit: impl FnOnce(usize) -> R) -> R {
        let at = self.walk.choices.borrow().len();
        self.walk.choices.borrow_mut().push(Choice { options, end: at, has_parts });
        let outcome = visit(self.walk.plan.option(at) % options.max(1));
        let mut choices = self.walk.choices.borrow_mut();
        choices[at].end = choices.len();
        outcome
    }

    fn one_of<T: Copy, R>(self, values: &[T], visit: impl FnOnce(T) -> R) -> R {
        self.choose(values.len(), false, |option| visit(values[option]))
    }

    fn inside(self) -> Result<Self, Error> {
        let inside = (self.depth < MAX_DEPTH).then_some(Sampler { depth: self.depth + 1, ..self });
        inside.ok_or_else(|| Error::custom("it nests too deeply"))
    }

    fn parts<'de, V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(SeqDeserializer::new(repeat_n(self.inside()?, count)))
    }
}

macro_rules! plain {
    ($($($method:ident)+: $visit:ident $values:expr;)*) => {$($(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.one_of(&$values, |value| visitor.$visit(value))
        }
    )+)*};
}

/// Structs are read as tuples, so that no field needs its name.
macro_rules! with_parts {
    ($($method:ident($($argument:tt: $type:ty),+) $count:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)+ visitor: V) -> Result<V::Value, Error> {
            self.parts($count, visitor)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for Sampler<'_> {
    type Error = Error;

    plain! {
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128: visit_i64 NUMBERS;
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128: visit_i64 NUMBERS;
        deserialize_f32 deserialize_f64: visit_f64 NUMBERS.map(|it| it as f64);
        deserialize_bool: visit_bool [false, true];
        deserialize_char: visit_char ['a', 'B'];
        deserialize_str deserialize_string: visit_str TEXTS;
        deserialize_bytes deserialize_byte_buf: visit_bytes BYTES;
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // A reference takes a number or a text, and nothing else.
        self.walk.is_blind.update(|is_blind| is_blind || type_name::<V::Value>() != type_name::<Key>());
        self.choose(NUMBERS.len() + TEXTS.len(), false, |option| match NUMBERS.get(option) {
            Some(&number) => visitor.visit_i64(number),
            None => visitor.visit_str(TEXTS[option - NUMBERS.len()]),
        })
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.inside()?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.choose(2, true, |option| match option {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(self.inside()?),
        })
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.choose(2, true, |items| self.parts(items, visitor))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let entry = (self.inside()?, self.inside()?);
        self.choose(2, true, |entries| visitor.visit_map(MapDeserializer::new(repeat_n(entry, entries))))
    }

    with_parts! {
        deserialize_tuple(length: usize) length;
        deserialize_tuple_struct(_: &str, length: usize) length;
        deserialize_struct(_: &str, names: Names) names.len();
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, names: Names, visitor: V) -> Result<V::Value, Error> {
        self.choose(names.len(), true, |option| {
            let name = names.get(option).ok_or_else(|| Error::custom("it has no variants"))?;
            visitor.visit_enum(Variant(name, self.inside()?))
        })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl IntoDeserializer<'_, Error> for Sampler<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

struct Variant<'w>(&'static str, Sampler<'w>);

impl<'de, 'w> EnumAccess<'de> for Variant<'w> {
    type Error = Error;
    type Variant = Sampler<'w>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Sampler<'w>), Error> {
        Ok((seed.deserialize(StrDeserializer::new(self.0))?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Sampler<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    with_parts! {
        tuple_variant(length: usize) length;
        struct_variant(names: Names) names.len();
    }
}
