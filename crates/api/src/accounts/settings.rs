//! What a game says about its accounts, and whether they are tracked.

use std::time::Duration;

use unzoned_base::TRACKED_KIND;

use crate::boundary::is_player;
use crate::hooks::Hooks;
use crate::periods::whole_ms;
use crate::{Handler, Handlers, Result, Task, Tx, code, reject};

/// The caller of a scheduled task whose account has been erased. No player or operator has this name.
pub const ERASED: &str = "#erased";

/// So that a reader which keeps up misses none of an erased account's events.
const WAIT_FOR_READERS: Duration = Duration::from_secs(5);

type OnErase = Box<dyn Fn(&mut Tx<'_>, &str) -> Result<bool> + Send + Sync>;

/// A game's settings.
#[derive(Default)]
pub(crate) struct Accounts {
    pub(super) ids_expire_after_ms: Option<u64>,
    wait_for_readers: Option<Duration>,
    pub(super) on_erase: Option<OnErase>,
    pub(super) cancelled_on_erase: Vec<&'static str>,
}

/// Accounts. `unzoned::Game` documents these.
impl Handlers {
    /// Lists each account's sessions, ids, timers, events and messages, so that tasks can end and erase them.
    pub fn track_accounts(mut self) -> Handlers {
        self.registry_mut::<Hooks>().tracks_accounts = true;
        self.tracks_accounts = true;
        self
    }

    /// Sets the handler that deletes the game's own data of an account that is being erased.
    #[track_caller]
    pub fn on_erase(
        mut self,
        handler: impl Fn(&mut Tx<'_>, &str) -> Result<bool> + Send + Sync + 'static,
    ) -> Handlers {
        crate::hooks::set(&mut self.registry_mut::<Accounts>().on_erase, Box::new(handler), "on_erase");
        self.track_accounts()
    }

    /// Has an erasure cancel the account's timers and calls for this task.
    pub fn cancel_on_erase<A, H: Handler<A>>(mut self, _handler: H) -> Handlers {
        self.registry_mut::<Accounts>().cancelled_on_erase.push(H::Task::NAME);
        self.track_accounts()
    }

    /// Sets how long an erasure leaves the account's unread events to their readers.
    pub fn erase_events_after(mut self, patience: Duration) -> Handlers {
        self.registry_mut::<Accounts>().wait_for_readers = Some(patience);
        self.track_accounts()
    }

    /// Forgets each task's id once it is this old.
    #[track_caller]
    pub fn expire_ids_after(mut self, period: Duration) -> Handlers {
        assert!(
            period >= Duration::from_secs(1),
            "ids cannot expire after {period:?}: keep them for 1 s or more"
        );
        self.registry_mut::<Accounts>().ids_expire_after_ms = Some(whole_ms(period));
        self.track_accounts()
    }
}

impl Accounts {
    pub(super) fn wait_for_readers_ms(&self) -> u64 {
        whole_ms(self.wait_for_readers.unwrap_or(WAIT_FOR_READERS))
    }
}

impl Tx<'_> {
    /// Whether no build without tracking runs, or ever can.
    pub(super) fn all_track_accounts(&self) -> bool {
        self.handlers.tracks_accounts && self.all_nodes_heed(TRACKED_KIND)
    }

    /// Whether this build keeps lists for the account.
    pub(crate) fn tracks(&self, account: &str) -> bool {
        self.handlers.tracks_accounts && is_player(account)
    }

    /// For a method that a game has called.
    pub(super) fn check_tracked(&self, method: &str) -> Result<()> {
        if !self.handlers.tracks_accounts {
            return Err(reject!(
                code = code::UNKNOWN_TASK,
                "`{method}` needs a game that tracks accounts: add `.track_accounts()` to it"
            ));
        }
        Ok(())
    }
}
