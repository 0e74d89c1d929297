//! Tasks that exist only to be timed.

use unzoned::prelude::*;

#[derive(Object, Codec, Clone)]
struct Tally(u64);

pub fn add_to(game: Game) -> Game {
    game.task(count).task(fill).task(shift).task(rank)
}

/// Writes one object of the caller's, and emits an event if it is given a key.
#[task]
fn count(tx: &mut Tx, key: Option<String>) -> Result<()> {
    let tally = Ref::named(tx.caller());
    if !tx.exists(&tally)? {
        tx.create(&tally, Tally(0))?;
    }
    tx.write(&tally)?.0 += 1;
    key.map_or(Ok(()), |key| tx.emit("sales", key, &"x".repeat(100)))
}

fn map(is_ranked: bool, size: u64) -> SortedMap<u64, ()> {
    if is_ranked {
        SortedMap::clone(&RankedMap::named(size))
    } else {
        SortedMap::named(format!("plain-{size}"))
    }
}

/// With a thousand even keys.
#[task]
fn fill(tx: &mut Tx, is_ranked: bool, size: u64, from: u64) -> Result<()> {
    (from..from + 1000).try_for_each(|place| map(is_ranked, size).insert(tx, &(2 * place), ()).map(drop))
}

/// Adds or removes two odd keys, as a change of score would.
#[task]
fn shift(tx: &mut Tx, is_ranked: bool, size: u64) -> Result<()> {
    let (map, keys) = (map(is_ranked, size), [(); 2].map(|()| 2 * tx.rng().random_range(0..size) + 1));
    map.prefetch(tx, &keys)?;
    keys.iter().try_for_each(|key| map.update(tx, key, |slot| *slot = slot.xor(Some(()))))
}

#[task]
fn rank(tx: &mut Tx, size: u64) -> Result<()> {
    let place = tx.rng().random_range(0..size);
    let rank = RankedMap::<u64, ()>::named(size).rank(tx, &(2 * place))?;
    assert!((place..=2 * place).contains(&rank));
    Ok(())
}
