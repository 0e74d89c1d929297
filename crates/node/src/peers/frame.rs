//! How a stream of bytes is cut into frames, and how damage to it is noticed.
//!
//! ```text
//! length: u32 | kind: u32 | checksum of the body: u32 | checksum of those three: u32 | body
//! ```
//!
//! The header has a checksum of its own, so that a damaged length is never waited for.

use anyhow::{Context, ensure};
use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt};

const HEADER_BYTES: usize = 16;
/// Twice the largest packet.
pub const MAX_BODY_BYTES: usize = 64 << 20;
const READ_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u32)]
pub enum Kind {
    Hello = 1,
    Welcome,
    Packet,
    Offence,
    /// A hello for a third node: see [`super::relay`].
    Relay,
    /// These two measure the round trip: see [`super::arrivals`].
    Probe,
    Echo,
    /// If nothing follows this, the sender will hang up only because it has nothing to say.
    Idle,
}

/// Appends a frame whose body `encode` appends. False, with nothing appended, if it is too long.
pub fn write(buffer: &mut Vec<u8>, kind: Kind, encode: impl FnOnce(&mut Vec<u8>)) -> bool {
    let whole = |body: &mut Vec<u8>| {
        encode(body);
        Vec::new()
    };
    write_around(buffer, kind, whole).is_some()
}

/// The same for a body that leaves pieces out, to be sent at their places in `buffer`.
pub fn write_around(
    buffer: &mut Vec<u8>,
    kind: Kind,
    encode: impl FnOnce(&mut Vec<u8>) -> Vec<(usize, Bytes)>,
) -> Option<Vec<(usize, Bytes)>> {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    let left_out = encode(buffer);
    let (mut checksum, mut from) = (crc32fast::Hasher::new(), start + HEADER_BYTES);
    let length = buffer.len() - from + left_out.iter().map(|(_, piece)| piece.len()).sum::<usize>();
    if length > MAX_BODY_BYTES {
        buffer.truncate(start);
        return None;
    }
    for (at, piece) in &left_out {
        checksum.update(&buffer[std::mem::replace(&mut from, *at)..*at]);
        checksum.update(piece);
    }
    checksum.update(&buffer[from..]);
    let header = &mut buffer[start..start + HEADER_BYTES];
    let fields = [length as u32, kind as u32, checksum.finalize()].map(u32::to_le_bytes);
    header[..12].copy_from_slice(fields.as_flattened());
    header[12..].copy_from_slice(&crc32fast::hash(fields.as_flattened()).to_le_bytes());
    Some(left_out)
}

/// A whole frame, for the small messages of the transport itself.
pub fn of(kind: Kind, message: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    write(&mut frame, kind, |body| body.extend(postcard::to_stdvec(message).expect("it is plain data")));
    frame
}

#[derive(Default)]
pub struct Reader {
    buffer: BytesMut,
}

impl Reader {
    /// Reads what has arrived. False at the end of the stream. Loses nothing if it is cancelled.
    pub async fn fill(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> std::io::Result<bool> {
        if self.buffer.is_empty() && self.buffer.try_reclaim(64 * READ_BYTES) {
            self.buffer = BytesMut::new();
        }
        self.buffer.reserve(READ_BYTES);
        Ok(stream.read_buf(&mut self.buffer).await? > 0)
    }

    /// The next frame, if all of it has arrived. After an error the stream is of no more use.
    pub fn next(&mut self, max_bytes: usize) -> anyhow::Result<Option<(Kind, BytesMut)>> {
        let Some(mut header) = self.buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let expected = crc32fast::hash(&header[..12]);
        let [length, kind, body_checksum, checksum] = std::array::from_fn(|_| header.get_u32_le());
        ensure!(checksum == expected, "it sent bytes that are not a frame of the protocol between nodes");
        let (length, kind) = (length as usize, Kind::from_repr(kind).context("it sent an unknown frame")?);
        ensure!(length <= max_bytes, "it sent a frame of {length} bytes, which is too long");
        if self.buffer.len() < HEADER_BYTES + length {
            return Ok(None);
        }
        self.buffer.advance(HEADER_BYTES);
        let body = self.buffer.split_to(length);
        ensure!(crc32fast::hash(&body) == body_checksum, "a frame was damaged on its way");
        Ok(Some((kind, body)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reader(bytes: &[u8]) -> Reader {
        Reader { buffer: bytes.into() }
    }

    #[test]
    fn a_frame_is_read_only_once_all_of_it_has_arrived() {
        let frame = of(Kind::Packet, &"hello");
        assert!((0..frame.len()).all(|length| reader(&frame[..length]).next(99).unwrap().is_none()));
        assert_eq!(reader(&frame).next(99).unwrap(), Some((Kind::Packet, b"\x05hello"[..].into())));
    }

    #[test]
    fn any_flipped_bit_is_noticed_at_once() {
        let frame = of(Kind::Packet, &"hello");
        for bit in 0..8 * frame.len() {
            let mut damaged = frame.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(reader(&damaged).next(MAX_BODY_BYTES).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn a_frame_that_is_too_long_is_refused_from_its_header() {
        assert!(reader(&of(Kind::Hello, &"hello")[..HEADER_BYTES]).next(3).is_err());
    }
}
