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
    use std::collections::HashMap;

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

    /// A build whose task `ring` answers with the value that it was given.
    macro_rules! build {
        ($name:ident, $type:ty $(, $(#[$attribute:meta])* $keyword:ident $item:ident $body:tt)?) => {
            mod $name {
                use super::*;
                $(#[derive(Serialize, Deserialize, Debug)] $(#[$attribute])* pub $keyword $item $body)?

                #[task]
                pub fn ring(_tx: &mut Tx, value: $type) -> Result<String> {
                    Ok(format!("{value:?}"))
                }

                pub fn game() -> Handlers {
                    Handlers::new().scheduled(ring)
                }
            }
        };
    }

    /// The first build sets a timer, and the second finds it due.
    macro_rules! ring {
        ($setter:ident, $value:expr, $ringer:ident) => {{
            let mut world = World::new();
            world
                .use_build(stringify!($setter))
                .run_in($setter::game(), |tx| tx.schedule($setter::ring($value)).map(drop))
                .and_then(|set| {
                    let timer = Timer::from_value(&world.objects[&set.alarms[0].0]).unwrap();
                    let firing = Call { origin: Origin::Timer, ..call(&timer.name, &timer.args) };
                    world.use_build(stringify!($ringer));
                    let effects = world.attempt(&$ringer::game().built_as(Some(world.build)), firing)?;
                    Ok(rmp_serde::from_slice::<String>(&effects.reply).unwrap())
                })
        }};
    }

    #[test]
    fn a_timers_float_is_never_rounded_to_fit() {
        build!(narrow, f32);
        build!(wide, f64);
        build!(
            narrow_inside,
            Fee,
            #[serde(tag = "kind")]
            enum Fee {
                Flat { gold: f32 },
            }
        );
        build!(
            wide_inside,
            Fee,
            #[serde(tag = "kind")]
            enum Fee {
                Flat { gold: f64 },
            }
        );
        assert_rejected(ring!(wide, 1_000_000_031.0, narrow), "outdated", "would be rounded");
        let inside = ring!(wide_inside, wide_inside::Fee::Flat { gold: 1_000_000_031.0 }, narrow_inside);
        assert_rejected(inside, "outdated", "would change or drop `gold`");
        assert_eq!(ring!(wide, 0.5, narrow).unwrap(), "0.5");
        assert_eq!(ring!(narrow, 0.1, narrow).unwrap(), "0.1");
    }

    #[test]
    fn a_timers_widest_integers_keep_their_signs() {
        build!(signed, i128);
        build!(unsigned, u128);
        assert_rejected(ring!(signed, -1, unsigned), "outdated", "`ring`");
        assert_rejected(ring!(unsigned, u128::MAX, signed), "outdated", "`ring`");
        assert_eq!(ring!(signed, -1, signed).unwrap(), "-1");
        assert_eq!(ring!(unsigned, u128::MAX, unsigned).unwrap(), u128::MAX.to_string());
    }

    #[test]
    fn a_timers_renamed_option_is_not_read_as_left_out() {
        build!(
            old,
            Gift,
            struct Gift {
                pub sword: Option<u8>,
            }
        );
        build!(
            new,
            Gift,
            struct Gift {
                #[serde(alias = "sword")]
                pub weapon: Option<u8>,
            }
        );
        assert_rejected(ring!(new, new::Gift { weapon: Some(1) }, old), "outdated", "`ring`");
        assert_eq!(ring!(old, old::Gift { sword: Some(1) }, new).unwrap(), "Gift { weapon: Some(1) }");
    }

    #[test]
    fn a_timer_that_its_own_build_would_refuse_is_not_set() {
        build!(
            lossy,
            Gift,
            struct Gift {
                #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
                pub sword: Option<u8>,
            }
        );
        assert_rejected(ring!(lossy, lossy::Gift { sword: Some(1) }, lossy), "bad_value", "read back");
    }

    #[test]
    fn a_timer_runs_with_what_its_own_build_only_writes_skips_or_flattens() {
        build!(
            written,
            Gift,
            struct Gift {
                pub a: u8,
                #[serde(skip_deserializing)]
                pub b: u8,
            }
        );
        build!(
            skipped,
            Gift,
            struct Gift {
                #[serde(skip_serializing_if = "Option::is_none")]
                pub a: Option<u8>,
            }
        );
        build!(
            tagged,
            Gift,
            #[serde(tag = "kind")]
            struct Gift {
                pub a: u8,
            }
        );
        build!(
            flat,
            Gift,
            struct Gift {
                pub a: u8,
                #[serde(flatten)]
                pub more: HashMap<String, f32>,
            }
        );
        build!(any, serde_json::Value);
        assert_eq!(ring!(written, written::Gift { a: 1, b: 2 }, written).unwrap(), "Gift { a: 1, b: 0 }");
        assert_eq!(ring!(skipped, skipped::Gift { a: None }, skipped).unwrap(), "Gift { a: None }");
        assert_eq!(ring!(tagged, tagged::Gift { a: 1 }, tagged).unwrap(), "Gift { a: 1 }");
        let flat = ring!(flat, flat::Gift { a: 1, more: [("x".into(), 0.1)].into() }, flat);
        assert_eq!(flat.unwrap(), r#"Gift { a: 1, more: {"x": 0.1} }"#);
        assert!(ring!(any, json!({"a": [0.1, null, {"b": -1}]}), any).unwrap().contains("0.1"));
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
        let of_the_runtime =
            ["outdated", "wrong_type", "over_quota", "unsettled", "runaway", "duplicate", "unavailable"];
        assert!(!of_the_runtime.into_iter().any(is_verdict));
    }
}
