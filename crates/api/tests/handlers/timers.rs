//! Scheduling and cancelling. Firing is the cell's part.

use std::time::Duration;

use serde_json::json;
use unzoned_api::Handlers;
use unzoned_api::host::{Call, Origin, Timer};
use unzoned_api::prelude::*;

use crate::world::{NOW_MS, World, assert_rejected, call, pay, player};

const SECOND: Duration = Duration::from_secs(1);

fn game() -> Handlers {
    Handlers::new().scheduled(pay)
}

#[test]
fn a_scheduled_task_is_a_timer_that_holds_its_call() {
    let mut world = World::new();
    let effects = world.run_in(game(), |tx| tx.schedule(pay(player(2), 5)).map(drop)).unwrap();
    assert_eq!(world.gold(2), Some(100));

    let timer = Timer::from_value(&world.objects[&effects.alarms[0].0]).unwrap();
    let firing = Call { origin: Origin::Timer, caller: &timer.caller, ..call(&timer.name, &timer.args) };
    world.attempt(&game(), firing).unwrap();
    assert_eq!((world.gold(1), world.gold(2)), (Some(95), Some(105)));
}

#[test]
fn a_timer_is_never_due_early() {
    let mut world = World::new();
    let outcome = world.run_in(game(), |tx| {
        tx.schedule(pay(player(2), 1))?;
        tx.schedule_after(Duration::from_micros(1001), pay(player(2), 1))?;
        tx.schedule_after(Duration::MAX, pay(player(2), 1))?;
        tx.schedule_every(SECOND, pay(player(2), 1)).map(drop)
    });
    let times = outcome.unwrap().alarms.into_iter().map(|(key, due_ms)| {
        let timer = Timer::from_value(&world.objects[&key]).unwrap();
        assert_eq!((key.kind(), timer.due_ms), ("$timer", due_ms));
        (due_ms, timer.period_ms)
    });
    assert!(times.eq([(NOW_MS, None), (NOW_MS + 2, None), (u64::MAX, None), (NOW_MS + 1000, Some(1000))]));
}

#[test]
fn a_stored_handle_cancels_its_task_once() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Wages(TimerHandle);
    #[task]
    fn strike(tx: &mut Tx) -> Result<bool> {
        tx.cancel(&tx.read(Ref::<Wages>::singleton())?.0)
    }
    let mut world = World::new();
    let outcome = world.run_in(game(), |tx| {
        tx.create(Ref::singleton(), Wages(tx.schedule_every(SECOND, pay(player(2), 1))?))
    });
    let timer = outcome.unwrap().alarms.remove(0).0;

    let game = Handlers::new().task(strike);
    assert_eq!(world.send(&game, "strike", json!({})), Ok(json!(true)));
    assert!(!world.objects.contains_key(&timer));
    assert_eq!(world.send(&game, "strike", json!({})), Ok(json!(false)));
}

#[test]
fn a_timer_cancelled_by_the_task_that_made_it_leaves_no_trace() {
    let outcome = World::new().run_in(game(), |tx| {
        let timer = tx.schedule(pay(player(2), 1))?;
        assert!(tx.cancel(&timer)? && !tx.cancel(&timer)?);
        Ok(())
    });
    let effects = outcome.unwrap();
    assert!(effects.writes.is_empty() && effects.alarms.is_empty());
}

#[test]
fn a_task_can_schedule_itself() {
    #[task]
    fn count_down(tx: &mut Tx, from: u8) -> Result<TimerHandle> {
        tx.schedule_after(SECOND, count_down(from - 1))
    }
    World::new().send(&Handlers::new().task(count_down), "count_down", json!({"from": 3})).unwrap();
}

#[test]
fn a_task_that_could_never_run_is_refused_when_it_is_scheduled() {
    #[task(name = "pay")]
    fn namesake(_tx: &mut Tx) -> Result<()> {
        Ok(())
    }
    let unregistered = World::new().run(|tx| tx.schedule(pay(player(2), 1)).map(drop));
    assert_rejected(unregistered, "unknown_task", ".scheduled(");
    assert_rejected(
        World::new().run_in(game(), |tx| tx.schedule(namesake()).map(drop)),
        "unknown_task",
        "pay",
    );
    let endless =
        World::new().run_in(game(), |tx| tx.schedule_every(Duration::ZERO, pay(player(2), 1)).map(drop));
    assert_rejected(endless, "bad_arguments", "every 0 ms");
}

mod other_builds {
    use unzoned_api::Handlers;
    use unzoned_api::host::{Call, Origin, Rejection, Timer, Value};
    use unzoned_api::prelude::*;

    use super::json;
    use crate::world::{World, assert_rejected, call, pack};

    #[derive(Serialize, Deserialize)]
    struct Prize {
        gold: u64,
        gems: u64,
    }

    #[task]
    fn award(_tx: &mut Tx, prize: Prize, times: u8) -> Result<(u64, u64, u8)> {
        Ok((prize.gold, prize.gems, times))
    }

    fn fire(name: &str, args: serde_json::Value) -> Result<(u64, u64, u8), Rejection> {
        let args = pack(&args);
        let firing = Call { origin: Origin::Timer, ..call(name, &args) };
        let effects = World::new().attempt(&Handlers::new().scheduled(award), firing)?;
        Ok(rmp_serde::from_slice(&effects.reply).unwrap())
    }

    #[test]
    fn what_has_been_added_to_a_pending_task_is_filled_in() {
        assert_eq!(fire("award", json!({"prize": {"gold": 5}})), Ok((5, 0, 0)));
    }

    #[test]
    fn a_pending_task_that_this_build_would_misread_is_outdated() {
        let newer = json!({"prize": {"gold": 5, "gems": 1, "title": "Sir"}, "times": 1});
        assert_rejected(fire("award", newer), "outdated", "`title`");
        assert_rejected(fire("award", json!({"prize": {"gold": 5}, "to": 7})), "outdated", "`award`");
        assert_rejected(fire("award", json!({"prize": {"coins": 5}})), "outdated", "`award`");
        assert_rejected(fire("knight", json!({})), "outdated", "no such task");
    }

    #[test]
    fn a_timer_that_an_earlier_release_had_put_off_is_still_read() {
        let stored = json!({"name": "award", "args": [128], "caller": "7", "due_ms": 9, "period_ms": null, "first_try_ms": 5});
        let timer = Timer::from_value(&Value::new(pack(&stored).into())).unwrap();
        assert_eq!((&*timer.name, timer.due_ms), ("award", 9));
    }

    #[test]
    fn only_a_handlers_own_answer_is_a_verdict() {
        let is_verdict = |code| Rejection::new(code, "").is_verdict();
        assert!(
            ["rejected", "too_poor", "not_found", "already_exists", "panicked"].into_iter().all(is_verdict)
        );
        assert!(
            !["outdated", "wrong_type", "over_quota", "unsettled", "runaway"].into_iter().any(is_verdict)
        );
    }
}
