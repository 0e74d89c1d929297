//! Cuts a stream into a WebSocket's messages, at a client and at a node. `tungstenite` reads and writes each frame's header.
//!
//! Its own stream makes an owned message of each frame, in buffers that each connection keeps. Here a frame is
//! read where it lies and written where it is sent from, and an idle connection has no buffer.

use std::io::Cursor;
use std::mem::take;

use strum::FromRepr;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use unzoned_protocol::MAX_FRAME_BYTES;

/// The longest payload of a control frame.
const SHORT: usize = 125;
/// Far more than a node sends in one message.
const MAX_BYTES_FROM_NODE: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
#[repr(u8)]
pub enum Kind {
    Continuation = 0,
    Text = 1,
    Binary = 2,
    Close = 8,
    Ping = 9,
    Pong = 10,
}

/// Why no more can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// With the code to answer it with.
    Closed(u16),
    TooLarge,
    NotText,
    Broken(&'static str),
}

/// Appends a node's frame, whose payload `fill` appends.
pub fn write(bytes: &mut Vec<u8>, kind: Kind, fill: impl FnOnce(&mut Vec<u8>)) {
    write_masked(bytes, kind, None, fill);
}

/// The same with a mask, as a client's frames have.
pub fn write_masked(bytes: &mut Vec<u8>, kind: Kind, mask: Option<[u8; 4]>, fill: impl FnOnce(&mut Vec<u8>)) {
    let (start, header) =
        (bytes.len(), FrameHeader { opcode: (kind as u8).into(), mask, ..FrameHeader::default() });
    fill(bytes);
    toggle_mask(&mut bytes[start..], mask);
    let length = (bytes.len() - start) as u64;
    header.format(length, bytes).expect("a vector takes anything");
    bytes[start..].rotate_right(header.len(length));
}

pub type FromClient = Reader<true>;
pub type FromNode = Reader<false>;

#[derive(Default)]
pub struct Reader<const FROM_CLIENT: bool> {
    /// The start of a frame whose end has not come.
    partial: Vec<u8>,
    /// The same, of a message in several frames.
    fragments: Option<(Kind, Vec<u8>)>,
}

impl<const FROM_CLIENT: bool> Reader<FROM_CLIENT> {
    const MAX_BYTES: usize = if FROM_CLIENT { MAX_FRAME_BYTES } else { MAX_BYTES_FROM_NODE };

    /// Takes the next bytes of the stream, and hands over each text, binary, ping or pong that they complete.
    pub fn read(&mut self, fresh: &mut [u8], mut receive: impl FnMut(Kind, &[u8])) -> Result<(), End> {
        let mut joined = take(&mut self.partial);
        if joined.is_empty() {
            let used = self.read_whole_frames(fresh, &mut receive)?;
            self.partial = fresh[used..].into();
        } else {
            joined.extend_from_slice(fresh);
            let used = self.read_whole_frames(&mut joined, &mut receive)?;
            self.partial = if used == 0 { joined } else { joined[used..].into() };
        }
        Ok(())
    }

    pub fn held_bytes(&self) -> usize {
        self.partial.capacity() + self.fragments.as_ref().map_or(0, |(_, message)| message.capacity())
    }

    /// Returns how many bytes they took.
    fn read_whole_frames(
        &mut self,
        bytes: &mut [u8],
        receive: &mut impl FnMut(Kind, &[u8]),
    ) -> Result<usize, End> {
        let mut used = 0;
        while let Some(header) = Header::parse(&bytes[used..], FROM_CLIENT, Self::MAX_BYTES)? {
            let start = used + header.bytes;
            let Some(payload) = bytes.get_mut(start..start + header.payload_bytes) else { break };
            used = start + payload.len();
            toggle_mask(payload, header.mask);
            self.assemble(&header, payload, receive)?;
        }
        Ok(used)
    }

