//! What a node pays does not grow with the cluster. The example `scale` takes the same figures at larger sizes.

use std::collections::BTreeMap;

use unzoned_sim::scale::{Plan, measure, measure_lost_zone};

/// These need not be flat: `README.md` says how each grows.
const GROWING: [&str; 5] = ["join: maps", "join: reports", "join: other", "join: seconds", "size: "];

#[test]
fn four_times_the_nodes_cost_each_node_no_more() {
    let [small, large] = std::thread::scope(|scope| {
        let runs = [16, 64].map(|nodes| scope.spawn(move || measure(Plan::of(nodes), || 0)));
        runs.map(|run| BTreeMap::from_iter(run.join().expect("the run passes")))
    });
    for (name, small) in small.into_iter().filter(|(name, _)| !GROWING.iter().any(|it| name.starts_with(it)))
    {
        // A task meets a stranger in another cell a little more often. One crash is a small sample.
        let bound = if name.starts_with("crash") || name.starts_with("join") {
            2.0 * small + 1.0
        } else {
            1.25 * small + 0.02
        };
        assert!(large[name] <= bound, "{name}: {small} with 16 nodes, and {} with 64", large[name]);
    }
    assert!(large["join: seconds"].is_finite());
    assert_eq!(large["idle: other packets a second, per node"], 0.0);
    assert_eq!(large["idle: maps and reports a second, per node"], 0.0);
    assert_eq!(large["task: bytes to and from etcd"], 0.0);
}

#[test]
fn a_lost_zone_is_rebuilt_as_soon_in_a_cluster_of_four_times_the_size() {
    let seconds =
        |nodes| BTreeMap::from_iter(measure_lost_zone(Plan::of(nodes)))["lost zone: seconds to rebuild"];
    let (small, large) = (seconds(12), seconds(48));
    assert!(large <= 2.0 * small, "{small} simulated seconds with 12 nodes, and {large} with 48");
}
