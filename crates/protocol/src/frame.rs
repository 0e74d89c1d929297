//! Writing a frame, field by field, so that MessagePack payloads can be copied in as they are.

use serde::Serialize;

use crate::{Encoding, payload};

/// The first byte of an empty MessagePack map. For up to 15 entries, the count is added to it.
const FIXMAP: u8 = 0x80;
/// The same for a string, of up to 31 bytes.
const FIXSTR: u8 = 0xa0;

pub(crate) struct Frame<'a> {
    encoding: Encoding,
    bytes: &'a mut Vec<u8>,
    start: usize,
}

// Inlined, the names are constants, and a frame is a few stores.
impl<'a> Frame<'a> {
    /// It is appended to `bytes`.
    pub fn new(encoding: Encoding, bytes: &'a mut Vec<u8>) -> Frame<'a> {
        Frame { encoding, start: bytes.len(), bytes }
    }

    /// The first field.
    #[inline(always)]
    pub fn kind(mut self, kind: &str) -> Self {
        self.bytes.push(match self.encoding {
            Encoding::Json => b'{',
            Encoding::MessagePack => FIXMAP,
        });
        self.key("type");
        self.word(kind);
        self
    }

    #[inline(always)]
    pub fn field(mut self, name: &str, value: &(impl Serialize + ?Sized)) -> Self {
        self.key(name);
        let written = match self.encoding {
            Encoding::Json => serde_json::to_writer(&mut *self.bytes, value).is_ok(),
            Encoding::MessagePack => rmp_serde::encode::write(self.bytes, value).is_ok(),
        };
        assert!(written, "fields are strings and integers");
        self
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

    #[inline(always)]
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

    /// One of the protocol's own, which are short and need no escapes.
    #[inline(always)]
    fn word(&mut self, word: &str) {
        let is_json = self.encoding == Encoding::Json;
        self.bytes.push(if is_json { b'"' } else { FIXSTR + word.len() as u8 });
        self.bytes.extend_from_slice(word.as_bytes());
        if is_json {
            self.bytes.push(b'"');
        }
    }
}
