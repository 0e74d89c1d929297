//! A number that serde has cast to a float out of our sight, as in an untagged enum.
//!
//! A stored number is a suspect if its rounding is among what the type has made of the value. That may be chance. So the
//! type reads the value once more, with other numbers in the suspects' places. A float that goes with them was one of them.

use std::collections::{BTreeMap, BTreeSet};

use rmpv::ValueRef as Value;

use super::excerpt::encode;
use super::noted::{digest, parse};
use super::numbers::would_be_rounded;
use super::trials::Reread;
use crate::panics;

/// Floats are known by their bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Number {
    Integer(i128),
    F32(u32),
    F64(u64),
}

/// Each takes a pass over the whole value.
const MAX_SINGLE_TRIALS: usize = 8;

/// `hidden` are the numbers that the type has taken out of our sight, and that some float could not hold.
/// If it `may_ignore` some, a number can also be gone because it is in an unknown field.
/// `reread` gives what the type writes of some bytes, if it can read them.
pub(super) fn check(
    stored: &[u8],
    understood: &[u8],
    hidden: &[Number],
    may_ignore: bool,
    reread: Reread<'_>,
) -> Result<(), String> {
    if hidden.is_empty() || stored == understood {
        return Ok(());
    }
    let (mut stored, mut understood) = (parse(stored)?, parse(understood)?);
    let floats = leaves(&mut understood).into_iter().filter(|leaf| !matches!(leaf, Value::Integer(_)));
    let floats = BTreeSet::from_iter(floats.filter_map(|leaf| Number::of(leaf)));
    let casts = hidden.iter().flat_map(|number| number.roundings().map(move |float| (*number, float)));
    let suspects = BTreeSet::from_iter(casts.filter(|(_, float)| floats.contains(float)));
    if suspects.is_empty() || digest(&stored) == digest(&understood) {
        return Ok(());
    }
    let [had, has] = [&mut stored, &mut understood].map(Counts::of);
    let others = BTreeMap::from_iter(suspects.iter().map(|(number, _)| (*number, number.another())));
    let changes = Change::all(&mut stored, &others);
    let outcome = trial(&stored, &changes, reread);
    let mut twins = BTreeMap::new();
    for (number, float) in suspects {
        let (is_gone, other) = (had.exceeds(&has, number), others[&number]);
        let has_appeared = has.exceeds(&had, float);
        let is_in_doubt = match &outcome {
            // A number that comes back is not lost, though the game may work out a float from it.
            Some([given, answer])
                if has.exceeds(answer, float) && (is_gone || given.exceeds(answer, other)) =>
            {
                return Err(number.refusal());
            }
            // The game may have raised the trial's number to a limit, or merged the stored one with an equal float.
            Some([_, answer]) => {
                !may_ignore && (has_appeared || other.roundings().any(|it| answer.exceeds(&has, it)))
            }
            None => has_appeared,
        };
        if is_in_doubt && is_gone {
            return Err(number.refusal());
        }
        twins.extend(is_in_doubt.then(|| (number, number.twin(float))));
    }
    // These have come back, but perhaps only as defaults. If one is rounded, the game cannot tell it from its twin.
    let changes = Change::all(&mut stored, &twins);
    let lost = |changes: &[Change]| {
        let [given, answer] = trial(&stored, changes, reread)?;
        let is_lost = |twin| answer.count(twin) + had.count(twin) < given.count(twin) + has.count(twin);
        Some(changes.iter().find(|it| is_lost(it.to)).map(|it| it.from))
    };
    let Some(first) = changes.first() else { return Ok(()) };
    let rounded = lost(&changes).unwrap_or_else(|| match changes.len() {
        ..=MAX_SINGLE_TRIALS => changes.chunks(1).find_map(|one| lost(one)?),
        _ => Some(first.from),
    });
    rounded.map_or(Ok(()), |number| Err(number.refusal()))
}

struct Change {
    /// Its place among the [`leaves`].
    at: usize,
    from: Number,
    to: Number,
}

impl Change {
    fn all(stored: &mut Value, others: &BTreeMap<Number, Number>) -> Vec<Change> {
        let change = |(at, leaf): (usize, &mut Value)| {
            let from = Number::of(leaf)?;
            Some(Change { at, from, to: *others.get(&from)? })
        };
        leaves(stored).into_iter().enumerate().filter_map(change).collect()
    }
}

/// The numbers that the type is given, and those that it writes. `None` if it refuses them.
fn trial(stored: &Value, changes: &[Change], reread: Reread<'_>) -> Option<[Counts; 2]> {
    let mut given = stored.clone();
    let mut leaves = leaves(&mut given);
    changes.iter().for_each(|change| *leaves[change.at] = change.to.value());
    // The game has never stored these numbers, so its own conversion may well refuse them, or panic.
    let answer = panics::contain("trial", || Ok(reread(&encode([&given])))).ok()??;
    Some([Counts::of(&mut given), Counts::of(&mut parse(&answer).ok()?)])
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

    /// A neighbour that becomes the same `float`.
    fn twin(self, float: Number) -> Number {
        let [nearer, further] = [-1, 1].map(|step: i64| match self {
            Number::Integer(it) => Number::Integer(it + it.signum() * i128::from(step)),
            Number::F64(bits) => Number::F64(bits.wrapping_add_signed(step)),
            Number::F32(_) => self,
        });
        let casts = match nearer {
            Number::Integer(it) => [Number::F32((it as f32).to_bits()), Number::F64((it as f64).to_bits())],
            Number::F64(bits) => [Number::F32((f64::from_bits(bits) as f32).to_bits()), nearer],
            Number::F32(_) => [nearer; 2],
        };
        if casts.contains(&float) { nearer } else { further }
    }

    fn refusal(self) -> String {
        would_be_rounded(format_args!("{}", self.value()))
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
