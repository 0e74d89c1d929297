//! A number that serde has cast to a float out of our sight, as in an untagged enum.
//!
//! A stored number is a suspect if its rounding is among what the type has made of the value. That may be chance. So the
//! type reads the value once more, with other numbers in the suspects' places. A float that goes with them was one of them.

use std::collections::{BTreeMap, BTreeSet};

use rmpv::ValueRef as Value;

use super::excerpt::encode;
use super::noted::{digest, parse};
use super::numbers::would_be_rounded;
use crate::panics;

/// Floats are known by their bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Number {
    Integer(i128),
    F32(u32),
    F64(u64),
}

/// `hidden` are the numbers that the type has taken out of our sight, and that some float could not hold.
/// `reread` gives what the type writes of some bytes, if it can read them.
pub(super) fn check(
    stored: &[u8],
    understood: &[u8],
    hidden: &[Number],
    reread: &dyn Fn(&[u8]) -> Option<Vec<u8>>,
) -> Result<(), String> {
    if hidden.is_empty() || stored == understood {
        return Ok(());
    }
    let (mut stored, mut understood) = (parse(stored)?, parse(understood)?);
    let has = Counts::of(&mut understood);
    let casts = hidden.iter().flat_map(|number| number.roundings().map(move |float| (*number, float)));
    let suspects = BTreeSet::from_iter(casts.filter(|(_, float)| has.count(*float) > 0));
    if suspects.is_empty() || digest(&stored) == digest(&understood) {
        return Ok(());
    }
    let had = Counts::of(&mut stored);
    let others = BTreeMap::from_iter(suspects.iter().map(|(number, _)| (*number, number.another())));
    for leaf in leaves(&mut stored) {
        if let Some(other) = Number::of(leaf).and_then(|number| others.get(&number)) {
            *leaf = other.value();
        }
    }
    // The game has never stored these numbers, so its own conversion may well refuse them, or panic.
    let answer = panics::contain("trial", || Ok(reread(&encode([&stored])))).ok().flatten();
    let answer = answer.as_deref().map(parse).transpose()?.map(|mut answer| Counts::of(&mut answer));
    let given = Counts::of(&mut stored);
    let is_rounded = |&(number, float): &(Number, Number)| match &answer {
        // A number that comes back is not lost, though the game may work out a float from it.
        Some(answer) => {
            has.exceeds(answer, float)
                && (had.exceeds(&has, number) || given.exceeds(answer, others[&number]))
        }
        None => has.exceeds(&had, float) && had.exceeds(&has, number),
    };
    suspects
        .into_iter()
        .find(is_rounded)
        .map_or(Ok(()), |(number, _)| Err(would_be_rounded(format_args!("{}", number.value()))))
}

impl Number {
    fn of(value: &Value) -> Option<Number> {
        match *value {
            Value::Integer(it) => {
                it.as_i64().map(i128::from).or(it.as_u64().map(i128::from)).map(Number::Integer)
            }
            Value::F32(it) => Some(Number::F32(it.to_bits())),
            Value::F64(it) => Some(Number::F64(it.to_bits())),
            _ => None,
        }
    }

    fn value(self) -> Value<'static> {
        match self {
            Number::Integer(it) if it < 0 => Value::from(it as i64),
            Number::Integer(it) => Value::from(it as u64),
            Number::F32(bits) => Value::F32(f32::from_bits(bits)),
            Number::F64(bits) => Value::F64(f64::from_bits(bits)),
        }
    }

    /// What becomes of it in each float that cannot hold it.
    pub fn roundings(self) -> impl Iterator<Item = Number> {
        let (narrow, wide) = match self {
            Number::Integer(it) => (
                Some(it as f32).filter(|cast| *cast as i128 != it),
                Some(it as f64).filter(|cast| *cast as i128 != it),
            ),
            Number::F64(bits) => {
                let it = f64::from_bits(bits);
                (Some(it as f32).filter(|cast| f64::from(*cast) != it && !it.is_nan()), None)
            }
            Number::F32(_) => (None, None),
        };
        let narrow = narrow.map(|it| Number::F32(it.to_bits()));
        narrow.into_iter().chain(wide.map(|it| Number::F64(it.to_bits())))
    }

    /// One with other roundings. It is a little nearer to zero, so that it fits the same types.
    fn another(self) -> Number {
        match self {
            Number::Integer(it) => Number::Integer(it - (it.signum() << (it.abs().ilog2() - 3))),
            Number::F64(bits) => {
                let it = f64::from_bits(bits);
                Number::F64(if (it as f32).is_normal() { it * 0.9 } else { 0.9 }.to_bits())
            }
            Number::F32(_) => self,
        }
    }
}

/// How often each number is in a value.
struct Counts(BTreeMap<Number, usize>);

impl Counts {
    fn of(whole: &mut Value) -> Counts {
        let mut counts = BTreeMap::new();
        for number in leaves(whole).into_iter().filter_map(|leaf| Number::of(leaf)) {
            *counts.entry(number).or_default() += 1;
        }
        Counts(counts)
    }

    fn count(&self, number: Number) -> usize {
        self.0.get(&number).copied().unwrap_or(0)
    }

    fn exceeds(&self, other: &Counts, number: Number) -> bool {
        self.count(number) > other.count(number)
    }
}

fn leaves<'v, 'a>(whole: &'v mut Value<'a>) -> Vec<&'v mut Value<'a>> {
    let (mut parts, mut leaves) = (vec![whole], Vec::new());
    while let Some(part) = parts.pop() {
        match part {
            Value::Array(items) => parts.extend(items),
            Value::Map(entries) => parts.extend(entries.iter_mut().flat_map(|(key, it)| [key, it])),
            leaf => leaves.push(leaf),
        }
    }
    leaves
}
