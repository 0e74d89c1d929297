//! A leaderboard and a queue.

use unzoned::prelude::*;

/// Each player's score.
fn scores() -> Map<u64, u64> {
    Map::named("scores")
}

/// Each score, with its player.
fn ranking() -> SortedMap<(u64, u64), ()> {
    SortedMap::named("ranking")
}

fn line() -> Queue<u64> {
    Queue::named("line")
}

#[task]
fn record(tx: &mut Tx, player: u64, score: u64) -> Result<Option<u64>> {
    scores().insert(tx, &player, score)
}

#[task]
fn rank(tx: &mut Tx, player: u64, score: u64) -> Result<bool> {
    Ok(ranking().insert(tx, &(score, player), ())?.is_none())
}

/// Returns the old score.
#[task]
fn rescore(tx: &mut Tx, player: u64, score: u64) -> Result<u64> {
    let old = scores().insert(tx, &player, score)?.ok_or(reject!("the player has no score"))?;
    ranking().prefetch(tx, [&(old, player), &(score, player)])?;
    ranking().remove(tx, &(old, player))?.ok_or(reject!("the player is not ranked"))?;
    ranking().insert(tx, &(score, player), ()).map(|_| old)
}

#[task]
fn list_scores(tx: &mut Tx, after: Option<u64>) -> Result<Page<u64, u64>> {
    scores().page(tx, after, 1000)
}

#[task]
fn list_best(tx: &mut Tx, after: Option<(u64, u64)>) -> Result<Page<(u64, u64), ()>> {
    ranking().range(..).rev().after(after).page(tx, 1000)
}

#[task]
fn push(tx: &mut Tx, value: u64) -> Result<()> {
    line().push(tx, value)
}

#[task]
fn pop(tx: &mut Tx) -> Result<Option<u64>> {
    line().pop(tx)
}

#[task]
fn clear_all(tx: &mut Tx) -> Result<()> {
    if !(scores().clear(tx)? && ranking().clear(tx)? && line().clear(tx)?) {
        tx.schedule(clear_all())?;
    }
    Ok(())
}

#[task]
fn is_clear(tx: &mut Tx) -> Result<bool> {
    Ok(scores().is_empty(tx)? && ranking().is_empty(tx)? && line().is_empty(tx)?)
}

pub fn add_to(game: Game) -> Game {
    let game = game.task(record).task(rank).task(rescore).task(list_scores).task(list_best);
    game.task(push).task(pop).task(clear_all).task(is_clear)
}
