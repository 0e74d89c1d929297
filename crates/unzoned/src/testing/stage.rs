//! What a cell does for a game, less the cluster: runs tasks one at a time, remembers ids, and fires timers.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use unzoned_api::host::{self, Call, Effects, Ending, Hook, Logic, Origin, Rejection, Repeat, Timer, Value};
use unzoned_api::{Bytes, Handlers, Key, Leaving, Tx};

use super::services::Server;
use super::sessions::{Away, Session};
use super::shelf::{Attempt, Scene, Shelf};
use super::{Options, rehearsal};

/// A task that schedules itself without a delay would otherwise hang the test.
const MAX_TIMERS_AT_ONCE: u32 = 100_000;

pub(super) struct Stage {
    pub game: Handlers,
    /// How often the game has been replaced.
    pub deploys: u32,
    pub state: State,
    pub sessions_opened: u64,
    pub servers: BTreeMap<String, Server>,
    rehearse: bool,
}

/// All that a [`Snapshot`](super::Snapshot) holds.
#[derive(Clone)]
pub(super) struct State {
    pub shelf: Shelf,
    pub now_ms: u64,
    pub away: Away,
    pub unheard: Vec<Unheard>,
    /// What the runtime has refused, oldest first.
    pub stuck: Vec<Pending>,
    rng: SmallRng,
    improvised: u64,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Pending {
    Timer(Key),
    Hook(Session, Hook),
}

/// The rejection of a task that has nobody to answer: a scheduled one or a hook. A node would log it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unheard {
    /// The task's name.
    pub task: String,
    /// The world's clock when it ran.
    pub at_ms: u64,
    /// Why it changed nothing.
    pub rejection: Rejection,
}

/// A task to be run.
#[derive(Clone, Copy)]
pub(super) struct Order<'a> {
    pub name: &'a str,
    pub args: &'a [u8],
    pub caller: &'a str,
    pub origin: Origin,
}

impl Stage {
    #[track_caller]
    pub fn new(game: Handlers, Options { seed, now_ms, rehearse }: Options) -> Stage {
        let (shelf, rng) = (Shelf::default(), SmallRng::seed_from_u64(seed));
        let state = State {
            shelf,
            now_ms,
            away: Away::default(),
            unheard: Vec::new(),
            stuck: Vec::new(),
            rng,
            improvised: 0,
        };
        let mut stage =
            Stage { game, deploys: 0, state, sessions_opened: 0, servers: BTreeMap::new(), rehearse };
        if let Err(rejection) = stage.run(Order { name: "", args: &[], caller: "", origin: Origin::NewWorld })
        {
            panic!("`on_new_world` was rejected, so nobody could ever log in: {rejection}");
        }
        stage
    }

    #[track_caller]
    pub fn run(&mut self, order: Order<'_>) -> Result<Bytes, Rejection> {
        self.run_with(order, None)
    }

    #[track_caller]
    fn run_with(&mut self, order: Order<'_>, id: Option<&Key>) -> Result<Bytes, Rejection> {
        let Order { name, args, caller, origin } = order;
        let Stage { game, state, rehearse, .. } = self;
        let call =
            Call { name, args, caller, origin, now_ms: state.now_ms, seed: &state.rng.random::<u64>() };
        let name = if origin == Origin::NewWorld { "on_new_world" } else { name };
        // Not in a closure, which would hide the test's line from a failure.
        let rehearsed =
            if *rehearse { Some(rehearsal::rehearse(name, game, &call, id, &state.shelf)) } else { None };

        let mut attempt = Attempt::new(&state.shelf, if *rehearse { Scene::Cached } else { Scene::Stored });
        attempt.id = id.cloned();
        let outcome = host::caching_as_written(|| game.run(&call, &mut attempt));
        if let Some(rehearsed) = rehearsed {
            rehearsal::insist_on_same(name, &rehearsed, &outcome);
        }
        let effects = outcome?;
        attempt.check_writes(&effects);
        state.shelf.minted = attempt.minted;
        Ok(state.commit(effects))
    }

    /// As `run`, for a task with the caller's own id.
    #[track_caller]
    pub fn run_once(&mut self, order: Order<'_>, id: String) -> Result<Bytes, Rejection> {
        let id = host::key_of_id(order.caller, order.origin == Origin::Operator, &id);
        if let Some(stored) = self.state.shelf.objects.get(&id) {
            return match Repeat::of(order.name, order.origin, stored.bytes()) {
                Repeat::Answered | Repeat::Listed => Ok(stored.bytes().clone()),
                Repeat::Afresh => self.run(order),
                Repeat::Refused(rejection) => Err(rejection),
            };
        }
        let reply = self.run_with(order, Some(&id))?;
        self.state.shelf.write(id, Some(Value::new(reply.clone())));
        Ok(reply)
    }

    /// Takes the outcome of a try at a timer or a hook, and says whether that is used up. If not, it is stuck, and
    /// only its first refusal is reported.
    pub fn conclude(&mut self, pending: Pending, task: &str, outcome: Result<Bytes, Rejection>) -> bool {
        let State { stuck, unheard, now_ms, .. } = &mut self.state;
        let place = stuck.iter().position(|it| *it == pending);
        let is_used_up = outcome.as_ref().err().is_none_or(Rejection::is_verdict);
        match place {
            Some(_) if !is_used_up => return false,
            Some(place) => drop(stuck.remove(place)),
            None => stuck.extend((!is_used_up).then_some(pending)),
        }
        if let Err(rejection) = outcome {
            // The test runner shows this if the test fails.
            eprintln!("`{task}` was rejected, with nobody to tell: {rejection}");
            unheard.push(Unheard { task: task.into(), at_ms: *now_ms, rejection });
        }
        is_used_up
    }

