//! How soon a game hears that a player has gone.

use std::time::Duration;

use unzoned_api::host::Patience;
use unzoned_cell::NodeId;
use unzoned_check::Answer;
use unzoned_check::hooks::Event;
use unzoned_sim::{Fault, MS, SECOND, Seed, Setup, Unruly, World, run};

use crate::stage::{A, play_on};

const DROP_AFTER: u64 = 4 * SECOND;
const GRACE: u64 = 10 * SECOND;

/// The player is account 0's and stays with node 1. The reader is account 1's.
fn play(scenario: impl Fn(&mut World, usize, &dyn Fn(&mut World) -> Vec<Event>)) {
    for seed in 0..4 {
        let (drop_after, grace) = (Duration::from_micros(DROP_AFTER), Duration::from_micros(GRACE));
        let hooks = Some(Patience { drop_after, grace_period: Some(grace) });
        let mut world = World::new(Setup { hooks, ..Setup::quiet(seed, 3, 3) });
        world.settle();
        let [player, other, reader] = [1, 2, 2].map(|node| world.add_player(Some(NodeId(node))));
        world.run_while(MS, |world| {
            [player, other].iter().any(|&it| world.session_name(it).is_none()).then(|| "no login".into())
        });
        let session = world.session_name(player).unwrap().to_owned();
        scenario(&mut world, player, &|world| {
            let diary = world.diary(reader, 0).into_iter();
            diary.filter(|(name, _)| *name == session).map(|(_, event)| event).collect()
        });
        world.finish();
    }
}

#[test]
fn an_idle_player_stays_present_and_is_dropped_in_time_when_its_node_dies() {
    play(|world, _, life| {
        world.run_for(5 * DROP_AFTER);
        assert_eq!(life(world), [Event::Login]);
        world.cluster.apply(Fault::PowerCut(NodeId(1)));
        world.run_for(DROP_AFTER + SECOND);
        assert_eq!(life(world), [Event::Login, Event::Drop]);
        world.run_for(GRACE - 3 * SECOND);
        assert_eq!(life(world), [Event::Login, Event::Drop]);
        world.run_for(4 * SECOND);
        assert_eq!(life(world), [Event::Login, Event::Drop, Event::Expiry]);
    });
}

#[test]
fn a_player_who_is_back_before_anybody_has_noticed_still_drops_and_resumes() {
    play(|world, player, life| {
        world.cluster.apply(Fault::PowerCut(NodeId(1)));
        world.move_player(player, NodeId(3));
        world.run_for(DROP_AFTER + 2 * GRACE);
        assert_eq!(life(world), [Event::Login, Event::Drop, Event::Resume]);
    });
}

