//! For each of several rules, an execution in which nothing else prevents a wrong answer.

use unzoned_cell::NodeId;
use unzoned_sim::{Cut, Fault, Habits, MS, SECOND, Setup, Weather, run};

use crate::stage::{A, B, C, D, play, play_on};

#[test]
pub fn a_task_that_was_under_way_on_the_old_connection_does_not_run_after_a_resume() {
    play(3, 3, |stage| {
        let x = &stage.list_in(B, "x");
        let player = stage.player_in(A);
        let loan = stage.hold(B, "Loan {");
        stage.send(player, &[], &[x], None);
        stage.until("the task to wait", |world| world.held(loan) > 0);

        let (session, elsewhere) = (stage.session_name(player).map(String::from), stage.leader(C));
        stage.move_player_to_give_up(player, elsewhere);
        stage.until("the resume", |world| world.session_name(player) != session.as_deref());
        stage.apply(Fault::Heal(loan));
        stage.run_for(SECOND);
    });
}

#[test]
pub fn a_task_does_not_overtake_one_that_was_refused() {
    let setup = |seed| {
        let mut setup = Setup::quiet(seed, 3, 3);
        setup.gateway.connection_tasks = 2;
        setup
    };
    play_on(setup, |stage| {
        let x = &stage.list_in(A, "x");
        let player = stage.player_in(A);
        // The gateway has room again before the client has heard that it had none.
        stage.stall_answers(player, 200 * MS);
        (0..3).for_each(|_| _ = stage.send(player, &[], &[x], None));
        stage.run_for(100 * MS);
        stage.send(player, &[], &[x], None);
        stage.run_for(50 * MS);
        let reader = stage.add_player(None);
        stage.commit(reader, &[x], &[]);
    });
}

#[test]
pub fn a_task_that_was_told_busy_does_not_run_when_its_packet_comes_again() {
    for seed in 0..4 {
        let (mischief, trusts_resume, watches) = Default::default();
        let habits = Habits {
            pause: 50 * MS,
            burst: 1,
            window: 1,
            mischief,
            trusts_busy: 1.0,
            trusts_resume,
            watches,
        };
        let mut setup = Setup {
            players: vec![habits; 24],
            storm: 6 * SECOND,
            weather: Weather { jitter: 30 * MS, repeat: 0.3, ..Weather::FAIR },
            ..Setup::quiet(seed, 3, 1)
        };
        // So a cell is full at one moment, and has room at the next.
        (setup.cell.max_waiting, setup.workload.mix) = (2, vec![(unzoned_sim::Kind::Many, 1)]);
        let outcome = run(setup);
        assert!(outcome.failure.is_none(), "{}", outcome.failure.unwrap_or_default());
        assert!(outcome.coverage.times("requests_refused") > 0, "no cell was full");
    }
}

#[test]
pub fn an_id_that_comes_again_in_another_session_does_not_run_again() {
    play(3, 3, |stage| {
        let x = &stage.list_in(A, "x");
        // The first two players share an account.
        for twin in [0, 1].map(|_| stage.add_player(None)) {
            let mark = stage.send(twin, &[], &[x], Some("gift"));
            stage.await_answer(mark);
        }
    });
}

