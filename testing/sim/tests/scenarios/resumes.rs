//! Resumes that reach their session in another order than the player sent them in.

use unzoned_sim::{Cut, Fault, MS, SECOND, Seed, Setup, World};

use crate::stage::{A, B, C, D, Stage, play};

/// A task is lost with its connection. The player resumes at a node that is paused just then, with the task right behind
/// the resume if it `is_eager`. It tires of that, and resumes elsewhere. That answer says that the task has not run and never
/// will, so the player gives it up. Then the paused node wakes.
fn resume_at_a_paused_node(stage: &mut Stage, is_eager: bool) {
    let (player, list) = (stage.player_in(A), stage.list_in(A, "shop"));
    let (slow, good) = (stage.leader(B), stage.leader(C));
    let session = stage.session_name(player).unwrap().to_owned();
    stage.stall_requests(player, 3600 * SECOND);
    let mark = stage.send(player, &[], &[&list], None);
    stage.cluster.setup.strains.eagerness = if is_eager { 1.0 } else { 0.0 };
    let connections = |world: &World| world.coverage().times("gateway_connections");
    let before = connections(stage);
    stage.move_player(player, slow);
    stage.run_while(1, |world| (connections(world) == before).then(|| "no connection".into()));
    stage.apply(Fault::Pause(slow));
    stage.run_for(20 * MS);
    stage.cluster.setup.strains.eagerness = 0.0;
    stage.move_player_to_give_up(player, good);
    stage.until("a new session", |world| world.session_name(player).is_some_and(|name| name != session));
    stage.apply(Fault::Resume(slow));
    stage.run_for(3 * SECOND);
    assert_eq!(stage.answer(mark), None, "{:?}", unzoned_check::check(&stage.history()));
}

#[test]
fn a_task_behind_a_resume_that_is_read_late_does_not_run_once_a_later_resume_has_been_answered() {
    play(3, 3, |stage| resume_at_a_paused_node(stage, true));
}

#[test]
fn nor_does_it_if_its_nodes_clock_is_ahead_or_the_resumes_have_no_numbers() {
    for (ahead, omits_numbers) in [(10 * SECOND, false), (0, true), (10 * SECOND, true)] {
        play(3, 3, |stage| {
            stage.cluster.setup.strains.omits_numbers = omits_numbers;
            stage.apply(Fault::ClockJump(stage.leader(B), ahead as i64));
            resume_at_a_paused_node(stage, true);
        });
    }
}

#[test]
fn a_resume_that_is_read_late_does_no_harm_with_no_task_behind_it() {
    play(3, 3, |stage| resume_at_a_paused_node(stage, false));
}

/// The same, but two more copies of the task trail the resume, and reach its node only after that has had time to answer it.
pub fn trail_a_late_resume_twice(
    stage: &mut Stage,
    player: usize,
    late_is_numbered: bool,
    last_is_numbered: bool,
) {
    let list = stage.list_in(A, "shop");
    let (slow, good) = (stage.leader(B), stage.leader(C));
    stage.apply(Fault::ClockJump(slow, 10 * SECOND as i64));
    let session = stage.session_name(player).unwrap().to_owned();
    stage.stall_requests(player, 3600 * SECOND);
    let mark = stage.send(player, &[], &[&list], None);
    stage.cluster.setup.strains.eagerness = 1.0;
    stage.cluster.setup.strains.omits_numbers = !late_is_numbered;
    let connections = |world: &World| world.coverage().times("gateway_connections");
    let before = connections(stage);
    stage.move_player(player, slow);
    stage.run_while(1, |world| (connections(world) == before).then(|| "no connection".into()));
    stage.apply(Fault::Pause(slow));
    stage.run_for(20 * MS);
    for delay in [5 * SECOND, 6 * SECOND] {
        stage.stall_requests(player, delay);
        stage.send_again(player);
    }
    stage.cluster.setup.strains.eagerness = 0.0;
    stage.cluster.setup.strains.omits_numbers = !last_is_numbered;
    stage.move_player_to_give_up(player, good);
    stage.until("a new session", |world| world.session_name(player).is_some_and(|name| name != session));
    stage.apply(Fault::Resume(slow));
    stage.run_for(8 * SECOND);
    assert_eq!(stage.answer(mark), None, "{:?}", unzoned_check::check(&stage.history()));
}

#[test]
fn a_task_that_trails_a_late_resume_twice_does_not_run() {
    for (late_is_numbered, last_is_numbered) in [(false, false), (false, true), (true, false)] {
        play(3, 3, |stage| {
            let player = stage.player_in(A);
            trail_a_late_resume_twice(stage, player, late_is_numbered, last_is_numbered);
        });
    }
}

#[test]
fn resumes_without_numbers_are_served_at_once_and_at_the_second_try_by_a_node_that_has_missed_the_last() {
    play(3, 3, |stage| {
        stage.cluster.setup.strains.omits_numbers = true;
        let (player, list) = (stage.player_in(A), stage.list_in(A, "shop"));
        let (second, third) = (stage.leader(B), stage.leader(C));
        let refusals_after_going_to = |stage: &mut Stage, node| {
            stage.move_player(player, node);
            stage.commit(player, &[], &[&list]);
            stage.coverage().times("gateway_resumes_overtaken")
        };
        for node in [second, third, second] {
            assert_eq!(refusals_after_going_to(stage, node), 0);
        }
        let cut =
            stage.cut(Cut { only: Some("Takeover(".into()), ..Cut::one_way(&stage.others(third), &[third]) });
        assert_eq!(refusals_after_going_to(stage, second), 0);
        stage.apply(Fault::Heal(cut));
        assert_eq!(refusals_after_going_to(stage, third), 1);
    });
}

#[test]
fn players_that_give_no_numbers_are_served_in_order_under_random_faults() {
    let mut coverage = unzoned_sim::Coverage::default();
    for seed in Seed::named("strains").onwards().take(8) {
        let mut setup = Setup::draw(seed);
        setup.strains.omits_numbers = true;
        let outcome = unzoned_sim::run(setup);
        assert_eq!(outcome.failure, None, "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    assert!(coverage.times("gateway_resumes_overtaken") > 0);
}

/// If it is founded again from nothing, its terms begin again. A node that had heard of a higher one would then take
/// every connection for newer than the cell's resumes.
#[test]
fn a_cell_announces_no_term_while_it_may_still_be_founded_again() {
    play(3, 3, |stage| {
        stage.apply(Fault::Resize(stage.leader(A), 2));
        stage.until("a new cell with a leader", |world| world.cluster.leader(D).is_some());
        while stage.cluster.layout().stage(D) == Some(unzoned_cell::Stage::Founding) {
            assert_eq!(stage.cluster.latest_takeover(D), None);
            stage.run_for(MS);
        }
        stage.settle();
        assert!(stage.cluster.latest_takeover(D).is_some());
    });
}
