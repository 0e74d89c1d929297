//! Runs one handler, and logs what it did. Either all of a task goes into the open entry, or nothing.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use unzoned_api::host::{
    Access, Call, Effects, Host, LIST_REPEAT, Logic, Missing, Origin, Patience, Rejection, Repeat, Timer,
    Value, is_builtin,
};
use unzoned_api::{Key, code};

use super::attempt::{Attempt, Mint};
use super::dice::Throw;
use super::presence::check_endings;
use super::quota::{self, Bill, Receipts};
use super::serving::Serving;
use crate::Event;
use crate::leader::Context;
use crate::leader::gate::arrivals::OwnKinds;
use crate::leader::gate::crowds::{HotSpots, Measured};
use crate::leader::objects::Objects;
use crate::leader::placement::{Placement, is_own};
use crate::leader::route::job::{Remote, Turn};
use crate::observe::diary::Heading;
use crate::planted::{self, Bug};
use crate::request::Answer;
use crate::state::books::{Alarm, Books};
use crate::wire::errand::{Age, Need, Needs};

pub(crate) struct Runner {
    pub logic: Arc<dyn Logic>,
    /// `None` if the game has no hooks.
    pub patience: Option<Patience>,
    pub mint: Mint,
    /// For the leader's own choices, and never for a handler's.
    pub rng: SmallRng,
    /// How often the new world's handler has been rejected. Each try after that is another task.
    pub false_starts: u64,
    pub own_kinds: OwnKinds,
    pub hot_spots: HotSpots,
}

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

impl<'a> Assignment<'a> {
    pub fn heading(&self, Age { born_us, .. }: Age, logic: &dyn Logic) -> Heading<'a> {
        let is_made_up =
            matches!(self.origin, Origin::Player | Origin::Operator) && !logic.has_task(self.name);
        Heading { name: self.name, is_made_up, caller: self.caller, anchor: self.anchor, born_us }
    }
}

pub(crate) struct Finished {
    pub answer: Answer,
    pub wrote: bool,
}

impl Runner {
    pub fn new(logic: Arc<dyn Logic>, era: u64, seed: u64) -> Runner {
        Runner {
            patience: logic.patience(),
            logic,
            mint: Mint::new(era),
            rng: SmallRng::seed_from_u64(seed),
            false_starts: 0,
            own_kinds: OwnKinds::default(),
            hot_spots: HotSpots::default(),
        }
    }
}

