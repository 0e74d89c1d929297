//! Tasks that use the collections, and check them against lists, whose history the checkers can judge.
//!
//! Each key of the maps has a list whose `gold` is what the key's value should be, or 0 if it should have
//! none. Each end of the queue has a list whose `gold` counts what has passed there. So the lists make no
//! tasks conflict that the collections would not. Objects are tiny, so that trees grow deep and shrink again.

use unzoned_api::Handlers;
use unzoned_api::prelude::*;
use unzoned_check::{Mark, Reply};

use crate::dice::Dice;
use crate::game::{MARK_STEP, TAIL, Witness, named, require};
use crate::workload::Order;

/// For how many of the world's tasks the collections mostly grow, and then mostly shrink.
const TIDE: u64 = 150;

pub fn add_to(game: Handlers) -> Handlers {
    game.task(file).task(survey).task(enqueue).task(dequeue)
}

pub fn order(dice: &mut Dice, mark: Mark, keys: usize) -> Order {
    let is_rising = (mark / MARK_STEP / TIDE).is_multiple_of(2);
    let (key, adds) = (dice.below(keys) as u64, dice.chance(if is_rising { 0.9 } else { 0.15 }));
    match dice.below(10) {
        0..=5 => {
            let keys: Vec<u64> = (key..).take(dice.pick(&[1, 1, 2, 6])).collect();
            let intends: Vec<_> = keys.iter().map(|key| named("entry", key)).collect();
            Order::new(mark, file(mark, keys, adds), &intends)
        }
        6 => Order::new(mark, survey(mark, key, dice.scale(1..=12), dice.chance(0.5)), &[]),
        _ if adds => Order::new(mark, enqueue(mark), &[named("pushed", 0)]),
        _ => Order::new(mark, dequeue(mark), &[named("popped", 0)]),
    }
}

fn map() -> Map<u64, Mark> {
    Map::named("marks").with_tiny_objects()
}

fn sorted() -> SortedMap<u64, Mark> {
    SortedMap::named("marks").with_tiny_objects()
}

fn queue() -> Queue<u64> {
    Queue::named("numbers").with_tiny_objects()
}

fn expected(witness: &mut Witness, key: u64) -> Result<Option<Mark>> {
    Ok(Some(witness.read(&named("entry", key), TAIL)?.gold).filter(|mark| *mark > 0))
}

/// Sets the keys to the mark in both maps, or removes them.
#[task]
fn file(tx: &mut Tx, mark: Mark, keys: Vec<u64>, adds: bool) -> Result<Reply> {
    let (mut witness, new) = (Witness::new(tx, mark), adds.then_some(mark));
    map().prefetch(tx, &keys)?;
    for key in keys {
        let swap = |slot: &mut Option<Mark>| std::mem::replace(slot, new);
        let found = [map().update(tx, &key, swap)?, sorted().update(tx, &key, swap)?];
        let old = expected(&mut witness, key)?;
        require(found == [old; 2], || format!("the maps had {found:?} at {key}, and not {old:?}"))?;
        witness.append(&named("entry", key), |entry| entry.gold = new.unwrap_or(0))?;
    }
    Ok(witness.notes)
}

#[task]
fn survey(tx: &mut Tx, mark: Mark, first: u64, count: u64, is_reversed: bool) -> Result<Reply> {
    let (mut witness, range) = (Witness::new(tx, mark), sorted().range(first..first + count));
    let found = if is_reversed { range.rev() } else { range }.page(tx, count as usize)?.entries;
    let mut entries = Vec::new();
    for key in first..first + count {
        entries.extend(expected(&mut witness, key)?.map(|mark| (key, mark)));
    }
    if is_reversed {
        entries.reverse();
    }
    require(found == entries, || format!("a range had {found:?}, and not {entries:?}"))?;
    Ok(witness.notes)
}

#[task]
fn enqueue(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    witness.append(&named("pushed", 0), |pushed| pushed.gold += 1)?;
    queue().push(tx, witness.read(&named("pushed", 0), TAIL)?.gold)?;
    Ok(witness.notes)
}

#[task]
fn dequeue(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    let (found, popped) = (queue().pop(tx)?, witness.read(&named("popped", 0), TAIL)?.gold);
    let is_right = match found {
        Some(number) => number == popped + 1,
        None => witness.read(&named("pushed", 0), TAIL)?.gold == popped,
    };
    require(is_right, || format!("the queue gave {found:?} after {popped}"))?;
    witness.append(&named("popped", 0), |popped| popped.gold += u64::from(found.is_some()))?;
    Ok(witness.notes)
}
