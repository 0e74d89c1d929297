//! The scheduled tasks and hooks that get nowhere, for operators. A player's task is rejected instead.

use std::collections::{BTreeMap, BTreeSet};

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_wire::observe::stuck::{LOSS, SHEET_KIND, Stuck, UNLISTED};

use crate::Now;
use crate::state::books::{Alarm, Books, Ring};

/// How many one replica remembers. Beyond that it has as many places again, one for each account, so that one
/// account's timers cannot hide all others.
const MAX_STUCK: usize = 1024;
/// Twice the longest pause between two tries. One that has not been tried for so long is in another cell, or gone.
const LAPSES_MS: u64 = 60_000;
/// By then every alarm that was put off has rung again.
const REFILL_MS: u64 = 33_000;
/// A list that is passed on must fit in a packet.
const MAX_WHY_BYTES: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct StuckTasks {
    by_anchor: BTreeMap<Key, Stuck>,
    /// By account, those that came when there were [`MAX_STUCK`] already.
    latecomers: BTreeMap<SmolStr, Key>,
    /// When a list may last have been lost.
    lost_ms: Option<u64>,
    /// The alarms that had been put off when an operator last asked, and when they were due.
    put_off: BTreeMap<Key, u64>,
    /// Those of them whose tasks have since been cancelled. If another cell did that, they stay until they next ring.
    ended: BTreeSet<Alarm>,
    /// How many tasks have got nowhere, players' among them.
    count: u64,
}

impl StuckTasks {
    pub fn note(&mut self, stuck: Stuck) {
        if !self.by_anchor.contains_key(&stuck.anchor) {
            self.complain(&stuck.task, &stuck.anchor, &format!("it is put off: {}", stuck.why));
        }
        self.keep(stuck);
    }

    pub fn keep(&mut self, stuck: Stuck) {
        if self.by_anchor.len() >= MAX_STUCK && !self.by_anchor.contains_key(&stuck.anchor) {
            if self.latecomers.len() >= MAX_STUCK || self.latecomers.contains_key(&stuck.caller) {
                return;
            }
            self.latecomers.insert(stuck.caller.clone(), stuck.anchor.clone());
        }
        self.by_anchor.insert(stuck.anchor.clone(), stuck);
    }

    /// Logs the first few, and then the 32nd, 64th and so on, so that an outage cannot flood the log.
    pub fn complain(&mut self, task: &str, anchor: &Key, why: &str) {
        self.count += 1;
        if self.count < 16 || self.count.is_power_of_two() {
            tracing::warn!(task = ?task, of = %anchor, count = self.count, ?why, "a task gets nowhere");
        }
    }

    pub fn forget(&mut self, anchor: &Key) {
        self.by_anchor.remove(anchor);
        self.ended.extend(self.put_off.remove_entry(anchor).map(|(key, due_ms)| Alarm { due_ms, key }));
    }

    /// A list is not replicated, so it may be lost when its cell gets a new leader, or closes.
    pub fn note_loss(&mut self, now: Now) {
        self.lost_ms = Some(now.wall_ms());
        self.ended.clear();
    }

    /// The list, and then as [untried](Stuck::is_untried): the other alarms that have been put off, the first sheet, which
    /// may hold more, and a recent loss.
    pub fn list_with_untried(&mut self, now: Now, books: &Books) -> Vec<Stuck> {
        let mut all = self.list(now);
        self.ended.retain(|it| books.alarms().contains_key(it));
        let put_off =
            books.alarms().iter().filter(|(it, ring)| ring.tries_in_vain() > 0 && !self.ended.contains(it));
        let put_off = put_off.map(|(it, _)| it);
        self.put_off = put_off.clone().map(|it| (it.key.clone(), it.due_ms)).collect();
        let unlisted = put_off.filter(|it| !self.by_anchor.contains_key(&it.key));
        let sheets = books.alarms().iter().filter(|(it, _)| it.key.kind() == SHEET_KIND);
        // A sheet may be due long before it is opened.
        let opens_ms =
            |it: &Alarm, ring: &Ring| if ring.tries_in_vain() == 0 { ring.at_ms } else { it.due_ms };
        let sheet = sheets.map(|(it, ring)| Alarm { due_ms: opens_ms(it, ring), key: it.key.clone() }).min();
        let lost_ms = self.lost_ms.filter(|ms| ms.abs_diff(now.wall_ms()) < LAPSES_MS);
        let loss = lost_ms.map(|ms| Alarm { due_ms: ms + REFILL_MS, key: LOSS.into() });
        all.extend(unlisted.chain(&sheet).chain(&loss).map(|Alarm { due_ms, key }| {
            let ((task, caller), why) = (Default::default(), UNLISTED.into());
            Stuck { anchor: key.clone(), task, caller, due_ms: *due_ms, cell: books.here(), tried_ms: 0, why }
        }));
        all
    }