/// Finishes the task, or says what it needs first.
pub(crate) fn run(serving: &mut Serving, task: Assignment) -> Result<Finished, Needs> {
    let Serving { cx, objects, peers, placement, waiting, runner, age, turn, .. } = serving;
    let Assignment { name, args, caller, origin, anchor, .. } = task;
    let seq = turn.seq.expect("the task's turn has started");
    let seed = Throw { anchor, seq, name, args }.seed(cx.config.secret, origin);
    let call = Call { name, args, caller, origin, now_ms: turn.luck.now_ms.unwrap_or(task.now_ms), seed };
    if turn.is_unsettled() {
        return Ok(Finished {
            answer: Err(give_up(cx, turn, &task, task.heading(*age, &*runner.logic))),
            wrote: false,
        });
    }
    let mut touched = Needs::with_capacity(8);
    touched.push(Need::sure(anchor, Access::Write));
    if let Remote::Answered(answer) = &turn.remote {
        cx.counters.count(Event::TasksWaited);
        cx.counters.count(if answer.is_ok() { Event::TasksCommitted } else { Event::TasksRejected });
        cx.diary.note_task(
            cx.now,
            task.heading(*age, &*runner.logic),
            &turn.story,
            &touched,
            answer.as_ref().err(),
        );
        placement.handle_task(cx, objects.usage(), peers, caller, &touched, 1);
        return Ok(Finished { answer: answer.clone(), wrote: false });
    }
    let mut attempt = Attempt::new(objects, waiting, &mut runner.mint, &mut turn.luck.minted, *age, touched);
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
        Some((Repeat::Answered, reply)) => {
            cx.counters.count(Event::IdsRepeated);
            return Ok(Finished { answer: Ok(reply.bytes().clone()), wrote: false });
        }
        Some((Repeat::Refused(rejection), _)) => {
            cx.counters.count(Event::IdsRepeated);
            return Ok(Finished { answer: Err(rejection), wrote: false });
        }
    };
    // The handler runs even if the id is missing. Only that shows whether the caller may send the task, and whether
    // it gets as far as any object. But the id may have committed, so what it touches is then only a guess.
    let (lacks_id, before) = (std::mem::take(&mut attempt.missed), attempt.touched.len());
    let count = if turn.waited { 1 } else { placement.sampling.next() };
    let began = (count > 0).then(cx.work_clock);
    let mut result = runner.logic.run(&call, &mut attempt);
    let took = began.map(|began| (cx.work_clock)() - began + cx.config.task_overhead);
    if origin == Origin::Operator {
        result = result.and_then(|it| check_endings(objects, &it).map(|()| it));
    }
    let lacks_objects = attempt.missed;
    attempt.touched[before..].iter_mut().for_each(|need| need.sure = !lacks_id);
    let charged = if lacks_id || lacks_objects {
        None
    } else {
        charge(cx, objects.draft.books(), &*runner.logic, &task, new_id.is_some(), result, &mut attempt).ok()
    };
    for need in &mut attempt.touched[1..] {
        need.own = is_own(&call, &need.key);
    }
    let Some((result, receipts)) = charged else {
        cx.counters.count(Event::AttemptsAbandoned);
        turn.has_paused = attempt.has_paused;
        let mut needs = attempt.touched;
        if lacks_objects && turn.needs_repeating() {
            let (mint, minted) = (&mut runner.mint, &mut turn.luck.minted);
            let mut again = Attempt::new(objects, waiting, mint, minted, *age, needs[..before].to_vec());
            (again.id, again.sent_as) = (id, sent_as);
            drop(runner.logic.run(&call, &mut again));
            let is_same = again.touched.iter().map(|need| &need.key).eq(needs.iter().map(|need| &need.key));
            turn.is_erratic = (!again.has_paused).then_some(!is_same);
        }
        if !turn.is_record(&needs) {
            turn.luck.now_ms = Some(call.now_ms);
        }
        placement.prefetch.learn(name, &needs, false);
        if lacks_objects {
            guess_the_rest(placement, &*runner.logic, &call, &mut needs);
        }
        if let Some(key) = new_id.and_then(|_| quota::key_of(caller))
            && needs.iter().all(|need| need.key != key)
        {
            needs.push(Need { own: is_own(&call, &key), key, access: Access::Write, sure: false });
        }
        return Err(needs);
    };
    for (key, _) in result.iter().flat_map(|effects| &effects.writes) {
        assert!(attempt.may_write(key), "the task {name} wrote {key} without asking for it");
    }

    let (now, touched) = (cx.now.time, attempt.touched);
    runner.own_kinds.learn(name, &touched);
    if turn.waited {
        tracing::trace!(target: "placement", task = name, "waited");
        cx.counters.count(Event::TasksWaited);
        placement.prefetch.learn(name, &touched, result.is_ok());
    }
    cx.diary.note_task(
        cx.now,
        task.heading(*age, &*runner.logic),
        &turn.story,
        &touched,
        result.as_ref().err(),
    );
    took.into_iter()
        .for_each(|took| runner.hot_spots.note(Measured { name, touched: &touched, took, count }));
    if count > 0
        && let Some(to) = placement.handle_task(cx, objects.usage(), peers, caller, &touched, count)
    {
        let set = result.iter().flat_map(|effects| &effects.alarms).map(|(key, _)| key);
        let periodic = task.timer.and_then(|timer| timer.period_ms).map(|_| anchor);
        placement.send_away(set.chain(periodic).cloned(), to);
    }
    receipts.into_iter().for_each(|(key, value)| objects.write(now, key, value));
    let effects = match result {
        Ok(effects) => effects,
        Err(rejection) => {
            cx.counters.count(Event::TasksRejected);
            return Ok(Finished { answer: Err(rejection), wrote: false });
        }
    };
    cx.counters.count(if repeated.is_some() { Event::IdsRepeated } else { Event::TasksCommitted });
    let id = new_id.map(|id| (id.clone(), Some(Value::new(effects.reply.clone()))));
    let wrote = !effects.writes.is_empty();
    for (key, value) in effects.writes.into_iter().chain(id) {
        if value.is_none() {
            cx.stuck.forget(&key);
            clear_alarm_of(objects, &key);
        }
        objects.write(now, key, value);
    }
    effects.alarms.into_iter().for_each(|(key, due_ms)| objects.draft.set_alarm(Alarm { due_ms, key }));
    Ok(Finished { answer: Ok(repeated.map_or(effects.reply, |it| it.bytes().clone())), wrote })
}