#[test]
fn hooks_run_once_and_in_order_under_random_faults() {
    let mut coverage = unzoned_sim::Coverage::default();
    for seed in Seed::named("hooks").onwards().take(40) {
        let outcome = run(Setup::draw(seed));
        assert_eq!(outcome.failure, None, "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    for path in ["logins_refused", "sessions_fell_silent", "sessions_logged_out", "sessions_expired"] {
        assert!(coverage.times(path) > 0, "{path} was never reached");
    }
}

#[test]
fn an_account_that_has_used_up_its_timers_cannot_dodge_its_hooks() {
    let (drop_after, grace) = (Duration::from_micros(DROP_AFTER), Duration::from_micros(GRACE));
    let hooks = Some(Patience { drop_after, grace_period: Some(grace) });
    let mut setup = Setup { hooks, hooks_set_timers: true, ..Setup::quiet(0, 3, 3) };
    setup.cell.account_timers = 10;
    let mut world = World::new(setup);
    world.settle();
    let [player, _, reader] = [1, 2, 2].map(|node| world.add_player(Some(NodeId(node))));
    world.run_for(5 * SECOND);
    let session = world.session_name(player).unwrap().to_owned();
    let flood = world.send_unruly(player, Unruly::Flood { timers: 10, after_ms: 3_600_000, spread_ms: 0 });
    world.run_for(SECOND);
    assert!(matches!(world.answer(flood), Some(Answer::Committed(_))));

    world.cluster.apply(Fault::PowerCut(NodeId(1)));
    world.run_for(DROP_AFTER + GRACE + 2 * SECOND);
    let life = world.diary(reader, 0).into_iter().filter(|(name, _)| *name == session);
    assert_eq!(Vec::from_iter(life.map(|(_, event)| event)), [Event::Login, Event::Drop, Event::Expiry]);
}

fn is_listed(world: &World, hook: &str) -> bool {
    world.cluster.diaries().stuck.iter().any(|it| it.task == "(hook)" && it.why.contains(hook))
}

#[test]
fn a_drop_or_an_expiry_that_the_runtime_refuses_is_listed_and_runs_later() {
    for (hook, from, steps) in [("on_drop", 0, 1), ("on_leave", DROP_AFTER + SECOND, 2)] {
        play(|world, _, life| {
            let whole = [Event::Login, Event::Drop, Event::Expiry];
            world.cluster.apply(Fault::PowerCut(NodeId(1)));
            world.run_for(from);
            world.cluster.refuse(100);
            world.run_for(2 * GRACE);
            assert!(is_listed(world, hook));
            assert_eq!(life(world), whole[..steps]);
            world.cluster.refuse(0);
            world.run_for(32 * SECOND + GRACE);
            assert_eq!(life(world), whole);
        });
    }
}

#[test]
fn a_logout_whose_hook_the_runtime_refuses_takes_effect_later_though_the_player_has_gone() {
    play(|world, player, life| {
        world.cluster.refuse(100);
        world.log_out(player);
        world.run_for(SECOND);
        world.cluster.apply(Fault::PowerCut(NodeId(1)));
        world.run_for(3 * GRACE);
        assert!(is_listed(world, "on_leave"));
        world.cluster.refuse(0);
        world.run_for(32 * SECOND);
        assert_eq!(life(world), [Event::Login, Event::Logout]);
    });
}

#[test]
fn a_logout_whose_hook_the_runtime_refuses_takes_effect_in_a_restored_world() {
    play(|world, player, _| {
        let session = world.session_name(player).unwrap().to_owned();
        world.cluster.refuse(100);
        world.log_out(player);
        world.run_for(SECOND);
        let mut restored = world.restored_copy();
        restored.run_for(32 * SECOND);
        let reader = restored.add_player(None);
        let life = restored.diary(reader, 0).into_iter().filter(|(name, _)| *name == session);
        assert_eq!(Vec::from_iter(life.map(|(_, event)| event)), [Event::Login, Event::Logout]);
        world.cluster.refuse(0);
        world.run_for(32 * SECOND);
    });
}

/// Returns the hooks that have run in the end, for a player at node 1 whose session an operator at node 3 has cancelled.
fn cancel_between(before: impl Fn(&mut World), after: impl Fn(&mut World, usize)) -> Vec<Event> {
    let (drop_after, grace) = (Duration::from_micros(DROP_AFTER), Duration::from_micros(GRACE));
    let hooks = Some(Patience { drop_after, grace_period: Some(grace) });
    let mut world = World::new(Setup { hooks, ..Setup::quiet(0, 3, 3) });
    world.settle();
    let [player, _, reader] = [1, 2, 2].map(|node| world.add_player(Some(NodeId(node))));
    world.run_while(MS, |world| world.session_name(player).is_none().then(|| "no login".into()));
    let session = world.session_name(player).unwrap().to_owned();
    before(&mut world);
    world.cancel_session(NodeId(3), &session);
    world.run_for(SECOND);
    after(&mut world, player);
    world.run_for(32 * SECOND + GRACE);
    world.diary(reader, 0).into_iter().filter(|(name, _)| *name == session).map(|(_, event)| event).collect()
}

/// It is overdue by the clock of the operator's cell, and its alarm is in another.
#[test]
fn an_operator_cannot_end_a_sound_session_that_is_overdue_before_its_alarm_has_rung() {
    let life = cancel_between(
        |world| world.cluster.apply(Fault::ClockJump(NodeId(3), 2 * DROP_AFTER as i64)),
        |world, player| world.log_out(player),
    );
    assert_eq!(life, [Event::Login, Event::Logout]);
}

#[test]
fn an_operator_can_end_a_session_whose_drop_or_expiry_has_been_refused() {
    for (from, steps) in [(0, 1), (DROP_AFTER + SECOND, 2)] {
        let get_stuck = |world: &mut World| {
            world.cluster.apply(Fault::PowerCut(NodeId(1)));
            world.run_for(from);
            world.cluster.refuse(100);
            world.run_for(2 * GRACE);
        };
        let life = cancel_between(get_stuck, |world, _| world.cluster.refuse(0));
        assert_eq!(life, [Event::Login, Event::Drop][..steps]);
    }
}

#[test]
fn a_login_and_a_resume_wait_while_the_runtime_refuses_their_hooks() {
    play(|world, player, life| {
        world.cluster.refuse(100);
        world.move_player(player, NodeId(3));
        let newcomer = world.add_player(None);
        world.run_for(DROP_AFTER);
        assert_eq!((life(world), world.session_name(newcomer)), (vec![Event::Login], None));
        world.cluster.refuse(0);
        world.run_for(GRACE);
        assert_eq!(life(world), [Event::Login, Event::Drop, Event::Resume]);
        assert!(world.session_name(newcomer).is_some());
    });
}

/// The node that leads the first cell cannot run `on_login`. The players connect only to the two that can.
fn log_in_during_a_rollout(packs: bool) {
    let (drop_after, grace) = (Duration::from_micros(DROP_AFTER), Duration::from_micros(GRACE));
    let hooks = Some(Patience { drop_after, grace_period: Some(grace) });
    let setup = |seed| Setup { hooks, packs, ..Setup::quiet(seed, 3, 3) };
    play_on(setup, |stage| {
        stage.run_for(5 * SECOND);
        let outdated = stage.leader(A);
        stage.cluster.refuse_at(outdated, 100);
        let mut players = Vec::new();
        // One by one, since a resting cell passes new sessions on only while it hears from the working one.
        for node in stage.others(outdated).into_iter().cycle().take(24) {
            players.push(stage.add_player(Some(node)));
            stage.run_for(50 * MS);
        }
        stage.run_for(30 * SECOND);
        let waiting = players.iter().filter(|&&it| stage.session_name(it).is_none()).count();
        let put_off = stage.cluster.count(outdated, A, unzoned_cell::Event::HooksPutOff);
        assert!(put_off > 0 || waiting == 0, "{waiting} players wait for some other reason");
        assert!(waiting == 0, "{waiting} players wait for the cell that has put off {put_off} logins");
    });
}

#[test]
fn players_log_in_at_the_nodes_that_can_run_the_hook_if_all_cells_work() {
    log_in_during_a_rollout(false);
}

#[test]
fn players_log_in_at_the_nodes_that_can_run_the_hook_though_their_cells_rest() {
    log_in_during_a_rollout(true);
}

#[test]
fn timers_and_hooks_run_once_under_random_faults_and_refusals() {
    let mut coverage = unzoned_sim::Coverage::default();
    for seed in Seed::named("refusals").onwards().take(12) {
        let outcome = run(Setup::draw(seed));
        assert_eq!(outcome.failure, None, "seed {seed}");
        coverage.merge(&outcome.coverage);
    }
    assert!(coverage.times("hooks_put_off") > 0);
}

/// The stop outlasts `drop_after`, and there is no node to resume at. See `journal/bugs/orderly-stop-loses-sessions.md`.
#[test]
fn a_full_stop_that_takes_long_starts_nobodys_grace_period() {
    play(|world, _, life| {
        let nodes = [1, 2, 3].map(NodeId);
        nodes.into_iter().for_each(|node| world.cluster.apply(Fault::Stop(node)));
        world.run_for(3 * DROP_AFTER);
        nodes.into_iter().for_each(|node| world.cluster.apply(Fault::Crash(node)));
        world.run_for(2 * GRACE);
        nodes.into_iter().for_each(|node| world.cluster.apply(Fault::Start(node)));
        world.run_for(2 * GRACE);
        assert_eq!(life(world), [Event::Login, Event::Drop, Event::Resume]);
    });
}

#[test]
fn a_player_who_is_sent_away_and_stays_away_is_dropped_as_if_its_node_had_died() {
    play(|world, _, life| {
        world.cluster.apply(Fault::Stop(NodeId(1)));
        world.run_for(3 * SECOND + DROP_AFTER + SECOND);
        assert_eq!(life(world), [Event::Login, Event::Drop]);
        world.run_for(GRACE);
        assert_eq!(life(world), [Event::Login, Event::Drop, Event::Expiry]);
    });
}
