//! Work that no player asks for: timers, the expiry of sessions, and the world's first handler.
//!
//! An alarm rings again and again until it is cleared. The timer that it names is consumed in the same
//! record as the task that it starts, so that task runs exactly once.

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_api::host::{Access, Origin, RESTORED, Rejection, Timer, Value};

use super::deeds::Deed;
use super::outcome::Halt;
use super::ringer::SHEET_KIND;
use super::runner::{self, Assignment};
use super::serving::Serving;
use super::{binding, presence};
use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::query::Step;
use crate::request::SESSION_KIND;
use crate::state::books::{Alarm, Ring};
use crate::state::session::Session;
use crate::wire::errand::Needs;
use crate::wire::mail::Unnumbered;
use crate::{CellId, Event, Stuck};

/// Exists once the world's first handler has run.
pub(crate) const WORLD: &str = "$world";
/// An empty MessagePack map.
const NO_ARGS: &[u8] = &[0x80];

/// Does what an alarm is for, if that has not been done, and has the alarm cleared.
pub(crate) fn answer(serving: &mut Serving, alarm: &Alarm, set_by: CellId) -> Result<(), Halt> {
    // The clock of the cell that set the alarm may be ahead of ours.
    let now_ms = serving.scene.now.wall_ms().max(alarm.due_ms);
    if let Some(value) = serving.require(&alarm.key, Access::Write)? {
        if alarm.key.kind() == SESSION_KIND {
            let mut session = Session::from_value(&value);
            session.iter_mut().try_for_each(|session| binding::finish(serving, &alarm.key, session))?;
            let session = session.filter(|session| session.alarm_ms == alarm.due_ms);
            session.map_or(Ok(()), |session| presence::look_in(serving, &alarm.key, session, now_ms))?;
        } else if alarm.key.kind() == SHEET_KIND {
            serving.txn.deed(Deed::OpenSheet(value));
            serving.txn.put(&alarm.key, None);
        } else if let Some(timer) = Timer::from_value(&value).filter(|timer| timer.due_ms == alarm.due_ms) {
            presence::end_if_ordered(serving, &alarm.key, &timer)?;
            fire(serving, alarm, timer, now_ms)?;
        }
    }
    serving.txn.deed(Deed::Unstuck(alarm.key.clone()));
    serving.txn.deed(match set_by == serving.scene.objects.here() {
        true => Deed::ClearAlarm(alarm.clone()),
        false => Deed::Send(set_by, Box::new(Unnumbered::AlarmDone(alarm.clone()))),
    });
    Ok(())
}

/// Has a timer or a session that a wrong clock has put far ahead set a sooner alarm. Nothing runs.
pub(crate) fn answer_early(serving: &mut Serving, alarm: &Alarm) -> Result<(), Halt> {
    let Some(value) = serving.require(&alarm.key, Access::Write)? else { return Ok(()) };
    if alarm.key.kind() == SESSION_KIND {
        Session::from_value(&value).into_iter().for_each(|it| presence::bring_back(serving, &alarm.key, it));
    } else if alarm.key.kind() == SHEET_KIND {
        return answer(serving, alarm, serving.scene.objects.here());
    } else if let Some(timer) = Timer::from_value(&value)
        && let Some(timer) = timer.brought_back(serving.scene.now.wall_ms())
    {
        serving.txn.deed(Deed::ClearAlarm(alarm.clone()));
        store(serving, &alarm.key, Some(timer));
    }
    Ok(())
}

/// The alarm will ring again, later each time.
pub(crate) fn note_stuck(cx: &mut Context, objects: &Objects, Alarm { due_ms, key }: &Alarm, why: String) {
    let value = objects.get(key, Access::Read).and_then(Option::as_ref);
    let of_session = |value| {
        let session = Session::from_value(value)?;
        Some((session.bound().map_or("(hook)".into(), |task| task.name.clone()), session.identity.account))
    };
    let of_timer = |value| Timer::from_value(value).map(|it| (it.name, it.caller));
    let names = value.and_then(|it| if key.kind() == SESSION_KIND { of_session(it) } else { of_timer(it) });
    let (task, caller) = names.unwrap_or(("(unknown)".into(), "".into()));
    let (cell, tried_ms) = (objects.here(), cx.now.wall_ms());
    cx.stuck.note(Stuck { anchor: key.clone(), task, caller, due_ms: *due_ms, cell, tried_ms, why });
}

