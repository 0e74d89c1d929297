//! Whether the accounts' lists are whole. An erasure goes by them, so it waits until that is known.
//!
//! ```text
//!               all nodes track, and no other build can join          an operator has the rest listed
//!   untracked ------------------------------------------------> kept ---------------------------------> whole
//! ```
//!
//! A world that is founded with tracking starts whole. The cluster shuts other builds out as it does for an index, under the
//! kind [`TRACKED_KIND`](unzoned_base::TRACKED_KIND).

use serde::{Deserialize, Serialize};
use unzoned_base::SESSION_KIND;

use super::ids::{ID_KIND, OPERATOR_ID_KIND, list_ids_and_timers};
use super::whole::Unsigned;
use crate::boundary::{Access, TIMER_KIND};
use crate::channels::{Channel, Inbox};
use crate::{Key, Need, Object, Result, Tx, code, reject};

/// The operator's task that takes a [`Tracking`].
pub const TRACK_ACCOUNTS: &str = "$track_accounts";

/// One step towards whole lists. Each may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tracking {
    /// Fails as `unfinished` while a build without tracking may still store something.
    Begin {},
    /// Deals with these objects, of the [`Unsigned::kinds`]. They must have been looked for after the beginning.
    Visit(Vec<Key>),
    /// All have been visited, and all that format 7 may have left has been [mended](crate::host::MEND).
    End(Unsigned),
}

impl Unsigned {
    /// Of the objects that must be visited.
    pub fn kinds(self) -> impl Iterator<Item = &'static str> {
        let with_messages =
            [Channel::KIND, Inbox::KIND].into_iter().filter(move |_| self == Unsigned::Forget);
        [SESSION_KIND, TIMER_KIND, ID_KIND, OPERATOR_ID_KIND].into_iter().chain(with_messages)
    }
}

impl Tx<'_> {
    fn visit(&self, keys: &[Key]) -> Result<()> {
        self.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
        keys.iter().try_for_each(|key| match key.kind() {
            SESSION_KIND => self.list_session(key),
            Channel::KIND | Inbox::KIND => self.unsend_unsigned(key),
            _ => list_ids_and_timers(self, std::slice::from_ref(key)),
        })
    }
}

/// The handler of [`TRACK_ACCOUNTS`].
pub(crate) fn track_accounts(tx: &mut Tx<'_>, step: Tracking) -> Result<()> {
    tx.check_tracked("track-accounts")?;
    if !tx.all_track_accounts() {
        return Err(reject!(
            code = code::UNFINISHED,
            "a node may run a build that tracks no accounts: finish the rollout, and start or drain any node that is down"
        ));
    }
    match step {
        Tracking::Begin {} => Ok(()),
        Tracking::Visit(keys) => tx.visit(&keys),
        Tracking::End(unsigned) => tx.declare_whole(unsigned),
    }
}
