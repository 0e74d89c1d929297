//! Hooks: the handlers that run when a player comes and goes.
//!
//! ```text
//!   on_login ──> present ── on_drop ──> dropped
//!                 │   ^──── on_resume ────┤
//!          logout │                       │ the grace period ends
//!                 └──────> on_leave <─────┘
//! ```

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::host::{Access, Call, Effects, Host, Logic, Rejection};
use crate::{Error, Handlers, Key, Result, Tx, accounts, code};

/// A hook that is run under this name does only the runtime's part.
const TRACK_SESSION: &str = "$track_session";
/// Less than this, and an ordinary change of leader would drop everybody.
const MIN_DROP_AFTER: Duration = Duration::from_secs(1);
const FOR_EVER: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// Why a session has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leaving {
    /// The player said so.
    LoggedOut,
    /// The player dropped, and did not resume within the grace period.
    Expired,
    /// A task has ended the account's sessions, or erased it.
    Ended,
}

/// Something that happens to a player's session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hook {
    /// It has been opened.
    Login,
    /// It has lost its connection.
    Drop,
    /// It has a connection again.
    Resume,
    /// It has ended.
    Leave(Leaving),
}

impl Hook {
    /// What the log calls it. No task can have such a name.
    pub fn name(self) -> &'static str {
        match self {
            Hook::Login => "$on_login",
            Hook::Drop => "$on_drop",
            Hook::Resume => "$on_resume",
            Hook::Leave(_) => "$on_leave",
        }
    }
}

/// The hooks that a build has for after a login. Sessions store this, so the bits never change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct HookSet(pub u8);

impl HookSet {
    const TRACKS_ACCOUNTS: u8 = 8;

    /// Whether its hooks list each account's sessions. If so, no player's session may do without them.
    pub fn tracks_accounts(self) -> bool {
        self.0 & HookSet::TRACKS_ACCOUNTS != 0
    }

    /// Whether the runtime has a part of its own in this hook, which keeps the account's list of sessions.
    pub(crate) fn lists_at(self, hook: Hook) -> bool {
        self.tracks_accounts() && hook != Hook::Drop
    }

    /// A verdict undoes the runtime's part too, though the step is taken. Then the hook must be run once more under
    /// this name, in the same entry. That needs no object which the first run has not had.
    pub fn sequel<T>(self, hook: Hook, answer: &Result<T, Rejection>) -> Option<&'static str> {
        let is_undone = hook != Hook::Login && answer.as_ref().is_err_and(Rejection::is_verdict);
        (is_undone && self.lists_at(hook)).then_some(TRACK_SESSION)
    }

    fn bit(hook: Hook) -> u8 {
        match hook {
            Hook::Login => 0,
            Hook::Drop => 1,
            Hook::Resume => 2,
            Hook::Leave(_) => 4,
        }
    }

    /// Fails if this build lacks `hook`, and the one that logged the session in had it.
    pub fn check(self, hook: Hook, at_login: HookSet) -> Result<(), Rejection> {
        if at_login.0 & !self.0 & HookSet::bit(hook) == 0 {
            return Ok(());
        }
        let message = "the session logged in under a build that has this hook, and this build lacks it: keep the \
                       hook, if only as an empty function";
        Err(Rejection::new(code::OUTDATED, message))
    }
}

/// How long a game waits for a player who has gone quiet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patience {
    /// From the last word of a player's gateway until the player counts as dropped.
    pub drop_after: Duration,
    /// From then until the session expires. `None` leaves it to the node's settings.
    pub grace_period: Option<Duration>,
}

impl Default for Patience {
    fn default() -> Patience {
        Patience { drop_after: Duration::from_secs(15), grace_period: None }
    }
}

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
    pub fn set(&self) -> HookSet {
        let bit = |is_set: bool, hook| if is_set { HookSet::bit(hook) } else { 0 };
        HookSet(
            bit(self.drop.is_some(), Hook::Drop)
                | bit(self.resume.is_some(), Hook::Resume)
                | bit(self.leave.is_some(), Hook::Leave(Leaving::Expired))
                | if self.tracks_accounts { HookSet::TRACKS_ACCOUNTS } else { 0 },
        )
    }

    fn run(&self, hook: Hook, tx: &mut Tx<'_>, session: &str) -> Result<()> {
        let handler = match hook {
            Hook::Login => &self.login,
            Hook::Drop => &self.drop,
            Hook::Resume => &self.resume,
            Hook::Leave(why) => return self.leave.as_ref().map_or(Ok(()), |run| run(tx, session, why)),
        };
        handler.as_ref().map_or(Ok(()), |run| run(tx, session))
    }
}

/// For [`Origin::Hook`](crate::host::Origin::Hook).
pub(crate) fn attempt(
    handlers: &Handlers,
    hook: Hook,
    call: &Call<'_>,
    host: &mut dyn Host,
) -> Result<Effects> {
    let session = str::from_utf8(call.args)?;
    let hooks = handlers.hooks.as_ref().filter(|_| call.name != TRACK_SESSION);
    let outcome = Tx::attempt(handlers, call, host, |tx| {
        hooks.map_or(Ok(()), |it| it.run(hook, tx, session))?;
        tx.check_partial_reads()?;
        tx.track_session(hook, session)
    });
    // A sequel that had to wait for the list would let go of the hook's objects, and they might never be here together.
    if let Err(error) = &outcome
        && *error != Error::MISSING
        && handlers.hooks().sequel::<()>(hook, &Err(Rejection::new(error.code(), ""))).is_some()
    {
        host.get(&Key::new(accounts::KIND, call.caller), Access::Write).map_err(|_| Error::MISSING)?;
    }
    outcome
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
        set(&mut self.hooks.get_or_insert_default().login, Box::new(handler), "on_login");
        self
    }

    /// Sets the handler that runs when a session has lost its connection. The player may yet resume.
    #[track_caller]
    pub fn on_drop(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        set(&mut self.hooks.get_or_insert_default().drop, Box::new(handler), "on_drop");
        self
    }

    /// Sets the handler that runs when a dropped session has a connection again.
    #[track_caller]
    pub fn on_resume(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        set(&mut self.hooks.get_or_insert_default().resume, Box::new(handler), "on_resume");
        self
    }

    /// Sets the handler that runs when a session ends for good.
    #[track_caller]
    pub fn on_leave(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str, Leaving) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        set(&mut self.hooks.get_or_insert_default().leave, Box::new(handler), "on_leave");
        self
    }

    /// Sets how long a dropped player has to resume. The default is the node's `--session-ttl-ms`, an hour.
    pub fn grace_period(mut self, period: Duration) -> Handlers {
        self.hooks.get_or_insert_default().patience.grace_period = Some(period.min(FOR_EVER));
        self
    }

    /// Sets how soon a player is dropped whose connection ended without a word, as when its node died.
    /// The default is 15 s. Panics below 1 s.
    #[track_caller]
    pub fn drop_after(mut self, silence: Duration) -> Handlers {
        assert!(silence >= MIN_DROP_AFTER, "`drop_after` is too short: make it at least {MIN_DROP_AFTER:?}");
        self.hooks.get_or_insert_default().patience.drop_after = silence.min(FOR_EVER);
        self
    }
}

#[track_caller]
pub(crate) fn set<T>(hook: &mut Option<T>, handler: T, name: &str) {
    assert!(hook.replace(handler).is_none(), "`{name}` is set twice: let one handler call the other");
}
