//! How deeply encoded values may nest. The encoder has no limit, but every decoder has one, or has a stack.

use std::fmt::Display;

use rmp::Marker;
use smallvec::SmallVec;

use crate::boundary::MAX_NESTING;
use crate::{Result, code, reject};

/// Fails unless `bytes` are one value that is no deeper than the limit, or than the value that it replaces.
pub(crate) fn check(bytes: &[u8], before: Option<&[u8]>, what: &dyn Display) -> Result<()> {
    // Each level takes a byte.
    if bytes.len() <= MAX_NESTING && is_one_value(bytes) {
        return Ok(());
    }
    match depth(bytes) {
        Some(now) if now <= MAX_NESTING || before.and_then(depth) >= Some(now) => Ok(()),
        Some(now) => Err(reject!(
            code = code::TOO_LARGE,
            "{what} would nest {now} deep, and the limit is {MAX_NESTING}: flatten it, or split it up"
        )),
        None => Err(reject!(
            code = code::BAD_VALUE,
            "{what} cannot be encoded: a list or a map in it has another length than its `Serialize` says"
        )),
    }
}

/// As [`depth`], with no count of the levels.
fn is_one_value(mut rest: &[u8]) -> bool {
    let mut due: usize = 1;
    while due > 0 {
        let Some((bytes, values)) = header(&mut rest).filter(|&(bytes, _)| bytes <= rest.len()) else {
            return false;
        };
        (rest, due) = (&rest[bytes..], due - 1 + values.unwrap_or(0));
    }
    rest.is_empty()
}

/// `None` unless these are the bytes of exactly one MessagePack value. It does not recurse.
fn depth(mut rest: &[u8]) -> Option<usize> {
    // How many values are still to come at this level, and at each level above it.
    let (mut due, mut above) = (1, SmallVec::<[usize; 16]>::new());
    let mut deepest = 0;
    loop {
        while due == 0 {
            let Some(outer) = above.pop() else { return rest.is_empty().then_some(deepest) };
            due = outer;
        }
        due -= 1;
        let (bytes, values) = header(&mut rest)?;
        rest = rest.get(bytes..)?;
        if let Some(values) = values {
            above.push(std::mem::replace(&mut due, values));
            deepest = deepest.max(above.len());
        }
    }
}

/// Steps over a value's header. Says how many bytes follow, and how many values if it counts as a level.
#[inline(always)]
fn header(rest: &mut &[u8]) -> Option<(usize, Option<usize>)> {
    let marker = *rest.split_off_first()?;
    let mut length = |width: usize| {
        Some(rest.split_off(..width)?.iter().fold(0, |length, &byte| length << 8 | usize::from(byte)))
    };
    // Most are small numbers and short texts.
    if !(0x80..0xe0).contains(&marker) {
        return Some((0, None));
    }
    if let 0xa0..0xc0 = marker {
        return Some(((marker & 0x1f).into(), None));
    }
    Some(match Marker::from_u8(marker) {
        Marker::FixPos(_) | Marker::FixNeg(_) | Marker::Null | Marker::True | Marker::False => (0, None),
        Marker::U8 | Marker::I8 => (1, None),
        Marker::U16 | Marker::I16 => (2, None),
        Marker::U32 | Marker::I32 | Marker::F32 => (4, None),
        Marker::U64 | Marker::I64 | Marker::F64 => (8, None),
        Marker::FixStr(bytes) => (bytes.into(), None),
        Marker::Str8 | Marker::Bin8 => (length(1)?, None),
        Marker::Str16 | Marker::Bin16 => (length(2)?, None),
        Marker::Str32 | Marker::Bin32 => (length(4)?, None),
        Marker::FixArray(values) => (0, Some(values.into())),
        Marker::Array16 => (0, Some(length(2)?)),
        Marker::Array32 => (0, Some(length(4)?)),
        Marker::FixMap(pairs) => (0, Some(2 * usize::from(pairs))),
        Marker::Map16 => (0, Some(2 * length(2)?)),
        Marker::Map32 => (0, Some(2 * length(4)?)),
        Marker::FixExt1 => (2, Some(0)),
        Marker::FixExt2 => (3, Some(0)),
        Marker::FixExt4 => (5, Some(0)),
        Marker::FixExt8 => (9, Some(0)),
        Marker::FixExt16 => (17, Some(0)),
        Marker::Ext8 => (1 + length(1)?, Some(0)),
        Marker::Ext16 => (1 + length(2)?, Some(0)),
        Marker::Ext32 => (1 + length(4)?, Some(0)),
        Marker::Reserved => return None,
    })
}

#[cfg(test)]
mod tests {
    use rmpv::Value;

    use super::*;

    #[test]
    fn every_kind_of_value_is_stepped_over() {
        let sized = [0, 1, 2, 4, 8, 16, 20, 200, 300, 70_000].into_iter().flat_map(|length| {
            [
                (Value::from("a".repeat(length)), 0),
                (Value::Binary(vec![0x91; length]), 0),
                (Value::Ext(1, vec![0x91; length]), 1),
                (Value::Array(vec![Value::Nil; length]), 1),
                (Value::Map(vec![(true.into(), false.into()); length]), 1),
            ]
        });
        let integers = (0..63).flat_map(|bits| [1i64 << bits, -1 << bits]).map(Value::from);
        let numbers = integers.chain([Value::F32(1.0), Value::F64(1.0)]).map(|number| (number, 0));
        for (value, levels) in sized.chain(numbers) {
            let mut bytes = Vec::new();
            rmpv::encode::write_value(&mut bytes, &Value::Array(vec![value.clone(), value])).unwrap();
            let longer = [&bytes[..], &[0]].concat();
            assert_eq!(
                [&bytes[..], &bytes[..bytes.len() - 1], &longer].map(is_one_value),
                [true, false, false]
            );
            assert_eq!(depth(&bytes), Some(1 + levels));
            assert_eq!(depth(&bytes[..bytes.len() - 1]), None);
            assert_eq!(depth(&longer), None);
        }
    }
}
