//! A build of the market from before it had indexes. Its traders give nothing for their lots.

use market::Trader;
use unzoned::prelude::*;

#[derive(Object, Codec, Clone)]
struct Listing {
    kind: u32,
    price: u64,
    seller: Ref<Trader>,
    ends_ms: u64,
}

#[task]
fn sell(tx: &mut Tx, kind: u32, price: u64, lasts_ms: u64) -> Result<Ref<Listing>> {
    tx.insert(Listing { kind, price, seller: Ref::named(tx.caller()), ends_ms: tx.now_ms() + lasts_ms })
}

pub fn game() -> Game {
    Game::new().task(market::enter).task(sell)
}
