//! Runs one handler. Either all of a task goes into its run's writes and deeds, or nothing.

use std::time::Duration;

use unzoned_api::host::{
    Access, Call, Effects, Host, LIST_REPEAT, Logic, Missing, Origin, Rejection, Repeat, Timer, Value,
    is_builtin,
};
use unzoned_api::outside::calls;
use unzoned_api::{Key, code};

use super::attempt::{Attempt, Prelude};
use super::deeds::{Deed, Sample};
use super::dice::{Throw, Watched};
use super::outcome::Lack;
use super::presence::check_endings;
use super::quota::{self, Bill, Receipts};
use super::serving::Serving;
use super::txn::Txn;
use super::{id_claims, room};
use crate::leader::placement::is_own;
use crate::leader::route::job::Remote;
use crate::planted::{self, Bug};
use crate::request::Answer;
use crate::state::books::Alarm;
use crate::wire::errand::{Need, Needs};
use crate::{Event, Fullness};

/// A task that is ready to be tried.
pub(crate) struct Assignment<'a> {
    pub name: &'a str,
    pub args: &'a [u8],
    pub caller: &'a str,
    pub origin: Origin,
    pub now_ms: u64,
    /// The session or timer that it belongs to, which the cell has for writing.
    pub anchor: &'a Key,
    /// The object for the caller's own id, if it gave one.
    pub id: Option<Key>,
    /// The anchor, if it is a timer.
    pub timer: Option<&'a Timer>,
}

pub(crate) struct Finished {
    pub answer: Answer,
    pub wrote: bool,
    /// A disk is full, too many of its name are bound, or its id is claimed, so it is as if the task had never come. The answer is only for timers and hooks.
    pub lacks_room: bool,
}

