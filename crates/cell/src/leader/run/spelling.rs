//! One spelling of a task's arguments, for its [dice](crate::leader::run::dice). A client that sends a task again may encode it afresh,
//! with its keys in another order, or its numbers in other widths.

use std::ops::Range;

use rmp::{Marker, decode, encode};
use rmpv::ValueRef;
use smallvec::SmallVec;

/// No task takes arguments that nest deeper.
const MAX_LEVELS: usize = 64;
const NIL: u8 = 0xc0;
const EMPTY_MAP: u8 = 0x80;

/// MessagePack with sorted keys, the shortest integers and lengths, and floats of 64 bits. `None` if no task could take them.
pub(crate) fn standard(args: &[u8]) -> Option<Vec<u8>> {
    let mut rest = if matches!(args, [] | [NIL]) { &[EMPTY_MAP] } else { args };
    let mut spelt = Vec::with_capacity(rest.len());
    respell(&mut rest, &mut spelt, MAX_LEVELS).map(|()| spelt)
}

/// Moves one value from `rest` to `spelt`.
fn respell(rest: &mut &[u8], spelt: &mut Vec<u8>, levels: usize) -> Option<()> {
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
    // The sort is stable, since the order of two equal keys decides which of them counts.
    entries.sort_by_key(|(key, _)| &spelt[key.clone()]);
    let unsorted = start..spelt.len();
    entries.into_iter().for_each(|(key, end)| spelt.extend_from_within(key.start..end));
    spelt.drain(unsorted);
    Some(())
}
