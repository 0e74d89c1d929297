//! A world of twelve cells, whose work takes time, is offered twenty times its usual load.

use unzoned_cell::NodeId;
use unzoned_sim::scale::Plan;
use unzoned_sim::surge::Surge;
use unzoned_sim::{Costs, Fault};

/// So slow that a few hundred players are a heavy load.
const SLOWNESS: u64 = 60;
/// Each usually sends a task a second, which takes about 40% of the threads.
const PLAYERS: u64 = 480;

fn warm_world() -> Surge {
    let plan =
        Plan { players_per_node: PLAYERS as usize / 12, tasks_per_s: 1, strangers: 0.3, ..Plan::of(12) };
    let mut surge = Surge::new(plan, Costs::times(SLOWNESS));
    surge.play(1, 3);
    surge
}

fn check_recovery(mut surge: Surge) {
    surge.play(1, 15);
    assert!(surge.unanswered() < PLAYERS as usize / 4, "{} tasks are still unanswered", surge.unanswered());
    assert_eq!(surge.unavailable(), 0);
    if let Err(anomaly) = unzoned_check::check(&surge.world.history()) {
        panic!("{anomaly}");
    }
}

#[test]
fn a_spread_world_commits_no_less_as_an_overload_lasts_and_recovers_when_it_ends() {
    let mut surge = warm_world();
    let [first, _, last] = [3, 9, 3].map(|seconds| surge.play(20, seconds));
    let committed = [&first, &last].map(|it| it.per_s("tasks_committed"));
    assert!(
        committed[0] > 2 * PLAYERS && committed[1] >= committed[0],
        "first and last: {committed:?} a second"
    );
    assert!(last.per_s("loans_recalled") < last.per_s("loans_granted"));
    check_recovery(surge);
}

#[test]
fn an_overloaded_world_gets_its_load_away_from_a_node_that_is_three_times_slower() {
    let mut surge = warm_world();
    surge.world.cluster.apply(Fault::Costs(NodeId(2), Costs::times(3 * SLOWNESS)));
    surge.play(20, 18);
    let committed = surge.play(20, 6).per_s("tasks_committed");
    assert!(committed > 2 * PLAYERS, "{committed} a second");
    check_recovery(surge);
}
