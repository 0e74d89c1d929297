//! How each object starts out.

use std::collections::VecDeque;

use unzoned::prelude::*;

use crate::objects::*;
use crate::{Lore, Size};

pub trait Seed: Piece {
    /// Object number `n` of a new world.
    fn seed(n: u32, size: Size, lore: Lore) -> Self;
}

impl Seed for Player {
    fn seed(n: u32, size: Size, lore: Lore) -> Player {
        Player { rev: 0, gold: 1_000_000_000, xp: 0, guild: Ref::named(n % size.guilds()), lore }
    }
}

impl Seed for Ship {
    fn seed(n: u32, size: Size, lore: Lore) -> Ship {
        let (sector, guns) = (Ref::named(n % size.sectors()), u64::from(1 + n % 10));
        Ship { rev: 0, sector, x: 0, y: 0, hull: Ship::FULL_HULL, guns, sunk: 0, chat: false, lore }
    }
}

impl Seed for Pack {
    fn seed(n: u32, _: Size, lore: Lore) -> Pack {
        let items = (0..Pack::STARTING_ITEMS).map(|count| item(n, count)).collect();
        Pack { rev: 0, ore: 0, crafted: 0, scrapped: 0, items, lore }
    }
}

impl Seed for Journal {
    fn seed(n: u32, size: Size, lore: Lore) -> Journal {
        let quests = (0..=u8::MAX).filter(|_| !size.shrinks(n)).map(|id| Quest { id, progress: 0 });
        Journal { rev: 0, quests: quests.collect(), lore }
    }
}

impl Seed for Sector {
    fn seed(n: u32, size: Size, lore: Lore) -> Sector {
        let ships = size.accounts / size.sectors() + u32::from(n < size.accounts % size.sectors());
        Sector { rev: 0, ships: ships.into(), gathered: 0, lore }
    }
}

impl Seed for Vault {
    fn seed(_: u32, _: Size, lore: Lore) -> Vault {
        Vault { rev: 0, gold: 0, ledger: Latest(VecDeque::new()), lore }
    }
}

impl Seed for Lot {
    fn seed(n: u32, size: Size, lore: Lore) -> Lot {
        let seller = n % size.accounts;
        let item = Some(item(seller, Pack::STARTING_ITEMS));
        Lot { rev: 0, open: true, seller: Ref::named(seller), item, price: 0, bidder: None, seen: None, lore }
    }
}

impl Seed for Recipe {
    fn seed(n: u32, _: Size, lore: Lore) -> Recipe {
        Recipe { rev: 0, kind: n as u16, xp: 1, lore }
    }
}

impl Seed for Boss {
    fn seed(_: u32, _: Size, lore: Lore) -> Boss {
        Boss { rev: 0, hp: Boss::FULL_HP, kills: 0, hitters: Latest(VecDeque::new()), lore }
    }
}

impl Seed for House {
    fn seed(_: u32, _: Size, lore: Lore) -> House {
        House { rev: 0, fee_percent: 5, gold: 0, lore }
    }
}

fn item(maker: u32, count: u32) -> Item {
    Item { id: ItemId(maker, count), kind: count as u16, wear: 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check<T: Seed>(kilobytes: usize) {
        let size = Size { players: 300_000, accounts: 10_000_000, shrunk: false };
        for n in [0, size.accounts - 1] {
            let piece = T::seed(n, size, Lore::of(Ref::<T>::named(n).key(), T::LORE_BYTES));
            let bytes = rmp_serde::to_vec_named(&piece).unwrap().len();
            let (least, most) = (kilobytes * 1024 * 9 / 10, kilobytes * 1000 * 11 / 10);
            assert!((least..=most).contains(&bytes), "a {} has {bytes} bytes", T::KIND);
        }
    }

    #[test]
    fn every_object_is_within_a_tenth_of_its_size() {
        check::<Player>(2);
        check::<Ship>(2);
        check::<Pack>(4);
        check::<Journal>(12);
        check::<Sector>(2);
        check::<Vault>(16);
        check::<Lot>(1);
        check::<Recipe>(1);
        check::<Boss>(4);
        check::<House>(1);
    }
}
