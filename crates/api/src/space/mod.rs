//! Seeing what is near: a plane whose members enter, move, change and leave, and players' eyes on it.
//!
//! ```
//! use unzoned_api::prelude::*;
//!
//! const TOWN: Space<String> = Space::new("town", 500);
//!
//! #[derive(Object, Codec, Clone)]
//! struct Walker { spot: Spot }
//!
//! #[task]
//! fn arrive(tx: &mut Tx) -> Result<()> {
//!     let spot = TOWN.enter(tx, (0, 0), tx.caller().to_owned())?;
//!     tx.create(Ref::named(tx.caller()), Walker { spot })
//! }
//!
//! #[task]
//! fn step(tx: &mut Tx, x: i32, y: i32) -> Result<()> {
//!     let mut me = tx.write(Ref::<Walker>::named(tx.caller()))?;
//!     TOWN.move_to(tx, &mut me.spot, (x, y))?;
//!     TOWN.set_eye(tx, tx.caller(), Eye::new((x, y), 400))
//! }
//!
//! let game = unzoned_api::Handlers::new().task(arrive).task(step).space(TOWN);
//! ```
//!
//! A space is cut into square *tiles*, each an ordinary object that holds its members. An eye is another. So all of this
//! is part of the task, and cells know nothing of it. Gateways follow the objects, and work out what each eye sees.

mod eye;
mod looks;
pub(crate) mod spot;
#[doc(hidden)]
pub mod tile;

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use smol_str::{SmolStr, format_smolstr};

pub use self::eye::{Eye, MAX_IN_SIGHT, MAX_TAG_BYTES, MAX_TAGS};
pub use self::looks::{Looks, MAX_LOOK_BYTES, MAX_LOOKS};
pub use self::spot::{Point, Spot};
use self::tile::{Square, Tile};
use crate::{Name, Object, Ref, Result, Tx, WriteGuard, code, reject};

/// The reach of each of a build's spaces, by name.
#[doc(hidden)]
pub type Reaches = std::collections::BTreeMap<&'static str, u32>;

/// A plane whose members are shown as `L`s. Declare it as a `const`, and register it with `Game::space`.
pub struct Space<L> {
    pub(crate) name: &'static str,
    pub(crate) reach: u32,
    looks: PhantomData<fn(L) -> L>,
}

/// A member of a space, as somebody sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member<L> {
    /// See [`Spot::id`].
    pub id: u64,
    /// Where it is.
    pub at: Point,
    /// What is shown of it.
    pub look: L,
}

impl Spot {
    fn square(&self) -> Square {
        // Format 7 filled a new field of this type with zeros.
        Square::of(self.at, self.reach.max(1))
    }
}

impl<L> Space<L> {
    /// No eye sees further than `reach`. The name is stored, and has 1 to 32 lower-case letters, digits and underscores.
    pub const fn new(name: &'static str, reach: u32) -> Space<L> {
        let mut rest = name.as_bytes();
        while let [b'a'..=b'z' | b'0'..=b'9' | b'_', more @ ..] = rest {
            rest = more;
        }
        assert!(
            rest.is_empty() && !name.is_empty() && name.len() <= 32,
            "a space's name has 1 to 32 lower-case letters, digits and underscores"
        );
        assert!(reach > 0, "a space's reach is the furthest that an eye may see, so it cannot be 0");
        Space { name, reach, looks: PhantomData }
    }

    /// Moves a member. Like [`show`](Space::show) and [`leave`](Space::leave), it fails with `not_found` if that has left.
    pub fn move_to(&self, tx: &Tx<'_>, spot: &mut Spot, to: Point) -> Result<()> {
        let moved = Spot { id: spot.id, at: to, reach: self.reach };
        let (from, into) = (spot.square(), moved.square());
        if from == into {
            let (mut tile, place) = self.find(tx, spot)?;
            tile.move_to(place, to);
        } else {
            tx.prefetch([self.tile(from).for_write(), self.tile(into).for_write()])?;
            let (mut old, place) = self.find(tx, spot)?;
            let mut new = self.open(tx, into)?;
            new.insert(spot.id, to, old.hops(place) + 1, old.looks(place))?;
            old.remove(place);
            old.count_crossing(from, into);
            new.count_crossing(into, from);
        }
        *spot = moved;
        Ok(())
    }

    /// Takes a member out.
    pub fn leave(&self, tx: &Tx<'_>, spot: &Spot) -> Result<()> {
        self.find(tx, spot).map(|(mut tile, place)| tile.remove(place))
    }

