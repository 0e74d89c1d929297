//! Sessions in a test's world: who is away, and the hooks that run as players come and go.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_api::Leaving;
use unzoned_api::host::{Hook, Logic, Origin, Rejection};
use unzoned_cell::Config;

use super::stage::{Order, Stage};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Session {
    pub name: String,
    pub account: String,
    pub operator: bool,
}

/// Any other session is connected.
#[derive(Clone, Default)]
pub(super) struct Away {
    /// With the time at which each expires.
    pub dropped: BTreeMap<Session, u64>,
    pub ended: BTreeSet<Session>,
}

impl Session {
    pub fn task<'a>(&'a self, name: &'a str, args: &'a [u8]) -> Order<'a> {
        let origin = if self.operator { Origin::Operator } else { Origin::Player };
        Order { name, args, caller: &self.account, origin }
    }

    /// What to run for a hook, unless there is nothing.
    fn hook(&self, stage: &Stage, hook: Hook) -> Option<Order<'_>> {
        let order = Order { origin: Origin::Hook(hook), ..self.task(hook.name(), self.name.as_bytes()) };
        (!self.operator && stage.game.patience().is_some()).then_some(order)
    }

    #[track_caller]
    fn tell(&self, stage: &mut Stage, hook: Hook) {
        if let Some(order) = self.hook(stage, hook) {
            stage.run_unheard(order);
        }
    }

    #[track_caller]
    pub fn open(stage: &mut Stage, account: String, operator: bool) -> Result<Session, Rejection> {
        stage.sessions_opened += 1;
        let session = Session { name: format!("~0.{}", stage.sessions_opened), account, operator };
        if let Some(order) = session.hook(stage, Hook::Login) {
            stage.run(order)?;
        }
        Ok(session)
    }

    #[track_caller]
    pub fn insist_on_connection(&self, stage: &Stage) {
        let (Away { dropped, ended }, account) = (&stage.state.away, &self.account);
        assert!(!ended.contains(self), "this session of `{account}` has ended: log in again");
        assert!(!dropped.contains_key(self), "`{account}` is disconnected: call `resume` first");
    }

    #[track_caller]
    pub fn disconnect(&self, stage: &mut Stage) {
        self.insist_on_connection(stage);
        let grace = stage.game.patience().and_then(|patience| patience.grace_period);
        let grace = grace.filter(|_| !self.operator).unwrap_or(Config::default().session_ttl);
        let expires_ms = stage.state.now_ms.saturating_add(grace.as_millis() as u64);
        stage.state.away.dropped.insert(self.clone(), expires_ms);
        self.tell(stage, Hook::Drop);
    }

    #[track_caller]
    pub fn resume(&self, stage: &mut Stage) -> Result<(), Rejection> {
        if stage.state.away.ended.contains(self) {
            return Err(Rejection::new("unknown_session", "the session has ended: open a new one"));
        }
        if stage.state.away.dropped.remove(self).is_none() {
            self.tell(stage, Hook::Drop);
        }
        self.tell(stage, Hook::Resume);
        Ok(())
    }

    #[track_caller]
    pub fn end(&self, stage: &mut Stage, why: Leaving) {
        stage.state.away.dropped.remove(self);
        stage.state.away.ended.insert(self.clone());
        self.tell(stage, Hook::Leave(why));
    }
}

impl Away {
    pub fn next_to_expire(&self) -> Option<(u64, Session)> {
        let first = self.dropped.iter().map(|(session, &at_ms)| (at_ms, session)).min();
        first.map(|(at_ms, session)| (at_ms, session.clone()))
    }
}
