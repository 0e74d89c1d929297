//! Applies a delta to an object where it lies.
//!
//! Most deltas change a few bytes of a few thousand. A copy would touch all of them, twice.

use super::{Piece, misfit};
use crate::storage::records::Damaged;

/// A delta with more pieces than this is likely to move most of the object anyway.
const MAX_PIECES: usize = 32;

/// `delta` is an encoded [`Delta`](super::Delta). If it does not fit, the object is left as it was.
pub fn patch(object: &mut Vec<u8>, delta: &[u8]) -> Result<(), Damaged> {
    // Each with the place of its stretch in the new version.
    let mut pieces = [(Piece { fresh: &[], from: 0, len: 0 }, 0); MAX_PIECES];
    let (mut rest, mut count, mut read, mut built) = (delta, 0, 0, 0);
    while !rest.is_empty() {
        let piece = Piece::take(&mut rest, built)?;
        if piece.from + piece.len > object.len() {
            return Err(misfit());
        }
        if count == MAX_PIECES || piece.len > 0 && piece.from < read {
            *object = super::apply(delta, object)?;
            return Ok(());
        }
        pieces[count] = (piece, built + piece.fresh.len());
        built += piece.fresh.len() + piece.len;
        read = if piece.len > 0 { piece.from + piece.len } else { read };
        count += 1;
    }
    if built > object.capacity() {
        object.reserve_exact(built + built / 16 - object.len());
    }
    object.resize(built.max(object.len()), 0);
    // The stretches keep their order, so in these directions none is overwritten before it has moved.
    let pieces = &pieces[..count];
    let to_the_front = pieces.iter().filter(|(piece, to)| *to < piece.from);
    let to_the_back = pieces.iter().rev().filter(|(piece, to)| *to > piece.from);
    for (piece, to) in to_the_front.chain(to_the_back) {
        object.copy_within(piece.from..piece.from + piece.len, *to);
    }
    for (piece, to) in pieces {
        object[to - piece.fresh.len()..*to].copy_from_slice(piece.fresh);
    }
    object.truncate(built);
    if built < object.capacity() / 2 {
        object.shrink_to_fit();
    }
    Ok(())
}
