//! The slow upkeep that keeps a cell's records short and its load fair.

use std::time::Duration;

use rand::Rng;
use unzoned_api::Key;

use super::{Context, Desk};
use crate::books::Tenure;
use crate::{Event, Time};

/// How many keys on record each sweep looks at.
const KEYS_PER_SWEEP: usize = 32;
const BALANCE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Housekeeping {
    started: Time,
    position: usize,
    balanced_at: Time,
    pub most_moved: Option<(Key, u32)>,
}

impl Housekeeping {
    pub fn new(now: Time) -> Housekeeping {
        Housekeeping { started: now, position: 0, balanced_at: now, most_moved: None }
    }

    /// Sends idle guests home, and calls in old copies.
    pub fn tidy(&mut self, cx: &mut Context, desk: &mut Desk) {
        let now = cx.now.time;
        for _ in 0..KEYS_PER_SWEEP.min(desk.holdings.draft.books().keys_on_record()) {
            let books = desk.holdings.draft.books();
            self.position = (self.position + 1) % books.keys_on_record();
            let key = books.key_on_record(self.position).expect("the position is in range").clone();
            if desk.holdings.tenure(&key) != Tenure::Owned {
                continue;
            }
            let (entry, home) = (desk.holdings.cache.get(&key), desk.holdings.draft.home(&key));
            if !desk.holdings.holders(&key).is_empty() {
                if now - entry.map_or(self.started, |entry| entry.copied_at) >= cx.config.copy_ttl {
                    desk.holdings.revoke(cx, &key, |_| true);
                    desk.holdings.cache.load(cx, &key).copied_at = now;
                }
            } else if home != desk.here()
                && desk.holdings.draft.may_settle(home)
                && !desk.post.is_quiet(now, home)
            {
                let last_used = entry.and_then(|entry| entry.heat.last_used).unwrap_or(self.started);
                if now - last_used >= cx.config.drift_after {
                    cx.counters.count(Event::ObjectsSentHome);
                    desk.gifts.push((key, home));
                }
            }
        }
    }

    /// Once a second, an overloaded cell hands heavy objects to an idler one.
    pub fn balance(&mut self, cx: &mut Context, desk: &mut Desk, rng: &mut impl Rng) {
        let now = cx.now.time;
        if now - self.balanced_at < BALANCE_INTERVAL {
            return;
        }
        self.balanced_at = now;
        cx.diary.note_loans(&desk.moves);
        self.most_moved = desk.moves.drain().max_by_key(|(_, count)| *count);
        let shed = desk.shedding.shed(now, (&desk.holdings, &mut desk.post, &desk.placement.load), rng);
        cx.counters.add(Event::ObjectsShed, shed.len() as u64);
        desk.gifts.extend(shed);
    }
}
