//! Which objects can be had only through a cell that is silent.
//!
//! A task that waits for one holds up its session, and ties up objects that others need. So it is rejected at once.
//! That is always safe: a wrong guess here costs one task, which may be sent again.

use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, SaltedMap};

use super::locations::Locations;
use crate::leader::objects::Objects;
use crate::leader::peers::Peers;
use crate::state::books::Tenure;
use crate::{CellId, Time};

/// How long another cell's word is believed.
const HEARSAY_LASTS: Duration = Duration::from_millis(100);

/// The objects that other cells have lately said are out of their reach.
#[derive(Debug, Default)]
pub(crate) struct Hearsay(SaltedMap<Key, (Time, Access)>);

impl Hearsay {
    pub fn note(&mut self, now: Time, key: Key, access: Access) {
        self.0.insert(key, (now, access));
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, (at, _)| now - *at < HEARSAY_LASTS);
    }
}

pub(crate) struct Reach<'a> {
    pub(super) now: Time,
    pub(super) objects: &'a Objects,
    pub(super) peers: &'a Peers,
    pub(super) locations: &'a Locations,
    pub(super) hearsay: &'a Hearsay,
}

impl Reach<'_> {
    pub fn is_lost(&self, key: &Key, access: Access) -> bool {
        let Reach { objects, peers, hearsay: Hearsay(hearsay), .. } = self;
        if !peers.any_silent() && hearsay.is_empty() || objects.get(key, access).is_some() {
            return false;
        }
        match objects.tenure(key) {
            Tenure::Owned => {
                access == Access::Write && objects.holders(key).iter().any(|it| peers.is_silent(it.cell))
            }
            Tenure::Lent { to, .. } => peers.is_silent(to),
            Tenure::Borrowed { .. } => false,
            Tenure::Elsewhere { .. } => {
                hearsay.get(key).is_some_and(|&(_, refused)| access >= refused)
                    || self.whom_to_ask(key, true).is_none()
            }
        }
    }

    /// The cell where the object was last seen, if `by_guess` and that one is not silent. Otherwise its home.
    pub fn whom_to_ask(&self, key: &Key, by_guess: bool) -> Option<CellId> {
        let ask = |by_guess| {
            let cell = self.locations.whom_to_ask(self.now, self.objects, key, by_guess);
            (!self.peers.is_silent(cell)).then_some(cell)
        };
        ask(by_guess).or_else(|| ask(false))
    }
}