    fn assemble(
        &mut self,
        header: &Header,
        payload: &[u8],
        receive: &mut impl FnMut(Kind, &[u8]),
    ) -> Result<(), End> {
        let mut deliver = |kind, message: &[u8]| match kind {
            Kind::Text if str::from_utf8(message).is_err() => Err(End::NotText),
            _ => {
                receive(kind, message);
                Ok(())
            }
        };
        match (header.kind, &mut self.fragments) {
            (Kind::Close, _) => return Err(End::Closed(echo(payload).into())),
            (Kind::Ping | Kind::Pong, _) => deliver(header.kind, payload)?,
            (Kind::Text | Kind::Binary, None) if header.is_final => deliver(header.kind, payload)?,
            (Kind::Text | Kind::Binary, None) => self.fragments = Some((header.kind, payload.into())),
            (Kind::Continuation, Some((kind, message))) => {
                if message.len() + payload.len() > Self::MAX_BYTES {
                    return Err(End::TooLarge);
                }
                message.extend_from_slice(payload);
                if header.is_final {
                    deliver(*kind, message)?;
                    self.fragments = None;
                }
            }
            _ => return Err(End::Broken("a message's fragments are out of order")),
        }
        Ok(())
    }
}

/// A close is answered with its own code, if that may be sent.
fn echo(payload: &[u8]) -> CloseCode {
    let code = payload.first_chunk().map_or(CloseCode::Normal, |&code| u16::from_be_bytes(code).into());
    if code.is_allowed() { code } else { CloseCode::Protocol }
}

struct Header {
    kind: Kind,
    is_final: bool,
    mask: Option<[u8; 4]>,
    bytes: usize,
    payload_bytes: usize,
}

impl Header {
    /// `None` until all of it has come.
    fn parse(bytes: &[u8], is_masked: bool, max_bytes: usize) -> Result<Option<Header>, End> {
        const UNKNOWN: End = End::Broken("a frame is of an unknown kind");
        let mut cursor = Cursor::new(bytes);
        let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(|_| UNKNOWN)? else {
            return Ok(None);
        };
        let FrameHeader { is_final, rsv1: false, rsv2: false, rsv3: false, opcode, mask } = header else {
            return Err(UNKNOWN);
        };
        let kind = Kind::from_repr(opcode.into()).ok_or(UNKNOWN)?;
        if mask.is_some() != is_masked {
            return Err(End::Broken("a client must mask its frames, and a node must not"));
        }
        if length > max_bytes as u64 {
            return Err(End::TooLarge);
        }
        let payload_bytes = length as usize;
        if matches!(kind, Kind::Close | Kind::Ping | Kind::Pong) && (!is_final || payload_bytes > SHORT) {
            return Err(End::Broken("a control frame must be short, and in one piece"));
        }
        Ok(Some(Header { kind, is_final, mask, bytes: cursor.position() as usize, payload_bytes }))
    }
}

