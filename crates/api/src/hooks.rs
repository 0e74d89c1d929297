//! Hooks: the handlers that run when a player comes and goes.
//!
//! ```text
//!   on_login ──> present ── on_drop ──> dropped
//!                 │   ^──── on_resume ────┤
//!          logout │                       │ the grace period ends
//!                 └──────> on_leave <─────┘
//! ```

use std::time::Duration;

use crate::boundary::{Hook, HookSet, Leaving, Patience};
use crate::{Handlers, Result, Tx};

/// Less than this, and an ordinary change of leader would drop everybody.
const MIN_DROP_AFTER: Duration = Duration::from_secs(1);
const FOR_EVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

type OnEvent = Box<dyn Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync>;
type OnLeave = Box<dyn Fn(&mut Tx<'_>, &str, Leaving) -> Result<()> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Hooks {
    login: Option<OnEvent>,
    drop: Option<OnEvent>,
    resume: Option<OnEvent>,
    leave: Option<OnLeave>,
    pub patience: Patience,
    pub tracks_accounts: bool,
}

impl Hooks {
    pub fn set_of(handlers: &Handlers) -> HookSet {
        handlers.registry().map(Hooks::set).unwrap_or_default()
    }

    fn set(&self) -> HookSet {
        let bit = |is_set: bool, hook| if is_set { HookSet::bit(hook) } else { 0 };
        HookSet(
            bit(self.drop.is_some(), Hook::Drop)
                | bit(self.resume.is_some(), Hook::Resume)
                | bit(self.leave.is_some(), Hook::Leave(Leaving::Expired))
                | if self.tracks_accounts { HookSet::TRACKS_ACCOUNTS } else { 0 },
        )
    }

    pub fn run(&self, hook: Hook, tx: &mut Tx<'_>, session: &str) -> Result<()> {
        let handler = match hook {
            Hook::Login => &self.login,
            Hook::Drop => &self.drop,
            Hook::Resume => &self.resume,
            Hook::Leave(why) => return self.leave.as_ref().map_or(Ok(()), |run| run(tx, session, why)),
        };
        handler.as_ref().map_or(Ok(()), |run| run(tx, session))
    }
}

/// Hooks are plain functions, without `#[task]`. Each is given the session's name, and `tx.caller()` is its
/// account. They do not run for operators.
impl Handlers {
    /// Sets the handler that runs before a new session's first task. Its rejection refuses the login.
    #[track_caller]
    pub fn on_login(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        set(&mut self.registry_mut::<Hooks>().login, Box::new(handler), "on_login");
        self
    }

    /// Sets the handler that runs when a session has lost its connection. The player may yet resume.
    #[track_caller]
    pub fn on_drop(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        set(&mut self.registry_mut::<Hooks>().drop, Box::new(handler), "on_drop");
        self
    }

    /// Sets the handler that runs when a dropped session has a connection again.
    #[track_caller]
    pub fn on_resume(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        set(&mut self.registry_mut::<Hooks>().resume, Box::new(handler), "on_resume");
        self
    }

    /// Sets the handler that runs when a session ends for good.
    #[track_caller]
    pub fn on_leave(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str, Leaving) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        set(&mut self.registry_mut::<Hooks>().leave, Box::new(handler), "on_leave");
        self
    }

    /// Sets how long a dropped player has to resume. The default is the node's `--session-ttl-ms`, an hour.
    pub fn grace_period(mut self, period: Duration) -> Handlers {
        self.registry_mut::<Hooks>().patience.grace_period = Some(period.min(FOR_EVER));
        self
    }

    /// Sets how soon a player is dropped whose connection ended without a word, as when its node died.
    /// The default is 15 s. Panics below 1 s.
    #[track_caller]
    pub fn drop_after(mut self, silence: Duration) -> Handlers {
        assert!(silence >= MIN_DROP_AFTER, "`drop_after` is too short: make it at least {MIN_DROP_AFTER:?}");
        self.registry_mut::<Hooks>().patience.drop_after = silence.min(FOR_EVER);
        self
    }
}

#[track_caller]
pub(crate) fn set<T>(hook: &mut Option<T>, handler: T, name: &str) {
    assert!(hook.replace(handler).is_none(), "`{name}` is set twice: let one handler call the other");
}
