//! An account's list of sessions, and how a task ends them.
//!
//! The task sets a timer for each, and the cell that fires it ends the session. So a task can end its own, and one
//! session that is out of reach holds up neither the task nor the others.

use serde::{Deserialize, Serialize};
use unzoned_base::SESSION_KIND;

use super::account::Account;
use crate::boundary::{Access, Hook, Origin, Timer};
use crate::hooks::Hooks;
use crate::{Key, Name, Need, Ref, Result, Tx, code, reject};

pub(crate) const END_SESSION: &str = "$end_session";
pub(crate) const UNLIST_SESSIONS: &str = "$unlist_sessions";
/// One task must be able to end them all.
const MAX_SESSIONS: usize = 256;
const MAX_REASON_BYTES: usize = 1024;

/// A task's order to end a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// It may have ended already.
    pub session: Key,
    /// For the player.
    pub reason: String,
}

impl Ending {
    /// `None` for any other timer.
    pub fn of(timer: &Timer) -> Option<Ending> {
        (timer.name == END_SESSION).then(|| rmp_serde::from_slice(&timer.args).ok())?
    }
}

/// The handler of [`UNLIST_SESSIONS`].
pub(crate) fn unlist_sessions(tx: &mut Tx<'_>, account: String) -> Result<()> {
    tx.update_account(&Ref::named(account), |account| tx.unlist_the_gone(account))
}

/// Kicks. The game must [track accounts](crate::Handlers::track_accounts).
impl Tx<'_> {
    /// Ends all of the account's sessions, and their watches, right after this task. Returns how many it has.
    /// Their clients get the error `refused` with this reason, and cannot resume. The account can still log in again.
    ///
    /// In `on_login` it spares the session that is logging in.
    pub fn end_sessions(&self, account: impl Name, reason: &str) -> Result<usize> {
        let account = self.tracked(account, "end_sessions")?;
        if reason.len() > MAX_REASON_BYTES {
            return Err(reject!(
                code = code::TOO_LARGE,
                "the reason for ending sessions may have at most {MAX_REASON_BYTES} bytes"
            ));
        }
        let Some(mut account) = self.try_read(account)?.as_deref().cloned() else { return Ok(0) };
        // One from before tracking may have been listed before it logs in.
        if self.call.origin == Origin::Hook(Hook::Login) {
            account.sessions.retain(|name| name.as_bytes() != self.call.args);
        }
        self.end_all(&account, reason)
    }

    pub(super) fn end_all(&self, account: &Account, reason: &str) -> Result<usize> {
        self.check_room(account.sessions.len())?;
        for name in &account.sessions {
            let ending = Ending { session: Key::new(SESSION_KIND, name), reason: reason.into() };
            self.schedule_builtin(END_SESSION, &ending, "", 0)?;
        }
        Ok(account.sessions.len())
    }

    /// Runs after the game's hook, or by itself if that has rejected. A resume lists a session that logged in before tracking began.
    pub(crate) fn track_session(&self, hook: Hook, session: &str) -> Result<()> {
        if !Hooks::set_of(self.handlers).lists_at(hook) {
            return Ok(());
        }
        self.update_account(&Ref::named(self.caller()), |account| {
            if hook == Hook::Login {
                self.admit(account)?;
            }
            match (hook, account.sessions.iter().position(|name| name == session)) {
                (Hook::Leave(_), Some(place)) => drop(account.sessions.remove(place)),
                (Hook::Login | Hook::Resume, None) => account.sessions.push(session.into()),
                _ => {}
            }
            Ok(())
        })
    }

    /// For one that a build without tracking may have opened.
    pub(super) fn list_session(&self, session: &Key) -> Result<()> {
        let Some(account) = self.account_of(session)?.filter(|it| self.tracks(it)) else { return Ok(()) };
        self.update_account(&Ref::named(account), |account| {
            if !account.sessions.iter().any(|name| name == session.name()) {
                self.make_room(account)?;
                account.sessions.push(session.name().into());
            }
            Ok(())
        })
    }

    /// For an operator. Deletes the session with no hook, and says whether there was one.
    pub(crate) fn cancel_session(&self, session: &str) -> Result<bool> {
        let key = Key::new(SESSION_KIND, session);
        if let Some(account) = self.account_of(&key)?.filter(|account| self.tracks(account)) {
            self.update_account(&Ref::named(account), |account| {
                account.sessions.retain(|name| name != session);
                Ok(())
            })?;
        }
        self.remove(&key)
    }

    fn admit(&self, account: &mut Account) -> Result<()> {
        if account.is_being_erased {
            return Err(reject!("this account is being erased: try again in a moment"));
        }
        self.make_room(account)
    }

    fn make_room(&self, account: &mut Account) -> Result<()> {
        if account.sessions.len() >= MAX_SESSIONS {
            self.unlist_the_gone(account)?;
        }
        if account.sessions.len() >= MAX_SESSIONS {
            return Err(reject!(
                "this account has {MAX_SESSIONS} sessions: resume one, or wait for some to expire"
            ));
        }
        Ok(())
    }

    pub(super) fn unlist_the_gone(&self, account: &mut Account) -> Result<()> {
        let keys = Vec::from_iter(
            account.sessions.iter().take(MAX_SESSIONS).map(|name| Key::new(SESSION_KIND, name)),
        );
        // A session is never copied.
        self.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
        for key in keys {
            if !self.exists(Ref::<Account>::from_key(key.clone()))? {
                account.sessions.retain(|name| name != key.name());
            }
        }
        Ok(())
    }
}