/// Leaves the timer as it is, unless its handler commits or gives a verdict.
fn fire(serving: &mut Serving, alarm: &Alarm, timer: Timer, now_ms: u64) -> Result<(), Halt> {
    let (Timer { name, args, caller, .. }, origin, key) = (&timer, Origin::Timer, &alarm.key);
    let assignment =
        Assignment { name, args, caller, origin, now_ms, anchor: key, id: None, timer: Some(&timer) };
    serving.start(timer.due_ms);
    let verdict = runner::run(serving, &assignment)?.answer.err();
    if let Some(rejection) = &verdict {
        if !rejection.is_verdict() {
            serving.txn.deed(Deed::Stuck(Box::new((alarm.clone(), rejection.to_string()))));
            return Err(Halt::PutOff);
        }
        let (name, Rejection { code, message }) = (name.clone(), rejection.clone());
        serving.txn.remark(move |cx| {
        cx.counters.count(Event::TimersRejected);
        let count = cx.counters.get(Event::TimersRejected);
        if count < 16 || count.is_power_of_two() {
            tracing::warn!(task = %name, %code, count, reason = ?message, "a scheduled task was rejected");
        }
        });
    }
    serving.txn.count(Event::TimersFired);
    let cancelled_itself = !matches!(serving.txn.get(key, Access::Write), Some(Some(_)));
    let timer = match serving.scene.landed_ms {
        Some(landed_ms) if landed_ms <= now_ms => timer.after_jump(landed_ms),
        _ => timer,
    };
    let next = timer.after_run(now_ms, verdict.as_ref(), serving.logic.hooks()).filter(|_| !cancelled_itself);
    store(serving, key, next);
    Ok(())
}

/// Writes a timer and sets its alarm, or deletes it.
fn store(serving: &mut Serving, key: &Key, mut timer: Option<Timer>) {
    let (now, alarm_of) =
        (serving.scene.now, |timer: &Timer| Alarm { due_ms: timer.due_ms, key: key.clone() });
    // After a clock has gone back, an older alarm may have this very time, and be about to be cleared.
    let alarms = serving.scene.objects.draft().books().alarms();
    while let Some(clashing) = timer.take_if(|it| it.skips && alarms.contains_key(&alarm_of(it))) {
        timer = clashing.next(0);
    }
    serving.txn.put(key, timer.as_ref().map(Timer::to_value));
    let Some(timer) = timer else { return };
    // A run that is due already queues behind all else that is, or those that are made up would starve the rest.
    let ring = Ring::of_timer(&timer, timer.due_ms.max(now.wall_ms()));
    serving.txn.deed(Deed::SetAlarm(ring, alarm_of(&timer)));
}

/// Each cell does this once. The first to hold [`WORLD`] runs the handler, and the others find it done.
pub(crate) fn begin(serving: &mut Serving) -> Result<(), Needs> {
    let key = Key::from(WORLD);
    let is_new = serving.require(&key, Access::Read)?.is_none();
    if is_new {
        let draft = serving.scene.objects.draft();
        let is_restored = draft.layout().restored;
        if is_restored && draft.books().notes().restore.is_none_or(|restore| restore.step < Step::Open) {
            return Ok(());
        }
        serving.require(&key, Access::Write)?;
        // A restored world's own handler ran before the backup, and only the runtime's part runs again.
        if !open_world(serving, &key, if is_restored { RESTORED } else { "" })? {
            return Ok(());
        }
        serving.txn.put(&key, Some(Value::new(Bytes::new())));
    }
    serving.txn.deed(Deed::Begun);
    Ok(())
}

