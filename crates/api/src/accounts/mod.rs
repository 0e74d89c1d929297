//! What the runtime holds of each account, listed so that a task can end or erase it.
//!
//! Sessions, ids, timers, events and messages lie all over the world, under names that do not lead back from the account. So a game
//! that tracks accounts has lists for each, in ordinary objects that are named after it and move with its session.
//!
//! | object | lists | written by |
//! |---|---|---|
//! | `@account/ann` | its sessions and eyes | its logins and leaves, and the tasks that open or close an eye |
//! | `@kept_ids/ann` | its ids | its tasks that have one |
//! | `@timers/ann` | its pending timers and calls | the tasks that set, cancel or use up one |
//! | `@disowned/ann` | those that its erasure has spared, until that ends | the erasure, and those timers |
//! | `@emitted/ann` | its events' keys, besides its own name | the first event |
//! | `@sent/ann` | the channels and accounts that it has talked with | the first message |

mod disowned;
mod erasure;
mod id_clock;
mod ids;
mod sessions;
mod terms;
mod timers;
mod tracking;

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub(crate) use self::erasure::{ERASE, erase};
pub(crate) use self::ids::{EXPIRE_IDS, OPERATOR_ID_KIND, expire_ids, owner_of, track_ids};
pub use self::ids::{TRACK_IDS, key_of_id};
pub use self::sessions::Ending;
pub(crate) use self::sessions::{END_SESSION, UNLIST_SESSIONS, unlist_sessions};
use self::terms::Terms;
pub(crate) use self::timers::UNLIST_TIMER;
pub(crate) use self::tracking::track_accounts;
pub use self::tracking::{TRACK_ACCOUNTS, TRACKED_KIND, Tracking, Unsigned, WHOLE_KEY};
use crate::host::{Call, Origin, is_player};
use crate::timers::whole_ms;
use crate::{Handler, Handlers, Key, Name, Object, Ref, Result, Task, TimerHandle, Tx, code, reject};

/// The caller of a scheduled task whose account has been erased. No player or operator has this name.
pub const ERASED: &str = "#erased";

pub(crate) const KIND: &str = TRACKED_KIND;

/// So that a reader which keeps up misses none of an erased account's events.
const WAIT_FOR_READERS: Duration = Duration::from_secs(5);

type Callback<R> = Box<dyn Fn(&mut Tx<'_>, &str) -> Result<R> + Send + Sync>;

/// A game's settings.
#[derive(Default)]
pub(crate) struct Accounts {
    pub are_tracked: bool,
    ids_expire_after_ms: Option<u64>,
    wait_for_readers: Option<Duration>,
    guard: Option<Callback<()>>,
    on_erase: Option<Callback<bool>>,
    cancelled_on_erase: Vec<&'static str>,
}

/// It exists only while it differs from the default.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Account {
    /// A few may be gone: a build that tracks no accounts changes nothing here.
    sessions: Vec<SmolStr>,
    id_expiry: Option<TimerHandle>,
    #[serde(default)]
    id_clock: id_clock::IdClock,
    /// Set while the search for ids that have expired is under way.
    #[serde(default)]
    last_searched_id: Option<String>,
    /// Their kinds.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    eyes: BTreeSet<SmolStr>,
    is_being_erased: bool,
    /// Of that erasure. One that format 7 began has none before its next step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    terms: Option<Terms>,
}

#[diagnostic::do_not_recommend]
impl Object for Account {
    const KIND: &'static str = KIND;
}

/// Accounts. `unzoned::Game` documents these.
impl Handlers {
    /// Lists each account's sessions, ids, timers, events and messages, so that tasks can end and erase them.
    pub fn track_accounts(mut self) -> Handlers {
        self.hooks.get_or_insert_default().tracks_accounts = true;
        self.accounts.are_tracked = true;
        self
    }

