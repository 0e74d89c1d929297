//! The slow upkeep that keeps a cell's records short.

use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::leader::peers::Peers;
use crate::leader::placement::Placement;
use crate::state::books::{Op, Tenure};
use crate::{Event, Time};

/// How many keys on record each sweep looks at.
const KEYS_PER_SWEEP: usize = 32;

#[derive(Debug)]
pub(crate) struct Upkeep {
    started: Time,
    position: usize,
}

impl Upkeep {
    pub fn new(now: Time) -> Upkeep {
        Upkeep { started: now, position: 0 }
    }

    /// Sends idle guests home, calls in old copies, and drops the titles that handovers have left behind.
    pub fn sweep(
        &mut self,
        cx: &mut Context,
        objects: &mut Objects,
        peers: &Peers,
        placement: &mut Placement,
    ) {
        let now = cx.now.time;
        for _ in 0..KEYS_PER_SWEEP.min(objects.draft.books().keys_on_record()) {
            let books = objects.draft.books();
            self.position = (self.position + 1) % books.keys_on_record();
            let key = books.key_on_record(self.position).expect("the position is in range").clone();
            if books.has_needless_title(&key) {
                objects.draft.record(Op::Untitle(key));
                continue;
            }
            if objects.tenure(&key) != Tenure::Owned {
                continue;
            }
            let (entry, home) = (objects.cached(&key), objects.draft.home(&key));
            if !objects.holders(&key).is_empty() {
                if now - entry.map_or(self.started, |entry| entry.copied_at) >= cx.config.copy_ttl {
                    objects.revoke(cx, &key, |_| true);
                    objects.load(cx, &key).copied_at = now;
                }
            } else if home != objects.here() && objects.draft.may_settle(home) && !peers.is_quiet(now, home) {
                let last_used = entry.and_then(|entry| entry.heat.last_used).unwrap_or(self.started);
                if now - last_used >= cx.config.drift_after && placement.may_drift(now) {
                    cx.counters.count(Event::ObjectsSentHome);
                    placement.send_away([key], home);
                }
            }
        }
    }
}
