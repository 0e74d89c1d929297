//! Many tasks need a few objects together, and those begin in different cells.

use std::time::Duration;

use unzoned_sim::{Chatter, Habits, Latency, MS, SECOND, Setup, Weather, run};

#[test]
fn a_backlog_on_a_few_channels_is_soon_served_by_cells_that_begin_with_twelve_places_to_gather() {
    let took = [0, 1, 2].map(|seed| {
        let (mischief, trusts_busy, trusts_resume, watches) = Default::default();
        let habits =
            Habits { pause: 80 * MS, burst: 3, window: 64, mischief, trusts_busy, trusts_resume, watches };
        let chatter =
            Chatter { share: 1.0, channels: 2, accounts: 5, long: 0.02, churn: 0.7, keeps_empty: None };
        let mut setup = Setup {
            players: vec![habits; 60],
            chatter: Some(chatter),
            storm: 3 * SECOND,
            // An object that is evicted loses its weight.
            cache_changes: 0.05,
            inbox_delay: 100 * MS,
            disk: Latency(6 * MS),
            weather: Weather { delay: 3500, ..Weather::FAIR },
            ..Setup::quiet(seed, 3, 3)
        };
        setup.workload.ids = 0.5;
        (setup.cell.gathering, setup.cell.drift_after) = (12, Duration::from_millis(80));
        let outcome = run(setup);
        assert_eq!(outcome.failure, None);
        outcome.virtual_time / SECOND
    });
    assert!(took.iter().all(|&seconds| seconds < 25), "the backlogs took {took:?} s");
}
