//! Tasks that come in one instant, each of which gets a lane of its own. Those that lanes cannot run yet must be as right once they can.

use std::collections::BTreeSet;

use unzoned_check::{Answer, Mark};
use unzoned_sim::{Fault, MS, Setup};

use crate::stage::{A, B, Stage};

/// A seed decides how many threads a leader has, if any, and the order of their steps.
const SEEDS: std::ops::Range<u64> = 0..12;
const ROUNDS: usize = 12;

/// With players in the first cell. Each two of them share an account, if there is no other cell.
fn stage_with_crowd(seed: u64, cells: usize) -> (Stage, Vec<usize>) {
    let mut setup = Setup::quiet(seed, cells, cells);
    setup.cell.lane_tasks = 1;
    let mut stage = Stage::new(setup);
    let crowd = Vec::from_iter((0..8).map(|_| stage.player_in(A)));
    // So that their inputs share a poll.
    stage.cluster.node_ids().into_iter().for_each(|node| stage.apply(Fault::Load(node, 2 * MS, false)));
    (stage, crowd)
}

fn play_rounds(cells: usize, round: impl Fn(&mut Stage, &[usize], usize)) {
    let mut in_batches = 0;
    for seed in SEEDS {
        let (mut stage, crowd) = stage_with_crowd(seed, cells);
        (0..ROUNDS).for_each(|nth| round(&mut stage, &crowd, nth));
        in_batches += stage.coverage().times("tasks_in_parallel");
        stage.finish();
    }
    assert!(in_batches > 0, "no task has run in a batch");
}

/// The tasks are sent in one instant, and all must commit. Returns the lists that they have appended to.
fn together(stage: &mut Stage, crowd: &[usize], send: impl Fn(&mut Stage, usize) -> Mark) -> Vec<String> {
    let marks = Vec::from_iter(crowd.iter().map(|&player| send(stage, player)));
    let appends = |mark| match stage.await_answer(mark) {
        Answer::Committed(reply) => reply.appends,
        other => panic!("{other:?}"),
    };
    marks.into_iter().flat_map(appends).map(String::from).collect()
}

#[test]
pub fn an_object_that_many_lanes_write_ends_as_the_last_turn_has_left_it() {
    play_rounds(1, |stage, crowd, _| {
        together(stage, crowd, |stage, player| stage.send(player, &[], &["hot"], None));
    });
}

#[test]
pub fn of_the_lanes_that_find_an_object_absent_only_one_creates_it() {
    play_rounds(1, |stage, crowd, round| {
        let guild = &format!("guild-{round}");
        // In every other round, the leader already knows that there is none.
        if round % 2 == 0 {
            stage.commit(crowd[0], &[guild], &[]);
        }
        together(stage, crowd, |stage, player| stage.send(player, &[], &[guild], None));
    });
}

#[test]
pub fn an_id_that_two_sessions_send_in_one_instant_commits_once() {
    play_rounds(1, |stage, crowd, round| {
        // They share nothing but the id.
        let send = |stage: &mut Stage, player, id| stage.send(player, &[], &[&format!("own-{player}")], id);
        let id = format!("gift-{round}");
        together(stage, crowd, |stage, player| send(stage, player, None));
        together(stage, crowd, |stage, player| send(stage, player, Some(&id)));
    });
}

