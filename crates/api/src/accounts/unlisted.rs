//! What an account holds that is on no list, since a build without tracking made it.
//!
//! Every build counts an account's timers for its quota, and one without tracking also counts its ids there. So an erasure
//! cannot find such things, but knows that they exist, and waits until an operator has had them listed.

use super::Account;
use crate::host::USAGE_KIND;
use crate::{Key, Ref, Result, Tx, code, reject};

/// What an account's usage says of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Whether any timer or call is pending, listed or not.
    pub has_timers: bool,
    /// How many ids it has that are on no list. Those of format 8 and earlier are not counted.
    pub unlisted_ids: u64,
}

fn usage_of(account: &str) -> Key {
    Key::new(USAGE_KIND, account)
}

impl Tx<'_> {
    /// The account's list of timers is empty, and was so before this task.
    pub(super) fn check_all_is_listed(&self, account: &str) -> Result<()> {
        let held = self.ask_about(&usage_of(account), |host, usage| host.holdings_in(usage))?;
        let kinds = match held.unwrap_or_default() {
            Holdings { has_timers: false, unlisted_ids: 0 } => return Ok(()),
            Holdings { has_timers: true, unlisted_ids: 0 } => "'$timer'",
            Holdings { has_timers: false, .. } => "'$id'",
            Holdings { has_timers: true, .. } => "'$timer' and '$id'",
        };
        Err(reject!(
            code = code::UNFINISHED,
            "the erasure of {account:?} would miss what a build without tracking has stored: run `export --kind KIND | \
             track-ids` for {kinds}"
        ))
    }

    /// So many of the account's ids that were on no list are listed now.
    pub(super) fn count_as_listed(&self, account: &str, ids: u64) -> Result<()> {
        let usage = usage_of(account);
        match self.ask_about(&usage, |host, usage| Some(host.with_ids_listed(usage, ids)))? {
            Some(Some(after)) => self.replace(&usage, after),
            Some(None) => self.remove(&usage).map(drop),
            None => Ok(()),
        }
    }
}

/// An operator says that what the usage counts has been lost with its cell. Only an erasure waits for that.
pub(crate) fn mend_usage(tx: &Tx<'_>, usage: &Key) -> Result<()> {
    if tx.try_read(Ref::<Account>::named(usage.name()))?.is_some_and(|it| it.is_being_erased) {
        tx.remove(usage)?;
    }
    Ok(())
}
