//! An account's list of ids for tasks, and their expiry. The id itself is an object that holds the task's reply.

use serde::Deserialize;
use smol_str::SmolStr;

use super::account::Account;
use super::id_clock::{IdClock, life_of};
use super::settings::Accounts;
use crate::boundary::{Access, TIMER_KIND, is_player};
use crate::collections::{MAX_PAGE_ENTRIES, SortedMap};
use crate::events::batches::unlist_read_ids;
use crate::outside::calls;
use crate::{Key, Need, Ref, Result, Tx, code, reject};

pub(super) const ID_KIND: &str = "$id";
pub(crate) const OPERATOR_ID_KIND: &str = "$operator_id";
pub(crate) const EXPIRE_IDS: &str = "$expire_ids";
/// The task by which an operator lists ids and timers from before the game tracked accounts. It takes their objects' `keys`.
pub const TRACK_IDS: &str = "$track_ids";
/// Each has to be fetched from its home.
const IDS_PER_STEP: usize = 128;
/// The start of the period of an id that was listed where the clock could not be read. The next search dates it.
const UNDATED: u64 = u64::MAX;

/// The object that remembers one of an account's own ids for a task.
pub fn key_of_id(account: &str, is_operator: bool, id: &str) -> Key {
    Key::new(
        if is_operator { OPERATOR_ID_KIND } else { ID_KIND },
        &[itoa::Buffer::new().format(account.len()), ":", account, ":", id].concat(),
    )
}

/// The reverse of [`key_of_id`].
pub(crate) fn owner_of(key: &Key) -> Option<&str> {
    let (length, rest) = key.name().split_once(':')?;
    let (account, id) = rest.split_at_checked(length.parse().ok()?)?;
    (key_of_id(account, key.kind() != ID_KIND, id.get(1..)?) == *key).then_some(account)
}

/// By their keys, so none is listed twice. Each has the start of its period, by the account's [`IdClock`], and the period
/// of the build that listed it, or zero.
fn ids_of(account: &str) -> SortedMap<String, (u64, u64)> {
    SortedMap::of_kind("@kept_ids", account)
}

/// What format 7 has listed, by a machine's time. Nothing is added to it.
fn dated_ids_of(account: &str) -> SortedMap<(u64, String), ()> {
    SortedMap::of_kind("@ids", account)
}

impl Tx<'_> {
    /// `id` is the key of one of the account's ids, which has committed or commits with this task. Its period starts now.
    pub(crate) fn track_id(&self, account: &str, id: &Key) -> Result<()> {
        let period_ms = self.handlers.registered::<Accounts>().ids_expire_after_ms.unwrap_or(0);
        ids_of(account).insert(self, &id.as_str().into(), (self.wind_id_clock(account)?, period_ms)).map(drop)
    }

    /// One of the runtime's own tasks has succeeded. If an operator has sent it with an id, that expires like any other.
    pub(crate) fn track_operators_id(&self) -> Result<()> {
        let id = self.task_id().filter(|_| self.is_operator() && self.handlers.tracks_accounts);
        id.map_or(Ok(()), |id| self.track_id(self.caller(), &id))
    }

    /// Sees to it that the clock runs, if ids expire in this build. Returns the time for an id that is listed now.
    fn wind_id_clock(&self, account: &str) -> Result<u64> {
        let Some(period_ms) = self.handlers.registered::<Accounts>().ids_expire_after_ms else {
            return Ok(UNDATED);
        };
        self.update_account(&Ref::named(account), |stored| {
            let (clock, now) = (&mut stored.id_clock, self.clocks());
            if stored.id_expiry.is_none() || clock.needs_a_tick(now, period_ms) {
                let former = stored.id_expiry.take().map(|timer| self.remove(&timer.0)).transpose()?;
                clock.tick(now, period_ms);
                let delay_ms = if former.is_some() { 0 } else { clock.tick_ms() };
                stored.id_expiry = Some(self.schedule_builtin(EXPIRE_IDS, &account, "", delay_ms)?);
            }
            Ok(clock.read(now).unwrap_or(UNDATED))
        })
    }

    /// Forgets some of the account's ids, and says whether those were the last.
    pub(super) fn erase_ids(&self, account: &str) -> Result<bool> {
        if self.move_dated_ids(account, (0, 0))? {
            return Ok(false);
        }
        let ids = ids_of(account);
        let some = ids.range(..).page(self, IDS_PER_STEP)?.entries;
        self.forget_ids(account, &Vec::from_iter(some.into_iter().map(|(id, _)| id)))?;
        ids.is_empty(self)
    }

    /// Forgets it before its time.
    pub(crate) fn forget_id(&self, id: &Key) -> Result<()> {
        owner_of(id).map_or(Ok(()), |account| self.forget_ids(account, &[id.as_str().into()]))
    }

    /// Takes them off every list too, since other tasks may use them from now on.
    fn forget_ids(&self, account: &str, names: &[String]) -> Result<()> {
        let (ids, keys) = (ids_of(account), Vec::from_iter(names.iter().map(|name| Key::from(&**name))));
        self.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
        ids.prefetch(self, names)?;
        for (name, key) in names.iter().zip(&keys) {
            self.remove(key)?;
            ids.discard(self, name)?;
        }
        if is_player(account) { Ok(()) } else { unlist_read_ids(self, names) }
    }

    /// Lists some of them on these terms, since their dates prove nothing. Says whether there were any.
    fn move_dated_ids(&self, account: &str, terms: (u64, u64)) -> Result<bool> {
        let (dated, ids) = (dated_ids_of(account), ids_of(account));
        let some = dated.range(..).page(self, IDS_PER_STEP)?.entries;
        dated.prefetch(self, some.iter().map(|(entry, ())| entry))?;
        ids.prefetch(self, some.iter().map(|((_, id), ())| id))?;
        for (entry, ()) in &some {
            dated.discard(self, entry)?;
            ids.update(self, &entry.1, |listed| *listed = listed.or(Some(terms)))?;
        }
        Ok(!some.is_empty())
    }
}

