//! Runs one handler, and logs what it did. Either all of a task goes into the open entry, or nothing.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use smallvec::SmallVec;
use unzoned_api::host::{
    Access, Call, Effects, Host, Logic, Missing, Origin, Patience, Rejection, Timer, Value,
};
use unzoned_api::{Key, code};

use super::attempt::{Attempt, Mint};
use super::habits::{self, Habits};
use super::heat::HEAVY;
use super::job::{Age, Need, Needs, Turn};
use super::quota::{self, Bill, Receipts};
use super::trail::LEAVES_TRAIL;
use super::{Context, Desk, household};
use crate::books::Alarm;
use crate::planted::{self, Bug};
use crate::request::{Answer, SESSION_KIND};
use crate::{CellId, Event};

pub(super) struct Runner {
    pub logic: Arc<dyn Logic>,
    /// `None` if the game has no hooks.
    pub patience: Option<Patience>,
    pub habits: Habits,
    pub mint: Mint,
    pub rng: SmallRng,
}

/// A task that is ready to be tried.
pub(super) struct Order<'a> {
    pub name: &'a str,
    pub args: &'a [u8],
    pub caller: &'a str,
    pub origin: Origin,
    pub now_ms: u64,
    pub age: Age,
    /// The session or timer that it belongs to, which the cell has for writing.
    pub anchor: &'a Key,
    /// The object for the caller's own id, if it gave one.
    pub id: Option<Key>,
    /// The anchor, if it is a timer.
    pub timer: Option<&'a Timer>,
}

pub(super) struct Finished {
    pub answer: Answer,
    pub wrote: bool,
}

