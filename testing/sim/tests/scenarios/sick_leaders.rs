//! Every node is up, and one cell has no working leader for seconds. See journal/720-a-cell-that-is-alive-is-waited-for.md.

use unzoned_cell::{CellId, NodeId};
use unzoned_check::{Answer, Mark};
use unzoned_sim::{Costs, Cut, Fault, MS, Micros, SECOND, Setup};

use crate::stage::{A, Stage, play, play_on};

/// Of nine cells, it shares no node with A.
const FAR: CellId = CellId(4);

/// Another cell's players need A, one every 100 ms. Returns their tasks.
fn need_it(stage: &mut Stage, players: &[usize]) -> Vec<Mark> {
    let need = |&player: &usize| {
        let list = stage.list_in(A, &format!("needed-{player}"));
        let mark = stage.send(player, &[], &[&list], None);
        stage.run_for(100 * MS);
        mark
    };
    players.iter().map(need).collect()
}

fn strangers(stage: &mut Stage, lasting: Micros) -> Vec<usize> {
    (0..lasting / (100 * MS)).map(|_| stage.player_in(FAR)).collect()
}

fn all_commit(stage: &mut Stage, tasks: Vec<Mark>) {
    for task in tasks {
        let answer = stage.await_answer(task);
        assert!(matches!(answer, Answer::Committed(_)), "{answer:?}");
    }
}

fn followers(stage: &Stage) -> Vec<NodeId> {
    stage.cluster.layout().replicas(A).iter().copied().filter(|&it| it != stage.leader(A)).collect()
}

/// See journal/bugs/starved-leader-is-excused.md.
#[test]
fn tasks_wait_for_a_leader_that_is_excused() {
    for replicas in [3, 5] {
        let setup = |seed| Setup { costs: Some(Costs::default()), ..Setup::quiet(seed, 9, replicas) };
        play_on(setup, |stage| {
            let (leader, sleeper, players) =
                (stage.leader(A), stage.player_in(A), strangers(stage, 2500 * MS));
            stage.apply(Fault::Costs(leader, Costs { attempt: 2500 * MS, ..Costs::default() }));
            stage.send(sleeper, &[], &[], None);
            stage.run_for(20 * MS);
            stage.apply(Fault::Costs(leader, Costs::default()));
            let tasks = need_it(stage, &players);
            all_commit(stage, tasks);
            assert_eq!(stage.leader(A), leader);
        });
    }
}

#[test]
fn tasks_wait_for_an_election_that_takes_seconds_and_for_a_winner_that_is_slow_to_take_office() {
    for late in ["MsgRequestVote ", "MsgAppendResponse"] {
        play(9, 3, |stage| {
            let (leader, others, players) = (stage.leader(A), followers(stage), strangers(stage, 2500 * MS));
            stage.cut(Cut { holds: true, only: Some(late.into()), ..Cut::between(&others, &others) });
            stage.apply(Fault::Pause(leader));
            let tasks = need_it(stage, &players);
            assert!(tasks.iter().all(|&it| stage.answer(it).is_none()), "some have not waited");
            stage.heal_all();
            all_commit(stage, tasks);
            stage.apply(Fault::Resume(leader));
        });
    }
}

#[test]
fn a_cell_that_loses_its_majority_during_a_long_election_is_given_up_as_soon_as_any() {
    play(9, 3, |stage| {
        let (leader, others, players) = (stage.leader(A), followers(stage), strangers(stage, 3 * SECOND));
        stage.cut(Cut { only: Some("MsgAppendResponse".into()), ..Cut::between(&others, &others) });
        stage.apply(Fault::Crash(leader));
        let mut tasks = need_it(stage, &players[..15]);
        stage.apply(Fault::Crash(others[1]));
        tasks.extend(need_it(stage, &players[15..]));
        stage.run_for(100 * MS);
        let is_rejected = |it| matches!(it, Some(Answer::Rejected { code, .. }) if code == "unavailable");
        assert!(tasks.iter().all(|&it| is_rejected(stage.answer(it).cloned())));
        stage.heal_all();
    });
}

#[test]
fn a_leader_that_wakes_during_the_election_of_its_successor_does_not_win_it() {
    play(3, 3, |stage| {
        let (leader, others, player) = (stage.leader(A), followers(stage), stage.player_in(A));
        // Its log is the longest.
        let appends = stage.cut(Cut { only: Some("MsgAppend ".into()), ..Cut::one_way(&[leader], &others) });
        stage.send(player, &[], &[], None);
        stage.run_for(20 * MS);
        stage.apply(Fault::Pause(leader));
        let votes = Cut { only: Some("MsgRequestVoteResponse".into()), ..Cut::between(&others, &others) };
        let votes = stage.cut(votes);
        stage.until("a vote", |world| {
            world.cluster.statuses().any(|(_, it)| it.cell == A && it.leader.is_none())
        });
        stage.run_for(200 * MS);
        stage.apply(Fault::Heal(appends));
        stage.apply(Fault::Resume(leader));
        stage.run_for(400 * MS);
        stage.apply(Fault::Heal(votes));
        stage.until("a leader", |world| world.cluster.leader(A).is_some());
        assert_ne!(stage.leader(A), leader);
    });
}
