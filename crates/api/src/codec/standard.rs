//! The codecs of numbers, strings and containers.
//!
//! Some types have none on purpose. A `HashMap` or a `HashSet` comes back in another order. A `SystemTime` may fail to encode.
//! Whatever changes behind `&` could change after it has been compared.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use smol_str::SmolStr;

use super::changes::Item;
use super::sink::{LIST, MAP, RAW};
use super::{Changes, Codec, InlineBytes, Input, Sink, around};
use crate::Key;
use crate::schema::numbers::wide_bytes;

const NIL: &[u8; 1] = &[0xc0];

/// Types with no parts: how to encode one, how to decode it, and what of it to compare.
macro_rules! plain {
    ($($($type:ty),+: |$it:ident, $sink:ident| $encode:expr, |$input:ident| $decode:expr, by $essence:expr;)*) => {$($(
        #[allow(clippy::unnecessary_cast, clippy::useless_conversion, reason = "the other types need them")]
        impl Codec for $type {
            #[inline]
            fn encode<S: Sink>(&self, $sink: &mut S) {
                let $it = self;
                $encode
            }

            #[inline]
            fn decode($input: &mut Input<'_>) -> Option<Self> {
                $decode
            }

            #[inline]
            fn is_same(&self, other: &Self) -> bool {
                let ($it, other) = (self, { let $it = other; $essence });
                $essence == other
            }
        }
    )+)*};
}

plain! {
    u8, u16, u32, u64, usize: |it, sink| sink.unsigned(*it as u64), |input| input.unsigned()?.try_into().ok(), by it;
    i8, i16, i32, i64, isize: |it, sink| sink.signed(*it as i64), |input| input.signed()?.try_into().ok(), by it;
    u128: |it, sink| sink.raw(&wide_bytes(it.to_be_bytes(), false)), |input| take_wide(input, false).map(Self::from_be_bytes), by it;
    i128: |it, sink| sink.raw(&wide_bytes(it.to_be_bytes(), true)), |input| take_wide(input, true).map(Self::from_be_bytes), by it;
    f32: |it, sink| { sink.put(&[0xca]); sink.put(&it.to_be_bytes()) },
        |input| input.expect(&[0xca]).and_then(|()| input.take()).map(Self::from_be_bytes), by it.to_bits();
    f64: |it, sink| { sink.put(&[0xcb]); sink.put(&it.to_be_bytes()) },
        |input| input.expect(&[0xcb]).and_then(|()| input.take()).map(Self::from_be_bytes), by it.to_bits();
    bool: |it, sink| sink.put(&[0xc2 + u8::from(*it)]),
        |input| input.take().filter(|it| matches!(it, [0xc2 | 0xc3])).map(|it| it == [0xc3]), by it;
    char: |it, sink| sink.text(it.encode_utf8(&mut [0; 4])), |input| input.text()?.parse().ok(), by it;
    String, SmolStr, Key: |it, sink| sink.text(it.as_str()), |input| input.text().map(Self::from), by it;
    InlineBytes: |it, sink| sink.raw(it), |input| input.sized(RAW).map(Self::from), by it;
}

fn take_wide(input: &mut Input<'_>, is_signed: bool) -> Option<[u8; 16]> {
    let bytes = input.sized(RAW)?;
    bytes.last_chunk().copied().filter(|bits| *wide_bytes(*bits, is_signed) == *bytes)
}

impl Codec for Bytes {
    #[inline]
    fn encode<S: Sink>(&self, sink: &mut S) {
        sink.raw(self);
    }

    #[inline]
    fn decode(input: &mut Input<'_>) -> Option<Self> {
        input.bytes()
    }

    /// A clone shares its memory, and so is not looked at.
    #[inline]
    fn is_same(&self, other: &Self) -> bool {
        std::ptr::eq::<[u8]>(&**self, &**other) || self == other
    }
}

impl Codec for () {
    const MAY_BE_NIL: bool = true;

    fn encode<S: Sink>(&self, sink: &mut S) {
        sink.put(NIL);
    }

    fn decode(input: &mut Input<'_>) -> Option<Self> {
        input.expect(NIL)
    }

    fn is_same(&self, (): &Self) -> bool {
        true
    }
}

impl Codec for Duration {
    const NESTING: usize = 1;

    fn encode<S: Sink>(&self, sink: &mut S) {
        sink.put(b"\x82\xa4secs");
        sink.unsigned(self.as_secs());
        sink.put(b"\xa5nanos");
        sink.unsigned(self.subsec_nanos().into());
    }

    fn decode(input: &mut Input<'_>) -> Option<Self> {
        let secs = input.expect(b"\x82\xa4secs").and_then(|()| input.unsigned())?;
        let nanos = input.expect(b"\xa5nanos").and_then(|()| input.unsigned())?;
        (nanos < 1_000_000_000).then(|| Duration::new(secs, nanos as u32))
    }

    fn is_same(&self, other: &Self) -> bool {
        self == other
    }
}

impl<T: Codec> Codec for Option<T> {
    const NESTING: usize = if T::MAY_BE_NIL { usize::MAX } else { T::NESTING };
    const MAY_BE_NIL: bool = true;

    #[inline]
    fn encode<S: Sink>(&self, sink: &mut S) {
        match self {
            Some(inside) => T::encode(inside, sink),
            None => sink.put(NIL),
        }
    }

