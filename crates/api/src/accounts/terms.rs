//! What an erasure has to do. That is stored with the account, since any build of the game may run the next step.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Terms {
    /// Names the chain of timers that does the work. Any other has been replaced, and ends.
    pub chain: SmolStr,
    /// The tasks whose timers and calls are cancelled.
    pub cancelled: BTreeSet<SmolStr>,
    /// Each with whether its keys are accounts.
    pub topics: BTreeMap<String, bool>,
    pub wait_for_readers_ms: u64,
    pub has_on_erase: bool,
    /// The kinds of the spaces' eyes.
    pub eyes: BTreeSet<SmolStr>,
    /// From then on the erasure never starts again, which could delete what `on_erase` has emitted.
    pub has_reached_on_erase: bool,
}
