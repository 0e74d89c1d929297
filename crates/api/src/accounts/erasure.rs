//! Erasing an account: a chain of short tasks, during which it cannot log in.
//!
//! ```text
//!   its sessions end ──> its timers ──> its events ──> readers' batches ──> on_erase ──> its memberships, messages and ids ──> its inbox, usage and lists
//! ```
//!
//! After the first two, no task has the account as its caller, so nothing more of its own can appear.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::account::Account;
use super::settings::{Accounts, ERASED};
use super::terms::Terms;
use super::timers::{TIMERS_PER_STEP, UNLIST_TIMER, key_of, timers_of};
use crate::boundary::{Access, MAX_WRITTEN_BYTES, Timer, USAGE_KIND};
use crate::channels::Inbox;
use crate::events::{Found, Search, Topics, forget_read_ids, withdraw_batches};
use crate::outside::calls;
use crate::space::Eye;
use crate::{Error, Handlers, Key, Name, Need, Object, Ref, Result, TimerHandle, Tx, code, reject};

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
    /// See [`Terms::chain`].
    #[serde(default)]
    chain: SmolStr,
}

/// What is next to be erased, once there are no sessions.
#[derive(Serialize, Deserialize)]
enum Stage {
    Timers,
    Events { search: Search, since_ms: u64 },
    ReadIds { after: Option<String> },
    Batches { after: Option<String> },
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
            let mut terms = stored.terms.clone().unwrap_or_default();
            if terms.widen(self.handlers) || stored.terms.is_none() {
                self.check_room(stored.sessions.len() + 2)?;
                self.end_all(stored, REASON)?;
                terms.chain = self.unique_key(Account::KIND)?.name().into();
                let erasure = Erasure {
                    account: account.name().into(),
                    pause_ms: FIRST_PAUSE_MS,
                    stage: Stage::Timers,
                    chain: terms.chain.clone(),
                };
                self.schedule_builtin(
                    ERASE,
                    &erasure,
                    "",
                    if stored.sessions.is_empty() { 0 } else { FIRST_PAUSE_MS },
                )?;
            }
            (stored.is_being_erased, stored.terms) = (true, Some(terms));
            Ok(())
        })
    }

    /// Whether an erasure of the account has begun, and has not finished.
    pub fn is_being_erased(&self, account: impl Name) -> Result<bool> {
        Ok(self.try_read(self.tracked(account, "is_being_erased")?)?.is_some_and(|it| it.is_being_erased))
    }

    /// Cancels or disowns some of the account's timers, and says whether there were any.
    fn erase_timers(&self, account: &str, terms: &Terms) -> Result<bool> {
        let entries = timers_of(account).range(..).page(self, TIMERS_PER_STEP)?.entries;
        let spared_too_soon = self.some_disowned(account, terms.cancelled.len())?;
        let keys = entries.iter().map(|(entry, ())| key_of(entry)).chain(spared_too_soon);
        // A task that needs one call runs in that call's cell. With more it would borrow them, and they would die with its own.
        let mut has_call = false;
        let keys = keys.filter(|key| key.kind() != calls::KIND || !std::mem::replace(&mut has_call, true));
        let keys = Vec::from_iter(keys.take(TIMERS_PER_STEP));
        self.prefetch_tags(&keys)?;
        self.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
        let is_cancelled = |task: &str| terms.cancelled.contains(task);
        let (mut written_bytes, has_any) = (0, !keys.is_empty());
        for key in keys {
            if written_bytes > MAX_WRITTEN_BYTES / 2 {
                break;
            }
            self.unlist_timer(account, &key)?;
            self.unlist_disowned(&key)?;
            let spared = match calls::listed_as(self, &key)? {
                Some(call) => {
                    written_bytes += calls::MAX_STORED_BYTES;
                    calls::erase_caller(self, &call, is_cancelled)?.then_some(call)
                }
                None => {
                    let Some(timer) = self.timer(&key)? else { continue };
                    written_bytes += timer.args.len();
                    if timer.name == UNLIST_TIMER || is_cancelled(&timer.name) {
                        self.delete_timer(&TimerHandle(key))?;
                        continue;
                    }
                    self.replace_timer(&key, &Timer { caller: ERASED.into(), ..timer })?;
                    Some(key)
                }
            };
            spared.iter().try_for_each(|work| self.list_disowned(account, terms, work))?;
        }
        Ok(has_any)
    }

    /// Says whether nothing is left.
    fn erase_some(&self, account: &Ref<Account>, terms: &Terms) -> Result<bool> {
        let name = account.name();
        let channels = self.channels_of(name)?;
        for channel in channels.iter().take(CHANNELS_PER_STEP) {
            self.leave(channel, name)?;
        }
        let is_done = channels.is_empty()
            && self.unsend(name, CHANNELS_PER_STEP)?
            && self.erase_ids(name)?
            && self.forget_disowned(name)?;
        if is_done {
            let stored = self.read(account)?;
            stored.id_expiry.iter().try_for_each(|timer| self.delete_timer(timer).map(drop))?;
            let eyes = stored.eyes.union(&terms.eyes).map(SmolStr::as_str);
            for kind in [Inbox::KIND, USAGE_KIND, Account::KIND].into_iter().chain(eyes) {
                self.remove(&Key::new(kind, name))?;
            }
        }
        Ok(is_done)
    }
}