    /// Sets the handler that runs before each task that a player sends.
    #[track_caller]
    pub fn before_task(
        mut self,
        guard: impl Fn(&mut Tx<'_>, &str) -> Result<()> + Send + Sync + 'static,
    ) -> Handlers {
        crate::hooks::set(&mut self.accounts.guard, Box::new(guard), "before_task");
        self
    }

    /// Sets the handler that deletes the game's own data of an account that is being erased.
    #[track_caller]
    pub fn on_erase(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<bool> + Send + Sync + 'static,
    ) -> Handlers {
        crate::hooks::set(&mut self.accounts.on_erase, Box::new(handler), "on_erase");
        self.track_accounts()
    }

    /// Has an erasure cancel the account's timers and calls for this task.
    pub fn cancel_on_erase<A, H: Handler<A>>(mut self, _handler: H) -> Handlers {
        self.accounts.cancelled_on_erase.push(H::Task::NAME);
        self.track_accounts()
    }

    /// Sets how long an erasure leaves the account's unread events to their readers.
    pub fn erase_events_after(mut self, patience: Duration) -> Handlers {
        self.accounts.wait_for_readers = Some(patience);
        self.track_accounts()
    }

    /// Forgets each task's id once it is this old.
    #[track_caller]
    pub fn expire_ids_after(mut self, period: Duration) -> Handlers {
        assert!(
            period >= Duration::from_secs(1),
            "ids cannot expire after {period:?}: keep them for 1 s or more"
        );
        self.accounts.ids_expire_after_ms = Some(whole_ms(period));
        self.track_accounts()
    }
}

impl Accounts {
    fn wait_for_readers_ms(&self) -> u64 {
        whole_ms(self.wait_for_readers.unwrap_or(WAIT_FOR_READERS))
    }

    #[inline]
    pub fn guard(&self, tx: &mut Tx<'_>, call: &Call<'_>) -> Result<()> {
        self.guard
            .as_ref()
            .filter(|_| call.origin == Origin::Player)
            .map_or(Ok(()), |guard| guard(tx, call.name))
    }
}

impl Tx<'_> {
    /// The game's handler has succeeded. `id` is the [host's](crate::host::Host::task_id).
    pub(crate) fn track_task(&self, id: &Key) -> Result<()> {
        if self.call.origin == Origin::Timer { self.track_run(id) } else { self.track_id(self.caller(), id) }
    }

    /// The eye is about to be made or deleted.
    pub(crate) fn track_eye(&self, eye: &Key, is_open: bool) -> Result<()> {
        if !self.tracks(eye.name()) {
            return Ok(());
        }
        self.update_account(&Ref::named(eye.name()), |Account { eyes, .. }| {
            _ = if is_open { eyes.insert(eye.kind().into()) } else { eyes.remove(eye.kind()) };
            Ok(())
        })
    }

    /// Whether no build without tracking runs, or ever can.
    fn all_track_accounts(&self) -> bool {
        self.handlers.accounts.are_tracked && self.all_nodes_heed(TRACKED_KIND)
    }

    /// Whether this build keeps lists for the account.
    pub(crate) fn tracks(&self, account: &str) -> bool {
        self.handlers.accounts.are_tracked && is_player(account)
    }

    /// For a method that a game has called.
    fn check_tracked(&self, method: &str) -> Result<()> {
        if !self.handlers.accounts.are_tracked {
            return Err(reject!(
                code = code::UNKNOWN_TASK,
                "`{method}` needs a game that tracks accounts: add `.track_accounts()` to it"
            ));
        }
        Ok(())
    }

    fn tracked(&self, account: impl Name, method: &str) -> Result<Ref<Account>> {
        self.check_tracked(method)?;
        Some(Ref::<Account>::named(account)).filter(|it| is_player(it.name())).ok_or_else(|| {
            reject!(
                code = code::BAD_NAME,
                "`{method}` takes a player's account, which is not empty and has no `#`"
            )
        })
    }

    fn update_account<R>(
        &self,
        account: &Ref<Account>,
        change: impl FnOnce(&mut Account) -> Result<R>,
    ) -> Result<R> {
        self.prefetch([account.for_write()])?;
        let before = self.try_read(account)?.map(|it| Account::clone(&it)).unwrap_or_default();
        let mut after = before.clone();
        let outcome = change(&mut after)?;
        if after == Account::default() {
            self.remove(account.key())?;
        } else if after != before {
            *self.write_or_create(account)? = after;
        }
        Ok(outcome)
    }
}

/// See [`crate::mend`].
pub(crate) fn mend(tx: &Tx<'_>, name: &str) -> Result<()> {
    let Some(account) = tx.try_read(Ref::<Account>::named(name))? else { return Ok(()) };
    if !account.sessions.is_empty() && !account.is_being_erased {
        tx.schedule_builtin(UNLIST_SESSIONS, &name, "", 0)?;
    }
    match &account.id_expiry {
        _ if account.is_being_erased => tx.erase_account(name),
        Some(timer) if tx.timer(&timer.0)?.is_none() => {
            tx.schedule_builtin(EXPIRE_IDS, &name, "", 0).map(drop)
        }
        _ => Ok(()),
    }
}