/// Says whether the handler has succeeded.
fn open_world(serving: &mut Serving, anchor: &Key, name: &str) -> Result<bool, Needs> {
    let (origin, now_ms) = (Origin::NewWorld, serving.scene.now.wall_ms());
    let assignment =
        Assignment { name, args: NO_ARGS, caller: "", origin, now_ms, anchor, id: None, timer: None };
    serving.start(serving.scene.false_starts);
    let Err(rejection) = runner::run(serving, &assignment)?.answer else { return Ok(true) };
    serving.txn.deed(Deed::FalseStart);
    serving.txn.remark(move |_| {
        tracing::error!("nobody can log in until the new world's handler succeeds: {}", rejection.message)
    });
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use unzoned_api::host::{Call, Effects, Host, TIMER_KIND};

    use super::*;
    use crate::leader::scheduler::Dispatch;
    use crate::leader::scheduler::Scheduler;
    use crate::leader::testing::{A, Bench, Game};

    /// At 10 s, a timer of 1 ms has been due from the start, and another is due once, at 9 s. After a few turns,
    /// returns when each is next due, and the lateness that is reported.
    fn after_an_outage(skips: bool) -> ([Option<u64>; 2], u64) {
        let Bench { cx, objects, peers } = &mut Bench::new(A);
        let keys = [(0, Some(1)), (9000, None)].map(|(due_ms, period_ms)| {
            let key = Key::new(TIMER_KIND, &format!("~0.{due_ms}"));
            let timer = Timer {
                name: "t".into(),
                args: Bytes::new(),
                caller: "".into(),
                due_ms,
                period_ms,
                skips,
                unrun: Vec::new(),
            };
            objects.write(cx.now.time, key.clone(), Some(timer.to_value()));
            let alarm = Alarm { due_ms, key: key.clone() };
            objects.draft.ring_at(alarm.first_ring(), alarm);
            key
        });
        let idle = Game(|_: &Call, _: &mut dyn Host| Ok(Effects::default()));
        let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(idle), 1);
        let (placement, broker) = (&mut Default::default(), &mut Default::default());
        let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
        for _ in 0..5 {
            dispatch.work();
            if let Some(alarm) = dispatch.jobs.ringer.poll(dispatch.cx.now, &dispatch.objects.draft) {
                dispatch.enqueue(crate::wire::errand::Errand::Alarm { alarm, set_by: A, is_early: false }, 0);
            }
        }
        let due_ms = |key| Some(Timer::from_value(objects.get(&key, Access::Read)?.as_ref()?)?.due_ms);
        (keys.map(due_ms), jobs.timers_late_ms())
    }

    #[test]
    fn runs_that_are_made_up_do_not_keep_another_timer_waiting_and_are_reported_late() {
        assert_eq!(after_an_outage(false), ([Some(3), None], 10_000));
    }

    #[test]
    fn more_timers_than_the_books_hold_all_come_back_when_the_clock_is_put_right() {
        const AHEAD_MS: u64 = 3_600_000;
        let Bench { cx, objects, peers } = &mut Bench::new(A);
        cx.config.alarms_in_memory = 64;
        let keys = Vec::from_iter((0..500).map(|n| Key::new(TIMER_KIND, &format!("~0.{n}"))));
        for key in &keys {
            let (name, args, caller, due_ms, unrun) = Default::default();
            let timer = Timer { name, args, caller, due_ms, period_ms: Some(10_000), skips: true, unrun };
            objects.write(cx.now.time, key.clone(), Some(timer.to_value()));
            let alarm = Alarm { due_ms, key: key.clone() };
            objects.draft.ring_at(alarm.first_ring(), alarm);
        }
        let idle = Game(|_: &Call, _: &mut dyn Host| Ok(Effects::default()));
        let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(idle), 1);
        let (placement, broker) = (&mut Default::default(), &mut Default::default());
        let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
        let ahead = [AHEAD_MS, 1000].map(|wall_ms| {
            dispatch.cx.now.wall_us = 1000 * wall_ms;
            for _ in 0..1000 {
                dispatch.cx.now.time = dispatch.cx.now.time + std::time::Duration::from_millis(50);
                dispatch.cx.now.wall_us += 50_000;
                dispatch.ring(true);
                dispatch.work();
                crate::leader::testing::commit(dispatch.cx, dispatch.objects, dispatch.peers);
            }
            let timer = |key| Timer::from_value(dispatch.objects.get(key, Access::Read)?.as_ref()?);
            keys.iter().filter(|key| timer(key).unwrap().due_ms > AHEAD_MS).count()
        });
        assert_eq!(ahead, [keys.len(), 0]);
    }

    #[test]
    fn a_timer_that_was_put_off_under_a_wrong_clock_comes_back_when_that_is_put_right() {
        const AHEAD_MS: u64 = 3_600_000;
        let Bench { cx, objects, peers } = &mut Bench::new(A);
        let (key, (name, args, caller, due_ms, unrun)) = (Key::new(TIMER_KIND, "~0.1"), Default::default());
        let timer = Timer { name, args, caller, due_ms, period_ms: Some(100), skips: true, unrun };
        let timer = timer.next(AHEAD_MS).unwrap();
        objects.write(cx.now.time, key.clone(), Some(timer.to_value()));
        let alarm = Alarm { due_ms: timer.due_ms, key: key.clone() };
        objects.draft.ring_at(alarm.first_ring().again_at(AHEAD_MS + 1000), alarm);
        let idle = Game(|_: &Call, _: &mut dyn Host| Ok(Effects::default()));
        let jobs = &mut Scheduler::new(cx, &objects.draft, Arc::new(idle), 1);
        let (placement, broker) = (&mut Default::default(), &mut Default::default());
        let mut dispatch = Dispatch { cx, objects, peers, placement, broker, jobs };
        for _ in 0..50 {
            dispatch.cx.now.time = dispatch.cx.now.time + std::time::Duration::from_millis(50);
            dispatch.ring(true);
            dispatch.work();
            crate::leader::testing::commit(dispatch.cx, dispatch.objects, dispatch.peers);
        }
        let stored = dispatch.objects.get(&key, Access::Read).unwrap().as_ref().unwrap();
        assert!(Timer::from_value(stored).unwrap().due_ms <= dispatch.cx.now.wall_ms() + 100);
    }

    #[test]
    fn a_timer_that_skips_runs_once_after_an_outage() {
        assert_eq!(after_an_outage(true).0, [Some(10_001), None]);
    }
}
