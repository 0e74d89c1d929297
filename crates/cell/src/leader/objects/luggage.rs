//! The objects that a visitor has brought in one letter. Those that it alone has needed go back in one letter too.

use super::Objects;
use crate::leader::Context;
use crate::state::books::{Letter, LoanId, Loans, Op};
use crate::wire::mail::Cargo;
use crate::{CellId, Event};
use unzoned_api::Key;

/// Until it is [unpacked](Objects::unpack), no recall takes any of it away.
#[derive(Debug)]
pub(crate) struct Luggage {
    pub loan: LoanId,
    keys: Vec<Key>,
}

impl Objects {
    /// Takes in the next letter from a cell. If its values have not come with it, they go back at once.
    pub fn take_luggage(
        &mut self,
        cx: &mut Context,
        from: CellId,
        loans: Loans,
        cargo: Vec<Cargo>,
    ) -> Option<Luggage> {
        let (keys, loan) = (loans.keys.clone(), self.draft.books().taken_from(from).next());
        self.draft.record(Op::Take { from, letter: Letter::Loans(loans) });
        if cargo.len() != keys.len() {
            cx.counters.add(Event::LoansWithoutValue, keys.len() as u64);
            self.give_back_together(keys);
            return None;
        }
        keys.iter().zip(cargo).for_each(|(key, cargo)| self.hold_loan(from, key, cargo, true));
        Some(Luggage { loan, keys })
    }

    /// Makes ordinary loans of it.
    pub fn unpack(&mut self, Luggage { keys, .. }: Luggage) -> Vec<Key> {
        keys.iter().for_each(|key| self.loan(key).expect("luggage does not leave").is_luggage = false);
        keys
    }

    pub fn give_back_together(&mut self, keys: Vec<Key>) {
        let mut end = |key| (self.loans.swap_remove(&key).map_or(0, |loan| loan.uses), key);
        let all = keys.into_iter().map(&mut end).map(|(uses, key)| (key, uses)).collect();
        self.draft.record(Op::ReturnTogether(all));
    }
}
