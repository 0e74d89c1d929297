//! Serde's floats take any number, and round it. This decodes a value, and refuses one that has been rounded.
//!
//! Where a type asks the decoder for a float, [`reading`] refuses the number at once. But serde copies a tagged, untagged or
//! flattened part, and casts its numbers out of sight. So the numbers in such a part that a float would round are [`copied`] here too,
//! and if there were any, the result is asked which numbers it has [`written`]. One that has not come back gets a [`probe`].

mod copied;
mod probe;
mod reading;
mod written;

use rmp_serde::decode::Error;
use serde::Serialize;
use serde::de::{DeserializeOwned, Error as _};

use self::copied::StandIn;
use self::probe::Trial;
use self::reading::Exact;
use self::written::{Exactly, Written};

#[inline]
pub(crate) fn decode<R: DeserializeOwned + Serialize>(bytes: &[u8]) -> Result<R, Error> {
    let before = copied::count();
    let value = read(bytes);
    if copied::count() == before { value } else { check(value, &copied::take_from(before), bytes) }
}

#[inline(always)]
fn read<R: DeserializeOwned>(bytes: &[u8]) -> Result<R, Error> {
    R::deserialize(Exact(&mut rmp_serde::Deserializer::from_read_ref(bytes))).map_err(|it| it.0)
}

#[cold]
fn check<R: DeserializeOwned + Serialize>(
    value: Result<R, Error>,
    numbers: &[Number],
    bytes: &[u8],
) -> Result<R, Error> {
    let value = value?;
    let written = Written::of(&value)?;
    let sent = Written::of(&rmp_serde::from_slice::<rmpv::Value>(bytes)?)?;
    // Another field may have been sent the same number, so all of them must be there.
    let is_missing = |it: &Number| it.count_in(&written) < it.count_in(&sent) && !it.names_an_f32();
    let missing = Vec::from_iter(numbers.iter().copied().enumerate().filter(|(_, it)| is_missing(it)));
    match rounded_in_sight::<R>(&missing, &written, bytes).or_else(|| rounded_unseen::<R>(&missing, bytes)) {
        Some((number, float)) => Err(Error::custom(format_args!("an `{float}` cannot hold {number}"))),
        None => Ok(value),
    }
}

/// A copied number, after its place among those.
type Placed = (usize, Number);
/// A number, and the name of a float that has rounded it.
type Rounded = (Number, &'static str);

fn read_replacing<R: DeserializeOwned>(
    numbers: &[Placed],
    stand_in: fn(Number) -> StandIn,
    bytes: &[u8],
) -> Result<R, Error> {
    let mut which = vec![None; numbers.last().map_or(0, |(place, _)| place + 1)];
    numbers.iter().for_each(|&(place, number)| which[place] = Some(stand_in(number)));
    copied::replacing(&which, || read(bytes))
}

/// That a number's rounding is in the value proves nothing, since another field may have been sent just that.
/// But if it goes when the number is replaced, it came from the number, by whatever way.
fn rounded_in_sight<R: DeserializeOwned + Serialize>(
    missing: &[Placed],
    written: &Written,
    bytes: &[u8],
) -> Option<Rounded> {
    let is_there = |number: Number| number.roundings().any(|(it, _)| written.count(it) > 0);
    let suspects = Vec::from_iter(missing.iter().copied().filter(|&(_, number)| is_there(number)));
    if suspects.is_empty() {
        return None;
    }
    let other = read_replacing::<R>(&suspects, |it| StandIn::Neighbour(it.neighbour()), bytes);
    // A type that takes no other number cannot be cleared.
    let others = other.and_then(|other| Written::of(&other)).unwrap_or_default();
    suspects.iter().find_map(|&(_, number)| {
        let gone = number.roundings().find(|&(it, _)| others.count(it) < written.count(it));
        gone.map(|(_, float)| (number, float))
    })
}

/// Numbers that the type ignores take one decoding together. If it reads any, each takes one, since an error ends a decoding.
fn rounded_unseen<R: DeserializeOwned>(missing: &[Placed], bytes: &[u8]) -> Option<Rounded> {
    let probing = |numbers| Trial::of(|| read_replacing::<R>(numbers, |_| StandIn::Probe, bytes));
    if missing.is_empty() || !probing(missing).has_met_a_probe() {
        return None;
    }
    let plain = probing(&[]);
    missing.chunks(1).find_map(|one| Some((one[0].1, probing(one).rounder(one[0].1, &plain)?)))
}

/// As it was sent.
#[derive(Clone, Copy)]
enum Number {
    Signed(i64),
    Unsigned(u64),
    Real(f64),
}

impl Number {
    #[inline]
    fn narrow(self) -> f32 {
        match self {
            Number::Signed(it) => it as f32,
            Number::Unsigned(it) => it as f32,
            Number::Real(it) => it as f32,
        }
    }

    #[inline]
    fn wide(self) -> f64 {
        match self {
            Number::Signed(it) => it as f64,
            Number::Unsigned(it) => it as f64,
            Number::Real(it) => it,
        }
    }

    /// `float` is the number's own rounding.
    #[inline]
    fn is(self, float: f64) -> bool {
        match self {
            Number::Signed(it) => float as i128 == i128::from(it),
            Number::Unsigned(it) => float as i128 == i128::from(it),
            Number::Real(it) => float == it || it.is_nan(),
        }
    }

    /// For a number that is no `f32`. Each comes with the name of its type.
    fn roundings(self) -> impl Iterator<Item = (Exactly, &'static str)> {
        let wide = (!self.is(self.wide())).then(|| (Exactly::Wide(self.wide().to_bits()), "f64"));
        [(Exactly::Narrow(self.narrow().to_bits()), "f32")].into_iter().chain(wide)
    }

    /// The next `f32` towards zero, which fits wherever the number does.
    fn neighbour(self) -> f32 {
        let narrow = self.narrow();
        if narrow == 0.0 { f32::MIN_POSITIVE } else { f32::from_bits(narrow.to_bits() - 1) }
    }

    /// As an integer or as an `f64`.
    fn count_in(self, written: &Written) -> usize {
        let whole = match self {
            Number::Signed(it) => Some(it.into()),
            Number::Unsigned(it) => Some(it.into()),
            Number::Real(it) => Some(it as i128).filter(|&whole| whole as f64 == it),
        };
        let wide = self.is(self.wide()).then(|| Exactly::Wide(self.wide().to_bits()));
        whole.map(Exactly::Whole).into_iter().chain(wide).map(|it| written.count(it)).sum()
    }

    /// Whether it is how JSON writes the `f32` that it rounds to.
    fn names_an_f32(self) -> bool {
        matches!(self, Number::Real(it) if as_f32(it) == Some(self.narrow()))
    }
}

impl std::fmt::Display for Number {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Number::Signed(it) => write!(f, "{it}"),
            Number::Unsigned(it) => write!(f, "{it}"),
            Number::Real(it) => write!(f, "{it:?}"),
        }
    }
}

/// JSON has an `f32` in as few digits as tell it from the next, so 0.1 arrives as the `f64` of that name.
fn as_f32(sent: f64) -> Option<f32> {
    if f64::from(sent as f32) == sent || sent.is_nan() {
        return Some(sent as f32);
    }
    // By its digits, since a cast would round those a second time.
    let narrow: f32 = format!("{sent:e}").parse().ok()?;
    serde_json::to_string(&narrow).is_ok_and(|digits| digits.parse() == Ok(sent)).then_some(narrow)
}
