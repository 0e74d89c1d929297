//! What an idle cell saves, and how soon it is back at work when its leader has gone meanwhile.

use unzoned_cell::NodeId;
use unzoned_sim::{Fault, MS, SECOND, World};

use crate::one_death::status;
use crate::restarts::seats;
use crate::stage::{A, Stage, play};

fn packets_per_s(stage: &mut Stage) -> u64 {
    let before = stage.cluster.packets_sent();
    stage.run_for(10 * SECOND);
    (stage.cluster.packets_sent() - before) / 10
}

fn ms_until(stage: &mut Stage, done: impl Fn(&World) -> bool) -> u64 {
    let began = stage.now();
    stage.until("what is being timed", done);
    (stage.now() - began) / MS
}

fn is_replaced(world: &World, first: NodeId) -> bool {
    world.cluster.leader(A).is_some_and(|(node, _)| node != first)
}

/// With the fault at several moments between two heartbeats.
fn when_idle(scenario: impl Fn(&mut Stage, [NodeId; 3])) {
    for extra_ms in [0, 300, 600] {
        play(3, 3, |stage| {
            stage.run_for(10 * SECOND + extra_ms * MS);
            scenario(stage, seats(stage, A));
        });
    }
}

#[test]
fn idle_cells_send_a_heartbeat_a_second_and_their_replicas_stay_counted() {
    play(3, 3, |stage| {
        let (player, x) = (stage.player_in(A), &stage.list_in(A, "x"));
        let leaders = stage.coverage().times("leaders_started");
        for _ in 0..2 {
            stage.commit(player, &[], &[x]);
            stage.run_for(2 * SECOND);
            for _ in 0..200 {
                stage.run_for(50 * MS);
                assert!(stage.cluster.statuses().all(|(_, it)| it.is_counted && it.vouches_for_etcd));
            }
            let packets = packets_per_s(stage);
            assert!(packets <= 3 * 5, "three idle cells send {packets} packets a second");
        }
        assert_eq!(stage.coverage().times("leaders_started"), leaders);
    });
}

#[test]
fn an_idle_cell_replaces_a_paused_leader_though_nobody_needs_it() {
    when_idle(|stage, [first, ..]| {
        stage.apply(Fault::Pause(first));
        let took = ms_until(stage, |world| is_replaced(world, first));
        assert!(took < 1400, "{took} ms");
        stage.apply(Fault::Resume(first));
    });
}

#[test]
fn a_follower_of_an_idle_cell_stops_saying_that_it_is_counted_before_it_can_leave_the_roll() {
    when_idle(|stage, [_, second, _]| {
        stage.isolate(second);
        let took = ms_until(stage, |world| !status(world, second, A).unwrap().is_counted);
        assert!(took < 1700, "{took} ms");
        stage.heal_all();
    });
}

#[test]
fn a_leader_is_replaced_as_soon_as_the_second_follower_suspects_it_too() {
    when_idle(|stage, [first, second, third]| {
        stage.apply(Fault::Pause(first));
        // A heartbeat may still be on its way.
        stage.run_for(5 * MS);
        stage.apply(Fault::Suspect(second, first));
        stage.run_for(80 * MS);
        stage.apply(Fault::Suspect(third, first));
        let took = ms_until(stage, |world| is_replaced(world, first));
        assert!(took < 65, "{took} ms");
        stage.apply(Fault::Resume(first));
    });
}

#[test]
fn an_idle_leader_that_is_wrongly_suspected_by_all_keeps_its_lead() {
    when_idle(|stage, [first, second, third]| {
        let leaders = stage.coverage().times("leaders_started");
        [second, third].into_iter().for_each(|node| stage.apply(Fault::Suspect(node, first)));
        stage.run_for(2 * SECOND);
        assert_eq!(stage.coverage().times("leaders_started"), leaders);
    });
}
