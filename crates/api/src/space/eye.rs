//! What one watcher may see. Gateways, handlers and the test kit all decide that here.

use bytes::Bytes;
use smol_str::SmolStr;

use super::spot::Point;
use super::tile::{Figure, Square};
use crate::codec::proof::{Proof, Prover};
use crate::{Codec, Key, Object, Result, code, reject};

/// The most members that one eye sees. They are the nearest.
pub const MAX_IN_SIGHT: u32 = 1000;
/// The most tags of one eye.
pub const MAX_TAGS: usize = 16;
/// The longest tag.
pub const MAX_TAG_BYTES: usize = 256;

/// Where a watcher stands, how far it sees, and which [`Looks`](super::Looks) are for it.
#[derive(Codec, Clone, Debug, PartialEq, Eq)]
pub struct Eye {
    at: Point,
    radius: u32,
    most: u32,
    tags: Vec<SmolStr>,
    /// The space's when this was set, and so the side of its tiles.
    reach: u32,
}

#[diagnostic::do_not_recommend]
impl Object for Eye {
    const KIND: &'static str = "@eye";

    fn proof() -> Option<Proof<Self>> {
        Prover::<Self>::PROOF
    }
}

impl Eye {
    /// Sees the members that are no further than `radius` from `at`.
    pub fn new(at: Point, radius: u32) -> Eye {
        Eye { at, radius, most: MAX_IN_SIGHT, tags: Vec::new(), reach: radius.max(1) }
    }

    /// Also sees what is shown [to this tag](super::Looks::to), such as a team's name or the account's own.
    pub fn tag(mut self, tag: impl AsRef<str>) -> Eye {
        self.tags.push(SmolStr::new(tag));
        self
    }

    /// In a crowd, sees only so many.
    pub fn nearest(self, most: u32) -> Eye {
        Eye { most, ..self }
    }

    pub(super) fn checked(self, reach: u32) -> Result<Eye> {
        let longest = self.tags.iter().map(SmolStr::len).max().unwrap_or(0);
        at_most("an eye's radius in this space", self.radius as usize, reach as usize)?;
        at_most("the number of members in sight", self.most as usize, MAX_IN_SIGHT as usize)?;
        at_most("the number of an eye's tags", self.tags.len(), MAX_TAGS)?;
        at_most("the length of a tag", longest, MAX_TAG_BYTES)?;
        Ok(self.under(reach))
    }
}

#[doc(hidden)]
impl Eye {
    /// The space's name, if this is the key of an eye.
    pub fn space_of(key: &Key) -> Option<&str> {
        key.kind().strip_prefix(Eye::KIND)?.strip_prefix(':')
    }

    /// As a build whose space has this reach takes it. That may not be the build which set it.
    pub fn under(self, reach: u32) -> Eye {
        Eye { radius: self.radius.min(reach), reach, ..self }
    }

    /// The tiles that it may see into.
    pub fn squares(&self) -> impl Iterator<Item = Square> + use<> {
        let Eye { at: (x, y), radius, reach, .. } = *self;
        let first = Square::of((x.saturating_sub_unsigned(radius), y.saturating_sub_unsigned(radius)), reach);
        let last = Square::of((x.saturating_add_unsigned(radius), y.saturating_add_unsigned(radius)), reach);
        (first.x..=last.x).flat_map(move |x| (first.y..=last.y).map(move |y| Square { x, y, ..first }))
    }

    /// Those in sight, by id, each with the look that is for this eye. Of two with one id, the later counts.
    pub fn sees<'a>(&self, figures: impl IntoIterator<Item = &'a Figure>) -> Vec<(&'a Figure, &'a Bytes)> {
        let mut seen = Vec::new();
        figures.into_iter().for_each(|figure| seen.extend(self.look_of(figure).map(|look| (figure, look))));
        if seen.len() > self.most as usize {
            seen.select_nth_unstable_by_key(self.most as usize, |(it, _)| {
                (self.distance_squared(it.at), it.id)
            });
            seen.truncate(self.most as usize);
        }
        seen.sort_by_key(|(it, _)| (it.id, !it.hops));
        seen.dedup_by_key(|(it, _)| it.id);
        seen
    }

    #[inline]
    fn look_of<'a>(&self, figure: &'a Figure) -> Option<&'a Bytes> {
        let is_within = |radius: u32| self.distance_squared(figure.at) <= u64::from(radius).pow(2);
        let mut faces = is_within(self.radius).then_some(&figure.faces)?.iter();
        let face = faces.find(|(tag, radius, _)| {
            tag.as_ref().is_none_or(|tag| self.tags.contains(tag)) && radius.is_none_or(is_within)
        });
        face.map(|(.., look)| look)
    }

    #[inline]
    fn distance_squared(&self, (x, y): Point) -> u64 {
        u64::from(x.abs_diff(self.at.0)).pow(2).saturating_add(u64::from(y.abs_diff(self.at.1)).pow(2))
    }
}

pub(super) fn at_most(what: &str, it: usize, most: usize) -> Result<()> {
    if it <= most {
        Ok(())
    } else {
        Err(reject!(code = code::TOO_LARGE, "{what} may be {most} at most, not {it}"))
    }
}
