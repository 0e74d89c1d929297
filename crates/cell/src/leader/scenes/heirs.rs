//! A cell gets the alarms that another has set by a clock that was an hour ahead.

use std::sync::Arc;
use std::time::Duration;

use unzoned_api::host::{Access, Call, Effects, Host, Logic, TIMER_KIND, Timer, Value};
use unzoned_api::{Handlers, Key};

use super::{GATEWAY, lead, turn};
use crate::leader::inbox::Inbox;
use crate::leader::testing::{A, B, Bench, Game};
use crate::request::{Connection, Identity};
use crate::state::books::{Alarm, Op, Ring};
use crate::state::session::{Presence, Session};

const AHEAD_MS: u64 = 3_600_000;

/// Returns the alarm's object as it is a minute after the handover, and the time then.
fn inherit(game: Arc<dyn Logic>, alarm: Alarm, mut value: Value) -> (Value, u64) {
    let (mut heir, mut retiring, key) = (Bench::new(A), Bench::new(B), alarm.key.clone());
    heir.objects.write(heir.cx.now.time, key.clone(), Some(value.clone()));
    retiring.objects.draft.ring_at(Ring::within(alarm.due_ms, 100), alarm.clone());
    retiring.objects.draft.record(Op::HandOverAlarms { to: A, alarms: vec![alarm] });
    retiring.commit();
    lead(&mut heir, &game, 1, |leader| {
        retiring.sent().into_iter().for_each(|(_, mail)| leader.handle_mail(mail));
        for _ in 0..1200 {
            let Inbox(dispatch) = leader;
            dispatch.cx.now.time = dispatch.cx.now.time + Duration::from_millis(50);
            dispatch.cx.now.wall_us += 50_000;
            dispatch.ring(true);
            turn(leader);
        }
        value = leader.0.objects.get(&key, Access::Read).cloned().flatten().unwrap();
    });
    (value, heir.cx.now.wall_ms())
}

fn inherit_timer(timer: &Timer) -> (Timer, u64) {
    let idle = Game(|_: &Call, _: &mut dyn Host| Ok(Effects::default()));
    let alarm = Alarm { due_ms: timer.due_ms, key: Key::new(TIMER_KIND, "~0.1") };
    let (value, now_ms) = inherit(Arc::new(idle), alarm, timer.to_value());
    (Timer::from_value(&value).unwrap(), now_ms)
}

fn once(due_ms: u64) -> Timer {
    let (name, args, caller, unrun) = Default::default();
    Timer { name, args, caller, due_ms, period_ms: None, skips: false, unrun }
}

#[test]
fn a_timer_ticks_on_when_the_cell_whose_clock_was_ahead_has_retired() {
    let ahead = Timer { period_ms: Some(100), skips: true, ..once(0) }.next(AHEAD_MS).unwrap();
    let (Timer { due_ms, .. }, now_ms) = inherit_timer(&ahead);
    assert!((now_ms..=now_ms + 100).contains(&due_ms), "it stands until {due_ms}");
}

#[test]
fn a_timer_that_is_rightly_far_ahead_does_not_run_when_its_cell_retires() {
    assert_eq!(inherit_timer(&once(AHEAD_MS)).0, once(AHEAD_MS));
}

#[test]
fn a_silent_player_is_dropped_when_the_cell_whose_clock_was_ahead_has_retired() {
    let identity = Identity { account: "7".into(), operator: false };
    let mut session = Session::new(identity, Connection { gateway: GATEWAY, number: 1 }, AHEAD_MS, 100);
    session.presence = Presence::Present;
    let alarm = Alarm { due_ms: session.alarm_ms, key: "$s/~0.1".into() };
    let (value, _) = inherit(Arc::new(Handlers::new().on_drop(|_, _| Ok(()))), alarm, session.to_value());
    assert_eq!(Session::from_value(&value).unwrap().presence, Presence::Dropped);
}