impl Terms {
    /// Adds what this build asks for. Says whether the erasure must start again for that.
    fn widen(&mut self, build: &Handlers) -> bool {
        let (before, settings) = (self.clone(), build.registered::<Accounts>());
        self.cancelled.extend(settings.cancelled_on_erase.iter().map(SmolStr::new));
        for (topic, is_keyed_by_account) in build.registered::<Topics>().keyings() {
            *self.topics.entry(topic.into()).or_default() |= is_keyed_by_account;
        }
        self.wait_for_readers_ms = self.wait_for_readers_ms.max(settings.wait_for_readers_ms());
        self.has_on_erase |= settings.on_erase.is_some();
        self.eyes.extend(build.views().map(|it| SmolStr::new(it.0)).filter(|it| it.starts_with(Eye::KIND)));
        *self != before && !self.has_reached_on_erase
    }
}

/// The handler of [`ERASE`].
pub(crate) fn erase(tx: &mut Tx<'_>, mut erasure: Erasure) -> Result<()> {
    let account = Ref::<Account>::named(&*erasure.account);
    tx.prefetch([account.for_write()])?;
    let is_its_chain = |it: &Account| it.terms.as_ref().is_none_or(|terms| terms.chain == erasure.chain);
    if !tx.try_read(&account)?.is_some_and(|it| it.is_being_erased && is_its_chain(&it)) {
        return Ok(());
    }
    if !tx.handlers.tracks_accounts {
        return Err(lacks("`track_accounts`"));
    }
    let (sessions, terms) = tx.update_account(&account, |stored| {
        tx.unlist_the_gone(stored)?;
        let (sessions, had_terms) = (tx.end_all(stored, REASON)?, stored.terms.is_some());
        let terms = stored.terms.get_or_insert_default();
        if terms.widen(tx.handlers) && had_terms {
            erasure.stage = Stage::Timers;
        }
        terms.has_reached_on_erase |=
            terms.has_on_erase && matches!(erasure.stage, Stage::Game | Stage::Rest);
        Ok((sessions, terms.clone()))
    })?;
    let delay_ms = if sessions > 0 {
        (erasure.pause_ms, erasure.stage) = (LONGEST_PAUSE_MS.min(2 * erasure.pause_ms), Stage::Timers);
        Some(erasure.pause_ms)
    } else {
        erasure.stage.step(tx, &account, &terms)?
    };
    delay_ms.map_or(Ok(()), |delay_ms| tx.schedule_builtin(ERASE, &erasure, "", delay_ms).map(drop))
}

impl Stage {
    /// Returns the delay until the next step, unless this was the last.
    fn step(&mut self, tx: &mut Tx<'_>, account: &Ref<Account>, terms: &Terms) -> Result<Option<u64>> {
        let (name, settings) = (account.name(), tx.handlers.registered::<Accounts>());
        match self {
            Stage::Timers if !tx.erase_timers(name, terms)? => {
                tx.check_lists_are_whole(name)?;
                *self = Stage::Events { search: Search::begin(tx, name)?, since_ms: tx.now_ms() };
            }
            Stage::Events { search, since_ms } => {
                let waited_ms = tx.now_ms().saturating_sub(*since_ms);
                let left_ms = terms.wait_for_readers_ms.saturating_sub(waited_ms);
                match search.step(tx, name, &terms.topics, left_ms == 0)? {
                    // No read in this build deletes it, so the wait may have no end.
                    Found::Unread { topic }
                        if left_ms > LONGEST_PAUSE_MS && !tx.handlers.registered::<Topics>().has(&topic) =>
                    {
                        return Err(lacks(&format!("the topic `{topic}`")));
                    }
                    Found::Unread { .. } => {
                        return Ok(Some(
                            left_ms.min((waited_ms / 8).clamp(READING_PAUSE_MS, LONGEST_PAUSE_MS)),
                        ));
                    }
                    Found::MoreToSearch => {}
                    Found::NoMore => *self = Stage::ReadIds { after: None },
                }
            }
            Stage::ReadIds { after } => {
                if forget_read_ids(tx, name, &terms.topics, after)? {
                    *self = Stage::Batches { after: None };
                }
            }
            Stage::Batches { after } => {
                if withdraw_batches(tx, name, &terms.topics, after)? {
                    *self = Stage::Game;
                }
            }
            Stage::Game if terms.has_on_erase && settings.on_erase.is_none() => {
                return Err(lacks("`on_erase`"));
            }
            Stage::Game if settings.on_erase.as_ref().map_or(Ok(true), |run| run(tx, name))? => {
                *self = Stage::Rest
            }
            Stage::Rest if tx.erase_some(account, terms)? => return Ok(None),
            Stage::Timers | Stage::Game | Stage::Rest => {}
        }
        Ok(Some(0))
    }
}

fn lacks(what: &str) -> Error {
    reject!(
        code = code::OUTDATED,
        "an erasure needs {what}, which another build had and this one lacks: keep it until erasures have ended"
    )
}
