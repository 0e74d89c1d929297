//! An integer that an untagged enum has cast to a float, where nothing else calls for a [comparison](super::misread).
//!
//! This only ever refuses. And it does so only if no variant has an integer in that place, since the type may
//! otherwise have written the number itself.

use std::collections::{BTreeMap, BTreeSet};

use rmpv::ValueRef as Value;

use super::complaints::{Complaint, listen};
use super::excerpt::encode;
use super::noted::parse;
use super::numbers::would_be_rounded;

/// Each takes a pass over the whole value.
const MAX_TRIALS: usize = 8;
/// Neither a number nor a string. In its place, each variant says what it would have taken.
const MISFIT: Value<'static> = Value::Binary(&[0xff]);

/// `fits` says whether the type can read some bytes.
pub(super) fn check(stored: &[u8], understood: &[u8], fits: &dyn Fn(&[u8]) -> bool) -> Result<(), String> {
    if stored == understood {
        return Ok(());
    }
    let (Ok(stored), Ok(mut understood)) = (parse(stored), parse(understood)) else { return Ok(()) };
    let floats = BTreeSet::from_iter(leaves(&mut understood).iter().filter_map(|leaf| match **leaf {
        Value::F32(float) => Some(float as i128),
        Value::F64(float) => Some(float as i128),
        _ => None,
    }));
    let suspect = |(at, leaf): (usize, &mut Value)| {
        let Value::Integer(number) = leaf else { return None };
        let number = number.as_i64().map(i128::from).or(number.as_u64().map(i128::from))?;
        let casts = [number as f32 as i128, number as f64 as i128];
        casts.iter().any(|cast| *cast != number && floats.contains(cast)).then_some((at, number))
    };
    let suspects =
        |whole: &mut Value| Vec::from_iter(leaves(whole).into_iter().enumerate().filter_map(suspect));
    let (had, mut lost) = (suspects(&mut stored.clone()), BTreeMap::<i128, i64>::new());
    had.iter().for_each(|(_, number)| *lost.entry(*number).or_default() += 1);
    suspects(&mut understood).iter().for_each(|(_, number)| *lost.entry(*number).or_default() -= 1);
    // An integer that has come back as often as it is stored was not rounded, unless a default has taken its place.
    let has_grown = leaves(&mut understood).len() > leaves(&mut stored.clone()).len();
    let (missing, back): (Vec<_>, Vec<_>) = had.into_iter().partition(|(_, number)| lost[number] > 0);
    for (at, number) in missing.into_iter().chain(back.into_iter().filter(|_| has_grown)).take(MAX_TRIALS) {
        let mut trial = stored.clone();
        *leaves(&mut trial)[at] = MISFIT;
        let (has_fitted, complaints) = listen(|| fits(&encode([&trial])));
        let wanted = Vec::from_iter(complaints.iter().filter_map(|complaint| match complaint {
            Complaint::WrongKind { found, expected } if found == "byte array" => Some(&expected[..]),
            _ => None,
        }));
        if !has_fitted && wanted.iter().any(|it| is_float(it)) && wanted.iter().all(|it| is_no_integer(it)) {
            return Err(would_be_rounded(number));
        }
    }
    Ok(())
}

fn is_float(expected: &str) -> bool {
    matches!(expected, "f32" | "f64")
}

/// By serde's own words. A `Ref` and a game's visitor have others, and may stand for anything.
fn is_no_integer(expected: &str) -> bool {
    let starts = ["struct ", "unit variant ", "tuple variant ", "a tuple of ", "an array of "];
    is_float(expected)
        || matches!(expected, "a boolean" | "a character" | "unit" | "a sequence" | "a map" | "string or map")
        || starts.iter().any(|start| expected.starts_with(start))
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
