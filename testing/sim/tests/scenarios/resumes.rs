//! Resumes that reach their session in another order than the player sent them in.

use unzoned_sim::{Fault, MS, SECOND, World};

use crate::stage::{A, B, C, Stage, play};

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
fn a_task_behind_a_late_resume_does_not_run_though_its_nodes_clock_is_ahead() {
    play(3, 3, |stage| {
        stage.apply(Fault::ClockJump(stage.leader(B), 10 * SECOND as i64));
        resume_at_a_paused_node(stage, true);
    });
}

#[test]
fn a_resume_that_is_read_late_does_no_harm_with_no_task_behind_it() {
    play(3, 3, |stage| resume_at_a_paused_node(stage, false));
}

/// The same, but two more copies of the task trail the resume, and reach its node only after that has had time to answer it.
pub fn trail_a_late_resume_twice(stage: &mut Stage, player: usize) {
    let list = stage.list_in(A, "shop");
    let (slow, good) = (stage.leader(B), stage.leader(C));
    stage.apply(Fault::ClockJump(slow, 10 * SECOND as i64));
    let session = stage.session_name(player).unwrap().to_owned();
    stage.stall_requests(player, 3600 * SECOND);
    let mark = stage.send(player, &[], &[&list], None);
    stage.cluster.setup.strains.eagerness = 1.0;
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
    stage.move_player_to_give_up(player, good);
    stage.until("a new session", |world| world.session_name(player).is_some_and(|name| name != session));
    stage.apply(Fault::Resume(slow));
    stage.run_for(8 * SECOND);
    assert_eq!(stage.answer(mark), None, "{:?}", unzoned_check::check(&stage.history()));
}

#[test]
fn a_task_that_trails_a_late_resume_twice_does_not_run() {
    play(3, 3, |stage| {
        let player = stage.player_in(A);
        trail_a_late_resume_twice(stage, player);
    });
}
