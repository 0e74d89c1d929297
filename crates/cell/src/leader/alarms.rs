//! Work that no player asks for: timers, the expiry of sessions, and the world's first handler.
//!
//! An alarm rings again and again until it is cleared. The timer that it names is consumed in the same
//! record as the task that it starts, so that task runs exactly once.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_api::host::{Access, Origin, Timer, Value};

use super::draft::Draft;
use super::job::Needs;
use super::mail::Hint;
use super::presence;
use super::requests::Serving;
use super::runner::Order;
use super::session::Session;
use crate::books::{Alarm, Op};
use crate::query::Step;
use crate::request::SESSION_KIND;
use crate::{CellId, Event, Now, Time};

const RING_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Exists once the world's first handler has run.
pub(super) const WORLD: &str = "$world";
/// An empty MessagePack map.
const NO_ARGS: &[u8] = &[0x80];

#[derive(Debug)]
pub(super) struct Ringer {
    upcoming: BTreeSet<Alarm>,
    rung: VecDeque<(Time, Alarm)>,
}

impl Ringer {
    pub fn new(draft: &Draft) -> Ringer {
        Ringer { upcoming: draft.books().alarms().clone(), rung: VecDeque::new() }
    }

    pub fn poll(&mut self, now: Now, draft: &mut Draft) -> Option<Alarm> {
        self.upcoming.extend(draft.new_alarms.drain(..));
        loop {
            let again = self.rung.pop_front_if(|(at, _)| *at <= now.time).map(|(_, alarm)| alarm);
            let is_due = self.upcoming.first().is_some_and(|alarm| alarm.due_ms <= now.wall_ms());
            let alarm = again.or_else(|| is_due.then(|| self.upcoming.pop_first()).flatten())?;
            if draft.books().alarms().contains(&alarm) {
                self.rung.push_back((now.time + RING_AGAIN_AFTER, alarm.clone()));
                return Some(alarm);
            }
        }
    }

    pub fn wake_at(&self, now: Now, draft: &Draft) -> Option<Time> {
        let due_ms =
            self.upcoming.first().into_iter().chain(&draft.new_alarms).map(|alarm| alarm.due_ms).min()?;
        Some(now.time + Duration::from_micros(due_ms.saturating_mul(1000).saturating_sub(now.wall_us)))
    }
}

pub(super) fn clear(draft: &mut Draft, alarm: Alarm) {
    if draft.books().alarms().contains(&alarm) {
        draft.record(Op::ClearAlarm(alarm));
    }
}

/// Does what an alarm is for, if that has not been done, and has the alarm cleared.
pub(super) fn answer(serving: &mut Serving, alarm: &Alarm, set_by: CellId) -> Result<(), Needs> {
    // The clock of the cell that set the alarm may be ahead of ours.
    let now_ms = serving.cx.now.wall_ms().max(alarm.due_ms);
    if let Some(value) = serving.desk.require(&alarm.key, Access::Write, serving.age)? {
        if alarm.key.kind() == SESSION_KIND {
            let session = Session::from_value(&value).filter(|session| session.alarm_ms == alarm.due_ms);
            session.map_or(Ok(()), |session| presence::look_in(serving, &alarm.key, session, now_ms))?;
        } else if let Some(timer) = Timer::from_value(&value).filter(|timer| timer.due_ms == alarm.due_ms) {
            fire(serving, &alarm.key, timer, now_ms)?;
        }
    }
    let draft = &mut serving.desk.holdings.draft;
    if set_by == draft.here() {
        clear(draft, alarm.clone());
    } else {
        draft.hint(set_by, Hint::AlarmDone(alarm.clone()));
    }
    Ok(())
}

fn fire(serving: &mut Serving, key: &Key, timer: Timer, now_ms: u64) -> Result<(), Needs> {
    let Serving { cx, desk, runner, age, turn } = serving;
    let Timer { name, args, caller, .. } = &timer;
    let (origin, waited, story) = (Origin::Timer, turn.waited, &turn.story);
    let order = Order { name, args, caller, origin, now_ms, age: *age, anchor: key, id: None, waited, story };
    if let Err(rejection) = runner.run(cx, desk, order)?.answer {
        if let Some(later) = timer.put_off(&rejection, now_ms) {
            if timer.first_try_ms.is_none() {
                tracing::warn!(task = %name, "a scheduled task is put off: {}", rejection.message);
            }
            rewind(serving, key, Some((later.due_ms, later.to_value())));
            return Ok(());
        }
        tracing::warn!(task = %name, code = %rejection.code, "a scheduled task was rejected: {}", rejection.message);
    }
    cx.counters.count(Event::TimersFired);
    let cancelled_itself = !matches!(desk.holdings.get(key, Access::Write), Some(Some(_)));
    let due_ms = timer.period_ms.and_then(|period_ms| timer.due_ms.checked_add(period_ms.max(1)));
    let next =
        due_ms.filter(|_| !cancelled_itself).map(|due_ms| (due_ms, Timer { due_ms, ..timer }.to_value()));
    rewind(serving, key, next);
    Ok(())
}

/// Writes an object with its next alarm, or deletes it.
fn rewind(serving: &mut Serving, key: &Key, next: Option<(u64, Value)>) {
    let (due_ms, value) = next.unzip();
    serving.desk.holdings.write(serving.cx.now.time, key.clone(), value);
    if let Some(due_ms) = due_ms {
        serving.desk.holdings.draft.set_alarm(Alarm { due_ms, key: key.clone() });
    }
}

/// Each cell does this once. The first to hold [`WORLD`] runs the handler, and the others find it done.
pub(super) fn begin(Serving { cx, desk, runner, age, turn }: &mut Serving) -> Result<(), Needs> {
    let key = Key::from(WORLD);
    let is_new = desk.require(&key, Access::Read, *age)?.is_none();
    if is_new && cx.layout.restored {
        // The handler ran in the world that was backed up. This one write opens all of the restored one.
        if desk.holdings.draft.books().notes().restore.is_none_or(|restore| restore.step < Step::Open) {
            return Ok(());
        }
        desk.require(&key, Access::Write, *age)?;
        desk.holdings.write(cx.now.time, key, Some(Value::new(Bytes::new())));
    } else if is_new {
        desk.require(&key, Access::Write, *age)?;
        let (origin, now_ms) = (Origin::NewWorld, cx.now.wall_ms());
        let order = Order {
            name: "",
            args: NO_ARGS,
            caller: "",
            origin,
            now_ms,
            age: *age,
            anchor: &key,
            id: None,
            waited: false,
            story: &turn.story,
        };
        if let Err(rejection) = runner.run(cx, desk, order)?.answer {
            tracing::error!(
                "nobody can log in until the new world's handler succeeds: {}",
                rejection.message
            );
            return Ok(());
        }
        desk.holdings.write(cx.now.time, key, Some(Value::new(Bytes::new())));
    }
    desk.holdings.draft.record(Op::Begun);
    Ok(())
}