    /// Empties the list, which another replica is to keep.
    pub fn take(&mut self, now: Now) -> Vec<Stuck> {
        let mut all = self.list(now);
        // The latecomers go last, so that they get their own places again.
        all.sort_by_key(|stuck| self.latecomers.get(&stuck.caller) == Some(&stuck.anchor));
        all.iter_mut().for_each(|stuck| stuck.why.truncate(stuck.why.floor_char_boundary(MAX_WHY_BYTES)));
        *self = StuckTasks { count: self.count, ..StuckTasks::default() };
        all
    }

    /// The longest overdue first.
    pub fn list(&mut self, now: Now) -> Vec<Stuck> {
        self.by_anchor.retain(|_, stuck| stuck.tried_ms.abs_diff(now.wall_ms()) < LAPSES_MS);
        self.latecomers.retain(|_, anchor| self.by_anchor.contains_key(anchor));
        let mut all = Vec::from_iter(self.by_anchor.values().cloned());
        all.sort_by_key(|stuck| stuck.due_ms);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CellId;
    use crate::state::books::Op;

    fn note(tasks: &mut StuckTasks, timer: usize, caller: &str) {
        let (anchor, task, caller) = (Key::new("$timer", &timer.to_string()), "tick".into(), caller.into());
        tasks.note(Stuck { anchor, task, caller, due_ms: 0, cell: CellId(0), tried_ms: 0, why: "".into() });
    }

    #[test]
    fn what_nobody_lists_is_missing_only_after_a_loss_and_a_sheet_only_if_it_is_due_by_the_refill() {
        let entry = |anchor: &str, due_ms, tried_ms| {
            let ((task, caller), why) = (Default::default(), UNLISTED.into());
            Stuck { anchor: anchor.into(), task, caller, due_ms, cell: CellId(0), tried_ms, why }
        };
        let (loss, timer) = (entry(LOSS, 50, 0), entry("$timer/t", 1, 0));
        let cases = [
            (vec![timer.clone(), entry("$alarms/s", 49, 0)], 0),
            (vec![loss.clone(), timer.clone(), entry("$alarms/s", 49, 0)], 2),
            (vec![loss, timer.clone(), entry("$timer/t", 1, 9), entry("$alarms/s", 50, 0)], 0),
            (vec![Stuck { why: String::new(), ..timer }], 1),
        ];
        cases.iter().for_each(|(all, missing)| assert_eq!(Stuck::count_missing(all), *missing, "{all:?}"));
    }

    #[test]
    fn a_timer_that_was_cancelled_is_not_missing_though_its_alarm_has_yet_to_ring() {
        let (mut tasks, mut books, now) = (StuckTasks::default(), Books::new(CellId(0), 1), Now::default());
        let alarm = Alarm { due_ms: 1, key: "$timer/t".into() };
        books.apply(Op::SetAlarm { delay_ms: 1, tries: 1, alarm: alarm.clone() }, &mut |_| {});
        tasks.note_loss(now);
        assert_eq!(Stuck::count_missing(&tasks.list_with_untried(now, &books)), 1);
        tasks.forget(&alarm.key);
        assert_eq!(Stuck::count_missing(&tasks.list_with_untried(now, &books)), 0);
    }

    #[test]
    fn one_accounts_stuck_timers_keep_no_other_account_off_the_list_which_stays_bounded() {
        let mut tasks = StuckTasks::default();
        (0..5000).for_each(|timer| note(&mut tasks, timer, "mallory"));
        note(&mut tasks, 5000, "ann");
        assert!(tasks.list(Now::default()).iter().any(|it| it.caller == "ann"));
        (5001..9000).for_each(|timer| note(&mut tasks, timer, &timer.to_string()));
        assert_eq!(tasks.list(Now::default()).len(), 2 * MAX_STUCK);
    }
}
