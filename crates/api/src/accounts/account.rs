//! An account's own object.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_base::TRACKED_KIND;

use super::id_clock::IdClock;
use super::terms::Terms;
use crate::boundary::is_player;
use crate::{Key, Name, Object, Ref, Result, TimerHandle, Tx, code, reject};

pub(crate) const KIND: &str = TRACKED_KIND;

/// It exists only while it differs from the default.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Account {
    /// A few may be gone: a build that tracks no accounts changes nothing here.
    pub sessions: Vec<SmolStr>,
    pub id_expiry: Option<TimerHandle>,
    #[serde(default)]
    pub id_clock: IdClock,
    /// Set while the search for ids that have expired is under way.
    #[serde(default)]
    pub last_searched_id: Option<String>,
    /// Their kinds.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub eyes: BTreeSet<SmolStr>,
    pub is_being_erased: bool,
    /// Of that erasure. One that format 7 began has none before its next step.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Terms>,
}

#[diagnostic::do_not_recommend]
impl Object for Account {
    const KIND: &'static str = KIND;
}

impl Tx<'_> {
    pub(super) fn tracked(&self, account: impl Name, method: &str) -> Result<Ref<Account>> {
        self.check_tracked(method)?;
        Some(Ref::<Account>::named(account)).filter(|it| is_player(it.name())).ok_or_else(|| {
            reject!(
                code = code::BAD_NAME,
                "`{method}` takes a player's account, which is not empty and has no `#`"
            )
        })
    }

    pub(super) fn update_account<R>(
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
}
