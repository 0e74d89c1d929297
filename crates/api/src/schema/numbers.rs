//! Numbers that serde would cast to fit. They are read exactly, or not at all.
//!
//! MessagePack has no integers of 128 bits, so they are stored as 16 bytes, in which -1 and `u128::MAX` look the
//! same. One whose top bit is set gets a 17th byte in front, for its sign. Earlier releases stored none, and
//! what they stored is taken for the type that is asked for.

use std::collections::HashMap;
use std::fmt;

use rmp::Marker;
use rmpv::ValueRef;
use serde::Serialize;
use serde::de::{Error, SeqAccess, Unexpected, Visitor};
use smallvec::SmallVec;

use super::plain::{Plain, parse_in_place, walk};
use super::wrapping::pass_on;

/// An `f32` rounds it, and has room to spare for arithmetic.
const STAND_IN: f64 = 1.234_567_890_123e18;

/// Acts as the visitor of a float, which is an `f32` if it `is_narrow`.
pub(super) struct Float<V> {
    pub inner: V,
    pub is_narrow: bool,
}

impl<V> Float<V> {
    fn check<E: Error>(&self, stored: i128) -> Result<(), E> {
        let read = if self.is_narrow { stored as f32 as i128 } else { stored as f64 as i128 };
        if read == stored { Ok(()) } else { Err(E::custom(would_be_rounded(stored))) }
    }
}

/// Fails if one of the `long` numbers has gone from what was `stored`, and a float that it rounds to has come. Serde
/// does that out of our sight, since it gives any number to an untagged enum's first float variant.
pub(super) fn check_hidden(stored: &ValueRef, written: &ValueRef, long: &[Plain]) -> Result<(), String> {
    let mut gains = HashMap::<Plain, i64>::new();
    for (value, step) in [(stored, -1), (written, 1)] {
        walk(value, &mut |part| *gains.entry(Plain::of(part).unwrap_or(Plain::Nil)).or_default() += step);
    }
    let gain = |number: Plain| gains.get(&number).copied().unwrap_or(0);
    for &number in long.iter().filter(|number| gain(**number) < 0) {
        let (near, refusal) = match number {
            Plain::Whole(it) => (it as f64, would_be_rounded(it)),
            Plain::Float(bits) => (f64::from_bits(bits), would_be_rounded(f64::from_bits(bits))),
            _ => continue,
        };
        let narrow = if let Plain::Whole(it) = number { it as f32 } else { near as f32 };
        if gain(Plain::float(near)) > 0 || gain(Plain::float(narrow.into())) > 0 {
            return Err(refusal);
        }
    }
    Ok(())
}

fn would_be_rounded(stored: impl fmt::Debug) -> String {
    format!("the number {stored:?} would be rounded")
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Float<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    pass_on! { visit_unit() visit_bool(v: bool) visit_f32(v: f32) }

    fn visit_f64<E: Error>(self, stored: f64) -> Result<V::Value, E> {
        if self.is_narrow && f64::from(stored as f32) != stored && !stored.is_nan() {
            return Err(E::custom(would_be_rounded(stored)));
        }
        self.inner.visit_f64(stored)
    }

    fn visit_i64<E: Error>(self, stored: i64) -> Result<V::Value, E> {
        self.check(stored.into()).and_then(|()| self.inner.visit_i64(stored))
    }

    fn visit_u64<E: Error>(self, stored: u64) -> Result<V::Value, E> {
        self.check(stored.into()).and_then(|()| self.inner.visit_u64(stored))
    }
}

