//! The network, the disks and the machines that a run had, as the nodes measured them during its timed part.

use std::collections::BTreeMap;

use serde::Serialize;
use unzoned_cell::Latencies;
use unzoned_node::Conditions;

use crate::servers::NodeLoad;

/// Each is `None` if no node measured it.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Surroundings {
    /// Between two nodes.
    pub round_trip: Option<Times>,
    /// Of packets inside the nodes, by the queue.
    pub waits: BTreeMap<String, Times>,
    pub sync: Option<Times>,
    /// Of the time of all the nodes' machines, from 0 to 1.
    pub stolen_share: Option<f64>,
    /// The same, for the machine that lost most.
    pub most_stolen_share: Option<f64>,
    /// The delays that nodes added on purpose, which are part of the times above.
    pub simulated: Option<String>,
}

/// The mean is exact. The percentiles are rounded up to the top of a bucket.
#[derive(Debug, PartialEq, Serialize)]
pub struct Times {
    pub samples: u64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl Surroundings {
    pub fn new(nodes: &[NodeLoad]) -> Surroundings {
        let mut all = Conditions::default();
        nodes.iter().for_each(|node| all.add(&node.conditions));
        Surroundings {
            round_trip: Times::of(&all.round_trips),
            waits: all.waits.iter().filter_map(|(name, it)| Some((name.clone(), Times::of(it)?))).collect(),
            sync: Times::of(&all.syncs),
            stolen_share: all.stolen_share(),
            most_stolen_share: nodes
                .iter()
                .filter_map(|node| node.conditions.stolen_share())
                .reduce(f64::max),
            simulated: nodes.iter().find_map(|node| node.simulated.clone()),
        }
    }
}

impl Times {
    fn of(latencies: &Latencies) -> Option<Times> {
        let (p50_ms, p99_ms) = (latencies.within_ms(0.5)?, latencies.within_ms(0.99)?);
        let samples = latencies.count();
        Some(Times { samples, mean_ms: latencies.sum_us as f64 / 1e3 / samples as f64, p50_ms, p99_ms })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn node(round_trips_ms: &[u64], stolen_ms: u64) -> NodeLoad {
        let mut conditions = Conditions { machine_ms: 100, stolen_ms, ..Conditions::default() };
        round_trips_ms.iter().for_each(|&ms| conditions.round_trips.record(Duration::from_millis(ms)));
        NodeLoad { conditions, ..NodeLoad::default() }
    }

    #[test]
    fn all_nodes_are_taken_together_and_the_worst_machine_is_kept_apart() {
        let found = Surroundings::new(&[node(&[1, 2], 0), node(&[9], 50)]);
        assert_eq!(found.round_trip.map(|times| (times.samples, times.mean_ms)), Some((3, 4.0)));
        assert_eq!((found.stolen_share, found.most_stolen_share), (Some(0.25), Some(0.5)));
    }

    #[test]
    fn a_build_that_measures_nothing_gets_no_figures_and_not_zeros() {
        assert_eq!(Surroundings::new(&[NodeLoad::default()]), Surroundings::default());
    }
}