/// Finishes the task, or says what it needs first.
pub(crate) fn run(serving: &mut Serving, task: &Assignment) -> Result<Finished, Needs> {
    let (scene, turn) = (serving.scene, serving.turn);
    let &Assignment { name, args, caller, origin, anchor, .. } = task;
    if turn.is_unsettled() {
        return Ok(give_up(serving, task));
    }
    if let Remote::Answered(answer) = &turn.remote
        && serving.go.bound == 0
    {
        serving.txn.begin_attempt();
        serving.txn.count(Event::TasksWaited);
        serving.tally(answer.is_ok());
        sample(serving, task, (1, 1, Duration::ZERO), true, answer.as_ref().err());
        return Ok(Finished { answer: answer.clone(), wrote: false, lacks_room: false });
    }
    let (seq, count) = (serving.go.seq.expect("the task's turn has started"), serving.draw());
    let seed = &Watched::new(Throw { secret: scene.config.secret, anchor, seq, name, args, origin });
    let mut call = Call { name, args, caller, origin, now_ms: turn.luck.now_ms.unwrap_or(task.now_ms), seed };
    let mut attempt = Attempt::new(serving, Some(anchor));
    attempt.id = task.id.as_ref().or(task.timer.and(Some(anchor)));

    let first_reply = task.id.as_ref().map_or(Ok(None), |id| attempt.get(id, Access::Write));
    let mut repeated = first_reply.ok().flatten().filter(|_| !planted::is(Bug::ForgetIds));
    let new_id = task.id.as_ref().filter(|_| repeated.is_none());
    match repeated.as_ref().map(|it| (Repeat::of(name, origin, it.bytes()), it)) {
        None => {}
        Some((Repeat::Listed, _)) => call.name = LIST_REPEAT,
        Some((Repeat::Afresh, _)) => (repeated, attempt.id) = (None, None),
        Some((repeat @ (Repeat::Answered | Repeat::Refused(_)), reply)) => {
            serving.txn.count(Event::IdsRepeated);
            let answer = if let Repeat::Refused(why) = repeat { Err(why) } else { Ok(reply.bytes().clone()) };
            return Ok(Finished { answer, wrote: false, lacks_room: false });
        }
    }
    // The handler runs even if the id is missing. Only that shows whether the caller may send the task, and whether
    // it gets as far as any object.
    let lacks_id = std::mem::take(&mut attempt.missed);
    let (is_bound, mark) = (attempt.serving.go.bound != 0, attempt.serving.txn.mark());
    let is_taken =
        if new_id.is_some() && !lacks_id { id_claims::is_taken(&mut attempt, task) } else { Ok(false) };
    attempt.serving.txn.forget_since(mark);
    if matches!(is_taken, Ok(true)) {
        return Ok(Finished { answer: Err(room::refusal()), wrote: false, lacks_room: true });
    }
    let lacks_claims = std::mem::take(&mut attempt.missed);
    // To be bound, a task must claim its id. Until it can, nothing may depend on what it draws.
    let is_early = !is_bound && (lacks_id || lacks_claims);
    if is_early || scene.is_any_full {
        let fullness = new_id.map_or(Fullness::Roomy, |id| room::of_lender(scene, id));
        attempt.prelude = Some(Prelude { is_over: seed.flag(), is_all: is_early, fullness });
    }
    let weight = scene.common.weight(name, count);
    let began = (weight > 0).then(scene.clock);
    let mut result = attempt.run(&call);
    let took = began.map_or(Duration::ZERO, |began| (scene.clock)() - began);
    let fullness = attempt.prelude.take().map_or(scene.fullness, |it| it.fullness.max(scene.fullness));
    if seed.is_drawn() && matches!(origin, Origin::Player | Origin::Operator) {
        // A disk may stay full for days. Rather than bind the outcomes that add to it, a full cell refuses all alike.
        if fullness >= Fullness::Full && !is_bound {
            return Ok(without_room(serving));
        }
        if is_early {
            return Err(abandon_for_id(&mut attempt, task, &call, lacks_id, (took, weight)));
        }
        attempt.serving.outcome.drawn = attempt.serving.outcome.done + 1;
    }
    // A rejection does not use the id, but a bound task has a claim to give back.
    if lacks_claims && !attempt.missed && (result.is_ok() || is_bound) {
        return Err(abandon_for_id(&mut attempt, task, &call, false, (took, weight)));
    }
    if origin == Origin::Operator {
        result = result.and_then(|it| check_endings(&mut attempt.serving.txn, &it).map(|()| it));
    }
    let lacks_objects = attempt.missed;
    if scene.is_any_full
        && !lacks_id
        && !lacks_objects
        && result.as_ref().is_ok_and(|it| !room::is_there_for(task, it, new_id, &mut attempt))
    {
        return Ok(without_room(serving));
    }
    let has_timers = |effects: &Effects| effects.writes.iter().any(|(key, _)| quota::is_timer(key));
    let is_free = new_id.is_none() && task.timer.is_none() && !result.as_ref().is_ok_and(has_timers);
    let charged = (!lacks_id && !lacks_objects).then(|| {
        if is_free { Ok(Receipts::new()) } else { charge(task, new_id.is_some(), &mut result, &mut attempt) }
    });
    let Some(Ok(receipts)) = charged else {
        return Err(abandon(&mut attempt, task, &call, (lacks_id, lacks_objects), (took, weight)));
    };

    if weight > 0 || result.is_err() {
        let sample = sample(attempt.serving, task, (count, weight, took), true, result.as_ref().err());
        if let Ok(Effects { writes, alarms, .. }) = &result
            && !alarms.is_empty()
            && !writes.iter().any(|(key, _)| is_call(key))
        {
            sample.timers.extend(alarms.iter().map(|(key, _)| key.clone()));
        }
        if task.timer.is_some_and(|timer| timer.period_ms.is_some()) {
            sample.timers.push(anchor.clone());
        }
    } else {
        attempt.serving.txn.deed(Deed::Committed(name.into()));
    }
    for (key, value) in receipts {
        attempt.serving.txn.put(&key, value);
    }
    let wrote = result.as_ref().is_ok_and(|effects| !effects.writes.is_empty());
    let answer = result.map(|effects| enter(&mut attempt, name, effects, new_id));
    if turn.waited {
        serving.txn.count(Event::TasksWaited);
    }
    match repeated.filter(|_| answer.is_ok()) {
        Some(first) => {
            serving.txn.count(Event::IdsRepeated);
            Ok(Finished { answer: Ok(first.bytes().clone()), wrote, lacks_room: false })
        }
        None => {
            serving.tally(answer.is_ok());
            Ok(Finished { answer, wrote, lacks_room: false })
        }
    }
}

