//! Random runs, with their usual clusters and faults, whose players use only the collections.

use unzoned_sim::{Kind, Setup, run};

/// `COLLECTION_SEEDS=5000` runs more.
#[test]
fn collections_agree_with_the_history_through_every_fault() {
    let seeds: u64 = std::env::var("COLLECTION_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let play = |seed| {
        let mut setup = Setup::draw(seed);
        setup.workload.mix = vec![(Kind::Collections, 1)];
        run(setup).failure.map(|failure| format!("seed {seed}: {failure}"))
    };
    let failures: Vec<String> = std::thread::scope(|scope| {
        let share =
            |first| scope.spawn(move || Vec::from_iter((first..seeds).step_by(threads).filter_map(play)));
        let shares: Vec<_> = (0..threads as u64).map(share).collect();
        shares.into_iter().flat_map(|share| share.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
