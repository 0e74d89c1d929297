//! Erasing an account: a chain of short tasks, during which it cannot log in.
//!
//! ```text
//!   its sessions end ──> its timers ──> its events ──> on_erase ──> its memberships, messages and ids ──> its inbox, usage and lists
//! ```
//!
//! After the first two, no task has the account as its caller, so nothing more of its own can appear.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::Account;
use crate::channels::Inbox;
use crate::events::{Found, Search};
use crate::host::USAGE_KIND;
use crate::{Error, Key, Name, Object, Ref, Result, Tx, code, reject};

pub(crate) const ERASE: &str = "$erase_account";
const REASON: &str = "the account has been erased";
/// A channel may be as large as any object, and a task writes eight of those at most.
const CHANNELS_PER_STEP: usize = 7;
/// While sessions are ending. That takes long only if an `on_leave` is stuck.
const FIRST_PAUSE_MS: u64 = 20;
const LONGEST_PAUSE_MS: u64 = 10_000;
/// While readers have yet to read the account's events.
const READING_PAUSE_MS: u64 = 250;

#[derive(Serialize, Deserialize)]
pub(crate) struct Erasure {
    account: SmolStr,
    pause_ms: u64,
    stage: Stage,
}

/// What is next to be erased, once there are no sessions.
#[derive(Serialize, Deserialize)]
enum Stage {
    Timers,
    Events { search: Search, since_ms: u64 },
    Game,
    Rest,
}

/// Erasure. The game must [track accounts](crate::Handlers::track_accounts).
impl Tx<'_> {
    /// Erases the account, right after this task. Its sessions end, its timers lose their caller, its unread events
    /// are deleted, the game's `on_erase` runs, and then its memberships,
    /// inbox, ids, stored replies, usage and sent messages are deleted. Until all that is done, its logins are refused.
    pub fn erase_account(&self, account: impl Name) -> Result<()> {
        let account = self.tracked(account, "erase_account")?;
        self.update_account(&account, |stored| {
            if !std::mem::replace(&mut stored.is_being_erased, true) {
                self.check_room(stored.sessions.len() + 1)?;
                self.end_all(stored, REASON)?;
                let erasure = Erasure {
                    account: account.name().into(),
                    pause_ms: FIRST_PAUSE_MS,
                    stage: Stage::Timers,
                };
                self.schedule_builtin(
                    ERASE,
                    &erasure,
                    "",
                    if stored.sessions.is_empty() { 0 } else { FIRST_PAUSE_MS },
                )?;
            }
            Ok(())
        })
    }

    /// Whether an erasure of the account has begun, and has not finished.
    pub fn is_being_erased(&self, account: impl Name) -> Result<bool> {
        Ok(self.try_read(self.tracked(account, "is_being_erased")?)?.is_some_and(|it| it.is_being_erased))
    }

    /// Says whether nothing is left.
    fn erase_some(&self, account: &Ref<Account>) -> Result<bool> {
        let name = account.name();
        let channels = self.channels_of(name)?;
        for channel in channels.iter().take(CHANNELS_PER_STEP) {
            self.leave(channel, name)?;
        }
        let is_done = channels.is_empty() && self.unsend(name, CHANNELS_PER_STEP)? && self.erase_ids(name)?;
        if is_done {
            self.read(account)?.id_expiry.iter().try_for_each(|timer| self.cancel(timer).map(drop))?;
            let eyes =
                self.handlers.views().map(|it| it.0).filter(|kind| kind.starts_with(crate::space::Eye::KIND));
            for kind in [Inbox::KIND, USAGE_KIND, Account::KIND].into_iter().chain(eyes) {
                self.remove(&Key::new(kind, name))?;
            }
        }
        Ok(is_done)
    }
}

/// The handler of [`ERASE`].
pub(crate) fn erase(tx: &mut Tx<'_>, mut erasure: Erasure) -> Result<()> {
    let account = Ref::named(&*erasure.account);
    let sessions = tx.update_account(&account, |stored| {
        tx.unlist_the_gone(stored)?;
        tx.end_all(stored, REASON)
    })?;
    let delay_ms = if sessions > 0 {
        (erasure.pause_ms, erasure.stage) = (LONGEST_PAUSE_MS.min(2 * erasure.pause_ms), Stage::Timers);
        Some(erasure.pause_ms)
    } else {
        erasure.stage.step(tx, &account)?
    };
    delay_ms.map_or(Ok(()), |delay_ms| tx.schedule_builtin(ERASE, &erasure, "", delay_ms).map(drop))
}

impl Stage {
    /// Returns the delay until the next step, unless this was the last.
    fn step(&mut self, tx: &mut Tx<'_>, account: &Ref<Account>) -> Result<Option<u64>> {
        let (name, settings) = (account.name(), &tx.handlers.accounts);
        match self {
            Stage::Timers if tx.erase_timers(name)? => {
                *self = Stage::Events { search: Search::begin(tx, name)?, since_ms: tx.now_ms() };
            }
            Stage::Events { search, since_ms } => {
                let waited_ms = tx.now_ms().saturating_sub(*since_ms);
                let left_ms = settings.wait_for_readers_ms().saturating_sub(waited_ms);
                match search.step(tx, name, left_ms == 0)? {
                    Found::Unread => {
                        return Ok(Some(
                            left_ms.min((waited_ms / 8).clamp(READING_PAUSE_MS, LONGEST_PAUSE_MS)),
                        ));
                    }
                    Found::MoreToSearch => {}
                    Found::NoMore => *self = Stage::Game,
                }
            }
            Stage::Game if settings.on_erase.as_ref().map_or(Ok(true), |run| run(tx, name))? => {
                *self = Stage::Rest
            }
            Stage::Rest if tx.erase_some(account)? => return Ok(None),
            Stage::Timers | Stage::Game | Stage::Rest => {}
        }
        Ok(Some(0))
    }
}

/// If `on_erase` says no or panics, the erasure must not end there, as another timer would.
pub(crate) fn keep_pending(error: Error) -> Error {
    reject!(code = code::UNFINISHED, "an account cannot be erased for now: {error} ({})", error.code())
}