    /// Runs a test's own closure. It draws no number from the world's luck, so looking changes no later result.
    pub fn improvise<R>(
        &mut self,
        task: impl FnOnce(&mut Tx<'_>) -> crate::Result<R>,
    ) -> Result<R, Rejection> {
        let Stage { game, state, .. } = self;
        state.improvised += 1;
        let (origin, now_ms, seed) = (Origin::Operator, state.now_ms, &{ state.improvised });
        let call = Call { name: "the test's closure", args: &[], caller: "", origin, now_ms, seed };
        let mut attempt = Attempt::new(&state.shelf, Scene::Stored);
        let (reply, effects) = host::caching_as_written(|| game.run_closure(&call, &mut attempt, task))?;
        state.shelf.minted = attempt.minted;
        state.commit(effects);
        Ok(reply)
    }

    /// Runs a rule or a view, which changes nothing.
    pub fn look(&self, Order { name, args, caller, origin }: Order<'_>) -> Result<Bytes, Rejection> {
        let call = Call { name, args, caller, origin, now_ms: self.state.now_ms, seed: &0 };
        Ok(self.game.run(&call, &mut Attempt::new(&self.state.shelf, Scene::Stored))?.reply)
    }

    /// Moves the clock to `until_ms`, and stops on the way for each timer and each session that expires.
    /// What is stuck is tried before and after.
    #[track_caller]
    pub fn advance(&mut self, until_ms: u64) {
        self.retry();
        self.play_until(until_ms);
        while self.retry() {
            self.play_until(until_ms);
        }
    }

    /// Returns whether anything is no longer stuck.
    #[track_caller]
    fn retry(&mut self) -> bool {
        let before = self.state.stuck.clone();
        for pending in &before {
            match pending {
                Pending::Timer(key) => match self.state.shelf.objects.get(key).and_then(Timer::from_value) {
                    Some(timer) => self.fire(key.clone(), timer),
                    None => self.state.stuck.retain(|it| it != pending),
                },
                Pending::Hook(session, Hook::Leave(why)) => session.end(self, *why),
                Pending::Hook(session, _) => _ = session.drop_out(self),
            }
        }
        self.state.stuck.len() < before.len()
    }

    #[track_caller]
    fn play_until(&mut self, until_ms: u64) {
        while let Some((at_ms, session)) = self.state.away.next_to_expire().filter(|next| next.0 <= until_ms)
        {
            self.fire_until(at_ms);
            session.end(self, Leaving::Expired);
        }
        self.fire_until(until_ms);
    }

    #[track_caller]
    fn fire_until(&mut self, until_ms: u64) {
        let mut at_once = 0;
        while let Some((key, timer)) = self.state.take_due(until_ms) {
            at_once = if timer.due_ms != self.state.now_ms { 1 } else { at_once + 1 };
            assert!(
                at_once <= MAX_TIMERS_AT_ONCE,
                "{MAX_TIMERS_AT_ONCE} timers fired while the clock stood still, and `{}` is next: if it schedules \
                 itself for ever, give it a delay with `schedule_after`",
                timer.name
            );
            self.state.now_ms = self.state.now_ms.max(timer.due_ms);
            self.fire(key, timer);
        }
        self.state.now_ms = self.state.now_ms.max(until_ms);
    }

    #[track_caller]
    fn fire(&mut self, key: Key, timer: Timer) {
        let Timer { name, args, caller, .. } = &timer;
        let outcome = self.run_with(Order { name, args, caller, origin: Origin::Timer }, Some(&key));
        let verdict = outcome.as_ref().err().cloned();
        if !self.conclude(Pending::Timer(key.clone()), name, outcome) {
            return;
        }
        if let Some(ending) = Ending::of(&timer) {
            Session::end_by_order(self, ending);
        }
        self.try_call(&timer);
        let cancelled_itself = self.state.shelf.objects.remove(&key).is_none();
        let next = timer.after_run(self.state.now_ms, verdict.as_ref(), self.game.hooks());
        if let Some(next) = next.filter(|_| !cancelled_itself) {
            self.state.shelf.write(key.clone(), Some(next.to_value()));
            self.state.set_alarm(key, next.due_ms);
        }
    }
}

impl State {
    fn commit(&mut self, effects: Effects) -> Bytes {
        effects.writes.into_iter().for_each(|(key, value)| self.shelf.write(key, value));
        effects.alarms.into_iter().for_each(|(key, due_ms)| self.set_alarm(key, due_ms));
        effects.reply
    }

    /// A cluster promises no order among timers that are due together, so the seed chooses one.
    fn set_alarm(&mut self, key: Key, due_ms: u64) {
        self.shelf.alarms.insert((due_ms, self.rng.random(), key));
    }

    fn take_due(&mut self, until_ms: u64) -> Option<(Key, Timer)> {
        while self.shelf.alarms.first()?.0 <= until_ms {
            let (due_ms, _, key) = self.shelf.alarms.pop_first()?;
            let timer = self.shelf.objects.get(&key).and_then(Timer::from_value);
            if let Some(timer) = timer.filter(|timer| timer.due_ms == due_ms) {
                return Some((key, timer));
            }
        }
        None
    }
}
