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

mod account;
mod disowned;
mod erasure;
mod id_clock;
pub(crate) mod ids;
mod sessions;
pub(crate) mod settings;
mod terms;
mod timers;
mod tracking;
mod whole;

use self::account::Account;
pub(crate) use self::account::KIND;
use self::ids::EXPIRE_IDS;
pub(crate) use self::ids::OPERATOR_ID_KIND;
pub use self::ids::{TRACK_IDS, key_of_id};
pub use self::sessions::Ending;
use self::sessions::UNLIST_SESSIONS;
use self::settings::Accounts;
pub use self::settings::ERASED;
pub use self::tracking::{TRACK_ACCOUNTS, Tracking};
pub use self::whole::{Unsigned, WHOLE_KEY};
use crate::boundary::Origin;
use crate::builtin::OnCancel::{FindsNothing, Refused};
use crate::builtin::Start::{FromOperator, Scheduled};
use crate::{Handlers, Key, Ref, Result, Tx};

impl Tx<'_> {
    /// The game's handler has succeeded. `id` is the [host's](crate::host::Host::task_id).
    pub(crate) fn track_task(&self, id: &Key) -> Result<()> {
        if self.call.origin == Origin::Timer { self.track_run(id) } else { self.track_id(self.caller(), id) }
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

pub(crate) fn register(handlers: &mut Handlers) {
    handlers.registry_mut::<Accounts>();
    handlers.add_builtins(&[
        // The cell has done the work, in the same entry.
        (sessions::END_SESSION, Scheduled(Refused), |it| it.run(|_, _: Ending| Ok(()))),
        (UNLIST_SESSIONS, Scheduled(Refused), |it| it.run(sessions::unlist_sessions)),
        (erasure::ERASE, Scheduled(Refused), |it| it.run(erasure::erase)),
        (EXPIRE_IDS, Scheduled(Refused), |it| it.run(ids::expire_ids)),
        (timers::UNLIST_TIMER, Scheduled(FindsNothing), |it| {
            it.run(|tx, account: String| {
                tx.task_id().map_or(Ok(()), |timer| tx.unlist_timer(&account, &timer))
            })
        }),
        (TRACK_ACCOUNTS, FromOperator, |it| it.run(tracking::track_accounts)),
        (TRACK_IDS, FromOperator, |it| it.run(ids::track_ids)),
    ]);
}
