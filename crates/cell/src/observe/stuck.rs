//! The scheduled tasks and hooks that get nowhere, for operators. A player's task is rejected instead.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_api::Key;

use crate::leader::SHEET_KIND;
use crate::state::books::{Alarm, Books};
use crate::{CellId, Now};

/// How many one replica remembers. Beyond that it has as many places again, one for each account, so that one
/// account's timers cannot hide all others.
const MAX_STUCK: usize = 1024;
/// Twice the longest pause between two tries. One that has not been tried for so long is in another cell, or gone.
const LAPSES_MS: u64 = 60_000;
/// By then every alarm that was put off has rung again.
const REFILL_MS: u64 = 33_000;
/// A list that is passed on must fit in a packet.
const MAX_WHY_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stuck {
    /// Its timer, or the session whose hook it is.
    pub anchor: Key,
    pub task: SmolStr,
    pub caller: SmolStr,
    pub due_ms: u64,
    /// Where and when it was last tried.
    pub cell: CellId,
    pub tried_ms: u64,
    /// In words for an operator.
    pub why: String,
}

impl Stuck {
    /// Whether this only says that the list may lack a task: an earlier leader put it off, and this one has not tried it.
    pub fn is_untried(&self) -> bool {
        self.tried_ms == 0
    }
}

#[derive(Debug, Default)]
pub(crate) struct StuckTasks {
    by_anchor: BTreeMap<Key, Stuck>,
    /// By account, those that came when there were [`MAX_STUCK`] already.
    latecomers: BTreeMap<SmolStr, Key>,
    /// When a lead last changed hands, and the alarms that had been put off by then, and of which nothing is known since.
    inherited: (u64, BTreeMap<Key, u64>),
    /// A sheet that was then soon due, and so may have had more of them.
    inherited_sheet: Option<Alarm>,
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
        self.inherited.1.remove(&stuck.anchor);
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
        self.inherited.1.remove(anchor);
    }

    /// The list is not replicated, but a new leader's books say what it may lack.
    pub fn inherit(&mut self, now: Now, books: &Books) {
        let put_off = books.alarms().iter().filter(|(_, ring)| ring.tries > 0);
        self.inherited =
            (now.wall_ms(), put_off.map(|(alarm, _)| (alarm.key.clone(), alarm.due_ms)).collect());
        let mut soon = books.alarms().keys().filter(|alarm| alarm.due_ms < now.wall_ms() + REFILL_MS);
        self.inherited_sheet = soon.find(|alarm| alarm.key.kind() == SHEET_KIND).cloned();
    }

    /// Our alarms may have been tried, and listed, in that cell. Such news comes in bursts, and one look does for a burst.
    pub fn handle_new_leader_elsewhere(&mut self, now: Now, books: &Books) {
        if self.inherited.0.abs_diff(now.wall_ms()) >= 1000 {
            self.inherit(now, books);
        }
    }

    /// The list, and then the tasks that are [untried](Stuck::is_untried).
    pub fn list_with_untried(&mut self, now: Now, books: &Books) -> Vec<Stuck> {
        let mut all = self.list(now);
        let (since_ms, inherited) = &mut self.inherited;
        inherited.retain(|key, &mut due_ms| {
            since_ms.abs_diff(now.wall_ms()) < LAPSES_MS
                && !self.by_anchor.contains_key(key)
                && books.alarms().contains_key(&Alarm { due_ms, key: key.clone() })
        });
        let sheet = self.inherited_sheet.as_ref().filter(|_| since_ms.abs_diff(now.wall_ms()) < REFILL_MS);
        all.extend(inherited.iter().chain(sheet.map(|it| (&it.key, &it.due_ms))).map(|(key, &due_ms)| {
            let (task, caller, why) = Default::default();
            Stuck { anchor: key.clone(), task, caller, due_ms, cell: books.here(), tried_ms: 0, why }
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

    fn note(tasks: &mut StuckTasks, timer: usize, caller: &str) {
        let (anchor, task, caller) = (Key::new("$timer", &timer.to_string()), "tick".into(), caller.into());
        tasks.note(Stuck { anchor, task, caller, due_ms: 0, cell: CellId(0), tried_ms: 0, why: "".into() });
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
