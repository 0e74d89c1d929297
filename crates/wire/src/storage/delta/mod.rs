//! The difference between two versions of an object's bytes.
//!
//! A task changes a few fields of a large object, and the log should grow by about that much. Nearly all
//! of the new version lines up with the old one, give or take a shift, so there is no need to index the
//! old version as general delta compressors do: compare, and search only where the two part ways.

mod in_place;
mod plan;

use bytes::Bytes;
use memchr::memmem;
use serde::{Deserialize, Serialize};
use unzoned_base::Stretch;

pub use self::in_place::patch;
pub use self::plan::Plan;
use crate::encoding::{put_bytes, put_number, take_bytes, take_number};
use crate::storage::records::Damaged;

/// This many equal bytes show that the versions have lined up again.
const ANCHOR: usize = 16;
/// How far to either side of the expected place an anchor is looked for, at first.
const REACH: usize = 128;
/// More than any object or session, so that a damaged delta cannot exhaust memory.
const MAX_RESULT: usize = 64 << 20;

/// A run of `Piece`s that builds the new version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta(Bytes);

/// Some new bytes, and then a stretch of the old version.
#[derive(Clone, Copy)]
struct Piece<'a> {
    fresh: &'a [u8],
    from: usize,
    len: usize,
}

impl<'a> Piece<'a> {
    /// Takes the next piece off a delta whose earlier ones make `built` bytes.
    fn take(delta: &mut &'a [u8], built: usize) -> Result<Piece<'a>, Damaged> {
        let number = |delta: &mut &[u8]| {
            take_number(delta).filter(|&it| it <= MAX_RESULT as u64).map(|it| it as usize)
        };
        let mut take =
            || Some(Piece { fresh: take_bytes(delta)?, from: number(delta)?, len: number(delta)? });
        take().filter(|_| built <= MAX_RESULT).ok_or_else(misfit)
    }

    #[inline]
    fn put(self, delta: &mut Vec<u8>) {
        put_bytes(delta, self.fresh);
        put_number(delta, self.from as u64);
        put_number(delta, self.len as u64);
    }
}

fn misfit() -> Damaged {
    Damaged("a logged change does not fit its object".into())
}

impl Delta {
    pub fn between(old: &[u8], new: &[u8]) -> Delta {
        let mut encoded = Vec::new();
        Delta::write_between(old, new, &mut encoded);
        Delta(encoded.into())
    }

    pub fn write_between(old: &[u8], new: &[u8], encoded: &mut Vec<u8>) {
        let (mut fresh, mut from, mut at) = (&new[..0], 0, 0);
        loop {
            let len = common_prefix(&old[from..], &new[at..]);
            Piece { fresh, from, len }.put(encoded);
            at += len;
            if at == new.len() {
                return;
            }
            let (next_from, skipped) = line_up(old, from + len, &new[at..]);
            (fresh, from) = (&new[at..at + skipped], next_from);
            at += skipped;
        }
    }

    /// From what the object's type has found.
    #[inline]
    pub fn write_changes<'a>(stretches: impl Iterator<Item = Stretch<'a>>, encoded: &mut Vec<u8>) {
        stretches.for_each(|Stretch { fresh, from, len }| Piece { fresh, from, len }.put(encoded));
    }

    /// With no search, for a caller that knows where the versions line up: at `from` in `old`, and `at` in `new`.
    /// All before that, and all after they part again, is logged as new.
    pub fn write_lined_up(old: &[u8], from: usize, new: &[u8], at: usize, encoded: &mut Vec<u8>) {
        let len = common_prefix(&old[from..], &new[at..]);
        Piece { fresh: &new[..at], from, len }.put(encoded);
        Piece { fresh: &new[at + len..], from: 0, len: 0 }.put(encoded);
    }

    pub fn from_encoded(encoded: &[u8]) -> Delta {
        Delta(Bytes::copy_from_slice(encoded))
    }

    /// The delta that leaves a version of this length as it is.
    pub fn unchanged(len: usize) -> Delta {
        let mut encoded = Vec::new();
        Piece { fresh: &[], from: 0, len }.put(&mut encoded);
        Delta(encoded.into())
    }

    pub fn apply(&self, old: &[u8]) -> Result<Vec<u8>, Damaged> {
        apply(self.as_bytes(), old)
    }

