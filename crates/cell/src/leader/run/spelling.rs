//! One spelling of a task's arguments, for its [dice](crate::leader::run::dice). A client that sends a task again may encode it afresh,
//! with its keys in another order, or its numbers in other widths.

use std::ops::Range;

use rmp::{Marker, decode, encode};
use rmpv::ValueRef;
use smallvec::SmallVec;
use unzoned_api::host::as_text;

/// No task takes arguments that nest deeper.
const MAX_LEVELS: usize = 64;
const NIL: u8 = 0xc0;
const EMPTY_MAP: u8 = 0x80;

/// MessagePack with sorted keys, the shortest integers and lengths, and floats of 64 bits. `None` if no task could take them.
pub(crate) fn add_standard(args: &[u8], spelt: &mut Vec<u8>) -> Option<()> {
    let mut rest = if matches!(args, [] | [NIL]) { &[EMPTY_MAP] } else { args };
    respell(&mut rest, spelt, MAX_LEVELS)
}

/// Moves one value from `rest` to `spelt`.
#[inline(always)]
fn respell(rest: &mut &[u8], spelt: &mut Vec<u8>, levels: usize) -> Option<()> {
    let Some(length) = standard_length(rest) else { return respell_unusual(rest, spelt, levels) };
    rest.split_off(..length).map(|value| spelt.extend_from_slice(value))
}

fn respell_unusual(rest: &mut &[u8], spelt: &mut Vec<u8>, levels: usize) -> Option<()> {
    match Marker::from_u8(*rest.first()?) {
        Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => {
            let length = decode::read_array_len(rest).ok()?;
            encode::write_array_len(spelt, length).ok()?;
            (0..length).try_for_each(|_| respell(rest, spelt, levels.checked_sub(1)?))
        }
        Marker::FixMap(_) | Marker::Map16 | Marker::Map32 => respell_map(rest, spelt, levels.checked_sub(1)?),
        _ => {
            let value = match rmpv::decode::read_value_ref(rest).ok()? {
                ValueRef::F32(number) => ValueRef::F64(number.into()),
                other => other,
            };
            rmpv::encode::write_value_ref(spelt, &value).ok()
        }
    }
}

/// That of the first value, if it is a common one that needs no respelling.
#[inline]
fn standard_length(rest: &[u8]) -> Option<usize> {
    match *rest {
        [0..0x80 | 0xe0..=0xff | NIL | 0xc2 | 0xc3, ..] => Some(1),
        [0xcc, 0x80..=0xff, ..] => Some(2),
        [0xcd, 1..=0xff, ..] => Some(3),
        [0xce, high, next, ..] if high > 0 || next > 0 => Some(5),
        [marker @ 0xa0..0xc0, ref text @ ..] => {
            text.get(..usize::from(marker & 0x1f)).and_then(as_text).map(|it| 1 + it.len())
        }
        _ => None,
    }
}

fn respell_map(rest: &mut &[u8], spelt: &mut Vec<u8>, levels: usize) -> Option<()> {
    let length = decode::read_map_len(rest).ok()?;
    encode::write_map_len(spelt, length).ok()?;
    // Each has its key, and the end of its value.
    let (start, mut entries) = (spelt.len(), SmallVec::<[(Range<usize>, usize); 8]>::new());
    for _ in 0..length {
        let at = spelt.len();
        respell(rest, spelt, levels)?;
        let key = at..spelt.len();
        respell(rest, spelt, levels)?;
        entries.push((key, spelt.len()));
    }
    if entries.is_sorted_by_key(|(key, _)| &spelt[key.clone()]) {
        return Some(());
    }
    // The sort is stable, since the order of two equal keys decides which of them counts.
    entries.sort_by_key(|(key, _)| &spelt[key.clone()]);
    let unsorted = start..spelt.len();
    entries.into_iter().for_each(|(key, end)| spelt.extend_from_within(key.start..end));
    spelt.drain(unsorted);
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_taken_as_it_stands_is_what_would_have_been_written() {
        let starts = (0..=u16::MAX).flat_map(|start| [0, 1].map(|next| (start.to_be_bytes(), next)));
        for bytes in starts.map(|(start, next)| [&start[..], &[next; 40]].concat()) {
            let Some(length) = standard_length(&bytes) else { continue };
            let mut spelt = Vec::new();
            let value = rmpv::decode::read_value_ref(&mut &bytes[..]).unwrap();
            rmpv::encode::write_value_ref(&mut spelt, &value).unwrap();
            assert_eq!(spelt, bytes[..length]);
        }
    }
}
