//! What an erasure has to do. That is stored with the account, since any build of the game may run the next step.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::space::Eye;
use crate::{Handlers, Object};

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

impl Terms {
    /// Adds what this build asks for. Says whether the erasure must start again for that.
    pub fn widen(&mut self, build: &Handlers) -> bool {
        let (before, settings) = (self.clone(), &build.accounts);
        self.cancelled.extend(settings.cancelled_on_erase.iter().map(SmolStr::new));
        for (topic, is_keyed_by_account) in build.topics.keyings() {
            *self.topics.entry(topic.into()).or_default() |= is_keyed_by_account;
        }
        self.wait_for_readers_ms = self.wait_for_readers_ms.max(settings.wait_for_readers_ms());
        self.has_on_erase |= settings.on_erase.is_some();
        self.eyes.extend(build.views().map(|it| SmolStr::new(it.0)).filter(|it| it.starts_with(Eye::KIND)));
        *self != before && !self.has_reached_on_erase
    }
}
