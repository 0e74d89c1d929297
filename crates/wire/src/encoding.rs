//! Postcard, written straight onto the end of a buffer. What every task passes through is read and written field by field,
//! in the same bytes, since serde takes three times the instructions.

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

/// As postcard writes an unsigned integer of more than a byte.
#[inline(always)]
pub fn put_number(buffer: &mut impl Buffer, mut number: u64) {
    while number >= 0x80 {
        buffer.put(&[number as u8 | 0x80]);
        number >>= 7;
    }
    buffer.put(&[number as u8]);
}

/// The same for several, at the start of `room`, which must have ten bytes for each. A `Vec` would be checked for each byte.
#[inline(always)]
pub fn put_numbers<'r>(room: &'r mut [u8], numbers: &[u64]) -> &'r [u8] {
    let mut end = 0;
    for &(mut number) in numbers {
        while number >= 0x80 {
            (room[end], end, number) = (number as u8 | 0x80, end + 1, number >> 7);
        }
        (room[end], end) = (number as u8, end + 1);
    }
    &room[..end]
}

/// As postcard writes bytes or a text.
#[inline(always)]
pub fn put_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    put_number(buffer, bytes.len() as u64);
    buffer.extend_from_slice(bytes);
}

#[inline(always)]
pub fn take_number(rest: &mut &[u8]) -> Option<u64> {
    let (number, length) = match **rest {
        [number @ 0..0x80, ..] => (number.into(), 1),
        _ => long_number(rest)?,
    };
    *rest = rest.get(length..)?;
    Some(number)
}

/// With its length.
fn long_number(bytes: &[u8]) -> Option<(u64, usize)> {
    let mut number = 0;
    for at in 0..10 {
        let byte = *bytes.get(at)?;
        number |= u64::from(byte & 0x7f) << (7 * at);
        if byte < 0x80 {
            return (at < 9 || byte < 2).then_some((number, at + 1));
        }
    }
    None
}

#[inline(always)]
pub fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(rest)?.try_into().ok()?;
    rest.split_off(..length)
}

#[inline(always)]
pub fn take_text<'a>(rest: &mut &'a [u8]) -> Option<&'a str> {
    unzoned_base::as_text(take_bytes(rest)?)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_written_and_read_as_postcard_does_it() {
        for number in (0..64).flat_map(|bits| [(1 << bits) - 1, 1 << bits, u64::MAX >> bits]) {
            let mut bytes = Vec::new();
            put_number(&mut bytes, number);
            assert_eq!(bytes, postcard::to_stdvec(&number).unwrap());
            assert_eq!(bytes, put_numbers(&mut [0; 10], &[number]));
            assert_eq!(
                [&bytes[..], &bytes[..bytes.len() - 1]].map(|mut it| take_number(&mut it)),
                [Some(number), None]
            );
        }
        assert_eq!(take_number(&mut &[&[0xff; 9][..], &[2]].concat()[..]), None);
    }
}
