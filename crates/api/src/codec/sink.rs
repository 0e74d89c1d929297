//! Where a codec writes MessagePack. A value has one `encode`, so its bytes, their count and their bound cannot disagree.

use crate::Key;

/// The markers of a kind of value that has a length.
#[derive(Clone, Copy)]
pub struct Family {
    /// The marker that lengths below `short` are added to.
    pub(super) base: u8,
    pub(super) short: usize,
    /// The marker before a length of one byte, if there is one.
    pub(super) one_byte: Option<u8>,
    /// Before a length of two bytes. The next marker is for four.
    pub(super) two_bytes: u8,
}

pub(super) const TEXT: Family = Family { base: 0xa0, short: 32, one_byte: Some(0xd9), two_bytes: 0xda };
pub(super) const RAW: Family = Family { base: 0, short: 0, one_byte: Some(0xc4), two_bytes: 0xc5 };
pub(super) const LIST: Family = Family { base: 0x90, short: 16, one_byte: None, two_bytes: 0xdc };
pub(super) const MAP: Family = Family { base: 0x80, short: 16, one_byte: None, two_bytes: 0xde };

/// Each number and length takes its shortest form, as with serde.
pub trait Sink {
    fn put(&mut self, bytes: &[u8]);

    /// The value is one that may not be stored.
    #[inline]
    fn refuse(&mut self) {}

    /// What comes next is a reference to this.
    #[inline]
    fn refer(&mut self, _: &Key) {}

    #[inline]
    fn unsigned(&mut self, number: u64) {
        let [a, b, c, d, e, f, g, h] = number.to_be_bytes();
        match number {
            0..0x80 => self.put(&[h]),
            0x80..0x100 => self.put(&[0xcc, h]),
            0x100..0x1_0000 => self.put(&[0xcd, g, h]),
            0x1_0000..0x1_0000_0000 => self.put(&[0xce, e, f, g, h]),
            _ => self.put(&[0xcf, a, b, c, d, e, f, g, h]),
        }
    }

    #[inline]
    fn signed(&mut self, number: i64) {
        let [a, b, c, d, e, f, g, h] = number.to_be_bytes();
        match number {
            0.. => self.unsigned(number as u64),
            -0x20.. => self.put(&[h]),
            -0x80.. => self.put(&[0xd0, h]),
            -0x8000.. => self.put(&[0xd1, g, h]),
            -0x8000_0000.. => self.put(&[0xd2, e, f, g, h]),
            _ => self.put(&[0xd3, a, b, c, d, e, f, g, h]),
        }
    }

    #[inline]
    fn length(&mut self, family: Family, length: usize) {
        let Ok([a, b, c, d]) = u32::try_from(length).map(u32::to_be_bytes) else { return self.refuse() };
        match (length, family.one_byte) {
            _ if length < family.short => self.put(&[family.base + d]),
            (0..0x100, Some(marker)) => self.put(&[marker, d]),
            (0..0x1_0000, _) => self.put(&[family.two_bytes, c, d]),
            _ => self.put(&[family.two_bytes + 1, a, b, c, d]),
        }
    }

    #[inline]
    fn raw(&mut self, bytes: &[u8]) {
        self.length(RAW, bytes.len());
        self.put(bytes);
    }

    #[inline]
    fn text(&mut self, text: &str) {
        self.length(TEXT, text.len());
        self.put(text.as_bytes());
    }
}

impl Sink for Vec<u8> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// Its sums are of what is in memory. With no check for overflow, the compiler can multiply in place of a loop.
pub(super) struct Count(pub usize);

impl Sink for Count {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.0 = self.0.wrapping_add(bytes.len());
    }
}

/// Keeps only the keys of the references.
pub(super) struct References<'a>(pub &'a mut Vec<Key>);

impl Sink for References<'_> {
    #[inline]
    fn put(&mut self, _: &[u8]) {}

    #[inline]
    fn refer(&mut self, key: &Key) {
        self.0.push(key.clone());
    }
}

/// Takes every number for the longest, so that it need not look at a list of structs that hold only numbers.
pub(super) struct Bound {
    count: Count,
    is_refused: bool,
}

impl Bound {
    #[inline]
    pub fn of(encode: impl FnOnce(&mut Bound)) -> Option<usize> {
        let mut bound = Bound { count: Count(0), is_refused: false };
        encode(&mut bound);
        (!bound.is_refused).then_some(bound.count.0)
    }
}

impl Sink for Bound {
    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        self.count.put(bytes);
    }

    #[inline]
    fn refuse(&mut self) {
        self.is_refused = true;
    }

    #[inline]
    fn unsigned(&mut self, _: u64) {
        self.count.unsigned(u64::MAX);
    }

    #[inline]
    fn signed(&mut self, _: i64) {
        self.count.signed(i64::MIN);
    }
}
