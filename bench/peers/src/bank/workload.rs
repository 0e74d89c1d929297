//! The transfers that every system is given, and the balances that they must leave.
//!
//! Nobody runs out of gold, so transfers commute, and those that were answered decide every balance.

use anyhow::ensure;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::Serialize;

pub const STARTING_GOLD: i64 = 1_000_000_000_000;
/// The account that takes the fees. It neither pays nor is paid otherwise.
const HOUSE: usize = 0;
/// The skew that YCSB uses. Of 100,000 accounts, the first is in about 15% of transfers.
const ZIPF_EXPONENT: f64 = 0.99;
/// Long enough that no system can learn the script before it repeats.
const SCRIPT_LENGTH: usize = 1 << 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Workload {
    /// Payer and payee are any two accounts
    Uniform,
    /// Payer and payee are each drawn from a Zipf distribution
    Zipf,
    /// As uniform, and every transfer also pays a fee into one account
    Hot,
    /// Each client moves gold between two accounts of its own
    Local,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Transfer {
    pub from: i32,
    pub to: i32,
    pub gold: i32,
    pub fee: i32,
}

/// An endless, numbered list of transfers, the same for every system.
pub struct Script {
    pub workload: Workload,
    accounts: i32,
    transfers: Vec<Transfer>,
}

impl Script {
    /// The transfers are between accounts 1 to `accounts`, of which there must be at least two.
    pub fn new(workload: Workload, accounts: i32) -> Script {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(workload as u64);
        let zipf = Zipf::new(accounts.into(), ZIPF_EXPONENT).expect("there are accounts");
        let mut pick = || match workload {
            Workload::Zipf => random.sample(zipf) as i32,
            _ => random.random_range(1..=accounts),
        };
        let pairs = std::iter::repeat_with(|| (pick(), pick())).filter(|(from, to)| from != to);
        let fee = (workload == Workload::Hot).into();
        let transfers =
            pairs.zip((1..=100).cycle()).map(|((from, to), gold)| Transfer { from, to, gold, fee });
        Script { workload, accounts, transfers: transfers.take(SCRIPT_LENGTH).collect() }
    }

    pub fn get(&self, number: u64, client: usize) -> Transfer {
        let transfer = self.transfers[number as usize % SCRIPT_LENGTH];
        let from = 1 + 2 * (client as i32 % (self.accounts / 2));
        if self.workload == Workload::Local { Transfer { from, to: from + 1, ..transfer } } else { transfer }
    }

    pub fn ledger(&self) -> Ledger {
        Ledger::new(self.accounts)
    }
}

/// What each account has gained, by its number.
pub struct Ledger(Vec<i64>);

impl Ledger {
    pub fn new(accounts: i32) -> Ledger {
        Ledger(vec![0; accounts as usize + 1])
    }

    pub fn apply(&mut self, Transfer { from, to, gold, fee }: Transfer) {
        self.0[from as usize] -= i64::from(gold + fee);
        self.0[to as usize] += i64::from(gold);
        self.0[HOUSE] += i64::from(fee);
    }

    pub fn absorb(&mut self, other: &Ledger) {
        self.0.iter_mut().zip(&other.0).for_each(|(gain, more)| *gain += more);
    }

    /// Stricter than comparing totals, which a transfer that was lost or made twice would pass.
    pub fn verify(&self, balances: &[i64]) -> anyhow::Result<()> {
        ensure!(balances.len() == self.0.len(), "{} accounts of {} were found", balances.len(), self.0.len());
        for (account, (&gold, due)) in balances.iter().zip(self.balances()).enumerate() {
            ensure!(gold == due, "account {account} holds {gold}, and should hold {due}");
        }
        Ok(())
    }

    fn balances(&self) -> impl Iterator<Item = i64> {
        self.0.iter().map(|gain| STARTING_GOLD + gain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_transfer_is_noticed_although_the_total_is_right() {
        let script = Script::new(Workload::Hot, 10);
        let (mut promised, mut kept) = (script.ledger(), script.ledger());
        (0..100).for_each(|number| promised.apply(script.get(number, 0)));
        (0..99).for_each(|number| kept.apply(script.get(number, 0)));
        assert_eq!(kept.balances().sum::<i64>(), 11 * STARTING_GOLD);
        assert!(promised.verify(&kept.balances().collect::<Vec<_>>()).is_err());
        kept.apply(script.get(99, 0));
        promised.verify(&kept.balances().collect::<Vec<_>>()).unwrap();
    }
}
