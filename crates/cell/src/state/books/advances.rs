//! The borrower's record of loans that came ahead of their letters. The lender's side is in the leader's `commit` room.

use unzoned_api::Key;

use super::claim::Loan;
use super::{Books, LoanId, Stamp, Tenure};
use crate::CellId;
use crate::planted::{self, Bug};

impl Books {
    pub fn has_line(&self, to: CellId) -> bool {
        self.channel(to).is_some_and(|channel| channel.has_line)
    }

    pub fn accepts_advance(&self, from: CellId, term: u64, loan: LoanId, key: &Key) -> bool {
        let is_news = self.channel(from).is_some_and(|channel| {
            (term == channel.hailed_in || planted::is(Bug::TakeOldAdvance))
                && loan > channel.taken
                && (!channel.ahead.contains_key(&loan) || planted::is(Bug::TakeAdvanceTwice))
        });
        is_news && matches!(self.tenure(key), Tenure::Elsewhere { .. })
    }

    /// Whether that cell's next letter, if it is a loan, only confirms an advance.
    pub fn confirms_next(&self, from: CellId) -> Option<&Key> {
        self.channel(from).and_then(|channel| channel.ahead.get(&channel.taken.next()))
    }

    /// The objects that are here on that cell's word alone.
    pub fn unconfirmed(&self, from: CellId) -> impl Iterator<Item = &Key> {
        let ahead = self.channel(from).into_iter().flat_map(|channel| &channel.ahead);
        ahead.filter(move |&(&id, key)| self.is_borrowed(key, from, id)).map(|(_, key)| key)
    }

    /// For books that will take only some of the letters that are left.
    pub fn forget_advances(&mut self, from: CellId) {
        self.channels.get_mut(&from).into_iter().for_each(|channel| channel.ahead.clear());
    }

    fn is_borrowed(&self, key: &Key, lender: CellId, id: LoanId) -> bool {
        matches!(self.tenure(key), Tenure::Borrowed { from, loan, .. } if (from, loan) == (lender, id))
    }

    pub(super) fn take_advance(&mut self, from: CellId, id: LoanId, key: Key) {
        let loan = Loan::In { from, id, keepable: false, stamp: Stamp::default(), changes: Vec::new() };
        self.edit(&key, |claim| claim.loan = Some(loan));
        self.channels.entry(from).or_default().ahead.insert(id, key);
    }

    /// The loan may have been returned since.
    pub(super) fn confirm(&mut self, key: &Key, (from, id): (CellId, LoanId), terms: (bool, Stamp)) {
        if self.is_borrowed(key, from, id)
            && let Some(Loan::In { keepable, stamp, .. }) =
                self.claims.get_mut(key).and_then(|it| it.loan.as_mut())
        {
            (*keepable, *stamp) = terms;
        }
    }
}
