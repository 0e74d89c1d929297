//! Stalls on shelves, with two indexes, a live query and some sweeps.

use unzoned::prelude::*;

const SHOWN: usize = 12;
const ROUNDS: [&str; 6] = ["round0", "round1", "round2", "round3", "round4", "round5"];
/// Stalls compete for the signs below this. Each has one of its own above it.
const SHARED_SIGNS: u64 = 8;

#[derive(Object, Codec, Clone)]
#[index(by_price = (shelf, price), by_sign = unique(sign))]
struct Stall {
    shelf: u64,
    number: u64,
    price: u64,
    /// Of the step that set the price.
    tag: u64,
    sign: u64,
    /// The sweeps that have come by.
    rounds: Vec<u64>,
}

/// A stall without a price is deleted.
#[derive(Serialize, Deserialize, Clone)]
pub struct Stock {
    shelf: u64,
    prices: Vec<(u64, Option<u64>)>,
}

#[derive(Serialize, Deserialize, Clone)]
pub struct Browse {
    shelf: u64,
    from: u64,
}

fn stall(shelf: u64, number: u64) -> Ref<Stall> {
    Ref::named(format!("{shelf}.{number:03}"))
}

pub fn stock(tx: &mut Tx, Stock { shelf, prices }: &Stock, tag: u64) -> Result<()> {
    for &(number, price) in prices {
        let (at, shelf) = (stall(*shelf, number), *shelf);
        let rounds = tx.try_read(&at)?.map(|it| it.rounds.clone());
        let Some(price) = price else {
            rounds.map_or(Ok(()), |_| tx.delete(at))?;
            continue;
        };
        // If the index hid a rival's stall, the task would be `duplicate`, or two would share the sign.
        let is_free = price % 16 == 0 && Stall::by_sign().prefix(number % SHARED_SIGNS).first(tx)?.is_none();
        let sign = if is_free { number % SHARED_SIGNS } else { SHARED_SIGNS + shelf * 1000 + number };
        let new = |rounds| Stall { shelf, number, price, tag, sign, rounds };
        match rounds {
            Some(rounds) => *tx.write(at)? = new(rounds),
            None => drop(tx.create(at, new(Vec::new()))?),
        }
    }
    Ok(())
}

/// The number, price and tag of each of the cheapest stalls. It reads no list, so only the index orders it with the changes.
pub fn browse(tx: &Tx, &Browse { shelf, from }: &Browse) -> Result<Vec<u64>> {
    let found = Stall::by_price().prefix(shelf).range(from..).page(tx, SHOWN)?;
    Ok(found.entries.iter().flat_map(|(_, it)| [it.number, it.price, it.tag]).collect())
}

#[task]
fn cheapest(tx: &Tx, shelf: u64, from: u64) -> Result<Vec<u64>> {
    browse(tx, &Browse { shelf, from })
}

/// Reads stalls by their names: the number, price, tag and sign of each, and then its rounds.
#[task]
fn take_stock(tx: &mut Tx, shelf: u64, stalls: u64) -> Result<Vec<Vec<u64>>> {
    let found = super::read_all(tx, &Vec::from_iter((0..stalls).map(|number| stall(shelf, number))))?;
    let row = |it: Stall| [vec![it.number, it.price, it.tag, it.sign], it.rounds].concat();
    Ok(found.into_iter().flatten().map(row).collect())
}

pub fn add_to(game: Game) -> Game {
    if !super::is_wanted("market") {
        return game;
    }
    let game = game.indexes::<Stall>().live_query(live::anyone, cheapest).task(take_stock);
    (0..).zip(ROUNDS).fold(game, |game, (round, name)| {
        game.sweep(name, move |tx, stall: Ref<Stall>| tx.write(stall).map(|mut it| it.rounds.push(round)))
    })
}
