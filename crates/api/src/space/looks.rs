//! What a member of a space looks like, and to whom.

use bytes::Bytes;
use serde::Serialize;
use smol_str::SmolStr;

use super::eye::{MAX_TAG_BYTES, at_most};
use crate::{Result, encoding};

/// The largest encoded look.
pub const MAX_LOOK_BYTES: usize = 256;
/// The most looks of one member.
pub const MAX_LOOKS: usize = 8;

/// The tag that an eye must have, how near it must be, and what it then sees.
pub(super) type Face<L = Bytes> = (Option<SmolStr>, Option<u32>, L);

/// A member's looks for different watchers. Each gets the first that is for it. One for whom there is none is sent nothing at all.
///
/// ```
/// # use unzoned_api::prelude::*;
/// let thief = Looks::hidden().to("thieves", "Ann, sneaking").within(20, "a shadow");
/// ```
pub struct Looks<L>(Vec<Face<L>>);

impl<L> Looks<L> {
    /// Seen by nobody, so far.
    pub fn hidden() -> Looks<L> {
        Looks(Vec::new())
    }

    /// For eyes that have this [tag](super::Eye::tag).
    pub fn to(self, tag: impl AsRef<str>, look: L) -> Looks<L> {
        self.with((Some(SmolStr::new(tag)), None, look))
    }

    /// For eyes that are no further away than this.
    pub fn within(self, radius: u32, look: L) -> Looks<L> {
        self.with((None, Some(radius), look))
    }

    /// For all other eyes.
    pub fn otherwise(self, look: L) -> Looks<L> {
        self.with((None, None, look))
    }

    fn with(mut self, face: Face<L>) -> Looks<L> {
        self.0.push(face);
        self
    }
}

impl<L> From<L> for Looks<L> {
    fn from(look: L) -> Looks<L> {
        Looks::hidden().otherwise(look)
    }
}

impl<L: Serialize> Looks<L> {
    pub(super) fn encode(self) -> Result<Vec<u8>> {
        at_most("the number of a member's looks", self.0.len(), MAX_LOOKS)?;
        let faces = self.0.into_iter().map(|(tag, radius, look)| {
            at_most("the length of a tag", tag.as_ref().map_or(0, SmolStr::len), MAX_TAG_BYTES)?;
            Ok((tag, radius, encoding::encode(&look, "a member's look", MAX_LOOK_BYTES)?))
        });
        Ok(rmp_serde::to_vec(&faces.collect::<Result<Vec<Face>>>()?)?)
    }
}
