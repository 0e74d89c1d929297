//! Runs one handler. Either all of a task goes into its run's writes and deeds, or nothing.

use std::ops::Range;
use std::time::Duration;

use unzoned_api::host::{
    Access, Call, Effects, Host, LIST_REPEAT, Logic, Missing, Origin, Rejection, Repeat, Timer, Value,
    is_builtin,
};
use unzoned_api::outside::calls;
use unzoned_api::{Key, code};

use super::attempt::Attempt;
use super::deeds::{Deed, Sample};
use super::dice::Throw;
use super::outcome::Lack;
use super::presence::check_endings;
use super::quota::{self, Bill, Receipts};
use super::serving::Serving;
use super::txn::Txn;
use crate::Event;
use crate::leader::placement::is_own;
use crate::leader::route::job::Remote;
use crate::planted::{self, Bug};
use crate::request::Answer;
use crate::state::books::Alarm;
use crate::wire::errand::{Need, Needs};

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
}

/// Finishes the task, or says what it needs first.
pub(crate) fn run(serving: &mut Serving, task: Assignment) -> Result<Finished, Needs> {
    let (scene, logic, turn) = (serving.scene, serving.logic, serving.turn);
    let Assignment { name, args, caller, origin, anchor, .. } = task;
    if turn.is_unsettled() {
        return Ok(give_up(serving, &task));
    }
    let (touched, first) = ([Need::sure(anchor, Access::Write)], serving.txn.deeds.touched.len());
    if let Remote::Answered(answer) = &turn.remote {
        serving.txn.deeds.touched.extend(touched);
        serving.txn.count(Event::TasksWaited);
        serving.tally(answer.is_ok());
        sample(serving, &task, (1, 1, Duration::ZERO), first..first + 1, answer.as_ref().err());
        return Ok(Finished { answer: answer.clone(), wrote: false });
    }
    let (seq, count) = (serving.go.seq.expect("the task's turn has started"), serving.draw());
    let seed = Throw { anchor, seq, name, args }.seed(scene.config.secret, origin);
    let call = Call { name, args, caller, origin, now_ms: turn.luck.now_ms.unwrap_or(task.now_ms), seed };
    let mark = serving.txn.mark();
    let mut attempt = Attempt::new(&mut serving.txn, &mut serving.go.minted, &touched);
    let mut id = task.id.as_ref().or(task.timer.and(Some(anchor)));
    let sent_as = matches!(origin, Origin::Player | Origin::Operator).then_some((anchor, seq));
    (attempt.id, attempt.sent_as) = (id, sent_as);

    let first_reply = task.id.as_ref().map_or(Ok(None), |id| attempt.get(id, Access::Write));
    let mut repeated = first_reply.ok().flatten().filter(|_| !planted::is(Bug::ForgetIds));
    let (call, new_id) = match repeated.as_ref().map(|it| (Repeat::of(name, origin, it.bytes()), it)) {
        None => (call, task.id.as_ref()),
        Some((Repeat::Listed, _)) => (Call { name: LIST_REPEAT, ..call }, None),
        Some((Repeat::Afresh, _)) => {
            (repeated, id, attempt.id) = (None, None, None);
            (call, None)
        }
        Some((repeat @ (Repeat::Answered | Repeat::Refused(_)), reply)) => {
            serving.txn.deeds.touched.truncate(first);
            serving.txn.count(Event::IdsRepeated);
            let answer = if let Repeat::Refused(why) = repeat { Err(why) } else { Ok(reply.bytes().clone()) };
            return Ok(Finished { answer, wrote: false });
        }
    };
    // The handler runs even if the id is missing. Only that shows whether the caller may send the task, and whether
    // it gets as far as any object. But the id may have committed, so what it touches is then only a guess.
    let (lacks_id, before) = (std::mem::take(&mut attempt.missed), attempt.touched().len());
    let weight = scene.common.weight(name, count);
    let began = (weight > 0).then(scene.clock);
    let mut result = logic.run(&call, &mut attempt);
    let took = began.map_or(Duration::ZERO, |began| (scene.clock)() - began);
    if origin == Origin::Operator {
        result = result.and_then(|it| check_endings(attempt.txn, &it).map(|()| it));
    }
    let lacks_objects = attempt.missed;
    attempt.touched()[before..].iter_mut().for_each(|need| need.sure = !lacks_id);
    let charged =
        (!lacks_id && !lacks_objects).then(|| charge(&task, new_id.is_some(), result, &mut attempt));
    let Some(Ok((result, receipts))) = charged else {
        let (has_paused, mut needs) = (attempt.has_paused, attempt.into_touched());
        note_own(&call, &mut needs);
        let mut is_erratic = turn.is_erratic;
        if lacks_objects && !has_paused && turn.needs_repeating() {
            let mut again = Attempt::new(&mut serving.txn, &mut serving.go.minted, &needs[..before]);
            (again.id, again.sent_as) = (id, sent_as);
            drop(logic.run(&call, &mut again));
            let (has_paused, others) = (again.has_paused, again.into_touched());
            let is_same = others.iter().map(|need| &need.key).eq(needs.iter().map(|need| &need.key));
            is_erratic = (!has_paused).then_some(!is_same);
        }
        serving.txn.forget_since(mark);
        serving.go.has_paused = Some(has_paused);
        serving.go.lack = Some(Box::new(Lack {
            name: call.name.into(),
            caller: caller.into(),
            now_ms: call.now_ms,
            references: lacks_objects.then(|| references(logic, &call)),
            quota: new_id.and_then(|_| quota::key_of(caller)),
            is_erratic,
            timing: (took, if lacks_objects { weight } else { 0 }),
        }));
        return Err(needs);
    };
    for (key, _) in result.iter().flat_map(|effects| &effects.writes) {
        assert!(attempt.may_write(key), "the task {name} wrote {key} without asking for it");
    }

    if weight > 0 || result.is_err() {
        note_own(&call, attempt.touched());
        // Placement is not told of an outside call or its timer, so it never gives them to a cell that may be dying.
        let is_call = |key: &Key| key.kind() == calls::KIND;
        let is_step = attempt.touched().get(1).is_some_and(|need| is_call(&need.key));
        let touched = first..if is_step { first + 1 } else { serving.txn.deeds.touched.len() };
        let sample = sample(serving, &task, (count, weight, took), touched, result.as_ref().err());
        let effects = result.iter().filter(|effects| !effects.writes.iter().any(|(key, _)| is_call(key)));
        let set = effects.flat_map(|effects| &effects.alarms).map(|(key, _)| key);
        sample
            .timers
            .extend(set.chain(task.timer.and_then(|timer| timer.period_ms).map(|_| anchor)).cloned());
    } else {
        serving.txn.deeds.touched.truncate(first);
        serving.txn.deed(Deed::Committed(name.into()));
    }
    if turn.waited {
        serving.txn.count(Event::TasksWaited);
    }
    if repeated.is_some() && result.is_ok() {
        serving.txn.count(Event::IdsRepeated);
    } else {
        serving.tally(result.is_ok());
    }
    receipts.into_iter().for_each(|(key, value)| serving.txn.put(&key, value));
    let wrote = result.as_ref().is_ok_and(|effects| !effects.writes.is_empty());
    let answer = result.map(|effects| enter(&mut serving.txn, effects, new_id));
    Ok(Finished { answer: answer.map(|reply| repeated.map_or(reply, |it| it.bytes().clone())), wrote })
}

