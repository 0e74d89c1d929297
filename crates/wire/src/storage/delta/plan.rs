//! Joins a chain of deltas into one without looking at the object.
//!
//! That is how a checkpoint files changes to a large object without reading or writing it, and how a new
//! leader applies a hundred deltas for the price of one copy.

use super::{Delta, Piece, misfit};
use crate::storage::records::Damaged;

/// What a chain of deltas comes to: where each part of the last version is found.
#[derive(Debug, Default)]
pub struct Plan<'a>(Vec<Part<'a>>);

#[derive(Clone, Copy, Debug)]
struct Part<'a> {
    /// Its place in the last version.
    start: usize,
    source: Source<'a>,
}

#[derive(Clone, Copy, Debug)]
enum Source<'a> {
    Fresh(&'a [u8]),
    Old { from: usize, len: usize },
}

impl<'a> Source<'a> {
    fn len(self) -> usize {
        match self {
            Source::Fresh(bytes) => bytes.len(),
            Source::Old { len, .. } => len,
        }
    }

    fn slice(self, skip: usize, len: usize) -> Source<'a> {
        match self {
            Source::Fresh(bytes) => Source::Fresh(&bytes[skip..skip + len]),
            Source::Old { from, .. } => Source::Old { from: from + skip, len },
        }
    }
}

impl<'a> Plan<'a> {
    /// Joins the chain by halves, so that a long one over a large object does not take quadratic time.
    pub fn of_chain(deltas: &[&'a [u8]]) -> Result<Plan<'a>, Damaged> {
        match deltas {
            [] => unreachable!("a chain has a delta"),
            [delta] => Plan::decode(delta),
            _ => {
                let (earlier, later) = deltas.split_at(deltas.len() / 2);
                Plan::of_chain(earlier)?.then(&Plan::of_chain(later)?)
            }
        }
    }

    fn decode(mut delta: &'a [u8]) -> Result<Plan<'a>, Damaged> {
        let mut plan = Plan(Vec::with_capacity(8));
        while !delta.is_empty() {
            let Piece { fresh, from, len } = Piece::take(&mut delta, plan.len())?;
            plan.push(Source::Fresh(fresh));
            plan.push(Source::Old { from, len });
        }
        Ok(plan)
    }

    /// `later` starts from the version that this one builds.
    fn then(&self, later: &Plan<'a>) -> Result<Plan<'a>, Damaged> {
        let mut both = Plan(Vec::with_capacity(self.0.len() + later.0.len()));
        for part in &later.0 {
            let Source::Old { mut from, len } = part.source else {
                both.push(part.source);
                continue;
            };
            let end = from + len;
            if end > self.len() {
                return Err(misfit());
            }
            let mut at = self.0.partition_point(|part| part.start <= from) - 1;
            while from < end {
                let Part { start, source } = self.0[at];
                let taken = end.min(start + source.len()) - from;
                both.push(source.slice(from - start, taken));
                (from, at) = (from + taken, at + 1);
            }
        }
        Ok(both)
    }

    fn push(&mut self, source: Source<'a>) {
        let start = self.len();
        match (self.0.last_mut().map(|part| &mut part.source), source) {
            _ if source.len() == 0 => {}
            (Some(Source::Old { from, len }), Source::Old { from: next, len: more })
                if *from + *len == next =>
            {
                *len += more;
            }
            _ => self.0.push(Part { start, source }),
        }
    }

    /// The length of the last version.
    #[expect(clippy::len_without_is_empty, reason = "it is a size, and this is no container")]
    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |part| part.start + part.source.len())
    }

    pub fn build(&self, old: &[u8]) -> Result<Vec<u8>, Damaged> {
        let mut new = Vec::with_capacity(self.len());
        for part in &self.0 {
            new.extend_from_slice(match part.source {
                Source::Fresh(bytes) => bytes,
                Source::Old { from, len } => old.get(from..from + len).ok_or_else(misfit)?,
            });
        }
        Ok(new)
    }

    pub fn to_delta(&self) -> Delta {
        let (mut encoded, mut fresh) = (Vec::new(), Vec::new());
        let mut write = |fresh: &mut Vec<u8>, from, len| {
            Piece { fresh, from, len }.put(&mut encoded);
            fresh.clear();
        };
        for part in &self.0 {
            match part.source {
                Source::Fresh(bytes) => fresh.extend_from_slice(bytes),
                Source::Old { from, len } => write(&mut fresh, from, len),
            }
        }
        if !fresh.is_empty() {
            write(&mut fresh, 0, 0);
        }
        Delta(encoded.into())
    }
}