/// A guesser reads a name, and writes a list that every minter reads. So if it finds nothing, it comes before the minter of that name.
#[test]
fn a_task_that_relies_on_the_absence_of_a_name_comes_before_the_one_that_mints_it() {
    let play = |seed, guesses: &[Vec<String>]| {
        let (mut stage, crowd) = stage_with_crowd(seed, 1);
        let (guessers, minters): (Vec<usize>, Vec<usize>) = crowd.iter().partition(|&player| player % 2 == 0);
        let notes = Vec::from_iter(guessers.iter().map(|player| format!("note-{player}")));
        let notes = Vec::from_iter(notes.iter().map(String::as_str));
        let round = |guesses: &Vec<String>| {
            let guesses = Vec::from_iter(guesses.iter().map(String::as_str));
            stage.commit(crowd[0], &guesses, &notes);
            let appends = together(&mut stage, &crowd, |stage, player| match minters.contains(&player) {
                true => stage.mint(player, &notes),
                false => stage.send(player, &guesses, &[&format!("note-{player}")], None),
            });
            Vec::from_iter(appends.into_iter().filter(|list| !notes.contains(&list.as_str())))
        };
        let minted = Vec::from_iter(guesses.iter().map(round));
        stage.finish();
        minted
    };
    let mut hits = 0;
    for seed in SEEDS {
        // A rehearsal shows which names will be minted.
        let guesses = play(seed, &vec![Vec::new(); ROUNDS]);
        let minted = play(seed, &guesses);
        let count = |(guessed, minted): (&Vec<_>, &Vec<_>)| {
            BTreeSet::from_iter(guessed).intersection(&BTreeSet::from_iter(minted)).count()
        };
        hits += guesses.iter().zip(&minted).map(count).sum::<usize>();
    }
    assert!(hits >= ROUNDS, "only {hits} names were guessed");
}

/// Each run of a timer clears its alarm and sets the next. The audit counts the runs.
#[test]
fn timers_that_are_set_and_fire_in_the_same_instants_all_run_as_often_as_they_should() {
    play_rounds(1, |stage, crowd, round| {
        let list = |player| format!("chime-{}", player % 3);
        together(stage, crowd, |stage, player| stage.repeat(player, &list(player), 1 + round as u64 % 4));
        together(stage, crowd, |stage, player| stage.send(player, &[], &[&list(player)], None));
    });
}

#[test]
fn a_requests_first_tasks_commit_once_though_its_last_lacks_an_object() {
    play_rounds(3, |stage, crowd, round| {
        together(stage, crowd, |stage, player| {
            let (own, far) = (format!("own-{player}"), format!("far-{player}-{round}"));
            let (own, shared, far) =
                (stage.list_in(A, &own), stage.list_in(A, "hall"), stage.list_in(B, &far));
            [&own, &shared, &own].into_iter().for_each(|list| _ = stage.send(player, &[], &[list], None));
            stage.send(player, &[], &[&own, &far], None)
        });
    });
}

#[test]
fn visitors_hit_once_though_a_backup_is_cut_and_their_host_crashes_among_them() {
    let mut visits = 0;
    for seed in SEEDS {
        let (mut stage, crowd) = stage_with_crowd(seed, 3);
        let (keeper, boss) = (stage.player_in(B), stage.list_in(B, "boss"));
        let purses = Vec::from_iter(crowd.iter().map(|it| stage.list_in(A, &format!("pouch-{it}"))));
        let camp = stage.list_in(A, "camp");
        for round in 0..150 {
            (0..8).for_each(|_| _ = stage.send(keeper, &[], &[&boss], None));
            // The camp keeps the raiders in their own cell.
            let target = if round % 4 == 0 { &boss } else { &camp };
            crowd
                .iter()
                .zip(&purses)
                .for_each(|(&it, purse)| _ = stage.send(it, &[], &[purse, target], None));
            stage.run_for(10 * MS + seed * 100);
            if round == 100 {
                stage.begin_backup(u64::MAX);
            } else if round == 108 + seed {
                let host = stage.leader(B);
                [Fault::Crash(host), Fault::Start(host)].into_iter().for_each(|fault| stage.apply(fault));
            }
        }
        stage.finish_backup();
        visits += stage.coverage().times("tasks_travelled");
        stage.finish();
    }
    assert!(visits > 500, "only {visits} tasks have travelled");
}

#[test]
fn a_watcher_is_shown_the_last_write_of_a_batch() {
    play_rounds(1, |stage, crowd, round| {
        // Nothing writes it again, so a view that is out of date would stay.
        let list = &format!("sign-{round}");
        stage.commit(crowd[0], &[], &[list]);
        stage.watch(crowd[0], list);
        for _ in 0..20 {
            together(stage, crowd, |stage, player| stage.send(player, &[], &[list], None));
        }
    });
}
