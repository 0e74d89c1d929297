//! A world that is larger than the nodes' memory, and collections of several levels, for the stages of `stage.py`.

use unzoned::prelude::*;

/// Its bytes follow from its name and its round, and cannot be compressed.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Slab {
    round: u64,
    metal: Bytes,
}

fn metal(name: u64, round: u64, bytes: usize) -> Vec<u8> {
    let next = |x: &u64| Some((x ^ (x >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1));
    let mut metal = Vec::with_capacity(bytes);
    for word in std::iter::successors(Some((name << 8) + round), next).take(bytes / 8) {
        metal.extend_from_slice(&word.to_le_bytes());
    }
    metal
}

/// Returns the round that each slab was last written in, or 0. With a `round`, writes them anew.
#[task]
fn temper(tx: &mut Tx, slabs: Vec<Ref<Slab>>, bytes: usize, round: Option<u64>) -> Result<Vec<u64>> {
    let mut found = Vec::new();
    for slab in &slabs {
        let name = slab.name().parse()?;
        let old = tx.try_read(slab)?.map(|old| Slab::clone(&old));
        if old.as_ref().is_some_and(|old| old.metal[..] != metal(name, old.round, bytes)[..]) {
            return Err(reject!(code = "torn", "slab {} has damaged bytes", name));
        }
        found.push(old.as_ref().map_or(0, |old| old.round));
        match (round.map(|round| Slab { round, metal: metal(name, round, bytes).into() }), old) {
            (Some(new), Some(_)) => *tx.write(slab)? = new,
            (Some(new), None) => tx.create(slab, new)?,
            (None, _) => {}
        }
    }
    Ok(found)
}

fn archives() -> (Map<u64, u64>, SortedMap<u64, u64>) {
    (Map::named("archive"), SortedMap::named("archive"))
}

/// Gives keys their values in both archives, or removes them. Returns what each archive had.
#[task]
fn file(tx: &mut Tx, entries: Vec<(u64, Option<u64>)>) -> Result<Vec<[Option<u64>; 2]>> {
    let (map, sorted) = archives();
    map.prefetch(tx, entries.iter().map(|(key, _)| key))?;
    sorted.prefetch(tx, entries.iter().map(|(key, _)| key))?;
    let change = |(key, value): &(u64, Option<u64>)| match *value {
        Some(value) => Ok([map.insert(tx, key, value)?, sorted.insert(tx, key, value)?]),
        None => Ok([map.remove(tx, key)?, sorted.remove(tx, key)?]),
    };
    entries.iter().map(change).collect()
}

#[task]
fn leaf_through(tx: &mut Tx, sorted: bool, after: Option<u64>) -> Result<Page<u64, u64>> {
    match sorted {
        true => archives().1.range(..).after(after).page(tx, 1000),
        false => archives().0.page(tx, after, 1000),
    }
}

/// Does one task's worth of clearing, and says whether that was all.
#[task]
fn burn(tx: &mut Tx, sorted: bool) -> Result<bool> {
    if sorted { archives().1.clear(tx) } else { archives().0.clear(tx) }
}

pub fn add_to(game: Game) -> Game {
    game.task(temper).task(file).task(leaf_through).task(burn)
}
