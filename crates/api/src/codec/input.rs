//! Reads what a [`Sink`](super::Sink) has written, and nothing else: no number or length in a longer form than it needs.

use bytes::Bytes;

use super::sink::{Family, MAP, RAW, TEXT};

/// The bytes that are still to be decoded.
pub struct Input<'a> {
    rest: &'a [u8],
    owner: Option<&'a Bytes>,
    /// To order the keys of a map or a set may run the game's code.
    pub(super) may_order: bool,
}

impl<'a> Input<'a> {
    #[inline]
    pub(super) fn new(rest: &'a [u8], owner: Option<&'a Bytes>) -> Input<'a> {
        Input { rest, owner, may_order: true }
    }

    #[inline]
    pub(super) fn unordered(rest: &'a [u8]) -> Input<'a> {
        Input { rest, owner: None, may_order: false }
    }

    /// Steps over these bytes, if they come next.
    #[inline]
    pub fn expect<const N: usize>(&mut self, expected: &[u8; N]) -> Option<()> {
        self.rest = self.rest.split_first_chunk().filter(|(next, _)| *next == expected)?.1;
        Some(())
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    #[inline]
    pub(super) fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (taken, rest) = self.rest.split_first_chunk()?;
        self.rest = rest;
        Some(*taken)
    }

    #[inline]
    pub(crate) fn is_at_text(&self) -> bool {
        matches!(self.rest, [0xa0..0xc0 | 0xd9..=0xdb, ..])
    }

    #[inline]
    pub(super) fn unsigned(&mut self) -> Option<u64> {
        let (number, least) = match self.take()? {
            [number @ 0..0x80] => return Some(number.into()),
            [0xcc] => (u8::from_be_bytes(self.take()?).into(), 0x80),
            [0xcd] => (u16::from_be_bytes(self.take()?).into(), 0x100),
            [0xce] => (u32::from_be_bytes(self.take()?).into(), 0x1_0000),
            [0xcf] => (u64::from_be_bytes(self.take()?), 0x1_0000_0000),
            _ => return None,
        };
        (number >= least).then_some(number)
    }

    #[inline]
    pub(crate) fn signed(&mut self) -> Option<i64> {
        if !matches!(self.rest, [0xd0..=0xff, ..]) {
            return self.unsigned()?.try_into().ok();
        }
        let (number, above): (i64, i64) = match self.take()? {
            [number @ 0xe0..=0xff] => return Some((number as i8).into()),
            [0xd0] => (i8::from_be_bytes(self.take()?).into(), -0x20),
            [0xd1] => (i16::from_be_bytes(self.take()?).into(), -0x80),
            [0xd2] => (i32::from_be_bytes(self.take()?).into(), -0x8000),
            [0xd3] => (i64::from_be_bytes(self.take()?), -0x8000_0000),
            _ => return None,
        };
        (number < above).then_some(number)
    }

    /// It is never more than the bytes that are left, so it is safe to make room for.
    #[inline]
    pub(super) fn length(&mut self, family: Family) -> Option<usize> {
        let [marker] = self.take()?;
        let (length, least) = match usize::from(marker.wrapping_sub(family.base)) {
            length if length < family.short => (length, 0),
            _ if Some(marker) == family.one_byte => (u8::from_be_bytes(self.take()?).into(), family.short),
            _ if marker == family.two_bytes => {
                (u16::from_be_bytes(self.take()?).into(), family.one_byte.map_or(family.short, |_| 0x100))
            }
            _ if marker == family.two_bytes + 1 => (u32::from_be_bytes(self.take()?) as usize, 0x1_0000),
            _ => return None,
        };
        (least..=self.rest.len()).contains(&length).then_some(length)
    }

    /// Starts on a map.
    #[inline]
    pub fn entries(&mut self) -> Option<usize> {
        self.length(MAP)
    }

    #[inline]
    pub(crate) fn text(&mut self) -> Option<&'a str> {
        unzoned_base::as_text(self.sized(TEXT)?)
    }

    /// A part keeps the whole in memory, so only one that is most of it is shared.
    #[inline]
    pub(super) fn bytes(&mut self) -> Option<Bytes> {
        let raw = self.sized(RAW)?;
        Some(match self.owner {
            Some(owner) if 2 * raw.len() > owner.len() => owner.slice_ref(raw),
            _ => Bytes::copy_from_slice(raw),
        })
    }

    #[inline]
    pub(super) fn sized(&mut self, family: Family) -> Option<&'a [u8]> {
        let length = self.length(family)?;
        self.rest.split_off(..length)
    }
}