    /// Sets what the account sees of this space. Until then it sees nothing. Fails with `too_large` beyond the reach.
    pub fn set_eye(&self, tx: &Tx<'_>, account: impl Name, eye: Eye) -> Result<()> {
        let (name, eye) = (self.eye(account), eye.checked(self.reach)?);
        match tx.try_write(&name)? {
            Some(mut old) => *old = eye,
            None => {
                tx.track_eye(name.key(), true)?;
                tx.put(name.key(), eye)?;
            }
        }
        Ok(())
    }

    /// Deletes the account's eye, if it has one. All that it saw leaves its sight.
    pub fn close_eye(&self, tx: &Tx<'_>, account: impl Name) -> Result<()> {
        let name = self.eye(account);
        let exists = tx.try_write(&name)?.is_some();
        if exists { tx.track_eye(name.key(), false).and_then(|()| tx.delete(name)) } else { Ok(()) }
    }

    pub(crate) fn eye_kind(&self) -> SmolStr {
        format_smolstr!("{}:{}", Eye::KIND, self.name)
    }

    fn eye(&self, account: impl Name) -> Ref<Eye> {
        Ref::from_key(self.eye_key(account))
    }

    #[doc(hidden)]
    pub fn eye_key(&self, account: impl Name) -> crate::Key {
        account.key(&self.eye_kind())
    }

    fn tile(&self, square: Square) -> Ref<Tile> {
        Ref::from_key(square.key(self.name))
    }

    fn open<'t>(&self, tx: &'t Tx<'_>, square: Square) -> Result<WriteGuard<'t, Tile>> {
        let name = self.tile(square);
        if tx.try_write(&name)?.is_none() {
            tx.put(name.key(), Tile::default())?;
        }
        tx.write(name)
    }

    fn find<'t>(&self, tx: &'t Tx<'_>, spot: &Spot) -> Result<(WriteGuard<'t, Tile>, usize)> {
        let tile = tx.try_write(self.tile(spot.square()))?;
        tile.and_then(|tile| tile.find(spot.id).map(|place| (tile, place))).ok_or_else(|| {
            reject!(
                code = code::NOT_FOUND,
                "member {} is not in `{}` where its spot says: it has left, or the spot is an old copy or another space's",
                spot.id,
                self.name
            )
        })
    }
}

impl<L: Serialize> Space<L> {
    /// Adds a member. Give it one `L` that everybody sees, or [`Looks`] for different watchers.
    pub fn enter(&self, tx: &Tx<'_>, at: Point, looks: impl Into<Looks<L>>) -> Result<Spot> {
        let looks = looks.into().encode()?;
        let id = xxhash_rust::xxh3::xxh3_64(tx.unique_key(Tile::KIND)?.as_str().as_bytes()) >> 11;
        let spot = Spot { id, at, reach: self.reach };
        self.open(tx, spot.square())?.insert(id, at, 0, &looks)?;
        Ok(spot)
    }

    /// Changes what is shown of a member, and to whom.
    pub fn show(&self, tx: &Tx<'_>, spot: &Spot, looks: impl Into<Looks<L>>) -> Result<()> {
        let looks = looks.into().encode()?;
        self.find(tx, spot).map(|(mut tile, place)| tile.set_looks(place, &looks))
    }
}

impl<L: DeserializeOwned> Space<L> {
    /// What this eye would see now, by id. It reads up to nine tiles, so a small radius is cheaper.
    pub fn seen_by(&self, tx: &Tx<'_>, eye: Eye) -> Result<Vec<Member<L>>> {
        self.look(tx, &eye.checked(self.reach)?)
    }

    /// The same for the account's own eye: what its watch shows. Use it to refuse a target that a player cannot see.
    pub fn in_sight(&self, tx: &Tx<'_>, account: impl Name) -> Result<Vec<Member<L>>> {
        let eye = tx.try_read(self.eye(account))?.map(|eye| Eye::clone(&eye).under(self.reach));
        eye.map_or(Ok(Vec::new()), |eye| self.look(tx, &eye))
    }

    fn look(&self, tx: &Tx<'_>, eye: &Eye) -> Result<Vec<Member<L>>> {
        let tiles = Vec::from_iter(eye.squares().map(|square| self.tile(square)));
        tx.prefetch(tiles.iter().map(Ref::for_read))?;
        let mut figures = Vec::new();
        for tile in tiles {
            figures.extend(tx.try_read(tile)?.map_or(Ok(Vec::new()), |tile| tile.figures(&[]))?);
        }
        let members = eye.sees(&figures).into_iter().map(|(figure, look)| {
            let look = rmp_serde::from_slice(look).map_err(|error| {
                reject!(code = code::OUTDATED, "a look in `{}` does not fit its type: {error}", self.name)
            });
            Ok(Member { id: figure.id, at: figure.at, look: tx.note_misfit(look)? })
        });
        members.collect()
    }
}
