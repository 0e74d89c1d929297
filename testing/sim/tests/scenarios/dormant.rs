//! An honest replica is dismissed without proof, and keeps its data. See erased-without-proof.md in journal/bugs.

use std::time::Duration;

use unzoned_cell::NodeId;
use unzoned_sim::{Damage, Fault, MS, SECOND};

use crate::one_death::{N4, all, must_go_on, reboot, status, with_a_spare};
use crate::restarts::seats;
use crate::stage::{A, Stage};

/// The leader dies with an entry that nobody else has, and returns once it has lost its seat. `then` gets the old seats.
fn with_a_dormant_replica(then: impl Fn(&mut Stage, [NodeId; 3])) {
    for seed in 0..3 {
        let mut setup = with_a_spare(seed);
        setup.policy.reshape_after = Duration::from_secs(3600);
        let mut stage = Stage::new(setup);
        let (nodes, player, x) = (seats(&stage, A), stage.player_in(A), &stage.list_in(A, "x"));
        let [first, ..] = nodes;
        stage.commit(player, &[], &[x]);
        stage.apply(Fault::Start(N4));
        stage.run_for(SECOND);
        stage.isolate(first);
        stage.send(player, &[], &[x], None);
        stage.run_for(100 * MS);
        stage.apply(Fault::Crash(first));
        stage.heal_all();
        stage.until("a move", |world| !world.cluster.map().cells.values().any(|it| it.needs(first)));
        stage.apply(Fault::Start(first));
        stage.run_for(3 * SECOND);
        assert!(status(&stage, first, A).is_none() && stage.cluster.has_data(first, A));
        then(&mut stage, nodes);
        stage.finish();
    }
}

#[test]
fn it_takes_the_seat_of_a_node_that_dies() {
    for reboots in [false, true] {
        with_a_dormant_replica(|stage, [first, second, third]| {
            stage.apply(Fault::PowerCut(second));
            if reboots {
                stage.await_new_layout(second);
                [first, third, N4].into_iter().for_each(|node| reboot(stage, node));
                stage.apply(Fault::Start(second));
                must_go_on(stage, A, first);
            } else {
                stage.until("its vote", |world| status(world, first, A).is_some_and(|it| it.is_counted));
                stage.apply(Fault::Start(second));
            }
        });
    }
}

/// One that has been restarted runs until a leader dismisses it again, so `recover` finds it.
#[test]
fn it_survives_a_recovery_that_finds_it_running() {
    with_a_dormant_replica(|stage, [first, second, third]| {
        all(stage, [second, third].map(|it| Fault::Damage(it, Damage::Empty)));
        stage.run_for(2 * SECOND);
        reboot(stage, first);
        recover_and_seat(stage, [first, second, third]);
        let it = status(stage, first, A);
        assert!(it.as_ref().is_some_and(|it| it.is_counted), "{it:?}");
        stage.apply(Fault::Start(third));
    });
}

/// Its last entry might be a commit that the survivors never had.
#[test]
fn after_a_recovery_without_it_it_takes_a_seat_and_its_data_is_preserved() {
    with_a_dormant_replica(|stage, [first, second, third]| {
        let kept = stage.cluster.log_on_disk(first, A);
        all(stage, [second, third].map(|it| Fault::Damage(it, Damage::Empty)));
        recover_and_seat(stage, [first, second, third]);
        stage.until("its vote", |world| status(world, first, A).is_some_and(|it| it.is_counted));
        reboot(stage, first);
        assert!(stage.cluster.preserved_logs(first, A) == [kept], "its data is gone");
        stage.apply(Fault::Start(third));
    });
}

/// No machine has gone back, and `recover` has lost nothing.
#[test]
fn a_cell_that_was_recovered_without_it_needs_no_operator_after_a_reboot() {
    with_a_dormant_replica(|stage, [first, second, third]| {
        all(stage, [second, third].map(|it| Fault::Damage(it, Damage::Empty)));
        recover_and_seat(stage, [first, second, third]);
        [first, second, N4].into_iter().for_each(|node| reboot(stage, node));
        stage.run_for(20 * SECOND);
        let trouble = status(stage, N4, A).and_then(|it| it.trouble).unwrap_or_default();
        let waits = trouble.contains(&format!("waits for the nodes with ids [{first}]"));
        assert!(!waits, "the cell waits for a replica that was kept in doubt: {trouble}");
        must_go_on(stage, A, N4);
        stage.apply(Fault::Start(third));
    });
}

#[test]
fn it_takes_a_seat_though_it_has_missed_two_recoveries() {
    with_a_dormant_replica(|stage, [first, second, third]| {
        let lose_two = [second, third].map(|it| Fault::Damage(it, Damage::Empty));
        stage.apply(Fault::Crash(first));
        all(stage, lose_two.clone());
        assert!(stage.recovers_in_place(vec![second, third]));
        all(stage, [second, third].map(Fault::Start));
        stage.run_for(20 * SECOND);
        all(stage, lose_two);
        assert!(stage.recovers_in_place(vec![second, third]));
        all(stage, [first, second].map(Fault::Start));
        stage.until("a seat", |world| world.cluster.layout().replicas(A).contains(&first));
        must_fill_its_seat(stage, first);
        stage.apply(Fault::Start(third));
    });
}

/// etcd hears nothing of the first run, so no muster can go on from it. The second run of `recover` begins another era, so the replica has missed two.
#[test]
fn it_takes_a_seat_though_recover_was_interrupted_and_its_survivor_has_rebooted() {
    with_a_dormant_replica(|stage, [first, second, third]| {
        all(stage, [second, third].map(|it| Fault::Damage(it, Damage::Empty)));
        stage.apply(Fault::EtcdDown(true));
        stage.leave_held(A, vec![second, third]);
        stage.run_for(100 * MS);
        reboot(stage, N4);
        stage.apply(Fault::EtcdDown(false));
        recover_and_seat(stage, [first, second, third]);
        must_fill_its_seat(stage, first);
        stage.apply(Fault::Start(third));
    });
}

fn must_fill_its_seat(stage: &mut Stage, node: NodeId) {
    stage.run_for(20 * SECOND);
    let it = status(stage, node, A);
    assert!(
        it.as_ref().is_some_and(|it| it.is_counted),
        "a replica that was kept in doubt blocks its seat: {it:?}"
    );
}

fn recover_and_seat(stage: &mut Stage, [first, second, third]: [NodeId; 3]) {
    assert!(stage.recovers_in_place(vec![second, third]));
    stage.apply(Fault::Start(second));
    stage.until("a seat", |world| world.cluster.layout().replicas(A).contains(&first));
    must_go_on(stage, A, N4);
}
