//! Writing MessagePack, within its limits.

use std::cell::Cell;
use std::fmt::Display;

use bytes::Bytes;
use serde::Serialize;

use crate::{Result, code, nesting, reject};

/// Room for a few numbers to grow, so that a rewritten object seldom outgrows its buffer.
const SPARE_BYTES: usize = 64;
const MAX_SCRATCH_BYTES: usize = 16 << 10;
pub(crate) const NIL: u8 = 0xc0;

/// Encodes `value`. Errors call it `what`.
pub(crate) fn encode(value: &impl Serialize, what: impl Display, max_bytes: usize) -> Result<Bytes> {
    thread_local! {
        /// Nothing tells how long a reply will be. This saves growing a buffer for each, and then shrinking it.
        static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    }
    let mut buffer = SCRATCH.take();
    buffer.clear();
    append(&mut buffer, value, &what)?;
    nesting::check(&buffer, None, &what)?;
    check_size(buffer.len(), &what, max_bytes)?;
    if buffer.capacity() > MAX_SCRATCH_BYTES {
        return Ok(finish(buffer));
    }
    let bytes = if buffer == [NIL] { Bytes::from_static(&[NIL]) } else { Bytes::copy_from_slice(&buffer) };
    SCRATCH.set(buffer);
    Ok(bytes)
}

#[inline]
pub(crate) fn buffer(expected_bytes: usize) -> Vec<u8> {
    Vec::with_capacity(expected_bytes + SPARE_BYTES)
}

#[inline]
pub(crate) fn append(buffer: &mut Vec<u8>, value: &impl Serialize, what: &dyn Display) -> Result<()> {
    rmp_serde::encode::write_named(buffer, value)
        .map_err(|error| reject!(code = code::BAD_VALUE, "{what} cannot be encoded: {error}"))
}

#[inline]
pub(crate) fn check_size(length: usize, what: &dyn Display, max_bytes: usize) -> Result<()> {
    if length > max_bytes {
        return Err(reject!(
            code = code::TOO_LARGE,
            "{what} would take {length} bytes, and the limit is {max_bytes}: split it up"
        ));
    }
    Ok(())
}

pub(crate) fn is_nil(value: &impl Serialize) -> bool {
    let mut room = [0];
    rmp_serde::encode::write(&mut &mut room[..], value).is_ok() && room == [NIL]
}

#[inline]
pub(crate) fn finish(mut buffer: Vec<u8>) -> Bytes {
    // The cell keeps the buffer for long, and counts only its length.
    if buffer.capacity() - buffer.len() > 2 * SPARE_BYTES {
        buffer.shrink_to_fit();
    }
    buffer.into()
}

pub(crate) fn unreadable(what: &dyn Display, why: &dyn Display) -> crate::Error {
    reject!(code = code::BAD_VALUE, "{what} could not be read back: {why}; check its serde attributes")
}
