//! The objects that a visitor has brought in one letter. Those that it alone has needed go back in one letter too.

use super::{Borrowed, Objects};
use crate::leader::Context;
use crate::state::books::{Letter, LoanId, Loans, Op};
use crate::wire::mail::Cargo;
use crate::{CellId, Event};
use unzoned_api::Key;

/// Until it is [unpacked](Objects::unpack), no recall takes any of it away.
#[derive(Debug)]
pub(crate) struct Luggage {
    pub loan: LoanId,
    /// Its visitor is only sampled, and would otherwise count for none or for many.
    pub is_used_once: bool,
    keys: Vec<Key>,
}

impl Luggage {
    pub fn has(&self, key: &Key) -> bool {
        self.keys.contains(key)
    }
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
            self.draft.record(Op::ReturnTogether(keys.into_iter().map(|key| (key, 0)).collect()));
            return None;
        }
        keys.iter().zip(cargo).for_each(|(key, cargo)| self.hold_loan(from, key, cargo, true));
        Some(Luggage { loan, is_used_once: false, keys })
    }

    /// Gives back those that are spent, and makes ordinary loans of the rest. Returns whether any has gone back.
    pub fn unpack(
        &mut self,
        Luggage { keys, is_used_once, .. }: Luggage,
        mut is_spent: impl FnMut(&Objects, &Key, &Borrowed) -> bool,
    ) -> bool {
        let mut spent = Vec::with_capacity(keys.len());
        for key in keys {
            let nth = self.loans.get_index_of(&key).expect("luggage does not leave");
            let loan = &mut self.loans[nth];
            (loan.is_luggage, loan.uses) = (false, if is_used_once { 1 } else { loan.uses });
            if is_spent(self, &key, &self.loans[nth]) {
                spent.extend(self.loans.swap_remove_index(nth).map(|(key, loan)| (key, loan.uses)));
            }
        }
        let has_any_gone = !spent.is_empty();
        if has_any_gone {
            self.draft.record(Op::ReturnTogether(spent));
        }
        has_any_gone
    }
}
