//! What the world is made of. Each account has a player, a ship, a pack and a journal of the same name.
//!
//! Every object counts its writes in `rev`, so that a run can be checked, and carries [`Lore`], so that
//! it is as large as its counterpart in a real game.

use std::collections::VecDeque;

use unzoned::prelude::*;

use crate::{Lore, Seen, Size};

#[derive(Object, Codec, Clone, Debug)]
pub struct Player {
    pub rev: u64,
    pub gold: u64,
    pub xp: u64,
    pub guild: Ref<Vault>,
    pub lore: Lore,
}

impl Player {
    pub fn pay(&mut self, gold: u64) -> Result<()> {
        let purse = self.gold;
        self.gold =
            purse.checked_sub(gold).ok_or_else(|| reject!("that takes {gold} gold, and you have {purse}"))?;
        Ok(())
    }

    /// Returns the new total.
    pub fn earn_xp(&mut self, xp: u64) -> u64 {
        self.xp = self.xp.saturating_add(xp);
        self.xp
    }
}

#[derive(Object, Codec, Clone, Debug)]
pub struct Ship {
    pub rev: u64,
    pub sector: Ref<Sector>,
    pub x: i32,
    pub y: i32,
    pub hull: u64,
    pub guns: u64,
    pub sunk: u64,
    /// Whether its player is in its sector's channel.
    #[serde(default)]
    pub chat: bool,
    pub lore: Lore,
}

impl Ship {
    pub const FULL_HULL: u64 = 1_000;

    /// Returns the hull that is left. A ship that sinks is back at once, as good as new.
    pub fn take_hit(&mut self, guns: u64) -> u64 {
        self.hull = self.hull.saturating_sub(guns);
        if self.hull == 0 {
            self.sunk += 1;
            self.hull = Ship::FULL_HULL;
        }
        self.hull
    }
}

#[derive(Object, Codec, Clone, Debug)]
pub struct Pack {
    pub rev: u64,
    pub ore: u64,
    pub crafted: u32,
    pub scrapped: u64,
    /// Oldest first.
    pub items: VecDeque<Item>,
    pub lore: Lore,
}

impl Pack {
    pub const CAPACITY: usize = 64;
    pub const STARTING_ITEMS: u32 = 32;

    /// Scraps the oldest item if there is no room.
    pub fn stow(&mut self, item: Item) {
        if self.items.len() == Pack::CAPACITY {
            self.items.pop_front();
            self.scrapped += 1;
        }
        self.items.push_back(item);
    }
}

#[derive(Codec, Clone, Copy, Debug)]
pub struct Item {
    pub id: ItemId,
    pub kind: u16,
    pub wear: u8,
}

/// The maker's account and a count. Counts 0 to 31 are in the maker's pack from the start, 32 is for an
/// item that it puts up for auction, and what it crafts goes on from 33.
#[derive(Codec, Clone, Copy, Debug, JsonSchema)]
pub struct ItemId(pub u32, pub u32);

#[derive(Object, Codec, Clone, Debug)]
pub struct Journal {
    pub rev: u64,
    /// All 256, in order of `id`.
    pub quests: Vec<Quest>,
    pub lore: Lore,
}

#[derive(Codec, Clone, Copy, Debug)]
pub struct Quest {
    pub id: u8,
    pub progress: u64,
}

#[derive(Object, Codec, Clone, Debug)]
pub struct Sector {
    pub rev: u64,
    pub ships: u64,
    pub gathered: u64,
    pub lore: Lore,
}

/// A guild's treasury. A guild is known by its vault.
#[derive(Object, Codec, Clone, Debug)]
pub struct Vault {
    pub rev: u64,
    pub gold: u64,
    pub ledger: Latest<Movement, 100>,
    pub lore: Lore,
}

#[derive(Codec, Clone, Debug)]
pub struct Movement {
    pub by: Ref<Player>,
    /// Negative for a withdrawal.
    pub gold: i64,
}

/// One item at auction.
#[derive(Object, Codec, Clone, Debug)]
pub struct Lot {
    pub rev: u64,
    pub open: bool,
    pub seller: Ref<Player>,
    /// `None` once it has gone to the winner.
    pub item: Option<Item>,
    /// The highest bid. The lot holds this gold while it is open.
    pub price: u64,
    pub bidder: Option<Ref<Player>>,
    /// What `settle` found, since it has nobody to reply to.
    pub seen: Option<Seen>,
    pub lore: Lore,
}

#[derive(Object, Codec, Clone, Debug)]
pub struct Recipe {
    pub rev: u64,
    pub kind: u16,
    pub xp: u64,
    pub lore: Lore,
}

#[derive(Object, Codec, Clone, Debug)]
pub struct Boss {
    pub rev: u64,
    pub hp: u64,
    pub kills: u64,
    pub hitters: Latest<Ref<Player>, 32>,
    pub lore: Lore,
}

impl Boss {
    pub const FULL_HP: u64 = 1_000_000;
}

/// The one auction house.
#[derive(Object, Codec, Clone, Debug)]
pub struct House {
    pub rev: u64,
    pub fee_percent: u64,
    pub gold: u64,
    pub lore: Lore,
}

/// The last `N` of something, oldest first.
#[derive(Codec, Clone, Debug)]
pub struct Latest<T, const N: usize>(pub VecDeque<T>);

impl<T, const N: usize> Latest<T, N> {
    pub fn push(&mut self, newest: T) {
        if self.0.len() == N {
            self.0.pop_front();
        }
        self.0.push_back(newest);
    }
}

/// The two fields that every object has.
pub trait Piece: Object {
    /// Enough to bring a new object to its kind's size.
    const LORE_BYTES: usize;

    fn rev(&self) -> u64;
    fn rev_mut(&mut self) -> &mut u64;
    fn lore_mut(&mut self) -> &mut Lore;

    /// The lore of the object with this key and number, in a world of this size.
    fn lore_of(key: &unzoned::Key, number: u32, size: Size) -> Lore {
        Lore::of(key, if size.shrinks(number) { 0 } else { Self::LORE_BYTES })
    }
}

macro_rules! pieces {
    ($($piece:ty: $lore_bytes:expr,)*) => {$(
        impl Piece for $piece {
            const LORE_BYTES: usize = $lore_bytes;

            fn rev(&self) -> u64 { self.rev }
            fn rev_mut(&mut self) -> &mut u64 { &mut self.rev }
            fn lore_mut(&mut self) -> &mut Lore { &mut self.lore }
        }
    )*};
}

pieces! {
    Player: 2_000,
    Ship: 1_980,
    Pack: 3_100,
    Journal: 8_250,
    Sector: 2_000,
    Vault: 15_600,
    Lot: 920,
    Recipe: 1_000,
    Boss: 4_000,
    House: 980,
}

#[cfg(test)]
mod tests {
    use unzoned::has_codec;

    use super::*;

    #[test]
    fn every_piece_has_a_codec() {
        let households =
            [has_codec::<Player>(), has_codec::<Ship>(), has_codec::<Pack>(), has_codec::<Journal>()];
        let places = [has_codec::<Sector>(), has_codec::<Vault>(), has_codec::<House>()];
        let others = [has_codec::<Lot>(), has_codec::<Recipe>(), has_codec::<Boss>()];
        assert_eq!((households, places, others), ([true; 4], [true; 3], [true; 3]));
    }
}
