//! What one account may leave behind in the runtime's own objects: pending timers, its ids for tasks, and *dead
//! alarms*, which are those of cancelled timers. One that is on disk or in another cell stays there until it is due.
//!
//! The counts are in an object named after the account, which the task that changes them writes too. So they are
//! exact, wherever the task runs. A task that only puts one timer in another's place does not need that object,
//! unless it leaves a dead alarm.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use smol_str::SmolStr;
use unzoned_api::host::{
    Access, Effects, Host, Missing, Rejection, TIMER_KIND, Timer, USAGE_KIND, Value, is_player,
};
use unzoned_api::{Key, code};

use crate::Config;
use crate::encoding::{append, put_numbers};
use crate::state::books::Alarm;

const DAY_MS: u64 = 24 * 3600 * 1000;
/// A dead alarm that is due within this time is not counted, since it is soon gone.
const SOON_MS: u64 = 600 * 1000;

#[derive(Debug, Default, PartialEq, Eq, Deserialize)]
pub(super) struct Usage {
    timers: u64,
    /// Since the Unix epoch.
    day: u64,
    ids_that_day: u64,
    /// Format 5 lacked it, so it is stored after the rest, unless it is 0.
    #[serde(skip)]
    dead_alarms_that_day: u64,
    /// Format 9 lacked them, so they are stored after that, unless there are none.
    #[serde(skip)]
    pub claims: Vec<Claim>,
}

/// See [`claims`](super::id_claims).
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claim {
    pub id: Key,
    pub session: Key,
}

impl Usage {
    pub fn from_value(value: &Value) -> Option<Usage> {
        let (usage, rest) = postcard::take_from_bytes(value.bytes()).ok()?;
        let (dead_alarms_that_day, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        Some(Usage { dead_alarms_that_day, claims: postcard::from_bytes(rest).unwrap_or_default(), ..usage })
    }

    /// `None` if it counts nothing.
    pub fn to_value(&self) -> Option<Value> {
        let numbers = [self.timers, self.day, self.ids_that_day, self.dead_alarms_that_day];
        let stored = match numbers {
            _ if !self.claims.is_empty() => &numbers[..],
            [0, _, 0, 0] => return None,
            [.., 0] => &numbers[..3],
            _ => &numbers[..],
        };
        let mut bytes = put_numbers(&mut [0; 40], stored).to_vec();
        if !self.claims.is_empty() {
            append(&mut bytes, &self.claims);
        }
        Some(Value::new(bytes.into()))
    }
}

/// What one task adds to each account's usage.
#[derive(Debug, Default)]
pub(crate) struct Bill(SmallVec<[Line; 1]>);

#[derive(Debug, Default)]
struct Line {
    account: SmolStr,
    timers: i64,
    sets_timers: bool,
    ids: u64,
    dead_alarms: u64,
}

/// The objects to write.
pub(crate) type Receipts = Vec<(Key, Option<Value>)>;

pub(crate) fn key_of(account: &str) -> Option<Key> {
    is_player(account).then(|| Key::new(USAGE_KIND, account))
}

pub(crate) fn is_timer(key: &Key) -> bool {
    key.is_of_kind(TIMER_KIND)
}

/// Large arguments and replies count as several.
fn units(bytes: usize) -> u64 {
    1 + bytes as u64 / 1024
}

impl Bill {
    /// For the timers that a task has set and cancelled. `host` must be the attempt that made the effects.
    pub(super) fn add_timers<H: Host>(
        &mut self,
        effects: &Effects,
        now_ms: u64,
        host: &mut H,
        has_alarm: fn(&mut H, &Alarm) -> bool,
    ) -> Result<(), Missing> {
        for (key, after) in effects.writes.iter().filter(|(key, _)| is_timer(key)) {
            if let Some(cancelled) = host.get(key, Access::Write)?.as_ref().and_then(Timer::from_value) {
                self.add_timer(&cancelled, -1);
                let alarm = Alarm { due_ms: cancelled.due_ms, key: key.clone() };
                let stays = alarm.due_ms > now_ms + SOON_MS && !has_alarm(host, &alarm);
                self.line(&cancelled.caller).dead_alarms += u64::from(stays);
            }
            if let Some(set) = after.as_ref().and_then(Timer::from_value) {
                self.add_timer(&set, 1);
                self.line(&set.caller).sets_timers = true;
            }
        }
        Ok(())
    }

    pub fn add_timer(&mut self, timer: &Timer, sign: i64) {
        self.line(&timer.caller).timers += sign * units(timer.held_bytes()) as i64;
    }

    pub fn add_id(&mut self, account: &str, reply: &[u8]) {
        self.line(account).ids += units(reply.len());
    }

    fn line(&mut self, account: &str) -> &mut Line {
        let at = self.0.iter().position(|line| line.account == account).unwrap_or_else(|| {
            self.0.push(Line { account: account.into(), ..Line::default() });
            self.0.len() - 1
        });
        &mut self.0[at]
    }