#[test]
pub fn a_deposed_leader_cannot_give_the_receipt_for_a_copy_that_its_successor_holds() {
    play(4, 3, |stage| {
        let x = &stage.list_in(A, "x");
        let [writer, reader] = [A, B].map(|cell| stage.player_in(cell));
        let (owner, old) = (stage.leader(A), stage.leader(B));
        let followers = stage.cluster.layout().replicas(B)[1..].to_vec();
        stage.move_player(reader, followers[0]);
        let copy = stage.hold(A, "Copy {");
        stage.provoke(copy, reader, &[x], &[]);

        // Both leaders are sent the copy, but only the old one is told that it is revoked.
        stage.apply(Fault::Pause(old));
        stage.cut(Cut::between(&[old], &followers));
        // Or the successor might be sent a second copy, which the old leader would lack.
        stage.cut(Cut { only: Some("Want".into()), ..Cut::one_way(&followers, &[owner]) });
        stage.until("a successor", |world| world.cluster.leader(B).is_some_and(|(node, _)| node != old));
        stage.apply(Fault::Heal(copy));
        (0..3).for_each(|_| stage.commit(reader, &[x], &[]));
        stage.cut(Cut { only: Some(format!("Cell {{ cell: {B:?}")), ..Cut::one_way(&[owner], &followers) });
        let revoke =
            stage.cut(Cut { holds: true, only: Some("Revoke".into()), ..Cut::one_way(&[owner], &[old]) });
        stage.send(writer, &[], &[x], None);
        stage.until("the old leader to be tried", |world| world.held(revoke) > 0);
        stage.apply(Fault::Heal(revoke));
        stage.run_for(MS);

        stage.apply(Fault::Resume(old));
        stage.run_for(100 * MS);
        stage.commit(reader, &[x], &[]);
    });
}

#[test]
pub fn a_deposed_leader_cannot_answer_a_remote_read() {
    play(6, 3, |stage| {
        let [x, y] = &["x", "y"].map(|family| stage.list_in(A, family));
        let [writer, reader] = [A, D].map(|cell| stage.player_in(cell));
        let (old, followers) = (stage.leader(A), stage.cluster.layout().replicas(A)[1..].to_vec());
        stage.move_player(writer, followers[0]);
        stage.commit(writer, &[], &[x]);
        stage.commit(reader, &[y], &[]);

        // The reader's cell never hears of the successor.
        let mut rest = stage.cluster.node_ids();
        rest.retain(|node| !followers.contains(node));
        stage.apply(Fault::Pause(old));
        stage.cut(Cut::between(&rest, &followers));
        stage.until("a successor", |world| world.cluster.leader(A).is_some_and(|(node, _)| node != old));
        stage.commit(writer, &[], &[x]);

        stage.apply(Fault::Resume(old));
        stage.run_for(5 * MS);
        stage.send(reader, &[x], &[], None);
        stage.run_for(100 * MS);
    });
}

#[test]
pub fn objects_that_are_on_their_way_to_the_store_go_with_their_slots() {
    let setup = |seed| {
        let mut setup = Setup { late_listings: true, ..Setup::quiet(seed, 3, 3) };
        (setup.cell.cache_bytes, setup.cell.checkpoint_bytes, setup.cell.handover_keys) = (200, 2000, 1);
        setup.policy.reshape_after = std::time::Duration::ZERO;
        setup
    };
    play_on(setup, |stage| {
        let players = [A, B, C].map(|cell| stage.player_in(cell));
        stage.apply(Fault::Resize(NodeId(3), 2));
        stage.until("a new cell", |world| world.cluster.leader(D).is_some());
        for round in 0..1000 {
            players.iter().for_each(|&it| _ = stage.send(it, &[], &[&format!("new-{it}-{round}")], None));
            stage.run_for(2 * MS);
        }
    });
}

#[test]
pub fn a_backup_that_is_cut_in_the_middle_of_an_entry_has_all_of_a_hot_objects_writes() {
    // A batch of several lanes begins by logging the writes that are held.
    for has_workers in [false, true] {
        play_on(
            |seed| Setup { has_workers, ..Setup::quiet(seed, 3, 3) },
            |stage| {
                let (players, hot) = ([(); 10].map(|()| stage.player_in(A)), stage.list_in(A, "hot"));
                let own =
                    Vec::from_iter(players.iter().map(|player| stage.list_in(A, &format!("own{player}"))));
                players.iter().zip(&own).for_each(|(&player, own)| stage.commit(player, &[], &[&hot, own]));
                // So many come that the open entry nearly always holds some writes back.
                stage.begin_backup(u64::MAX);
                for (&player, own) in players.iter().zip(&own).cycle().take(1000) {
                    stage.send(player, &[], &[&hot, own], None);
                    stage.run_for(MS / 10);
                }
                stage.finish_backup();
            },
        );
    }
}
