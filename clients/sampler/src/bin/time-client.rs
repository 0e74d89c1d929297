//! The Rust part of clients/time.sh.

use std::collections::BTreeMap;
use std::time::Instant;

use unzoned_client::{Client, Error, Options};

/// Microseconds for each call, the second time round.
async fn time<T, F: Future<Output = Result<T, Error>>>(
    calls: u32,
    at_once: u32,
    call: impl Fn() -> F,
) -> Result<f64, Error> {
    let mut start = Instant::now();
    for _round in 0..2 {
        start = Instant::now();
        for _ in 0..calls / at_once {
            for sent in Vec::from_iter((0..at_once).map(|_| call())) {
                sent.await?;
            }
        }
    }
    Ok(start.elapsed().as_secs_f64() * 1e6 / f64::from(calls))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let client =
        Client::open(Options::new(std::env::args().nth(1), format!("dev:{}", std::process::id()))).await?;
    let numbers = BTreeMap::from([("numbers", Vec::from_iter((0..20_000u32).map(|n| n * 7919)))]);
    let in_turn = time(2_000, 1, || client.call::<u64, _>("count", &())).await?;
    let at_once = time(50_000, 50_000, || client.call::<u64, _>("count", &())).await?;
    let large = time(200, 1, || client.call::<Vec<u32>, _>("repeat", &numbers)).await?;
    println!("{in_turn:.1} {at_once:.1} {large:.1}");
    Ok(())
}
