//! Delays that a node adds on purpose, so that a cluster on one machine feels like one on many.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::ensure;

use crate::NodeConfig;

/// Far beyond any election timeout that makes sense.
const MOST_MS: f64 = 10_000.0;

impl NodeConfig {
    pub(crate) fn check_simulated_delays(&self) -> anyhow::Result<()> {
        for (flag, ms) in [
            ("round-trip-ms", self.simulate_round_trip_ms),
            ("round-trip-jitter-ms", self.simulate_round_trip_jitter_ms),
            ("sync-ms", self.simulate_sync_ms),
            ("sync-jitter-ms", self.simulate_sync_jitter_ms),
        ] {
            ensure!(
                (0.0..=MOST_MS).contains(&ms),
                "--simulate-{flag} {ms} will not do: give a number from 0 to {MOST_MS}, such as 1.5"
            );
        }
        Ok(())
    }

    /// What is added to each packet from another node.
    pub(crate) fn one_way_delay(&self) -> Option<RangeInclusive<Duration>> {
        delay(self.simulate_round_trip_ms / 2.0, self.simulate_round_trip_jitter_ms / 2.0)
    }

    pub(crate) fn sync_delay(&self) -> Option<RangeInclusive<Duration>> {
        delay(self.simulate_sync_ms, self.simulate_sync_jitter_ms)
    }

    /// The delays that this node adds on purpose, in words. `None` if there are none.
    pub fn simulated_delays(&self) -> Option<String> {
        let words = |ms: f64, jitter_ms: f64, each: &str| {
            let jitter = if jitter_ms > 0.0 { format!(" and up to {jitter_ms} more") } else { String::new() };
            delay(ms, jitter_ms).map(|_| format!("{ms} ms{jitter} on each {each}"))
        };
        let network = words(self.simulate_round_trip_ms, self.simulate_round_trip_jitter_ms, "round trip");
        let disk = words(self.simulate_sync_ms, self.simulate_sync_jitter_ms, "sync");
        network.into_iter().chain(disk).reduce(|network, disk| format!("{network}, {disk}"))
    }
}

fn delay(ms: f64, jitter_ms: f64) -> Option<RangeInclusive<Duration>> {
    let time = |ms: f64| Duration::from_secs_f64(ms / 1000.0);
    (ms + jitter_ms > 0.0).then(|| time(ms)..=time(ms + jitter_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_delayed_by_default() {
        let config = NodeConfig::default();
        assert_eq!(
            (config.one_way_delay(), config.sync_delay(), config.simulated_delays()),
            (None, None, None)
        );
    }

    #[test]
    fn each_way_gets_half_of_the_round_trip_and_half_of_its_jitter() {
        let config = NodeConfig {
            simulate_round_trip_ms: 0.5,
            simulate_round_trip_jitter_ms: 1.0,
            ..NodeConfig::default()
        };
        assert_eq!(config.one_way_delay(), Some(Duration::from_micros(250)..=Duration::from_micros(750)));
    }

    #[test]
    fn a_delay_that_is_no_length_of_time_is_refused() {
        for ms in [-1.0, f64::NAN, f64::INFINITY] {
            let config = NodeConfig { name: "n1".into(), simulate_sync_ms: ms, ..NodeConfig::default() };
            assert!(config.validate().unwrap_err().to_string().contains("--simulate-sync-ms"));
        }
    }
}
