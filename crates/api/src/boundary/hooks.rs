//! What a cell knows of a game's hooks. [`hooks`](crate::hooks) has the game's side.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use unzoned_base::Rejection;

use crate::{Result, code};

/// A hook that is run under this name does only the runtime's part.
pub(crate) const TRACK_SESSION: &str = "$track_session";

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
    pub(crate) const TRACKS_ACCOUNTS: u8 = 8;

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

    pub(crate) fn bit(hook: Hook) -> u8 {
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
