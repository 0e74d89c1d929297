//! An account's list of ids for tasks, and their expiry. The id itself is an object that holds the task's reply.

use serde::Deserialize;
use smol_str::SmolStr;

use crate::collections::SortedMap;
use crate::host::{Access, TIMER_KIND};
use crate::{Key, Need, Ref, Result, Tx, code, reject};

pub(crate) const EXPIRE_IDS: &str = "$expire_ids";
/// The task by which an operator lists ids and timers from before the game tracked accounts. It takes their objects' `keys`.
pub const TRACK_IDS: &str = "$track_ids";
/// Each has to be fetched from its home.
const IDS_PER_STEP: usize = 128;
/// An id outlives its period by this part of it at most, so that one task forgets many.
const SLACK_DIVISOR: u64 = 8;

/// The object that remembers one of an account's own ids for a task.
pub fn key_of_id(account: &str, is_operator: bool, id: &str) -> Key {
    Key::new(if is_operator { "$operator_id" } else { "$id" }, &format!("{}:{account}:{id}", account.len()))
}

/// By the time of their tasks.
fn ids_of(account: &str) -> SortedMap<(u64, String), ()> {
    SortedMap::of_kind("@ids", account)
}

impl Tx<'_> {
    /// `id` is the key of one of the account's ids, which has committed or commits with this task.
    pub(crate) fn track_id(&self, account: &str, id: &Key) -> Result<()> {
        ids_of(account).insert(self, &(self.now_ms(), id.as_str().into()), ())?;
        let Some(period_ms) = self.handlers.accounts.ids_expire_after_ms else { return Ok(()) };
        self.update_account(&Ref::named(account), |stored| {
            if stored.id_expiry.is_none() {
                let delay_ms = period_ms.saturating_add(period_ms / SLACK_DIVISOR);
                stored.id_expiry = Some(self.schedule_builtin(EXPIRE_IDS, &account, "", delay_ms)?);
            }
            Ok(())
        })
    }

    /// Forgets some of the ids from before that time, and returns the time of the oldest that is left.
    pub(super) fn forget_ids(&self, account: &str, before_ms: u64) -> Result<Option<u64>> {
        let ids = ids_of(account);
        let old = ids.range(..(before_ms, String::new())).page(self, IDS_PER_STEP)?.entries;
        let keys = Vec::from_iter(old.iter().map(|((_, key), ())| Key::from(&**key)));
        self.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
        ids.prefetch(self, old.iter().map(|(entry, ())| entry))?;
        for ((entry, ()), key) in old.iter().zip(&keys) {
            self.remove(key)?;
            ids.discard(self, entry)?;
        }
        Ok(ids.range(..).page(self, 1)?.entries.first().map(|&((at_ms, _), ())| at_ms))
    }
}

/// The handler of [`EXPIRE_IDS`]. It goes by the period of the build that runs it.
pub(crate) fn expire_ids(tx: &mut Tx<'_>, account: SmolStr) -> Result<()> {
    tx.update_account(&Ref::named(&*account), |stored| {
        stored.id_expiry = None;
        let Some(period_ms) = tx.handlers.accounts.ids_expire_after_ms else { return Ok(()) };
        let before_ms = tx.now_ms().saturating_sub(period_ms);
        if let Some(oldest_ms) = tx.forget_ids(&account, before_ms)? {
            let left_ms = oldest_ms.checked_sub(before_ms);
            let delay_ms = left_ms.map_or(0, |left_ms| left_ms + period_ms / SLACK_DIVISOR);
            stored.id_expiry = Some(tx.schedule_builtin(EXPIRE_IDS, &account, "", delay_ms)?);
        }
        Ok(())
    })
}

#[derive(Deserialize)]
pub(crate) struct Untracked {
    keys: Vec<Key>,
}

/// The handler of [`TRACK_IDS`].
pub(crate) fn track_ids(tx: &mut Tx<'_>, Untracked { keys }: Untracked) -> Result<()> {
    tx.check_tracked(TRACK_IDS)?;
    let owner_of = |key: &Key| {
        let (length, rest) = key.name().split_once(':')?;
        let (account, id) = rest.split_at_checked(length.parse().ok()?)?;
        let is_its = key_of_id(account, key.kind() != "$id", id.get(1..)?) == *key;
        is_its.then(|| SmolStr::new(account))
    };
    let is_timer = |key: &&Key| key.kind() == TIMER_KIND;
    tx.prefetch(keys.iter().filter(is_timer).map(|key| Need { key, access: Access::Write }))?;
    keys.iter().try_for_each(|key| {
        if is_timer(&key) {
            return tx.timer(key)?.map_or(Ok(()), |timer| tx.list_timer(&timer.caller, key));
        }
        let owner = owner_of(key)
            .ok_or_else(|| reject!(code = code::BAD_ARGUMENTS, "{key} is neither a task's id nor a timer"))?;
        tx.track_id(&owner, key)
    })
}