    #[inline]
    fn decode(input: &mut Input<'_>) -> Option<Self> {
        if input.expect(NIL).is_some() { Some(None) } else { T::decode(input).map(Some) }
    }

    #[inline]
    fn absent() -> Option<Self> {
        Some(None)
    }

    #[inline]
    fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Some(one), Some(other)) => T::is_same(one, other),
            _ => self.is_none() && other.is_none(),
        }
    }

    #[inline]
    fn compare(&self, old: &Self, changes: &mut Changes) {
        match (self, old) {
            (Some(new), Some(old)) => T::compare(new, old, changes),
            (None, None) => changes.keep(NIL.len()),
            _ => changes.replace(old, self),
        }
    }
}

macro_rules! pointers {
    ($($pointer:ident)*) => {$(
        impl<T: Codec> Codec for $pointer<T> {
            const NESTING: usize = T::NESTING;
            const MAY_BE_NIL: bool = T::MAY_BE_NIL;

            fn encode<S: Sink>(&self, sink: &mut S) {
                T::encode(self, sink);
            }

            fn decode(input: &mut Input<'_>) -> Option<Self> {
                T::decode(input).map($pointer::new)
            }

            fn is_same(&self, other: &Self) -> bool {
                std::ptr::eq::<T>(&**self, &**other) || T::is_same(self, other)
            }

            fn compare(&self, old: &Self, changes: &mut Changes) {
                T::compare(self, old, changes);
            }
        }
    )*};
}

pointers!(Box Arc);

/// Containers: their parameters, their parts' types, their family, and how to decode one.
macro_rules! containers {
    ($([$($generics:tt)*] $type:ty, of $($part:ident)+, $family:ident, $decode:expr;)*) => {$(
        impl<$($generics)*> Codec for $type {
            const NESTING: usize = around(&[$($part::NESTING),+]);

            #[inline]
            fn encode<S: Sink>(&self, sink: &mut S) {
                sink.length($family, self.len());
                self.iter().for_each(|item| Item::encode(item, sink));
            }

            #[inline]
            fn decode(input: &mut Input<'_>) -> Option<Self> {
                $decode(input)
            }

            #[inline]
            fn is_same(&self, other: &Self) -> bool {
                self.len() == other.len() && self.iter().zip(other).all(|(one, other)| Item::is_same(one, other))
            }

            fn compare(&self, old: &Self, changes: &mut Changes) {
                changes.compare_items($family, old.iter(), self.iter());
            }
        }
    )*};
}

containers! {
    [T: Codec] Vec<T>, of T, LIST, take_list;
    [T: Codec] VecDeque<T>, of T, LIST, |input| take_list(input).map(VecDeque::from);
    [T: Codec, const N: usize] [T; N], of T, LIST, |input| take_list::<T>(input)?.try_into().ok();
    [T: Codec + Ord] BTreeSet<T>, of T, LIST, take_set;
    [K: Codec + Ord, V: Codec] BTreeMap<K, V>, of K V, MAP, take_map;
}

#[inline]
fn take_list<T: Codec>(input: &mut Input<'_>) -> Option<Vec<T>> {
    let length = input.length(LIST)?;
    let mut items = Vec::with_capacity(length.min(MAX_RESERVED_BYTES / size_of::<T>().max(1)));
    for _ in 0..length {
        items.push(T::decode(input)?);
    }
    Some(items)
}

/// A length may be a player's lie, and an item may take far more room in memory than in MessagePack.
const MAX_RESERVED_BYTES: usize = 1 << 20;

fn take_set<T: Codec + Ord>(input: &mut Input<'_>) -> Option<BTreeSet<T>> {
    let items = take_list::<T>(input)?;
    items.is_sorted_by(|one, next| input.may_order && one < next).then(|| BTreeSet::from_iter(items))
}

fn take_map<K: Codec + Ord, V: Codec>(input: &mut Input<'_>) -> Option<BTreeMap<K, V>> {
    let entries = (0..input.length(MAP)?).map(|_| Some((K::decode(input)?, V::decode(input)?)));
    let entries = entries.collect::<Option<Vec<_>>>()?;
    entries.is_sorted_by(|one, next| input.may_order && one.0 < next.0).then(|| BTreeMap::from_iter(entries))
}

macro_rules! tuples {
    ($($marker:literal: $($part:ident $at:tt)+;)*) => {$(
        impl<$($part: Codec),+> Codec for ($($part,)+) {
            const NESTING: usize = around(&[$($part::NESTING),+]);

            #[inline]
            fn encode<S: Sink>(&self, sink: &mut S) {
                sink.put(&[$marker]);
                $($part::encode(&self.$at, sink);)+
            }

            #[inline]
            fn decode(input: &mut Input<'_>) -> Option<Self> {
                input.expect(&[$marker])?;
                Some(($($part::decode(input)?,)+))
            }

            #[inline]
            fn is_same(&self, other: &Self) -> bool {
                $($part::is_same(&self.$at, &other.$at))&&+
            }

            #[inline]
            fn compare(&self, old: &Self, changes: &mut Changes) {
                changes.keep(1);
                $($part::compare(&self.$at, &old.$at, changes);)+
            }
        }
    )*};
}

tuples! {
    0x91: A 0;
    0x92: A 0 B 1;
    0x93: A 0 B 1 C 2;
    0x94: A 0 B 1 C 2 D 3;
    0x95: A 0 B 1 C 2 D 3 E 4;
    0x96: A 0 B 1 C 2 D 3 E 4 F 5;
}