impl Runner {
    pub fn new(logic: Arc<dyn Logic>, era: u64, seed: u64) -> Runner {
        Runner {
            patience: logic.patience(),
            logic,
            habits: Habits::default(),
            mint: Mint::new(era),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Finishes the task, or says what it needs first.
    pub fn run(
        &mut self,
        cx: &mut Context,
        desk: &mut Desk,
        turn: &mut Turn,
        order: Order,
    ) -> Result<Finished, Needs> {
        let Order { name, args, caller, origin, age, anchor, .. } = order;
        let seed = *turn.luck.seed.get_or_insert_with(|| self.rng.random());
        let call =
            Call { name, args, caller, origin, now_ms: turn.luck.now_ms.unwrap_or(order.now_ms), seed };
        if turn.is_unsettled() {
            return Ok(Finished { answer: Err(give_up(cx, turn, &order)), wrote: false });
        }
        let mut touched = Needs::with_capacity(8);
        touched.push(Need::sure(anchor, Access::Write));
        let mut attempt = Attempt::new(desk, &mut self.mint, &mut turn.luck.minted, age, touched);

        let first_reply = order.id.as_ref().map_or(Ok(None), |id| attempt.get(id, Access::Write));
        let result = match first_reply {
            Ok(Some(reply)) if !planted::is(Bug::ForgetIds) => {
                cx.counters.count(Event::IdsRepeated);
                return Ok(Finished { answer: Ok(reply.bytes().clone()), wrote: false });
            }
            Ok(_) => Some(self.logic.run(&call, &mut attempt)),
            Err(_) => None,
        };
        let charged =
            result.filter(|_| !attempt.missed).and_then(|it| charge(cx, &order, it, &mut attempt).ok());
        for need in &mut attempt.touched[1..] {
            need.own = habits::is_own(&call, &need.key);
        }
        let Some((result, receipts)) = charged else {
            cx.counters.count(Event::AttemptsAbandoned);
            let mut needs = attempt.touched;
            if !turn.is_record(needs.len()) {
                turn.luck.now_ms = Some(call.now_ms);
            }
            self.habits.learn(&call, &needs, false);
            let usage = order.id.as_ref().and_then(|_| quota::key_of(caller));
            self.habits.guess(&call, self.logic.references(name, args), usage, &mut needs);
            return Err(needs);
        };
        for (key, _) in result.iter().flat_map(|effects| &effects.writes) {
            assert!(attempt.may_write(key), "the task {name} wrote {key} without asking for it");
        }

        let (now, touched) = (cx.now.time, attempt.touched);
        if turn.waited {
            tracing::trace!(target: "placement", task = name, "waited");
            cx.counters.count(Event::TasksWaited);
            self.habits.learn(&call, &touched, result.is_ok());
        }
        desk.placement.load.count_task();
        cx.diary.note_task(cx.now, &order, &turn.story, &touched, result.as_ref().err());
        self.note_uses(cx, desk, &call, &touched);
        receipts.into_iter().for_each(|(key, value)| desk.holdings.write(now, key, value));
        let effects = match result {
            Ok(effects) => effects,
            Err(rejection) => {
                cx.counters.count(Event::TasksRejected);
                return Ok(Finished { answer: Err(rejection), wrote: false });
            }
        };
        cx.counters.count(Event::TasksCommitted);
        let id = order.id.map(|id| (id, Some(Value::new(effects.reply.clone()))));
        let wrote = !effects.writes.is_empty();
        for (key, value) in effects.writes.into_iter().chain(id) {
            if value.is_none() {
                cx.stuck.forget(&key);
            }
            desk.holdings.write(now, key, value);
        }
        effects
            .alarms
            .into_iter()
            .for_each(|(key, due_ms)| desk.holdings.draft.set_alarm(Alarm { due_ms, key }));
        Ok(Finished { answer: Ok(effects.reply), wrote })
    }

    /// Tells placement what a finished task has used. The anchor's use is counted once for each request.
    fn note_uses(&self, cx: &mut Context, desk: &mut Desk, call: &Call, touched: &[Need]) {
        let (now, anchor, here) = (cx.now.time, &touched[0].key, desk.here());
        let lives_here = desk.holdings.cache.get(anchor).is_some();
        let mut heaviest: Option<(CellId, f32)> = None;
        let mut hottest: Option<(&Key, f32)> = None;
        let mut heavy = SmallVec::<[&Key; 4]>::new();
        for Need { key, access, own, .. } in touched[1..].iter().filter(|need| !need.key.is_internal()) {
            let Some((owner, weight)) = desk.holdings.note_use(now, key, *access) else {
                continue;
            };
            if owner == here && weight >= HEAVY {
                desk.shedding.note_heavy(key);
                heavy.extend((!own).then_some(key));
            }
            if owner == here && weight >= hottest.map_or(LEAVES_TRAIL, |(_, most)| most) {
                hottest = Some((key, weight));
            }
            if *own && owner == here && lives_here {
                desk.holdings.cache.get_mut(key).expect("it is ours").heat.attended_at = Some(now);
            }
            // A player who is on the move touches the old place and the new, and the new one is the news.
            let rank = |(cell, weight): (CellId, f32)| (cell != here && weight >= HEAVY, weight);
            if !own && heaviest.is_none_or(|most| rank((owner, weight)) > rank(most)) {
                heaviest = Some((owner, weight));
            }
        }
        if let Some((hottest, _)) = hottest {
            desk.trails.note(now, cx.config.linger, hottest, &touched[1..]);
        }
        for key in heavy.iter().filter(|_| heavy.len() > 1) {
            desk.holdings.cache.get_mut(key).expect("it is ours").heat.joint_per_s += 1.0;
        }
        let drawn_to =
            heaviest.filter(|&heaviest| household::vote(now, desk, anchor, heaviest)).map(|(to, _)| to);
        let is_loose =
            lives_here && anchor.kind() == SESSION_KIND && heaviest.is_none_or(|(_, weight)| weight < HEAVY);
        let rate = || desk.holdings.cache.get(anchor).map_or(0.0, |entry| entry.heat.uses_per_s(now));
        if let Some(to) = drawn_to.or_else(|| is_loose.then(|| desk.shedding.evict(rate)).flatten()) {
            cx.counters.count(Event::HouseholdsMoved);
            let belongings: Vec<_> =
                household::belongings(now, desk, &self.habits.own_kinds, call.caller).collect();
            desk.gifts.extend(belongings.into_iter().chain([anchor.clone()]).map(|key| (key, to)));
        }
    }
}

/// Counts what the task leaves behind against the quotas, which may turn it into a rejection.
fn charge(
    cx: &mut Context,
    order: &Order,
    result: Result<Effects, Rejection>,
    attempt: &mut Attempt,
) -> Result<(Result<Effects, Rejection>, Receipts), Missing> {
    let mut bill = Bill::default();
    if let Ok(effects) = &result {
        bill.add_timers(effects, attempt)?;
        order.id.iter().for_each(|_| bill.add_id(order.caller, &effects.reply));
    }
    let is_used_up = |timer: &&Timer| match &result {
        _ if timer.period_ms.is_some() => false,
        Ok(effects) => effects.writes.iter().all(|(key, _)| key != order.anchor),
        Err(rejection) => timer.put_off(rejection, order.now_ms).is_none(),
    };
    order.timer.filter(is_used_up).into_iter().for_each(|timer| bill.add_timer(timer, -1));
    match bill.settle(&cx.config, cx.now.wall_ms(), attempt)? {
        Ok(receipts) => Ok((result, receipts)),
        Err(rejection) => {
            cx.counters.count(Event::TasksOverQuota);
            charge(cx, order, Err(rejection), attempt)
        }
    }
}

fn give_up(cx: &mut Context, turn: &Turn, order: &Order) -> Rejection {
    cx.counters.count(Event::TasksRejected);
    cx.counters.count(Event::TasksUnsettled);
    let message = format!(
        "each attempt at `{}` asked for other objects, the last for {}: take names only from its arguments and `tx`",
        order.name,
        turn.story.last_wait(),
    );
    if order.timer.is_none() {
        cx.stuck.complain(order.name, order.anchor, &message);
    }
    let rejection = Rejection::new(code::UNSETTLED, message);
    cx.diary.note_task(cx.now, order, &turn.story, &[], Some(&rejection));
    rejection
}
