//! The mark which says that the accounts' lists are whole. [`tracking`](super::tracking) has the way there.

use serde::{Deserialize, Serialize};

use crate::{Object, Ref, Result, Tx, code, reject};

/// What becomes of messages and events that name no account. A player may have sent them before tracking, or the game itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unsigned {
    /// Such messages are taken back now, and no erasure ends until such events have been read.
    Forget,
    /// The operator's word that no erasure needs to find them, as in a world that has always tracked.
    Keep,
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

    pub(super) fn declare_whole(&self, unsigned: Unsigned) -> Result<()> {
        let key = WHOLE_KEY.into();
        self.remove(&key).and_then(|_| self.put(&key, Whole { unsigned }))
    }
}
