//! Positions, and where a member is.

use crate::Codec;

/// A position, in whatever unit the game chooses.
pub type Point = (i32, i32);

/// A member's place in a space. Store it in the object that the member stands for: nothing else can move or remove it.
#[derive(Codec, Clone, Debug, PartialEq, Eq)]
pub struct Spot {
    pub(super) id: u64,
    pub(super) at: Point,
    /// That of the space when it last moved, so that a build with another still finds it.
    pub(super) reach: u32,
}

impl Spot {
    /// What watchers know the member by. It is below 2^53, so JavaScript holds it exactly.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Where the member is.
    pub fn at(&self) -> Point {
        self.at
    }
}
