//! Beginning to track accounts in a test, as an operator's `track-accounts` would.

use unzoned_api::Unsigned;
use unzoned_api::host::{TRACK_ACCOUNTS, Tracking};

use super::World;

/// Accounts.
impl World {
    /// Lets erasures end in a world that has run a build without tracking. Panics if this build has none either.
    #[track_caller]
    pub fn track_accounts(&self, unsigned: Unsigned) {
        let operator = self.operator("tracking");
        let keys_of = |kind| Vec::from_iter(self.stage().state.shelf.keys_of(kind).cloned());
        let visits = Vec::from_iter(unsigned.kinds().flat_map(keys_of).map(|key| Tracking::Visit(vec![key])));
        for step in visits.into_iter().chain([Tracking::End(unsigned)]) {
            if let Err(rejection) = operator.call_by_name::<()>(TRACK_ACCOUNTS, &step) {
                panic!("{rejection}");
            }
        }
        operator.log_out();
    }
}
