//! A packet that is too long for one frame goes in several, so no packet is too long to be sent.
//!
//! ```text
//! is urgent: u8 | is the last: u8 | offset in the packet: u64 | a stretch of the packet
//! ```
//!
//! The pieces of one packet follow each other in their lane, and the other lanes' frames go between them.

use std::collections::VecDeque;

use anyhow::{Context, ensure};
use bytes::{Bytes, BytesMut};

pub const HEAD_BYTES: usize = 10;
pub const PIECE_BYTES: usize = 256 << 10;

/// The bodies of the frames that carry the packet with these parts, each as its head and the rest.
pub fn cut(mut parts: VecDeque<Bytes>, is_urgent: bool) -> Vec<([u8; HEAD_BYTES], Vec<Bytes>)> {
    let mut pieces = Vec::new();
    while !parts.is_empty() {
        let (mut stretch, mut room) = (Vec::new(), PIECE_BYTES);
        while let Some(part) = parts.pop_front_if(|part| part.len() <= room) {
            room -= part.len();
            stretch.push(part);
        }
        stretch.extend(parts.front_mut().map(|part| part.split_to(room)));
        let mut head = [0; HEAD_BYTES];
        (head[0], head[1]) = (is_urgent.into(), parts.is_empty().into());
        head[2..].copy_from_slice(&((pieces.len() * PIECE_BYTES) as u64).to_le_bytes());
        pieces.push((head, stretch));
    }
    pieces
}

/// What one connection has brought of each lane's unfinished packet.
#[derive(Default)]
pub struct Assembly([BytesMut; 2]);

impl Assembly {
    /// Returns the packet that this piece completes.
    pub fn add(&mut self, piece: &[u8]) -> anyhow::Result<Option<BytesMut>> {
        let (&[lane, is_last, offset @ ..], stretch) =
            piece.split_first_chunk::<HEAD_BYTES>().context("it sent a piece without a head")?;
        let packet = self.0.get_mut(usize::from(lane)).context("it sent a piece of an unknown lane")?;
        if u64::from_le_bytes(offset) != packet.len() as u64 {
            // The packet is lost if it began on an earlier connection.
            ensure!(packet.is_empty(), "it sent a piece out of order");
            return Ok(None);
        }
        packet.extend_from_slice(stretch);
        Ok((is_last != 0).then(|| std::mem::take(packet)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pieces_of(packet: &[u8], is_urgent: bool) -> Vec<Vec<u8>> {
        let pieces = cut(packet.chunks(100_000).map(Bytes::copy_from_slice).collect(), is_urgent);
        pieces.into_iter().map(|(head, stretch)| [&head, &stretch.concat()[..]].concat()).collect()
    }

    fn packets_in<'a>(pieces: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<BytesMut> {
        let mut assembly = Assembly::default();
        pieces.into_iter().filter_map(|piece| assembly.add(piece).unwrap()).collect()
    }

    #[test]
    fn packets_of_two_lanes_come_out_whole_though_their_pieces_take_turns() {
        for length in [1, PIECE_BYTES - 1, PIECE_BYTES, PIECE_BYTES + 1, 3 * PIECE_BYTES] {
            let packets = [251, 241].map(|period| Vec::from_iter((0..length).map(|at| (at % period) as u8)));
            let [urgent, ordinary] = [0, 1].map(|lane| pieces_of(&packets[lane], lane == 0));
            assert!(packets_in(urgent.iter().zip(&ordinary).flat_map(<[_; 2]>::from)) == packets);
        }
    }

    #[test]
    fn a_packet_that_began_on_another_connection_is_dropped_and_the_next_arrives() {
        let packet = vec![7; 3 * PIECE_BYTES];
        let pieces = pieces_of(&packet, true);
        assert!(packets_in(pieces[1..].iter().chain(&pieces)) == [packet]);
    }
}
