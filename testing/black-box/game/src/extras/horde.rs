//! A storm of cheap tasks on tiny objects, each task with a name of its own, as a real game would have them.

use unzoned::prelude::*;

#[derive(Object, Codec, Clone, Default)]
struct Target {
    blows: u64,
    hash: u64,
    last_bidder: String,
}

#[derive(Object, Codec, Clone, Default)]
struct Fighter {
    hash: u64,
}

/// The target's count and hash, and the caller's hash, before the task.
type Before = (u64, u64, u64);

#[task]
fn draft(tx: &mut Tx, target: Ref<Target>, fighters: Vec<Ref<Fighter>>) -> Result<()> {
    if !tx.exists(&target)? {
        tx.create(target, Target::default())?;
    }
    fighters.iter().try_for_each(|fighter| tx.create(fighter, Fighter::default()))
}

#[task]
fn scout(tx: &mut Tx, target: Ref<Target>) -> Result<Before> {
    let (target, me) = (tx.read(target)?, tx.read(Ref::<Fighter>::named(tx.caller()))?);
    Ok((target.blows, target.hash, me.hash))
}

#[task]
fn hit(tx: &mut Tx, target: Ref<Target>, tag: u64) -> Result<Before> {
    deal(tx, &target, tag)
}

/// Also changes whoever bid last.
#[task]
fn bid(tx: &mut Tx, target: Ref<Target>, tag: u64) -> Result<Before> {
    let before = deal(tx, &target, tag)?;
    let last = std::mem::replace(&mut tx.write(target)?.last_bidder, tx.caller().to_string());
    if !last.is_empty() {
        let mut last = tx.write(Ref::<Fighter>::named(last))?;
        last.hash = crate::mix(last.hash, tag);
    }
    Ok(before)
}

/// Needs only the caller's own object, which the task before it may have taken elsewhere.
#[task]
fn rest(tx: &mut Tx) -> Result<u64> {
    Ok(tx.read(Ref::<Fighter>::named(tx.caller()))?.hash)
}

fn deal(tx: &mut Tx, target: &Ref<Target>, tag: u64) -> Result<Before> {
    let (mut target, mut me) = (tx.write(target)?, tx.write(Ref::<Fighter>::named(tx.caller()))?);
    let before = (target.blows, target.hash, me.hash);
    target.blows += 1;
    target.hash = crate::mix(target.hash, tag);
    me.hash = crate::mix(me.hash, target.blows);
    if tag.is_multiple_of(50) { Err(reject!(code = "refused", "parried")) } else { Ok(before) }
}

pub fn add_to(game: Game) -> Game {
    game.task(draft).task(scout).task(hit).task(bid).task(rest)
}
