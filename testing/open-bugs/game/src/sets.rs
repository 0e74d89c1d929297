//! Hashed sets that are stored again with the same members.

use std::collections::HashSet;

use unzoned::prelude::*;

type Badges = HashSet<u8>;

#[derive(Object, Serialize, Deserialize, Clone)]
struct Plain {
    badges: Badges,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Flattened {
    #[serde(flatten)]
    rank: Rank,
}

#[derive(Serialize, Deserialize, Clone)]
enum Rank {
    Veteran { badges: Badges },
}

fn replace<T: Object>(tx: &Tx, object: T) -> Result<()> {
    let name = Ref::<T>::named("ann");
    if tx.exists(&name)? { tx.write(name).map(|mut old| *old = object) } else { tx.create(name, object) }
}

/// Each new set has an order of its own.
#[task]
fn store_sets(tx: &mut Tx, also_hidden: bool) -> Result<()> {
    let badges = || Badges::from_iter(0..50);
    replace(tx, Plain { badges: badges() })?;
    if also_hidden {
        replace(tx, Flattened { rank: Rank::Veteran { badges: badges() } })?;
        Map::<u8, Plain>::named("badges").insert(tx, &1, Plain { badges: badges() })?;
    }
    Ok(())
}

pub fn install(game: Game) -> Game {
    game.task(store_sets)
}
