//! Postcard, written straight onto the end of a buffer.

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use smallvec::{Array, SmallVec};

pub trait Buffer {
    fn put(&mut self, bytes: &[u8]);
}

impl Buffer for Vec<u8> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        if let [one] = *bytes { self.push(one) } else { self.extend_from_slice(bytes) }
    }
}

impl<A: Array<Item = u8>> Buffer for SmallVec<A> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        if let [one] = *bytes { self.push(one) } else { self.extend_from_slice(bytes) }
    }
}

/// Of what [`append`] would add.
#[inline]
pub fn length(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("it is plain data")
}

#[inline]
pub fn append(buffer: &mut impl Buffer, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Append(buffer)).expect("it is plain data");
}

/// Leaves out these parts of the value, which are in the order of their encoding. Returns each with its place in `buffer`.
pub fn append_around(buffer: &mut Vec<u8>, value: &impl Serialize, parts: &[&Bytes]) -> Vec<(usize, Bytes)> {
    let mut around = Around { buffer, parts, left_out: Vec::new() };
    append(&mut around, value);
    around.left_out
}

struct Around<'a> {
    buffer: &'a mut Vec<u8>,
    parts: &'a [&'a Bytes],
    left_out: Vec<(usize, Bytes)>,
}

impl Buffer for Around<'_> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        match self.parts.get(self.left_out.len()) {
            Some(&part) if std::ptr::eq(&part[..], bytes) => {
                self.left_out.push((self.buffer.len(), part.clone()))
            }
            _ => self.buffer.put(bytes),
        }
    }
}

/// Postcard's own flavours copy a long string byte by byte, or call `memcpy` for each number.
struct Append<'a, B>(&'a mut B);

impl<B: Buffer> Flavor for Append<'_, B> {
    type Output = ();

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [one] => self.0.put(&[one]),
            [one, two] => self.0.put(&[one, two]),
            _ => self.0.put(bytes),
        }
        Ok(())
    }

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.put(&[byte]);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
