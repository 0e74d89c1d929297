//! Whether the accounts' lists are whole. An erasure goes by them, so it waits until that is known.
//!
//! ```text
//!               all nodes track, and no other build can join          an operator has the rest listed
//!   untracked ------------------------------------------------> kept ---------------------------------> whole
//! ```
//!
//! A world that is founded with tracking starts whole. The cluster shuts other builds out as it does for an index, under the
//! kind [`TRACKED_KIND`].

use serde::{Deserialize, Serialize};
pub use unzoned_base::TRACKED_KIND;

use super::ids::{ID_KIND, OPERATOR_ID_KIND, list_ids_and_timers};
use crate::channels::{Channel, Inbox};
use crate::host::{Access, SESSION_KIND, TIMER_KIND};
use crate::{Key, Need, Object, Ref, Result, Tx, code, reject};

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
    /// All have been visited.
    End(Unsigned),
}

/// What becomes of messages and events that name no account. A player may have sent them before tracking, or the game itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unsigned {
    /// Such messages are taken back now, and no erasure ends until such events have been read.
    Forget,
    /// The operator's word that no erasure needs to find them, as in a world that has always tracked.
    Keep,
}

impl Unsigned {
    /// Of the objects that must be visited.
    pub fn kinds(self) -> impl Iterator<Item = &'static str> {
        let with_messages =
            [Channel::KIND, Inbox::KIND].into_iter().filter(move |_| self == Unsigned::Forget);
        [SESSION_KIND, TIMER_KIND, ID_KIND, OPERATOR_ID_KIND].into_iter().chain(with_messages)
    }
}

/// It exists while the lists are whole.
#[derive(Clone, Serialize, Deserialize)]
struct Whole {
    unsigned: Unsigned,
}

#[diagnostic::do_not_recommend]
impl Object for Whole {
    const KIND: &'static str = WHOLE_KEY;
}

/// The object that says that the accounts' lists are whole.
pub const WHOLE_KEY: &str = "@tracked";

impl Tx<'_> {
    /// Before anything else runs in a world. A backup's lists stay whole only if all nodes that have it keep them.
    pub(crate) fn open_tracking(&self, is_restored: bool) -> Result<()> {
        match (self.all_track_accounts(), is_restored) {
            (true, false) => self.declare_whole(Unsigned::Keep),
            (false, true) => self.remove(&WHOLE_KEY.into()).map(drop),
            _ => Ok(()),
        }
    }

    /// `None` unless the lists are whole.
    pub(crate) fn unsigned(&self) -> Result<Option<Unsigned>> {
        Ok(self.try_read(Ref::<Whole>::singleton())?.map(|it| it.unsigned))
    }

    pub(super) fn check_lists_are_whole(&self, account: &str) -> Result<()> {
        self.unsigned()?.map(drop).ok_or_else(|| {
            reject!(
                code = code::UNFINISHED,
                "the erasure of {account:?} could miss what was stored before the world tracked accounts: run \
                 `track-accounts` once"
            )
        })
    }

    fn declare_whole(&self, unsigned: Unsigned) -> Result<()> {
        let key = WHOLE_KEY.into();
        self.remove(&key).and_then(|_| self.put(&key, Whole { unsigned }))
    }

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
