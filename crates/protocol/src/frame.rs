//! Writing a frame, field by field, so that MessagePack payloads can be copied in as they are.

use serde::Serialize;

use crate::{Encoding, payload};

/// The first byte of an empty MessagePack map. For up to 15 entries, the count is added to it.
const FIXMAP: u8 = 0x80;

pub(crate) struct Frame {
    encoding: Encoding,
    bytes: Vec<u8>,
}

impl Frame {
    pub fn new(encoding: Encoding, kind: &str) -> Frame {
        let mut bytes = Vec::with_capacity(128);
        bytes.push(match encoding {
            Encoding::Json => b'{',
            Encoding::MessagePack => FIXMAP,
        });
        Frame { encoding, bytes }.field("type", kind)
    }

    pub fn field(mut self, name: &str, value: &(impl Serialize + ?Sized)) -> Frame {
        self.key(name);
        self.value(value);
        self
    }

    /// A field whose value is given as MessagePack.
    pub fn payload(mut self, name: &str, value: &[u8]) -> Frame {
        self.key(name);
        match self.encoding {
            Encoding::Json => payload::write_json(value, &mut self.bytes),
            Encoding::MessagePack => self.bytes.extend_from_slice(value),
        }
        self
    }

    pub fn finish(mut self) -> Vec<u8> {
        if self.encoding == Encoding::Json {
            self.bytes.push(b'}');
        }
        self.bytes
    }

    fn key(&mut self, name: &str) {
        match self.encoding {
            Encoding::Json => {
                if self.bytes.len() > 1 {
                    self.bytes.push(b',');
                }
                self.value(name);
                self.bytes.push(b':');
            }
            Encoding::MessagePack => {
                self.bytes[0] += 1;
                self.value(name);
            }
        }
    }

    fn value(&mut self, value: &(impl Serialize + ?Sized)) {
        let written = match self.encoding {
            Encoding::Json => serde_json::to_writer(&mut self.bytes, value).is_ok(),
            Encoding::MessagePack => rmp_serde::encode::write_named(&mut self.bytes, value).is_ok(),
        };
        assert!(written, "fields are plain data");
    }
}
