//! A variant that has no fields in one build, and has some in another. Only careful passes come here.
//!
//! The first is stored as its bare name. The decoder says so only by failing when it is asked for contents.

use std::collections::BTreeMap;
use std::fmt;
use std::iter::empty;

use serde::de::value::MapDeserializer;
use serde::de::{Error, IgnoredAny, MapAccess, SeqAccess, Unexpected, VariantAccess, Visitor};

/// Reads a variant that has fields. A bare name is one from which they are all missing.
pub(super) fn with_fields<'de, A: VariantAccess<'de>, V: Visitor<'de>>(
    stored: A,
    fields: &'static [&'static str],
    visitor: V,
) -> Result<V::Value, A::Error> {
    let mut unused = Some(visitor);
    match (stored.struct_variant(fields, Lent(&mut unused)), unused) {
        (Err(error), Some(visitor)) if is_bare(&error, "struct variant") => {
            visitor.visit_map(MapDeserializer::new(empty::<((), ())>()))
        }
        (outcome, _) => outcome,
    }
}

/// Reads a variant that has no fields, and gives the names of those that it was stored with.
pub(super) fn without_fields<'de, A: VariantAccess<'de>>(stored: A) -> Result<Vec<&'de str>, A::Error> {
    match stored.newtype_variant::<Option<BTreeMap<&str, IgnoredAny>>>() {
        Err(error) if is_bare(&error, "newtype variant") => Ok(Vec::new()),
        outcome => outcome.map(|fields| fields.unwrap_or_default().into_keys().collect()),
    }
}

fn is_bare<E: Error>(error: &E, asked_for: &str) -> bool {
    error.to_string() == E::invalid_type(Unexpected::UnitVariant, &asked_for).to_string()
}

/// A struct's visitor, which stays with its owner unless it is used.
struct Lent<'a, V>(&'a mut Option<V>);

impl<'de, V: Visitor<'de>> Visitor<'de> for Lent<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.as_ref().map_or(Ok(()), |visitor| visitor.expecting(f))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, inside: A) -> Result<V::Value, A::Error> {
        self.0.take().expect("it is lent once").visit_seq(inside)
    }

    fn visit_map<A: MapAccess<'de>>(self, inside: A) -> Result<V::Value, A::Error> {
        self.0.take().expect("it is lent once").visit_map(inside)
    }
}
