//! What is stored in front of each value: its type's version, and which build of the game wrote it.
//!
//! A stored value is an array of two: a MessagePack extension, and the value itself. Serde writes no extensions, so
//! nothing that a player can put in an object looks like this.
//!
//! | format | what comes before the value |
//! |---|---|
//! | 7 | `92 d7 's'`, the version in 2 bytes, the revision in 2, and the build in 4 |
//! | 6, version 2 and later | `92 d5 'v'`, and the version in 2 bytes |
//! | 6, version 1 | nothing |
//!
//! It is the same at each write by one build, so it adds nothing to a delta.

use std::cmp::Ordering;

/// What a stamp adds to a value. It does not count towards a game's limits.
pub const STAMP_BYTES: usize = 11;

/// A build of a game.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// As the game declares it. A higher one vouches that it reads all that lower ones have stored.
    pub revision: u16,
    /// Tells builds of one revision apart, unless it is [`Stamp::NO_BUILD`].
    pub build: u32,
}

impl Default for Stamp {
    fn default() -> Stamp {
        Stamp { revision: 0, build: 1 }
    }
}

impl Stamp {
    /// Never taken for the reader's own.
    pub const NO_BUILD: u32 = 0;

    /// Whether this build reads what `writer` has stored with no comparison.
    #[inline]
    pub(super) fn trusts(self, writer: Stamp) -> bool {
        writer.revision < self.revision || writer == self && self.build != Stamp::NO_BUILD
    }

    #[inline]
    pub(crate) fn has_written(self, stored: Stored<'_>) -> bool {
        stored.writer == Some(self) && self.trusts(self)
    }

    /// For a value that this build writes, and in which it keeps fields of `writer` that it does not know. No build
    /// may trust that value unless it knows what both have put there.
    pub(super) fn joined_with(self, writer: Stamp) -> Stamp {
        match writer.revision.cmp(&self.revision) {
            Ordering::Greater => writer,
            Ordering::Equal if writer != self => Stamp { build: Stamp::NO_BUILD, ..self },
            _ => self,
        }
    }

    #[inline]
    pub(crate) fn with_version(self, version: u16) -> [u8; STAMP_BYTES] {
        let ([v0, v1], [r0, r1]) = (version.to_be_bytes(), self.revision.to_be_bytes());
        let [b0, b1, b2, b3] = self.build.to_be_bytes();
        [0x92, 0xd7, b's', v0, v1, r0, r1, b0, b1, b2, b3]
    }
}

/// The parts of a stored object, of a value in a collection, or of a timer's arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored<'a> {
    /// Its type's.
    pub version: u16,
    /// `None` in format 6.
    pub writer: Option<Stamp>,
    /// The value, as MessagePack with named fields.
    pub body: &'a [u8],
}

impl<'a> Stored<'a> {
    /// Takes stored bytes apart.
    #[inline]
    pub fn of(bytes: &'a [u8]) -> Stored<'a> {
        let (version, writer, body) = match *bytes {
            [0x92, 0xd7, b's', v0, v1, r0, r1, b0, b1, b2, b3, ref body @ ..] => {
                let (revision, build) = (u16::from_be_bytes([r0, r1]), u32::from_be_bytes([b0, b1, b2, b3]));
                ([v0, v1], Some(Stamp { revision, build }), body)
            }
            [0x92, 0xd5, b'v', v0, v1, ref body @ ..] => ([v0, v1], None, body),
            _ => ([0, 1], None, bytes),
        };
        Stored { version: u16::from_be_bytes(version), writer, body }
    }
}