fn without_room(serving: &mut Serving) -> Finished {
    serving.txn.count(Event::TasksWithoutRoom);
    Finished { answer: Err(room::refusal()), wrote: false, lacks_room: true }
}

/// The task lacks its id, or what shows whether another has claimed that.
#[cold]
fn abandon_for_id(
    attempt: &mut Attempt,
    task: &Assignment,
    call: &Call,
    lacks_id: bool,
    timing: (Duration, u8),
) -> Needs {
    if !lacks_id {
        _ = id_claims::is_taken(attempt, task);
    }
    abandon(attempt, task, call, (lacks_id, false), timing)
}

/// Says what the task needs, and leaves the leader what it takes to guess the rest.
#[inline(never)]
fn abandon(
    attempt: &mut Attempt,
    task: &Assignment,
    call: &Call,
    (lacks_id, lacks_objects): (bool, bool),
    (took, weight): (Duration, u8),
) -> Needs {
    let (turn, logic, has_paused) = (attempt.serving.turn, attempt.serving.logic, attempt.has_paused);
    let (mut needs, mut is_erratic) = (attempt.abandon(), turn.is_erratic);
    note_own(call.caller, &mut needs);
    // The id may have committed, so all after it is only a guess.
    needs.iter_mut().skip(2).for_each(|need| need.sure = !lacks_id);
    if lacks_objects && !has_paused && turn.needs_repeating() {
        let mut again = Attempt::new(attempt.serving, Some(task.anchor));
        again.id = attempt.id;
        task.id.iter().for_each(|id| drop(again.get(id, Access::Write)));
        drop(again.run(call));
        let is_same = again.abandon().iter().map(|need| &need.key).eq(needs.iter().map(|need| &need.key));
        is_erratic = (!again.has_paused).then_some(!is_same);
    }
    let has_new_id = task.id.is_some() && attempt.id.is_some() && call.name != LIST_REPEAT;
    attempt.serving.go.has_paused = Some(has_paused);
    attempt.serving.go.lack = Some(Box::new(Lack {
        name: call.name.into(),
        caller: call.caller.into(),
        now_ms: call.now_ms,
        references: lacks_objects.then(|| references(logic, call)),
        quota: has_new_id.then(|| quota::key_of(call.caller)).flatten(),
        is_erratic,
        timing: (took, if lacks_objects { weight } else { 0 }),
    }));
    needs
}

/// Writes what a task has done, and its id. Returns its reply.
#[inline]
fn enter(attempt: &mut Attempt, name: &str, effects: Effects, new_id: Option<&Key>) -> bytes::Bytes {
    let Effects { reply, mut writes, alarms } = effects;
    for (key, value) in &mut writes {
        let txn = &mut attempt.serving.txn;
        if value.is_none() {
            txn.deed(Deed::Unstuck(key.clone()));
            clear_alarm_of(txn, key);
        }
        assert!(
            txn.put(key, value.take()) || attempt.has_minted(key),
            "the task {name} wrote {key} without asking for it"
        );
    }
    let txn = &mut attempt.serving.txn;
    new_id.into_iter().for_each(|id| _ = txn.put(id, Some(Value::new(reply.clone()))));
    for alarm in alarms.into_iter().map(|(key, due_ms)| Alarm { due_ms, key }) {
        txn.deed(Deed::SetAlarm(alarm.first_ring(), alarm));
    }
    reply
}

/// Has the leader look at a finished task, which stands for `count`, and at what its latest attempt has touched if it `has_run`.
#[inline(never)]
fn sample<'s>(
    Serving { logic, txn, turn, .. }: &'s mut Serving,
    task: &Assignment,
    (count, weight, took): (u8, u8, Duration),
    has_run: bool,
    rejection: Option<&Rejection>,
) -> &'s mut Sample {
    let is_sent = matches!(task.origin, Origin::Player | Origin::Operator);
    let (first, mut touched) = (txn.deeds.touched.len(), std::mem::take(&mut txn.deeds.touched));
    if has_run {
        txn.add_touched(Some(task.anchor), &mut touched);
    }
    if touched.get(first + 1).is_some_and(|need| is_call(&need.key)) {
        touched.truncate(first + 1);
    }
    note_own(task.caller, &mut touched[first..]);
    txn.deeds.touched = touched;
    txn.deed(Deed::Sample(txn.deeds.samples.len()));
    txn.deeds.samples.push_mut(Sample {
        name: task.name.into(),
        is_made_up: is_sent && (rejection.is_some() || task.id.is_some()) && !logic.has_task(task.name),
        caller: task.caller.into(),
        anchor: task.anchor.clone(),
        born_us: txn.age.born_us,
        story: turn.story.clone(),
        waited: turn.waited,
        count,
        weight,
        touched: first..txn.deeds.touched.len(),
        took,
        rejection: rejection.cloned(),
        timers: Vec::new(),
    })
}

