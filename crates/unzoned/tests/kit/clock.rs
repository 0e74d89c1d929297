//! The clock, timers and luck.

use std::collections::BTreeSet;
use std::time::Duration;

use unzoned::prelude::*;
use unzoned::testing::{Options, World};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Diary {
    lines: Vec<(String, u64)>,
    timer: Option<TimerHandle>,
}

fn diary() -> Ref<Diary> {
    Ref::singleton()
}

#[task]
fn note(tx: &mut Tx, text: String, again_ms: Option<u64>) -> Result<()> {
    tx.write(diary())?.lines.push((text.clone(), tx.now_ms()));
    again_ms.map(|ms| tx.schedule_after(Duration::from_millis(ms), note(text + "+", None))).transpose()?;
    Ok(())
}

#[task]
fn tick(tx: &mut Tx) -> Result<()> {
    if tx.now_ms() == 2000 {
        return Err(reject!("not at two"));
    }
    note("tick".into(), None).run(tx)?;
    if tx.now_ms() == 4000 {
        tx.cancel(tx.read(diary())?.timer.as_ref().unwrap())?;
    }
    Ok(())
}

#[task]
fn close(tx: &mut Tx) -> Result<()> {
    let was_pending = tx.cancel(tx.read(diary())?.timer.as_ref().unwrap())?;
    note(was_pending.to_string(), None).run(tx)
}

#[task]
fn for_ever(tx: &mut Tx) -> Result<()> {
    tx.schedule(for_ever()).map(drop)
}

#[task]
fn roll(tx: &mut Tx) -> Result<u64> {
    Ok(tx.rng().random())
}

fn world(seed: u64) -> World {
    let game = Game::new().task(note).task(roll).task(for_ever).task(close).scheduled(tick);
    let game = game.on_new_world(|tx| tx.create(diary(), Diary::default()));
    World::with_options(game, Options { seed, now_ms: 0, ..Options::default() })
}

fn lines(world: &World) -> Vec<String> {
    world.read(diary()).lines.iter().map(|(text, at_ms)| format!("{text} {at_ms}")).collect()
}

fn plan(world: &World, after_ms: u64, text: &str, again_ms: Option<u64>) -> TimerHandle {
    world.run(|tx| tx.schedule_after(Duration::from_millis(after_ms), note(text.into(), again_ms))).unwrap()
}

#[test]
fn timers_fire_in_order_each_at_its_own_time_and_never_early() {
    let world = world(0);
    plan(&world, 300, "c", None);
    plan(&world, 100, "a", Some(100));
    plan(&world, 1001, "d", None);
    world.advance(SECOND);
    assert_eq!(lines(&world), ["a 100", "a+ 200", "c 300"]);
    assert_eq!(world.now_ms(), 1000);
}

#[test]
fn a_task_scheduled_without_a_delay_waits_until_the_world_settles() {
    let world = world(0);
    world.player("ann").call(note("a".into(), Some(0))).unwrap();
    assert_eq!(lines(&world), ["a 0"]);
    world.settle();
    assert_eq!(lines(&world), ["a 0", "a+ 0"]);
}

#[test]
fn a_cancelled_timer_does_not_fire() {
    let world = world(0);
    let timer = plan(&world, 100, "a", None);
    assert_eq!(world.run(|tx| tx.cancel(&timer)), Ok(true));
    world.advance(SECOND);
    assert!(lines(&world).is_empty());
}

#[test]
fn a_periodic_task_outlives_a_rejection_and_may_cancel_itself() {
    let world = world(0);
    let start = |tx: &mut Tx| {
        tx.write(diary())?.timer = Some(tx.schedule_every(SECOND, tick())?);
        Ok(())
    };
    world.run(start).unwrap();
    world.advance(10 * SECOND);
    assert_eq!(lines(&world), ["tick 1000", "tick 3000", "tick 4000"]);
    let [unheard] = &world.take_unheard()[..] else { panic!("one run was rejected") };
    assert_eq!((&*unheard.task, unheard.at_ms, &*unheard.rejection.message), ("tick", 2000, "not at two"));
}

#[test]
fn a_timer_is_pending_until_its_own_task_has_committed() {
    let world = world(0);
    let start = |tx: &mut Tx| {
        tx.write(diary())?.timer = Some(tx.schedule_after(SECOND, close())?);
        Ok(())
    };
    world.run(start).unwrap();
    world.advance(2 * SECOND);
    world.run(|tx| close().run(tx)).unwrap();
    assert_eq!(lines(&world), ["true 1000", "false 2000"]);
}

#[test]
fn the_seed_orders_timers_that_are_due_together() {
    let order = |seed| {
        let world = world(seed);
        ["a", "b"].into_iter().for_each(|text| drop(plan(&world, 5, text, None)));
        world.advance(SECOND);
        lines(&world)
    };
    assert_eq!((0..20).map(order).collect::<BTreeSet<_>>().len(), 2);
}

#[test]
fn the_seed_decides_all_luck_however_often_the_test_looks() {
    let rolls = |seed, look| {
        let world = world(seed);
        [(); 3].map(|()| {
            (0..look).for_each(|_| drop(lines(&world)));
            world.player("ann").call(roll()).unwrap()
        })
    };
    assert_eq!(rolls(1, 0), rolls(1, 2));
    assert_ne!(rolls(1, 0), rolls(2, 0));
    assert_ne!(rolls(1, 0)[0], rolls(1, 0)[1]);
}

#[test]
#[should_panic(expected = "give it a delay")]
fn a_task_that_schedules_itself_for_ever_fails_the_test_and_does_not_hang_it() {
    let world = world(0);
    world.player("ann").call(for_ever()).unwrap();
    world.settle();
}

#[test]
fn after_an_outage_a_tick_runs_once_and_keeps_its_phase_while_a_schedule_makes_up_every_run() {
    let (ticking, scheduled) = (world(0), world(0));
    ticking.run(|tx| tx.tick_every(SECOND, note("a".into(), None))).unwrap();
    scheduled.run(|tx| tx.schedule_every(SECOND, note("a".into(), None))).unwrap();
    for world in [&ticking, &scheduled] {
        world.outage(SECOND * 7 / 2);
        world.advance(SECOND);
    }
    assert_eq!(lines(&ticking), ["a 3500", "a 4000"]);
    assert_eq!(lines(&scheduled), ["a 3500", "a 3500", "a 3500", "a 4000"]);
    assert_eq!(ticking.run(|tx| tx.tick_every(Duration::ZERO, roll())).unwrap_err().code, "bad_arguments");
}
