//! What a player has in `matches`, `guilds` and `city`: a small object for every task, and a larger one for some.

use unzoned::prelude::*;

const BAG_BYTES: usize = 4 << 10;

#[derive(Object, Codec, Clone, Default)]
pub struct Hero {
    pub xp: u64,
}

#[derive(Object, Codec, Clone)]
pub struct Bag {
    loot: u64,
    lore: String,
}

pub fn me(tx: &Tx) -> Ref<Hero> {
    Ref::named(tx.caller())
}

#[task]
pub fn enlist(tx: &mut Tx, heroes: Vec<Ref<Hero>>, bags: Vec<Ref<Bag>>) -> Result<()> {
    heroes.iter().try_for_each(|hero| tx.create(hero, Hero::default()))?;
    bags.iter().try_for_each(|bag| tx.create(bag, Bag { loot: 0, lore: "~".repeat(BAG_BYTES) }))
}

/// It needs nothing but the player's own.
#[task]
pub fn train(tx: &mut Tx) -> Result<()> {
    tx.write(me(tx))?.xp += 1;
    tx.write(Ref::<Bag>::named(tx.caller()))?.loot += 1;
    Ok(())
}

/// All players' objects.
pub fn seeds(players: u32) -> impl Iterator<Item = super::Encoded> {
    let heroes = super::by_home(0..players).into_iter().map(|heroes| enlist(heroes, Vec::new()));
    heroes
        .chain(super::by_home(0..players).into_iter().map(|bags| enlist(Vec::new(), bags)))
        .map(super::Encoded::new)
}
