//! The slow upkeep that keeps a cell's records short.

use crate::leader::Context;
use crate::leader::objects::Objects;
use crate::leader::peers::Peers;
use crate::leader::placement::Placement;
use crate::state::books::{Op, Tenure};
use crate::{Event, Time};

/// How many keys on record each sweep looks at, at least.
const KEYS_PER_SWEEP: usize = 32;
/// It looks at this many for each copy that has been granted since the last, since most of those that it meets are not yet due.
const KEYS_PER_COPY: usize = 2;

#[derive(Debug)]
pub(crate) struct Upkeep {
    started: Time,
    position: usize,
    /// As of the last sweep.
    copies_granted: Option<u64>,
}

impl Upkeep {
    pub fn new(now: Time) -> Upkeep {
        Upkeep { started: now, position: 0, copies_granted: None }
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
        let granted = cx.counters.get(Event::CopiesGranted);
        let new_copies = (granted - self.copies_granted.replace(granted).unwrap_or(granted)) as usize;
        for _ in 0..KEYS_PER_SWEEP.max(KEYS_PER_COPY * new_copies).min(objects.draft.books().keys_on_record())
        {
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
                    let is_cached = entry.is_some();
                    objects.revoke(cx, &key, |_| true);
                    if is_cached {
                        objects.load(cx, &key).copied_at = now;
                    }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use unzoned_api::Key;
    use unzoned_api::host::Value;

    use super::*;
    use crate::leader::testing::{A, B, Bench};

    #[test]
    fn copies_are_called_in_as_fast_as_they_are_granted() {
        const PER_SWEEP: usize = 100;
        const SWEEPS_PER_TTL: usize = 10;
        let mut bench = Bench::new(A);
        bench.cx.config.copy_ttl = Duration::from_millis(25) * SWEEPS_PER_TTL as u32;
        let mut upkeep = Upkeep::new(bench.cx.now.time);
        for sweep in 0..20 * SWEEPS_PER_TTL {
            bench.pass(25);
            let Bench { cx, objects, peers } = &mut bench;
            for number in 0..PER_SWEEP {
                let key = Key::new("x", &format!("~0.{}", sweep * PER_SWEEP + number));
                objects.write(cx.now.time, key.clone(), Some(Value::new("value".into())));
                objects.copy(cx, &key, B);
            }
            upkeep.sweep(cx, objects, peers, &mut Placement::default());
            bench.commit();
            let last = bench.objects.draft.books().channel(B).unwrap().last_posted();
            bench.objects.acknowledged(B, last);
        }
        let on_record = bench.objects.draft.books().keys_on_record();
        assert!(on_record < 2 * SWEEPS_PER_TTL * PER_SWEEP, "{on_record} copies are on record");
    }
}