    #[expect(clippy::len_without_is_empty, reason = "it is a size, and this is no container")]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

fn apply(mut delta: &[u8], old: &[u8]) -> Result<Vec<u8>, Damaged> {
    let mut new = Vec::with_capacity(old.len() + delta.len());
    while !delta.is_empty() {
        let Piece { fresh, from, len } = Piece::take(&mut delta, new.len())?;
        new.extend_from_slice(fresh);
        new.extend_from_slice(old.get(from..from + len).ok_or_else(misfit)?);
    }
    Ok(new)
}

/// Finds where `rest` matches `old` again, near `expected`: the place in `old`, and how much of `rest`
/// comes first. Strides double, so the cost is linear even when nothing matches.
fn line_up(old: &[u8], expected: usize, rest: &[u8]) -> (usize, usize) {
    let mut skip = 4;
    while let Some(anchor) = rest.get(skip..skip + ANCHOR) {
        let start = expected.saturating_sub(REACH);
        let end = old.len().min(expected + REACH + 16 * skip);
        let found = match old.get(expected + skip..) {
            Some(in_place) if in_place.starts_with(anchor) => Some(expected + skip),
            _ => memmem::find(&old[start..end], anchor).map(|offset| start + offset),
        };
        if let Some(found) = found {
            let earlier = old[..found].iter().rev().zip(rest[..skip].iter().rev());
            let overshoot = earlier.take_while(|(a, b)| a == b).count();
            return (found - overshoot, skip - overshoot);
        }
        skip *= 2;
    }
    (0, rest.len())
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    // The large blocks go to the C library, which uses the widest instructions that the processor has.
    let at = common_blocks::<512>(a, b);
    let at = at + common_blocks::<16>(&a[at..], &b[at..]);
    at + common_blocks::<1>(&a[at..], &b[at..])
}

fn common_blocks<const BYTES: usize>(a: &[u8], b: &[u8]) -> usize {
    let blocks = a.as_chunks::<BYTES>().0.iter().zip(b.as_chunks::<BYTES>().0);
    BYTES * blocks.take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn check(old: &[u8], new: &[u8]) -> usize {
        let delta = Delta::between(old, new);
        assert_eq!(delta.apply(old).unwrap(), new);
        let mut patched = old.to_vec();
        patch(&mut patched, delta.as_bytes()).unwrap();
        assert_eq!(patched, new);
        delta.len()
    }

    /// Random bytes, and then each of `edits` further versions.
    fn versions(rng: &mut SmallRng, edits: usize) -> Vec<Vec<u8>> {
        let alphabet = rng.random_range(1..=255u8);
        let mut value: Vec<u8> =
            (0..rng.random_range(0..600)).map(|_| rng.random_range(0..alphabet)).collect();
        let mut versions = vec![value.clone()];
        for _ in 0..edits {
            for _ in 0..rng.random_range(0..5) {
                let start = rng.random_range(0..=value.len());
                let end = rng.random_range(start..=value.len().min(start + 200));
                let fresh: Vec<u8> = (0..rng.random_range(0..40)).map(|_| rng.random()).collect();
                value.splice(start..end, fresh);
            }
            versions.push(value.clone());
        }
        versions
    }

    #[test]
    fn any_edit_is_rebuilt_exactly() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..5000 {
            let versions = versions(&mut rng, 1);
            check(&versions[0], &versions[1]);
        }
    }

    #[test]
    fn any_pieces_do_the_same_in_place_as_to_a_copy_and_those_that_do_not_fit_change_nothing() {
        let mut rng = SmallRng::seed_from_u64(3);
        let old = Vec::from_iter(0..=255u8);
        for round in 0..5000 {
            let (mut encoded, mut from) = (Vec::new(), 0);
            for _ in 0..rng.random_range(0..if round % 9 == 0 { 40 } else { 8 }) {
                from = if rng.random_bool(0.05) { 0 } else { from + rng.random_range(0..20) };
                let len = rng.random_range(0..if round % 9 == 0 { 5 } else { 60 });
                Piece { fresh: &old[..rng.random_range(0..30)], from, len }.put(&mut encoded);
                from += len;
            }
            let (mut patched, copy) = (old.clone(), apply(&encoded, &old).ok());
            assert_eq!(patch(&mut patched, &encoded).is_ok(), copy.is_some());
            assert_eq!(&patched, copy.as_ref().unwrap_or(&old));
        }
    }

    #[test]
    fn a_chain_of_deltas_composes_into_one_that_builds_the_last_version() {
        let mut rng = SmallRng::seed_from_u64(2);
        for round in 0..5000 {
            let versions = versions(&mut rng, round % 9);
            let mut chain = vec![Delta::unchanged(versions[0].len())];
            chain.extend(versions.windows(2).map(|pair| Delta::between(&pair[0], &pair[1])));
            let plan = Plan::of_chain(&chain.iter().map(Delta::as_bytes).collect::<Vec<_>>()).unwrap();
            assert_eq!(plan.to_delta().apply(&versions[0]).ok().as_ref(), versions.last());
        }
    }

    #[test]
    fn a_field_that_changes_again_and_again_composes_into_one_short_delta() {
        let version = |rev: u32| format!("rev:{rev}{}", "lore".repeat(500));
        let chain: Vec<_> = (0..2000)
            .map(|rev| Delta::between(version(rev).as_bytes(), version(rev + 1).as_bytes()))
            .collect();
        let plan = Plan::of_chain(&chain.iter().map(Delta::as_bytes).collect::<Vec<_>>()).unwrap();
        assert!(plan.to_delta().len() < 40);
    }

    #[test]
    fn a_list_that_drops_its_head_and_grows_a_tail_costs_one_item() {
        let list = |first: u32| (first..first + 100).map(|n| format!("{{account:{},gold:{n}}}", n * 7919));
        let object = |first| format!("rev:{first}{}{}", list(first).collect::<String>(), "lore".repeat(3000));
        assert!(check(object(9).as_bytes(), object(10).as_bytes()) < 80);
    }

    #[test]
    fn a_delta_for_another_object_is_an_error() {
        assert!(Delta::between(&[7; 100], &[7; 101]).apply(&[7; 10]).is_err());
    }
}