/// The handler of [`EXPIRE_IDS`]. It ticks the clock, and then goes through the list, in as many tasks as that takes. An id
/// is kept for its own period, or for this build's if that is longer.
pub(crate) fn expire_ids(tx: &mut Tx<'_>, account: SmolStr) -> Result<()> {
    tx.update_account(&Ref::named(&*account), |stored| {
        // That is this timer, unless an operator's `mend` has set this one.
        stored.id_expiry.take().map(|timer| tx.remove(&timer.0)).transpose()?;
        let (ids, clock, searched) = (ids_of(&account), &mut stored.id_clock, &mut stored.last_searched_id);
        let Some(period_ms) = tx.handlers.registered::<Accounts>().ids_expire_after_ms else {
            clock.stop();
            return Ok(());
        };
        let now_ms = clock.tick(tx.clocks(), period_ms);
        let has_dated_ids = tx.move_dated_ids(&account, (now_ms, period_ms))?;
        if !has_dated_ids {
            let page = ids.range(..).after(searched.take()).page(tx, MAX_PAGE_ENTRIES)?;
            let due = page.entries.into_iter().filter(|&(_, (from_ms, own_ms))| {
                now_ms.checked_sub(from_ms).is_none_or(|age_ms| age_ms >= life_of(own_ms.max(period_ms)))
            });
            let mut due = Vec::from_iter(due.take(IDS_PER_STEP));
            *searched = due.get(IDS_PER_STEP - 1).map(|(id, _)| id.clone()).or(page.next);
            ids.prefetch(tx, due.iter().map(|(id, _)| id))?;
            for (id, (_, own_ms)) in due.extract_if(.., |(_, (from_ms, _))| *from_ms > now_ms) {
                ids.insert(tx, &id, (now_ms, own_ms))?;
            }
            tx.forget_ids(&account, &Vec::from_iter(due.into_iter().map(|(id, _)| id)))?;
        }
        if ids.is_empty(tx)? {
            (*clock, *searched) = (IdClock::default(), None);
            return Ok(());
        }
        let delay_ms = if has_dated_ids || searched.is_some() { 0 } else { clock.tick_ms() };
        stored.id_expiry = Some(tx.schedule_builtin(EXPIRE_IDS, &account, "", delay_ms)?);
        Ok(())
    })
}

#[derive(Deserialize)]
pub(crate) struct Untracked {
    keys: Vec<Key>,
}

/// The handler of [`TRACK_IDS`].
pub(crate) fn track_ids(tx: &mut Tx<'_>, Untracked { keys }: Untracked) -> Result<()> {
    tx.check_tracked(TRACK_IDS).and_then(|()| list_ids_and_timers(tx, &keys))
}

pub(super) fn list_ids_and_timers(tx: &Tx<'_>, keys: &[Key]) -> Result<()> {
    let (timers, ids): (Vec<_>, Vec<_>) = keys.iter().partition(|key| key.kind() == TIMER_KIND);
    let no_id = |key| reject!(code = code::BAD_ARGUMENTS, "{key} is neither a task's id nor a timer");
    let owners = ids.iter().map(|key| owner_of(key).ok_or_else(|| no_id(key))).collect::<Result<Vec<_>>>()?;
    tx.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
    for key in timers {
        match tx.timer(key)? {
            Some(timer) if timer.name == calls::DUE => calls::track(tx, &timer)?,
            Some(timer) => _ = tx.list_work(&timer.caller, key)?,
            None => {}
        }
    }
    for (key, owner) in ids.into_iter().zip(owners) {
        if ids_of(owner).contains_key(tx, &key.as_str().into())? {
            tx.wind_id_clock(owner)?;
        } else if tx.exists(Ref::<Account>::from_key(key.clone()))? {
            tx.track_id(owner, key)?;
        }
    }
    Ok(())
}