/// Acts as the visitor of an `f32` in a client's arguments. It may round, since JSON has no such type, but not to infinity.
pub(crate) struct Narrow<V> {
    pub inner: V,
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Narrow<V> {
    type Value = V::Value;

    pass_on! { visit_f32(v: f32) visit_i64(v: i64) visit_u64(v: u64) visit_unit() visit_bool(v: bool) }

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    fn visit_f64<E: Error>(self, sent: f64) -> Result<V::Value, E> {
        check_narrow(sent).map_err(E::custom)?;
        self.inner.visit_f64(sent)
    }
}

fn check_narrow(sent: f64) -> Result<(), String> {
    if sent.is_finite() && (sent as f32).is_infinite() {
        return Err(format!("the number {sent:?} is too large for an `f32`"));
    }
    Ok(())
}

/// Does for tagged, untagged and flattened parts, which serde reads out of our sight, what [`Narrow`] does for the rest.
///
/// If a number was `sent` that no `f32` holds, the arguments are decoded again with a stand-in for it. An `f32` then
/// shows itself by rounding the stand-in, or by being infinite no more. Other infinities are the same both times.
pub(crate) fn check_narrowed<T: Serialize>(
    sent: &[u8],
    read: &T,
    decode: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<(), String> {
    // So begins an `f64` of 2^113 or more.
    if !sent.windows(2).any(|it| it[0] == Marker::F64.to_u8() && it[1] & 0x7f >= 0x47) {
        return Ok(());
    }
    let Err(refusal) = floats_in(sent).into_iter().try_for_each(check_narrow) else { return Ok(()) };
    let floats_of = |value: &T| floats_in(&rmp_serde::to_vec_named(value).unwrap_or_default());
    let count = |floats: &[f64], size: f32| floats.iter().filter(|it| it.abs() == f64::from(size)).count();
    let read = floats_of(read);
    // If the game refuses the stand-in, there is only what was sent to go by.
    let again = with_stand_ins(sent).and_then(|it| decode(&it));
    let again = again.map_or_else(|| floats_in(sent), |it| floats_of(&it));
    let has_overflowed = count(&read, f32::INFINITY) > count(&again, f32::INFINITY)
        || count(&read, STAND_IN as f32) < count(&again, STAND_IN as f32);
    if has_overflowed { Err(refusal) } else { Ok(()) }
}

fn with_stand_ins(sent: &[u8]) -> Option<Vec<u8>> {
    fn replace(value: &mut ValueRef) {
        match value {
            ValueRef::F64(it) if check_narrow(*it).is_err() => *it = STAND_IN.copysign(*it),
            ValueRef::Array(items) => items.iter_mut().for_each(replace),
            ValueRef::Map(entries) => {
                entries.iter_mut().flat_map(|it| [&mut it.0, &mut it.1]).for_each(replace)
            }
            _ => {}
        }
    }
    let (mut value, mut bytes) = (parse_in_place(sent).ok()?, Vec::new());
    replace(&mut value);
    rmpv::encode::write_value_ref(&mut bytes, &value).ok().map(|()| bytes)
}

fn floats_in(bytes: &[u8]) -> Vec<f64> {
    let mut floats = Vec::new();
    walk(&parse_in_place(bytes).unwrap_or(ValueRef::Nil), &mut |part| match *part {
        ValueRef::F32(it) => floats.push(it.into()),
        ValueRef::F64(it) => floats.push(it),
        _ => {}
    });
    floats
}

/// Acts as the visitor of an integer of 128 bits. Serde's own visitors refuse one of the wrong sign.
pub(crate) struct Wide<V> {
    pub inner: V,
    pub is_signed: bool,
    /// JSON spells bytes as a list of numbers. A stored list is never such an integer.
    pub may_be_list: bool,
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Wide<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(f)
    }

    fn visit_i64<E: Error>(self, stored: i64) -> Result<V::Value, E> {
        match u64::try_from(stored) {
            Ok(stored) => self.visit_u64(stored),
            Err(_) => self.inner.visit_i128(stored.into()),
        }
    }

    fn visit_u64<E: Error>(self, stored: u64) -> Result<V::Value, E> {
        self.visit_bytes(&u128::from(stored).to_be_bytes())
    }

    /// The decoder refuses a list that has more.
    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<V::Value, A::Error> {
        if !self.may_be_list {
            return Err(Error::invalid_type(Unexpected::Seq, &self));
        }
        let mut bytes = [0; 16];
        for (at, byte) in bytes.iter_mut().enumerate() {
            *byte = list.next_element()?.ok_or_else(|| Error::invalid_length(at, &self))?;
        }
        self.visit_bytes(&bytes)
    }

    fn visit_bytes<E: Error>(self, stored: &[u8]) -> Result<V::Value, E> {
        let (is_signed, bits) = match stored.split_last_chunk() {
            Some(([], bits)) => (self.is_signed, *bits),
            Some(([sign @ (0 | 0xff)], bits)) => (*sign != 0, *bits),
            _ => return Err(E::invalid_length(stored.len(), &self)),
        };
        match is_signed {
            true => self.inner.visit_i128(i128::from_be_bytes(bits)),
            false => self.inner.visit_u128(u128::from_be_bytes(bits)),
        }
    }
}

pub(crate) fn wide_bytes(bits: [u8; 16], is_signed: bool) -> SmallVec<[u8; 24]> {
    (bits[0] >= 0x80).then_some(if is_signed { 0xff } else { 0 }).into_iter().chain(bits).collect()
}
