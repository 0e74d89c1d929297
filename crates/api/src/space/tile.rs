//! One square of a space, as it is stored. Games never use this.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::eye::at_most;
use super::looks::Face;
use super::spot::Point;
use crate::codec::proof::{Proof, Prover};
use crate::schema::Stored;
use crate::{Codec, Key, Object, Result, code, reject};

/// Each write copies the tile, so this bounds what a step costs.
pub const MAX_IN_TILE: usize = 10_000;

/// A tile's place in the grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Square {
    pub(super) side: u32,
    pub(super) x: i32,
    pub(super) y: i32,
}

/// For each of [`Square::neighbours`], how many members have crossed to it or from it. Of two tiles, the one with the
/// lower count was read earlier. That is why an empty tile is kept.
pub type Crossings = [u64; 9];

#[derive(Codec, Clone, Default)]
pub struct Tile {
    /// By id: the id, x, y, how often the member has changed tiles, and the length of its part of `looks`.
    members: Vec<(u64, i32, i32, u64, u32)>,
    /// In one piece, so that a step neither copies nor compares them.
    looks: Bytes,
    crossings: Crossings,
}

/// A member, with all of its looks.
#[derive(Clone, Debug)]
pub struct Figure {
    pub id: u64,
    pub at: Point,
    /// How often it has changed tiles.
    pub hops: u64,
    pub(super) faces: Arc<Faces>,
}

#[derive(Debug)]
pub(super) struct Faces {
    stored: Box<[u8]>,
    each: Vec<Face>,
}

impl Faces {
    pub fn iter(&self) -> impl Iterator<Item = &Face> {
        self.each.iter()
    }
}

impl Object for Tile {
    const KIND: &'static str = "@tile";

    fn proof() -> Option<Proof<Self>> {
        Prover::<Self>::PROOF
    }
}

/// A tile or an eye, from its stored bytes.
pub fn decode<T: Object>(stored: &Bytes) -> Option<T> {
    T::proof()?.decode(Stored::of(stored).body, Some(stored))
}

impl Square {
    pub(super) fn of((x, y): Point, side: u32) -> Square {
        let along = |at: i32| i64::from(at).div_euclid(side.into()) as i32;
        Square { side, x: along(x), y: along(y) }
    }

    pub fn key(self, space: &str) -> Key {
        let mut text = smol_str::SmolStrBuilder::new();
        text.push_str(space);
        for number in [i64::from(self.side), self.x.into(), self.y.into()] {
            text.push('.');
            text.push_str(itoa::Buffer::new().format(number));
        }
        Key::new(Tile::KIND, &text.finish())
    }

    /// With itself in the middle. To its `n`th neighbour, it is the `8 - n`th.
    pub fn neighbours(self) -> [Square; 9] {
        std::array::from_fn(|n| {
            let (x, y) = (self.x.wrapping_add(n as i32 / 3 - 1), self.y.wrapping_add(n as i32 % 3 - 1));
            Square { x, y, ..self }
        })
    }
}

impl Tile {
    pub fn crossings(&self) -> Crossings {
        self.crossings
    }

    /// By id. Looks that are as in `before`, which is also by id, are not decoded again.
    pub fn figures<'a>(&self, before: impl IntoIterator<Item = &'a Figure>) -> Result<Vec<Figure>> {
        let (mut before, mut rest) = (before.into_iter().peekable(), &self.looks[..]);
        let mut figures = Vec::with_capacity(self.members.len());
        for &(id, x, y, hops, length) in &self.members {
            let stored = rest.split_off(..length as usize).ok_or(reject!("a tile is damaged"))?;
            while before.next_if(|it| it.id < id).is_some() {}
            let faces = match before.peek().filter(|it| *it.faces.stored == *stored) {
                Some(same) => same.faces.clone(),
                None => Arc::new(Faces { stored: stored.into(), each: rmp_serde::from_slice(stored)? }),
            };
            figures.push(Figure { id, at: (x, y), hops, faces });
        }
        Ok(figures)
    }

    pub(super) fn find(&self, id: u64) -> Option<usize> {
        self.members.binary_search_by_key(&id, |it| it.0).ok()
    }

    pub(super) fn insert(&mut self, id: u64, (x, y): Point, hops: u64, looks: &[u8]) -> Result<()> {
        at_most("the number of members in one tile of a space", self.members.len() + 1, MAX_IN_TILE)?;
        let Err(place) = self.members.binary_search_by_key(&id, |it| it.0) else {
            return Err(reject!(code = code::ALREADY_EXISTS, "member {id} is there already"));
        };
        self.members.insert(place, (id, x, y, hops, 0));
        self.set_looks(place, looks);
        Ok(())
    }

    pub(super) fn remove(&mut self, place: usize) {
        self.set_looks(place, &[]);
        self.members.remove(place);
    }

    pub(super) fn move_to(&mut self, place: usize, to: Point) {
        let (_, x, y, ..) = &mut self.members[place];
        (*x, *y) = to;
    }

    pub(super) fn hops(&self, place: usize) -> u64 {
        self.members[place].3
    }

    pub(super) fn looks(&self, place: usize) -> &[u8] {
        &self.looks[self.part(place)]
    }

    pub(super) fn set_looks(&mut self, place: usize, looks: &[u8]) {
        let Range { start, end } = self.part(place);
        self.looks = [&self.looks[..start], looks, &self.looks[end..]].concat().into();
        self.members[place].4 = looks.len() as u32;
    }

    pub(super) fn count_crossing(&mut self, here: Square, there: Square) {
        let side = here.neighbours().iter().position(|it| *it == there);
        side.into_iter().for_each(|side| self.crossings[side] += 1);
    }

    fn part(&self, place: usize) -> Range<usize> {
        let start = self.members[..place].iter().map(|it| it.4 as usize).sum();
        start..start + self.members[place].4 as usize
    }
}
