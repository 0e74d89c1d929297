//! Writing a frame, field by field, so that MessagePack payloads can be copied in as they are.

use serde::Serialize;

use crate::{Encoding, payload};

/// The first byte of an empty MessagePack map. For up to 15 entries, the count is added to it.
const FIXMAP: u8 = 0x80;

pub(crate) struct Frame<'a> {
    encoding: Encoding,
    bytes: &'a mut Vec<u8>,
    start: usize,
}

impl<'a> Frame<'a> {
    /// It is appended to `bytes`.
    pub fn new(encoding: Encoding, bytes: &'a mut Vec<u8>) -> Frame<'a> {
        Frame { encoding, start: bytes.len(), bytes }
    }

    /// The first field.
    #[inline]
    pub fn kind(mut self, kind: &str) -> Self {
        self.bytes.push(match self.encoding {
            Encoding::Json => b'{',
            Encoding::MessagePack => FIXMAP,
        });
        self.key("type");
        self.word(kind);
        self
    }

    #[inline]
    pub fn field(mut self, name: &str, value: &(impl Serialize + ?Sized)) -> Self {
        self.key(name);
        self.value(value);
        self
    }

    /// A field that is left out if it has no value.
    #[inline]
    pub fn optional(self, name: &str, value: Option<impl Serialize>) -> Self {
        match value {
            Some(value) => self.field(name, &value),
            None => self,
        }
    }

    /// A field whose value is given as MessagePack.
    pub fn payload(mut self, name: &str, value: &[u8]) -> Self {
        self.key(name);
        match self.encoding {
            Encoding::Json => payload::write_json(value, self.bytes),
            Encoding::MessagePack => self.bytes.extend_from_slice(value),
        }
        self
    }

    pub fn finish(self) {
        if self.encoding == Encoding::Json {
            self.bytes.push(b'}');
        }
    }

    #[inline]
    fn key(&mut self, name: &str) {
        match self.encoding {
            Encoding::Json if self.bytes.len() == self.start + 1 => {}
            Encoding::Json => self.bytes.push(b','),
            Encoding::MessagePack => self.bytes[self.start] += 1,
        }
        self.word(name);
        if self.encoding == Encoding::Json {
            self.bytes.push(b':');
        }
    }

    #[inline]
    fn word(&mut self, word: &str) {
        match self.encoding {
            Encoding::Json => self.value(word),
            Encoding::MessagePack => {
                rmp::encode::write_str(self.bytes, word).expect("a vector takes anything")
            }
        }
    }

    fn value(&mut self, value: &(impl Serialize + ?Sized)) {
        let written = match self.encoding {
            Encoding::Json => serde_json::to_writer(&mut *self.bytes, value).is_ok(),
            Encoding::MessagePack => rmp_serde::encode::write_named(self.bytes, value).is_ok(),
        };
        assert!(written, "fields are plain data");
    }
}