/// Writes what a task has done, and its id. Returns its reply.
#[inline]
fn enter(txn: &mut Txn, Effects { reply, writes, alarms }: Effects, new_id: Option<&Key>) -> bytes::Bytes {
    for (key, value) in writes {
        if value.is_none() {
            txn.deed(Deed::Unstuck(key.clone()));
            clear_alarm_of(txn, &key);
        }
        txn.put(&key, value);
    }
    new_id.into_iter().for_each(|id| txn.put(id, Some(Value::new(reply.clone()))));
    for alarm in alarms.into_iter().map(|(key, due_ms)| Alarm { due_ms, key }) {
        txn.deed(Deed::SetAlarm(alarm.first_ring(), alarm));
    }
    reply
}

/// Has the leader look at a finished task, which stands for `count`.
pub(super) fn sample<'s>(
    Serving { logic, txn, turn, .. }: &'s mut Serving,
    task: &Assignment,
    (count, weight, took): (u8, u8, Duration),
    touched: Range<usize>,
    rejection: Option<&Rejection>,
) -> &'s mut Sample {
    let is_sent = matches!(task.origin, Origin::Player | Origin::Operator);
    txn.deed(Deed::Sample(txn.deeds.samples.len()));
    txn.deeds.samples.push_mut(Sample {
        name: task.name.into(),
        is_made_up: is_sent && !logic.has_task(task.name),
        caller: task.caller.into(),
        anchor: task.anchor.clone(),
        born_us: txn.age.born_us,
        story: turn.story.clone(),
        waited: turn.waited,
        count,
        weight,
        touched,
        took,
        rejection: rejection.cloned(),
        timers: Vec::new(),
    })
}

fn note_own(call: &Call, touched: &mut [Need]) {
    touched[1..].iter_mut().for_each(|need| need.own = is_own(call, &need.key));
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
    result: Result<Effects, Rejection>,
    attempt: &mut Attempt,
) -> Result<(Result<Effects, Rejection>, Receipts), Missing> {
    let has_timers = |effects: &Effects| effects.writes.iter().any(|(key, _)| quota::is_timer(key));
    if !has_new_id && task.timer.is_none() && !result.as_ref().is_ok_and(has_timers) {
        return Ok((result, Receipts::new()));
    }
    let (mut bill, scene) = (Bill::default(), attempt.txn.scene);
    if let Ok(effects) = &result {
        bill.add_timers(effects, scene.now.wall_ms(), attempt, |it, alarm| it.txn.has_alarm(alarm))?;
        if has_new_id {
            bill.add_id(task.caller, &effects.reply);
        }
    }
    let is_used_up = |timer: &&Timer| match &result {
        _ if timer.period_ms.is_some() => false,
        Ok(effects) => effects.writes.iter().all(|(key, _)| key != task.anchor),
        Err(rejection) => rejection.is_verdict(),
    };
    task.timer.filter(is_used_up).into_iter().for_each(|timer| bill.add_timer(timer, -1));
    // A player must not be able to have a hook refused, nor a step of what the runtime has taken on.
    let limits = (!is_builtin(task.name)).then_some(scene.config);
    match bill.settle(limits, scene.now.wall_ms(), attempt)? {
        Ok(receipts) => Ok((result, receipts)),
        Err(rejection) => {
            attempt.txn.count(Event::TasksOverQuota);
            charge(task, has_new_id, Err(rejection), attempt)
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
    sample(serving, task, (0, 1, Duration::ZERO), 0..0, Some(&rejection));
    Finished { answer: Err(rejection), wrote: false }
}
