//! Serde's floats take any number, and round it. This decodes a value, and refuses one that has been rounded.
//!
//! Where a type asks the decoder for a float, [`reading`] refuses the number at once. But serde copies a tagged, untagged or
//! flattened part, and casts its numbers out of sight. So the numbers in such a part that a float would round are [`copied`] here too,
//! and if there were any, the result is asked for its [`floats`].

mod copied;
mod floats;
mod reading;

use rmp_serde::decode::Error;
use serde::Serialize;
use serde::de::{DeserializeOwned, Error as _};

use self::floats::{Float, Floats};
use self::reading::Exact;

#[inline]
pub(crate) fn decode<R: DeserializeOwned + Serialize>(bytes: &[u8]) -> Result<R, Error> {
    let before = copied::count();
    let value = read(bytes);
    if copied::count() == before { value } else { check(value, &copied::take_from(before), bytes) }
}

#[inline(always)]
fn read<R: DeserializeOwned>(bytes: &[u8]) -> Result<R, Error> {
    R::deserialize(Exact(&mut rmp_serde::Deserializer::from_read_ref(bytes)))
}

/// That a number's rounding is in the value proves nothing, since another field may have been sent just that.
/// But if it goes when the number is replaced, it came from the number.
#[cold]
fn check<R: DeserializeOwned + Serialize>(
    value: Result<R, Error>,
    numbers: &[Number],
    bytes: &[u8],
) -> Result<R, Error> {
    let value = value?;
    let floats = Floats::of(&value)?;
    let found = |number: &Number| number.roundings().filter(|&it| floats.count(it) > 0);
    let suspects = Vec::from_iter(numbers.iter().map(|it| found(it).next().is_some() && !it.names_an_f32()));
    if !suspects.contains(&true) {
        return Ok(value);
    }
    let other = copied::replacing(&suspects, || read::<R>(bytes));
    // A type that takes no other number cannot be cleared.
    let others = other.and_then(|other| Floats::of(&other)).unwrap_or_default();
    let suspects = numbers.iter().zip(&suspects).filter(|(_, is_suspect)| **is_suspect);
    for (number, _) in suspects {
        if let Some(float) = found(number).find(|&it| others.count(it) < floats.count(it)) {
            return Err(Error::custom(format_args!("an `{}` cannot hold {number}", float.name())));
        }
    }
    Ok(value)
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

    /// For a number that is no `f32`.
    fn roundings(self) -> impl Iterator<Item = Float> {
        let wide = (!self.is(self.wide())).then(|| Float::Wide(self.wide().to_bits()));
        [Float::Narrow(self.narrow().to_bits())].into_iter().chain(wide)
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
