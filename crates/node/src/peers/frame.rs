//! How a stream of bytes is cut into frames, and how damage to it is noticed.
//!
//! ```text
//! length: u32 | kind: u32 | checksum of the body: u32 | checksum of those three: u32 | body
//! ```
//!
//! The header has a checksum of its own, so that a damaged length is never waited for.

use std::collections::VecDeque;

use anyhow::{Context, ensure};
use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::pieces::{self, Assembly};

const HEADER_BYTES: usize = 16;
pub const MAX_BODY_BYTES: usize = pieces::HEAD_BYTES + pieces::PIECE_BYTES;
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
    /// One of a long packet's [`pieces`].
    Piece,
}

/// The large parts of a frame, each with its place among the other bytes.
pub type LeftOut = Vec<(usize, Bytes)>;

/// Appends a frame whose body `encode` appends. False, with nothing appended, if it is too long.
pub fn write(buffer: &mut Vec<u8>, kind: Kind, encode: impl FnOnce(&mut Vec<u8>)) -> bool {
    let whole = |body: &mut Vec<u8>| {
        encode(body);
        Vec::new()
    };
    write_around(buffer, kind, whole).is_ok()
}

/// The same for a body that leaves parts out, to be sent at their places in `buffer`. One that is too long is handed back.
pub fn write_around(
    buffer: &mut Vec<u8>,
    kind: Kind,
    encode: impl FnOnce(&mut Vec<u8>) -> LeftOut,
) -> Result<LeftOut, VecDeque<Bytes>> {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    let left_out = encode(buffer);
    let (mut checksum, mut from) = (crc32fast::Hasher::new(), start + HEADER_BYTES);
    let length = buffer.len() - from + left_out.iter().map(|(_, piece)| piece.len()).sum::<usize>();
    if length > MAX_BODY_BYTES {
        let copied = Bytes::from(buffer.split_off(from));
        buffer.truncate(start);
        return Err(parts(copied, left_out.into_iter().map(|(at, part)| (at - from, part))).collect());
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
    Ok(left_out)
}

/// The frames for a packet that is too long for one.
pub fn in_pieces(packet: VecDeque<Bytes>, is_urgent: bool) -> Vec<(Vec<u8>, LeftOut)> {
    let frames = pieces::cut(packet, is_urgent).into_iter().map(|(head, stretch)| {
        let mut frame = Vec::new();
        let left_out = write_around(&mut frame, Kind::Piece, |body| {
            body.extend(head);
            stretch.into_iter().map(|part| (body.len(), part)).collect()
        });
        (frame, left_out.expect("a piece fits in a frame"))
    });
    frames.collect()
}

/// The `copied` bytes and what was left out of them, in order.
pub fn parts(
    copied: Bytes,
    left_out: impl IntoIterator<Item = (usize, Bytes)>,
) -> impl Iterator<Item = Bytes> {
    let (mut from, end) = (0, (copied.len(), None));
    let places = left_out.into_iter().map(|(at, part)| (at, Some(part))).chain([end]);
    places.flat_map(move |(at, part)| {
        [copied.slice(std::mem::replace(&mut from, at)..at)].into_iter().chain(part)
    })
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
    assembly: Assembly,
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

    /// The next frame or long packet, if all of it has arrived. After an error the stream is of no more use.
    pub fn next(&mut self, max_frame_bytes: usize) -> anyhow::Result<Option<(Kind, BytesMut)>> {
        loop {
            match self.next_frame(max_frame_bytes)? {
                Some((Kind::Piece, piece)) => {
                    if let Some(packet) = self.assembly.add(&piece)? {
                        return Ok(Some((Kind::Packet, packet)));
                    }
                }
                other => return Ok(other),
            }
        }
    }

    /// The same without joining pieces, for a stranger, who must not make us hold more than `max_bytes`.
    pub fn next_frame(&mut self, max_bytes: usize) -> anyhow::Result<Option<(Kind, BytesMut)>> {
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
        Reader { buffer: bytes.into(), ..Reader::default() }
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
