//! Which objects can be had only through a cell that is silent.
//!
//! A task that waits for one holds up its session, and ties up objects that others need. So it is rejected at once.
//! That is always safe: a wrong guess here costs one task, which may be sent again.

use std::time::Duration;

use rustc_hash::FxHashMap;
use unzoned_api::Key;
use unzoned_api::host::Access;

use super::Desk;
use crate::books::Tenure;
use crate::{CellId, Time};

/// How long another cell's word is believed.
const HEARSAY_LASTS: Duration = Duration::from_millis(100);

/// The objects that other cells have lately said are out of their reach.
#[derive(Debug, Default)]
pub(super) struct Hearsay(FxHashMap<Key, (Time, Access)>);

impl Hearsay {
    pub fn note(&mut self, now: Time, key: Key, access: Access) {
        self.0.insert(key, (now, access));
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, (at, _)| now - *at < HEARSAY_LASTS);
    }
}

pub(super) fn is_lost(now: Time, desk: &Desk, key: &Key, access: Access) -> bool {
    if !desk.post.any_silent() && desk.hearsay.0.is_empty() || desk.holdings.get(key, access).is_some() {
        return false;
    }
    match desk.holdings.tenure(key) {
        Tenure::Owned => {
            access == Access::Write
                && desk.holdings.holders(key).iter().any(|it| desk.post.is_silent(it.cell))
        }
        Tenure::Lent { to, .. } => desk.post.is_silent(to),
        Tenure::Borrowed { .. } => false,
        Tenure::Elsewhere { .. } => {
            desk.hearsay.0.get(key).is_some_and(|&(_, refused)| access >= refused)
                || whom_to_ask(now, desk, key, true).is_none()
        }
    }
}

/// The cell where the object was last seen, if `by_sighting` and that one is not silent. Otherwise its home.
pub(super) fn whom_to_ask(now: Time, desk: &Desk, key: &Key, by_sighting: bool) -> Option<CellId> {
    let ask = |by_sighting| {
        let cell = desk.placement.whom_to_ask(now, &desk.holdings, key, by_sighting);
        (!desk.post.is_silent(cell)).then_some(cell)
    };
    ask(by_sighting).or_else(|| ask(false))
}
