//! Sessions in a test's world: who is away, and the hooks that run as players come and go.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_api::host::{Ending, Hook, HookSet, Logic, Origin, Rejection, SESSION_KIND, Value};
use unzoned_api::{Bytes, Key, Leaving};
use unzoned_cell::Config;

use super::stage::{Order, Pending, Stage};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Session {
    pub name: String,
    pub account: String,
    pub operator: bool,
    /// Those of the game that logged it in.
    hooks: HookSet,
}

/// A session that has neither dropped nor ended is connected.
#[derive(Clone, Default)]
pub(super) struct Away {
    /// With the time at which each expires, unless its `on_drop` is stuck.
    pub dropped: BTreeMap<Session, Option<u64>>,
    pub ended: BTreeSet<Session>,
    /// Why tasks have ended sessions.
    pub reasons: BTreeMap<Session, String>,
    /// All that have not ended, by name.
    living: BTreeMap<String, Session>,
}

impl Session {
    pub fn task<'a>(&'a self, name: &'a str, args: &'a [u8]) -> Order<'a> {
        let origin = if self.operator { Origin::Operator } else { Origin::Player };
        Order { name, args, caller: &self.account, origin }
    }

    #[track_caller]
    fn run(&self, stage: &mut Stage, hook: Hook) -> Result<Bytes, Rejection> {
        stage.game.hooks().check(hook, self.hooks)?;
        if self.operator || stage.game.patience().is_none() {
            return Ok(Bytes::new());
        }
        let order = |name| Order { origin: Origin::Hook(hook), ..self.task(name, self.name.as_bytes()) };
        let answer = stage.run(order(hook.name()));
        match stage.game.hooks().sequel(hook, &answer) {
            Some(name) => stage.run(order(name)).and(answer),
            None => answer,
        }
    }

    /// Returns whether the hook is used up.
    #[track_caller]
    fn tell(&self, stage: &mut Stage, hook: Hook) -> bool {
        let outcome = self.run(stage, hook);
        stage.conclude(Pending::Hook(self.clone(), hook), hook.name(), outcome)
    }

    #[track_caller]
    pub fn open(stage: &mut Stage, account: String, operator: bool) -> Result<Session, Rejection> {
        stage.sessions_opened += 1;
        let hooks = if operator { HookSet::default() } else { stage.game.hooks() };
        let session = Session { name: format!("~0.{}", stage.sessions_opened), account, operator, hooks };
        match session.run(stage, Hook::Login) {
            Err(why) if !why.is_verdict() => Err(unavailable(Hook::Login, why)),
            Err(why) => Err(why),
            Ok(_) => {
                stage.state.away.living.insert(session.name.clone(), session.clone());
                // An erasure waits until the account's sessions no longer exist.
                stage.state.shelf.write(session.key(), Some(Value::new(session.account.clone().into())));
                Ok(session)
            }
        }
    }

    fn key(&self) -> Key {
        Key::new(SESSION_KIND, &self.name)
    }

    #[track_caller]
    pub fn end_by_order(stage: &mut Stage, Ending { session, reason }: Ending) {
        if let Some(session) = stage.state.away.living.get(session.name()).cloned() {
            session.end(stage, Leaving::Ended);
            stage.state.away.reasons.insert(session, reason);
        }
    }

    #[track_caller]
    pub fn insist_on_connection(&self, stage: &Stage) {
        let (Away { dropped, ended, .. }, account) = (&stage.state.away, &self.account);
        assert!(!ended.contains(self), "this session of `{account}` has ended: log in again");
        assert!(!dropped.contains_key(self), "`{account}` is disconnected: call `resume` first");
    }

    #[track_caller]
    pub fn disconnect(&self, stage: &mut Stage) {
        self.insist_on_connection(stage);
        self.drop_out(stage);
    }

    /// Returns whether `on_drop` has run, which starts the grace period.
    #[track_caller]
    pub fn drop_out(&self, stage: &mut Stage) -> bool {
        let grace = stage.game.patience().and_then(|patience| patience.grace_period);
        let grace = grace.filter(|_| !self.operator).unwrap_or(Config::default().session_ttl);
        let expires_ms = stage.state.now_ms.saturating_add(grace.as_millis() as u64);
        let has_run = self.tell(stage, Hook::Drop);
        stage.state.away.dropped.insert(self.clone(), has_run.then_some(expires_ms));
        has_run
    }

    #[track_caller]
    pub fn resume(&self, stage: &mut Stage) -> Result<(), Rejection> {
        if stage.state.away.ended.contains(self) {
            return Err(Rejection::new("unknown_session", "the session has ended: open a new one"));
        }
        if stage.state.away.dropped.get(self).is_none_or(Option::is_none) && !self.drop_out(stage) {
            return Err(unavailable(Hook::Drop, "it is stuck"));
        }
        match self.run(stage, Hook::Resume) {
            Err(why) if !why.is_verdict() => return Err(unavailable(Hook::Resume, why)),
            outcome => {
                stage.conclude(Pending::Hook(self.clone(), Hook::Resume), Hook::Resume.name(), outcome)
            }
        };
        stage.state.away.dropped.remove(self);
        Ok(())
    }

    #[track_caller]
    pub fn end(&self, stage: &mut Stage, why: Leaving) {
        stage.state.away.dropped.remove(self);
        stage.state.away.ended.insert(self.clone());
        stage.state.away.living.remove(&self.name);
        if self.tell(stage, Hook::Leave(why)) {
            stage.state.shelf.write(self.key(), None);
        }
    }
}

fn unavailable(hook: Hook, why: impl std::fmt::Display) -> Rejection {
    Rejection::new("unavailable", format!("`{}` cannot run for now, so try again: {why}", hook.name()))
}

impl Away {
    pub fn next_to_expire(&self) -> Option<(u64, Session)> {
        let first = self.dropped.iter().filter_map(|(session, &at_ms)| Some((at_ms?, session))).min();
        first.map(|(at_ms, session)| (at_ms, session.clone()))
    }
}