    /// Without `limits`, all is counted and nothing refused.
    pub fn settle(
        self,
        limits: Option<&Config>,
        now_ms: u64,
        host: &mut dyn Host,
    ) -> Result<Result<Receipts, Rejection>, Missing> {
        let mut receipts = Receipts::new();
        for line in self.0.iter().filter(|line| line.timers != 0 || line.ids != 0 || line.dead_alarms != 0) {
            let Some(key) = key_of(&line.account) else { continue };
            let usage = host.get(&key, Access::Write)?.as_ref().and_then(Usage::from_value);
            let usage = match line.charge(usage.unwrap_or_default(), limits, now_ms / DAY_MS) {
                Ok(usage) => usage,
                Err(message) => return Ok(Err(Rejection::new(code::OVER_QUOTA, message))),
            };
            receipts.push((key, usage.to_value()));
        }
        Ok(Ok(receipts))
    }
}

impl Line {
    fn charge(&self, before: Usage, limits: Option<&Config>, day: u64) -> Result<Usage, String> {
        let (account, timers) = (&self.account, before.timers.saturating_add_signed(self.timers));
        // Around midnight another node's clock may be in the next day already.
        let day = if before.day == day + 1 { before.day } else { day };
        let ids_that_day = self.ids + if before.day == day { before.ids_that_day } else { 0 };
        let dead_alarms_that_day =
            self.dead_alarms + if before.day == day { before.dead_alarms_that_day } else { 0 };
        // Or it may still be in the day before, whose counts therefore stay until this day has some.
        let usage = if day == before.day + 1 && (ids_that_day, dead_alarms_that_day) == (0, 0) {
            Usage { timers, ..before }
        } else {
            Usage { timers, day, ids_that_day, dead_alarms_that_day, ..before }
        };
        let Some(config) = limits else { return Ok(usage) };
        if self.timers > 0 && timers > config.account_timers {
            return Err(format!(
                "account {account} may have at most {} scheduled tasks pending: wait for some to run, or cancel some",
                config.account_timers
            ));
        }
        if self.sets_timers && dead_alarms_that_day > config.account_dead_alarms_per_day {
            return Err(format!(
                "account {account} has cancelled over {} distant scheduled tasks today: schedule more after midnight UTC",
                config.account_dead_alarms_per_day
            ));
        }
        if self.ids > 0 && ids_that_day > config.account_ids_per_day {
            return Err(format!(
                "account {account} may use at most {} new ids for tasks in a day: send the task without an id, or \
                 after midnight UTC",
                config.account_ids_per_day
            ));
        }
        Ok(usage)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn charge(before: (u64, u64), timers: i64, ids: u64, day: u64) -> Option<(u64, u64)> {
        let config = Config { account_timers: 3, account_ids_per_day: 5, ..Config::default() };
        let before = Usage { timers: before.0, day: 0, ids_that_day: before.1, ..Usage::default() };
        let after = Line { timers, ids, ..Line::default() }.charge(before, Some(&config), day).ok()?;
        Some((after.timers, after.ids_that_day))
    }

    #[test]
    fn an_account_that_is_over_one_quota_may_still_cancel_and_use_the_other() {
        assert_eq!(charge((3, 0), 1, 0, 0), None);
        assert_eq!(charge((9, 0), -1, 1, 0), Some((8, 1)));
        assert_eq!(charge((0, 9), 1, 0, 0), Some((1, 9)));
    }

    #[test]
    fn a_usage_is_read_as_format_5_stored_it_and_with_dead_alarms_or_claims() {
        let mut usage = Usage::from_value(&Value::new(vec![3, 9, 5].into())).unwrap();
        assert_eq!(usage, Usage { timers: 3, day: 9, ids_that_day: 5, ..Usage::default() });
        usage.dead_alarms_that_day = 300;
        assert_eq!(Usage::from_value(&usage.to_value().unwrap()), Some(usage));
        let claims = vec![Claim { id: "$id/1:7:a".into(), session: "$s/~0.1".into() }];
        let usage = Usage { claims, ..Usage::default() };
        assert_eq!(Usage::from_value(&usage.to_value().unwrap()), Some(usage));
    }

    #[test]
    fn a_clock_that_has_yet_to_reach_midnight_does_not_start_the_count_again() {
        let config = Config { account_ids_per_day: 5, ..Config::default() };
        let charge_on = |day| {
            let before = Usage { day: 9, ids_that_day: 5, ..Usage::default() };
            Line { ids: 1, ..Line::default() }.charge(before, Some(&config), day).is_ok()
        };
        assert_eq!([7, 8, 9, 10].map(charge_on), [true, false, false, true]);
    }

    #[test]
    fn a_timer_that_ends_after_midnight_does_not_start_the_count_again_for_a_clock_that_is_before_it() {
        let config = Config { account_ids_per_day: 5, ..Config::default() };
        let stored_after_a_timer_on = |day| {
            let before = Usage { timers: 1, day: 9, ids_that_day: 5, ..Usage::default() };
            Line { timers: -1, ..Line::default() }.charge(before, Some(&config), day).unwrap().to_value()
        };
        let charge_on = |day| {
            let before = stored_after_a_timer_on(10).as_ref().and_then(Usage::from_value).unwrap_or_default();
            Line { ids: 1, ..Line::default() }.charge(before, Some(&config), day).is_ok()
        };
        assert_eq!([9, 10].map(charge_on), [false, true]);
        assert!(stored_after_a_timer_on(11).is_none());
    }

    #[test]
    fn ids_are_counted_afresh_each_day_and_timers_are_not() {
        assert_eq!(charge((2, 5), 0, 1, 0), None);
        assert_eq!(charge((2, 5), 0, 1, 1), Some((2, 1)));
    }
}
