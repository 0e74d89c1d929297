//! Sound handlers that lead into corners of the runtime, for the stages of `stage.py`.

use unzoned::prelude::*;

/// A liege must exist before its vassal, so no world has a circle of them.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Clan {
    liege: Option<Ref<Clan>>,
}

/// Returns how many lieges are above the new clan.
#[task]
fn found_clan(tx: &mut Tx, name: String, liege: Option<String>) -> Result<u64> {
    let (mut above, mut count) = (liege.map(Ref::<Clan>::named), 0);
    if let Some(liege) = &above {
        tx.read(liege)?;
    }
    tx.create(Ref::named(name), Clan { liege: above.clone() })?;
    while let Some(clan) = above {
        (above, count) = (tx.read(clan)?.liege.clone(), count + 1);
    }
    Ok(count)
}

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Bag {
    contents: Vec<Bag>,
}

impl Bag {
    fn depth(&self) -> u64 {
        std::iter::successors(self.contents.first(), |bag| bag.contents.first()).count() as u64
    }
}

/// Puts the caller's bag, which is an object or a value in a map, into so many more. Returns its depth.
#[task]
fn wrap(tx: &mut Tx, in_map: bool, times: u64) -> Result<u64> {
    let (map, me) = (Map::<String, Bag>::named("bags"), tx.caller().to_string());
    let object = Ref::<Bag>::named(me.as_str());
    let old = if in_map { map.get(tx, &me)? } else { tx.try_read(&object)?.map(|bag| Bag::clone(&bag)) };
    let is_new = old.is_none();
    let bag = (0..times).fold(old.unwrap_or_default(), |bag, _| Bag { contents: vec![bag] });
    let depth = bag.depth();
    match (times, in_map, is_new) {
        (0, ..) => {}
        (_, true, _) => drop(map.insert(tx, &me, bag)?),
        (_, false, true) => tx.create(object, bag)?,
        (_, false, false) => *tx.write(object)? = bag,
    }
    Ok(depth)
}

/// A wallet that is not in the map holds this.
const FIRST_GOLD: i64 = 1000;

fn wallets() -> Map<u64, i64> {
    Map::named("wallets")
}

/// Changes one wallet while it changes another, or the same.
#[task]
fn give(tx: &mut Tx, from: u64, to: u64, gold: i64) -> Result<()> {
    wallets().update(tx, &to, |theirs| {
        wallets().update(tx, &from, |ours| *ours.get_or_insert(FIRST_GOLD) -= gold)?;
        *theirs.get_or_insert(FIRST_GOLD) += gold;
        Ok(())
    })?
}

#[task]
fn count_gold(tx: &mut Tx, count: u64) -> Result<Vec<i64>> {
    (0..count).map(|wallet| Ok(wallets().get(tx, &wallet)?.unwrap_or(FIRST_GOLD))).collect()
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Ingot {
    metal: Bytes,
}

/// Asks for objects to write, one by one. None of them exists.
#[task]
fn prospect(tx: &mut Tx, first: u64, count: u64) -> Result<()> {
    (first..first + count).try_for_each(|name| tx.try_write(Ref::<Ingot>::named(name)).map(drop))
}

/// Makes objects that cannot be compressed.
#[task]
fn forge(tx: &mut Tx, count: usize, bytes: usize) -> Result<()> {
    for _ in 0..count {
        let mut metal = vec![0u8; bytes];
        tx.rng().fill(&mut metal[..]);
        tx.insert(Ingot { metal: metal.into() })?;
    }
    Ok(())
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Vase {
    is_cracked: bool,
}

impl Drop for Vase {
    fn drop(&mut self) {
        assert!(!self.is_cracked || std::thread::panicking(), "{}", crate::STAGED_PANIC);
    }
}

/// Panics, or leaves an object that panics as it is dropped.
#[task]
fn shatter(tx: &mut Tx, when_dropped: bool) -> Result<()> {
    assert!(when_dropped, "{}", crate::STAGED_PANIC);
    tx.insert(Vase { is_cracked: true })?;
    Err(reject!(code = "shattered", "the vase is thrown away"))
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Leases {
    timers: Vec<TimerHandle>,
}

/// Cancels the caller's timers, and sets as many for a year from now.
#[task]
fn renew(tx: &mut Tx, count: usize) -> Result<()> {
    let leases = Ref::<Leases>::named(tx.caller());
    if let Some(old) = tx.try_read(&leases)?.map(|old| old.timers.clone()) {
        old.iter().try_for_each(|timer| tx.cancel(timer).map(drop))?;
        tx.delete(&leases)?;
    }
    let year = std::time::Duration::from_secs(365 * 86_400);
    let timers = (0..count).map(|_| tx.schedule_after(year, renew(0))).collect::<Result<_>>()?;
    tx.create(leases, Leases { timers })
}

pub fn add_to(game: Game) -> Game {
    game.task(found_clan)
        .task(wrap)
        .task(give)
        .task(count_gold)
        .task(prospect)
        .task(forge)
        .task(shatter)
        .task(renew)
}
