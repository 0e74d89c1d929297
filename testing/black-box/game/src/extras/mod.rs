//! The game's side of the players in `testing/black-box/extras`, with a module for each of theirs.

mod calls;
mod erasures;
mod events;
mod horde;
mod market;
mod ranks;
mod sights;
mod ticks;

use unzoned::prelude::*;

/// Something that a step does besides appending. Its lists say whether it took effect, and when.
#[derive(Serialize, Deserialize, Clone)]
#[serde(rename_all = "snake_case")]
pub enum Extra {
    Call(Vec<calls::Order>),
    Emit(events::News),
    Climb(ranks::Climb),
    Rank(ranks::Questions),
    Stock(market::Stock),
    Browse(market::Browse),
    Walk(sights::Walk),
    Gaze(sights::Gaze),
    Start(ticks::Start),
    Stop(u64),
}

/// Returns what it found. `seen` is what the step's lists were before it.
pub fn carry_out(tx: &mut Tx, extra: &Extra, tag: u64, seen: &[crate::Seen]) -> Result<Vec<u64>> {
    match extra {
        Extra::Call(orders) => calls::place(tx, orders, tag, seen)?,
        Extra::Emit(news) => events::emit(tx, news, tag, seen)?,
        Extra::Climb(climb) => ranks::change(tx, climb)?,
        Extra::Rank(questions) => return ranks::answer(tx, questions),
        Extra::Stock(stock) => market::stock(tx, stock, tag)?,
        Extra::Browse(browse) => return market::browse(tx, browse),
        Extra::Walk(walk) => sights::walk(tx, walk, tag)?,
        Extra::Gaze(gaze) => sights::gaze(tx, gaze)?,
        Extra::Start(start) => ticks::start(tx, start, tag)?,
        Extra::Stop(started_by) => return ticks::stop(tx, *started_by),
    }
    Ok(Vec::new())
}

/// Reads many objects, of which some may not exist.
fn read_all<T: Object + Clone>(tx: &mut Tx, wanted: &[Ref<T>]) -> Result<Vec<Option<T>>> {
    tx.prefetch(wanted.iter().map(|it| it.for_read()))?;
    wanted.iter().map(|it| Ok(tx.try_read(it)?.map(|found| T::clone(&found)))).collect()
}

pub fn add_to(game: Game) -> Game {
    let parts = [
        calls::add_to,
        erasures::add_to,
        events::add_to,
        horde::add_to,
        market::add_to,
        sights::add_to,
        ticks::add_to,
    ];
    parts.iter().fold(game, |game, add_to| add_to(game))
}

/// A run that does not have these players keeps the plainer game.
fn is_wanted(name: &str) -> bool {
    std::env::var("INDEPENDENT_CHORES").is_ok_and(|names| names.split(' ').any(|it| it == name))
}
