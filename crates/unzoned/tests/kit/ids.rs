//! An id holds for its whole period, whatever the operator or another build does.

use std::time::Duration;

use unzoned::prelude::*;
use unzoned::testing::World;

const HOUR: Duration = Duration::from_hours(1);
const KEY: &str = "$id/3:ann:monday";

#[task]
fn reward(tx: &mut Tx) -> Result<u64> {
    let paid = Queue::named("paid");
    paid.push(tx, ()).and_then(|()| paid.len(tx))
}

fn keeping_for(period: Duration) -> Game {
    Game::new().task(reward).expire_ids_after(period)
}

/// How many rewards had been paid when this one was.
fn send(world: &World, id: &str) -> u64 {
    let ann = world.player("ann");
    let paid = ann.call_with_id(id, reward()).unwrap();
    ann.log_out();
    paid
}

fn track(world: &World) {
    world.operator("op").call_by_name::<()>("$track_ids", &serde_json::json!({"keys": [KEY]})).unwrap();
}

#[track_caller]
fn assert_holds_for(world: &World, period: Duration) {
    let paid = send(world, "monday");
    world.advance(period);
    assert_eq!(send(world, "monday"), paid);
}

#[test]
fn an_id_that_an_operator_has_listed_again_holds_for_a_whole_period_when_it_is_next_used() {
    let world = World::new(keeping_for(8 * HOUR));
    assert_eq!(send(&world, "monday"), 1);
    world.advance(4 * HOUR);
    track(&world);
    world.advance(5 * HOUR);
    assert_eq!(send(&world, "monday"), 2);
    assert_holds_for(&world, 8 * HOUR);
}

#[test]
fn listing_an_id_that_has_gone_leaves_no_trace_of_its_account() {
    let world = World::new(keeping_for(HOUR));
    track(&world);
    assert_eq!(world.traces_of("ann"), [""; 0]);
}

#[test]
fn an_outage_ages_ids() {
    let world = World::new(keeping_for(HOUR));
    send(&world, "monday");
    world.outage(HOUR);
    assert_eq!(send(&world, "monday"), 1);
    world.outage(HOUR / 8);
    assert_eq!(world.traces_of("ann"), [""; 0]);
}

#[test]
fn a_new_id_goes_on_time_after_a_release_has_shortened_the_period() {
    let world = World::new(keeping_for(1000 * HOUR));
    send(&world, "sunday");
    world.deploy(keeping_for(HOUR));
    assert_holds_for(&world, HOUR);
    world.advance(HOUR / 8);
    assert_eq!([send(&world, "sunday"), send(&world, "monday")], [1, 3]);
}

#[test]
fn an_id_holds_for_the_longer_of_its_own_period_and_that_of_the_build_which_runs_the_expiry() {
    for (first, second) in [(8, 1), (1, 8)] {
        let world = World::new(keeping_for(second * HOUR));
        send(&world, "sunday");
        world.deploy(keeping_for(first * HOUR));
        assert_eq!(send(&world, "monday"), 2);
        world.deploy(keeping_for(second * HOUR));
        assert_holds_for(&world, 8 * HOUR);
        world.advance(HOUR);
        assert_eq!(world.traces_of("ann"), [""; 0]);
    }
}

#[test]
fn ids_expire_again_after_a_build_that_kept_them_for_good() {
    let world = World::new(keeping_for(HOUR));
    send(&world, "sunday");
    world.deploy(Game::new().task(reward).track_accounts());
    assert_holds_for(&world, 100 * HOUR);
    world.deploy(keeping_for(HOUR));
    track(&world);
    assert_holds_for(&world, HOUR);
    world.advance(HOUR / 8);
    assert_eq!(world.traces_of("ann"), [""; 0]);
}

#[test]
fn old_ids_are_found_among_more_new_ones_than_one_task_reads() {
    let world = World::with_options(
        keeping_for(8 * HOUR),
        unzoned::testing::Options { rehearse: false, ..<_>::default() },
    );
    (0..300).for_each(|n| _ = send(&world, &format!("{} old", 4 * n)));
    world.advance(4 * HOUR);
    (0..1200).for_each(|n| _ = send(&world, &format!("{n} new")));
    world.advance(5 * HOUR);
    let kept = |text| world.traces_of(text).iter().filter(|key| key.starts_with("$id/")).count();
    assert_eq!((kept(" old"), kept(" new")), (0, 1200));
}