fn toggle_mask(payload: &mut [u8], mask: Option<[u8; 4]>) {
    let Some(mask) = mask else { return };
    let (words, rest) = payload.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTHS: [usize; 8] = [0, 3, 125, 126, 127, 0xffff, 0x10000, MAX_FRAME_BYTES];

    fn letters(length: usize) -> Vec<u8> {
        (b'a'..=b'z').cycle().take(length).collect()
    }

    /// As `tungstenite` spells it.
    fn frame(kind: Kind, is_final: bool, mask: Option<[u8; 4]>, payload: &[u8]) -> Vec<u8> {
        let header = FrameHeader { is_final, opcode: (kind as u8).into(), mask, ..FrameHeader::default() };
        let mut bytes = Vec::new();
        header.format(payload.len() as u64, &mut bytes).unwrap();
        bytes.extend(payload.iter().zip(mask.unwrap_or_default().iter().cycle()).map(|(a, b)| a ^ b));
        bytes
    }

    fn sent(kind: Kind, is_final: bool, payload: &[u8]) -> Vec<u8> {
        frame(kind, is_final, Some([1, 2, 3, 4]), payload)
    }

    /// The outcome must be the same however the stream is cut up.
    #[track_caller]
    fn check(frames: &[Vec<u8>], expected: &[(Kind, &[u8])], end: Result<(), End>) {
        for piece in [1, 7, 100, usize::MAX] {
            let (mut reader, mut expected) = (FromClient::default(), expected.iter().copied());
            let mut receive = |kind, payload: &[u8]| assert!(expected.next() == Some((kind, payload)));
            let read = frames.concat().chunks_mut(piece).try_for_each(|it| reader.read(it, &mut receive));
            assert_eq!((read, expected.len()), (end, 0));
            assert_eq!(reader.partial.capacity(), 0);
        }
    }

    #[test]
    fn frames_of_every_length_are_written_and_read() {
        for payload in LENGTHS.map(letters) {
            let mut bytes = vec![7];
            write(&mut bytes, Kind::Text, |bytes| bytes.extend(&payload));
            assert!(bytes[1..] == frame(Kind::Text, true, None, &payload));
            let frames = [sent(Kind::Binary, true, &payload), sent(Kind::Text, true, b"next")];
            check(&frames, &[(Kind::Binary, &payload), (Kind::Text, b"next")], Ok(()));
        }
    }

    #[test]
    fn a_client_masks_what_it_writes_and_reads_more_than_it_may_send() {
        let (mut bytes, long) = (vec![7], letters(2 * MAX_FRAME_BYTES));
        write_masked(&mut bytes, Kind::Text, Some([1, 2, 3, 4]), |bytes| bytes.extend(b"hello"));
        assert_eq!(bytes[1..], sent(Kind::Text, true, b"hello"));
        assert!(matches!(FromNode::default().read(&mut bytes[1..], |_, _| {}), Err(End::Broken(_))));
        let mut read = Vec::new();
        FromNode::default()
            .read(&mut frame(Kind::Text, true, None, &long), |_, it| read = it.into())
            .unwrap();
        assert!(read == long);
    }

    #[test]
    fn a_message_may_come_in_fragments_with_pings_between_them() {
        let frames = [
            sent(Kind::Text, false, b"caf\xc3"),
            sent(Kind::Ping, true, b"?"),
            sent(Kind::Continuation, false, b""),
            sent(Kind::Continuation, true, b"\xa9"),
            sent(Kind::Binary, true, b"\xff"),
        ];
        check(
            &frames,
            &[(Kind::Ping, b"?"), (Kind::Text, "café".as_bytes()), (Kind::Binary, b"\xff")],
            Ok(()),
        );
    }

    #[test]
    fn nothing_is_read_after_a_close() {
        let text = sent(Kind::Text, true, b"a");
        check(
            &[text.clone(), sent(Kind::Close, true, b""), text],
            &[(Kind::Text, b"a")],
            Err(End::Closed(1000)),
        );
        check(&[sent(Kind::Close, true, &1005u16.to_be_bytes())], &[], Err(End::Closed(1002)));
        check(&[sent(Kind::Text, true, b"\xff")], &[], Err(End::NotText));
    }

    #[test]
    fn a_message_that_is_too_large_is_refused() {
        check(&[b"\x82\xff\xff\xff\xff\xff\xff\xff\xff\xffmask".into()], &[], Err(End::TooLarge));
        let most = sent(Kind::Binary, false, &letters(MAX_FRAME_BYTES));
        check(&[most, sent(Kind::Continuation, false, b"a")], &[], Err(End::TooLarge));
    }

    #[test]
    fn a_broken_stream_is_told_what_is_wrong_with_it() {
        let cases = [
            (b"\x83\x80mask".into(), "unknown kind"),
            (b"\xc1\x80mask".into(), "unknown kind"),
            (frame(Kind::Text, true, None, b"a"), "mask"),
            (sent(Kind::Ping, false, b""), "control frame"),
            (sent(Kind::Ping, true, &letters(126)), "control frame"),
            (sent(Kind::Continuation, true, b""), "fragments"),
            ([sent(Kind::Text, false, b""), sent(Kind::Text, true, b"")].concat(), "fragments"),
        ];
        for (mut bytes, expected) in cases {
            let read = FromClient::default().read(&mut bytes, |_, _| panic!("nothing is whole"));
            assert!(matches!(read, Err(End::Broken(why)) if why.contains(expected)), "{read:?}");
        }
    }
}
