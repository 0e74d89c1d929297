//! Encodes values at the end of a buffer.
//!
//! Of postcard's own ways, `to_extend` copies a slice byte by byte, and `to_io` calls `memcpy` for a single byte.

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;

#[inline]
pub fn append(buffer: &mut Vec<u8>, value: &impl Serialize) {
    encode(value, |piece| push(buffer, piece));
}

/// Leaves out these parts of the value, which are in the order of their encoding. Returns each with its place in `buffer`.
pub fn append_around<'a>(
    buffer: &mut Vec<u8>,
    value: &impl Serialize,
    parts: impl Iterator<Item = &'a Bytes>,
) -> Vec<(usize, Bytes)> {
    let (mut parts, mut left_out) = (parts.peekable(), Vec::new());
    encode(value, |piece| match parts.next_if(|part| std::ptr::eq(&part[..], piece)) {
        Some(part) => left_out.push((buffer.len(), part.clone())),
        None => push(buffer, piece),
    });
    left_out
}

#[inline(always)]
fn push(buffer: &mut Vec<u8>, piece: &[u8]) {
    match *piece {
        [byte] => buffer.push(byte),
        _ => buffer.extend_from_slice(piece),
    }
}

#[inline]
fn encode(value: &impl Serialize, take: impl FnMut(&[u8])) {
    postcard::serialize_with_flavor(value, Pieces(take)).expect("what is sent is plain data");
}

struct Pieces<F>(F);

impl<F: FnMut(&[u8])> Flavor for Pieces<F> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
