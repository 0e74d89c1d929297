//! How many new sessions one account may open at this node. Each is an object on disk until it expires.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use smol_str::SmolStr;
use unzoned_cell::Time;
use unzoned_gateway::Pace;

/// At this many, the half that have used the least of their quota are forgotten.
const MAX_ACCOUNTS: usize = 1 << 15;

pub struct SessionQuota {
    per_hour: u32,
    burst: u32,
    /// Players choose the keys, so the hash is the keyed one.
    accounts: Mutex<HashMap<SmolStr, Pace>>,
}

impl SessionQuota {
    pub fn new(per_hour: u32, burst: u32) -> SessionQuota {
        SessionQuota { per_hour, burst, accounts: Mutex::default() }
    }

    /// The refusal is in words for the player.
    pub fn take(&self, now: Time, account: &SmolStr) -> Result<(), String> {
        let mut accounts = self.accounts.lock();
        if accounts.len() >= MAX_ACCOUNTS {
            let mut all = Vec::from_iter(accounts.drain());
            all.select_nth_unstable_by_key(MAX_ACCOUNTS / 2, |&(_, pace)| pace);
            accounts.extend(all.drain(MAX_ACCOUNTS / 2..));
        }
        let SessionQuota { per_hour, burst, .. } = *self;
        let interval = self.interval();
        if accounts.entry(account.clone()).or_default().admit_every(now, interval, burst) {
            return Ok(());
        }
        Err(format!(
            "account {account} may open {burst} sessions at once and then {per_hour} an hour: resume one that it \
             has, or try again in {} s",
            interval.as_secs_f64().ceil()
        ))
    }

    pub fn refund(&self, account: &SmolStr) {
        self.accounts.lock().get_mut(account).into_iter().for_each(|pace| pace.refund(self.interval()));
    }

    fn interval(&self) -> Duration {
        Duration::from_secs(3600) / self.per_hour
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_opens_a_burst_of_sessions_and_then_so_many_an_hour() {
        let (quota, ann) = (SessionQuota::new(360, 5), "ann".into());
        let opened =
            |at_s: u64| (0..100).filter(|_| quota.take(Time(at_s * 1_000_000), &ann).is_ok()).count();
        assert_eq!([0, 9, 10, 35, 3600].map(opened), [5, 0, 1, 2, 5]);
    }

    #[test]
    fn a_session_that_could_not_be_opened_does_not_count() {
        let (quota, ann) = (SessionQuota::new(1, 1), "ann".into());
        for _ in 0..3 {
            quota.take(Time(0), &ann).unwrap();
            quota.refund(&ann);
        }
    }

    #[test]
    fn a_crowd_of_other_accounts_takes_bounded_memory_and_wipes_out_no_debt() {
        let (quota, ann) = (SessionQuota::new(1, 2), "ann".into());
        while quota.take(Time(0), &ann).is_ok() {}
        for other in 0..3 * MAX_ACCOUNTS {
            quota.take(Time(1), &other.to_string().into()).unwrap();
        }
        assert!(quota.accounts.lock().len() <= MAX_ACCOUNTS);
        assert!(quota.take(Time(2), &ann).is_err());
    }
}