/// Placement is not told of an outside call or its timer, so it never gives them to a cell that may be dying.
fn is_call(key: &Key) -> bool {
    key.is_of_kind(calls::KIND)
}

fn note_own(caller: &str, touched: &mut [Need]) {
    touched.iter_mut().skip(1).for_each(|need| need.own = is_own(caller, &need.key));
}

fn references(logic: &dyn Logic, call: &Call) -> Vec<Key> {
    let mut keys = Vec::new();
    if logic.peek_references(call.name, call.args, &mut keys) {
        keys
    } else {
        logic.references(call.name, call.args)
    }
}

/// If this is a timer that is about to be cancelled.
fn clear_alarm_of(txn: &mut Txn, key: &Key) {
    if quota::is_timer(key)
        && let Some(Some(value)) = txn.get(key, Access::Write)
        && let Some(Timer { due_ms, .. }) = Timer::from_value(&value)
    {
        txn.deed(Deed::ClearAlarm(Alarm { due_ms, key: key.clone() }));
    }
}

/// Counts what the task leaves behind against the quotas, which may turn it into a rejection.
fn charge(
    task: &Assignment,
    has_new_id: bool,
    result: &mut Result<Effects, Rejection>,
    attempt: &mut Attempt,
) -> Result<Receipts, Missing> {
    let (mut bill, scene) = (Bill::default(), attempt.serving.scene);
    if let Ok(effects) = result {
        bill.add_timers(effects, scene.now.wall_ms(), attempt, |it, alarm| it.serving.txn.has_alarm(alarm))?;
        if has_new_id {
            bill.add_id(task.caller, &effects.reply);
        }
    }
    let is_used_up = |timer: &&Timer| match &*result {
        _ if timer.period_ms.is_some() => false,
        Ok(effects) => effects.writes.iter().all(|(key, _)| key != task.anchor),
        Err(rejection) => rejection.is_verdict(),
    };
    task.timer.filter(is_used_up).into_iter().for_each(|timer| bill.add_timer(timer, -1));
    // A player must not be able to have a hook refused, nor a step of what the runtime has taken on, nor what has been paid for.
    let is_owed = is_builtin(task.name) || task.timer.is_some_and(Timer::takes_an_answer);
    let limits = (!is_owed).then_some(scene.config);
    match bill.settle(limits, scene.now.wall_ms(), attempt)? {
        Ok(receipts) => Ok(receipts),
        Err(rejection) => {
            attempt.serving.txn.count(Event::TasksOverQuota);
            *result = Err(rejection);
            charge(task, has_new_id, result, attempt)
        }
    }
}

fn give_up(serving: &mut Serving, task: &Assignment) -> Finished {
    serving.txn.count(Event::TasksUnsettled);
    let message = format!(
        "each attempt at `{}` asked for other objects, the last for {}: take names only from its arguments and `tx`",
        task.name,
        serving.turn.story.last_wait(),
    );
    let complaint =
        matches!(task.origin, Origin::Player | Origin::Operator | Origin::NewWorld).then(|| message.clone());
    reject(serving, task, Rejection::new(code::UNSETTLED, message), complaint)
}

/// Rejects a task whose handler has not run to its end.
pub(super) fn reject(
    serving: &mut Serving,
    task: &Assignment,
    rejection: Rejection,
    complaint: Option<String>,
) -> Finished {
    if let Some(why) = complaint {
        let (name, anchor) = (task.name.to_owned(), task.anchor.clone());
        serving.txn.remark(move |cx| cx.stuck.complain(&name, &anchor, &why));
    }
    serving.tally(false);
    sample(serving, task, (0, 1, Duration::ZERO), false, Some(&rejection));
    Finished { answer: Err(rejection), wrote: false, lacks_room: false }
}