/// An attempt has stopped at an object that is missing.
pub(crate) fn guess_the_rest(placement: &mut Placement, logic: &dyn Logic, call: &Call, needs: &mut Needs) {
    let mut references = Vec::new();
    if !logic.peek_references(call.name, call.args, &mut references) {
        references = logic.references(call.name, call.args);
    }
    placement.prefetch.guess(call, references, needs);
}

/// If this is a timer that is about to be cancelled, and its alarm is in this cell's books.
fn clear_alarm_of(objects: &mut Objects, key: &Key) {
    if quota::is_timer(key)
        && let Some(Some(value)) = objects.get(key, Access::Write)
        && let Some(Timer { due_ms, .. }) = Timer::from_value(value)
    {
        objects.draft.clear_alarm(Alarm { due_ms, key: key.clone() });
    }
}

/// Counts what the task leaves behind against the quotas, which may turn it into a rejection.
fn charge(
    cx: &mut Context,
    books: &Books,
    logic: &dyn Logic,
    task: &Assignment,
    has_new_id: bool,
    result: Result<Effects, Rejection>,
    attempt: &mut Attempt,
) -> Result<(Result<Effects, Rejection>, Receipts), Missing> {
    let has_timers = |effects: &Effects| effects.writes.iter().any(|(key, _)| quota::is_timer(key));
    if !has_new_id && task.timer.is_none() && !result.as_ref().is_ok_and(has_timers) {
        return Ok((result, Receipts::new()));
    }
    let mut bill = Bill::default();
    if let Ok(effects) = &result {
        bill.add_timers(effects, books, cx.now.wall_ms(), attempt)?;
        if has_new_id {
            bill.add_id(task.caller, &effects.reply, logic.hooks().tracks_accounts());
        }
    }
    let is_used_up = |timer: &&Timer| match &result {
        _ if timer.period_ms.is_some() => false,
        Ok(effects) => effects.writes.iter().all(|(key, _)| key != task.anchor),
        Err(rejection) => rejection.is_verdict(),
    };
    task.timer.filter(is_used_up).into_iter().for_each(|timer| bill.add_timer(timer, -1));
    // A player must not be able to have a hook refused, nor a step of what the runtime has taken on.
    let limits = (!is_builtin(task.name)).then_some(&cx.config);
    match bill.settle(limits, cx.now.wall_ms(), attempt)? {
        Ok(receipts) => Ok((result, receipts)),
        Err(rejection) => {
            cx.counters.count(Event::TasksOverQuota);
            charge(cx, books, logic, task, has_new_id, Err(rejection), attempt)
        }
    }
}

fn give_up(cx: &mut Context, turn: &Turn, task: &Assignment, heading: Heading) -> Rejection {
    cx.counters.count(Event::TasksRejected);
    cx.counters.count(Event::TasksUnsettled);
    let message = format!(
        "each attempt at `{}` asked for other objects, the last for {}: take names only from its arguments and `tx`",
        task.name,
        turn.story.last_wait(),
    );
    if matches!(task.origin, Origin::Player | Origin::Operator | Origin::NewWorld) {
        cx.stuck.complain(task.name, task.anchor, &message);
    }
    let rejection = Rejection::new(code::UNSETTLED, message);
    cx.diary.note_task(cx.now, heading, &turn.story, &[], Some(&rejection));
    rejection
}
