//! What is left of advances: loans that earlier builds sent ahead of their commits. None is sent or taken now, but
//! logs and checkpoints may have them, and so may the log of a cell that such a build leads during an upgrade.
//!
//! A borrower's new leader returns them with all its other loans. A lender's new leader hails each cell to which a
//! line is open, and is *frozen* until the answers, which come behind those returns. It then closes the lines.

use unzoned_api::Key;

use super::claim::Loan;
use super::{Books, LoanId, Stamp, Tenure};
use crate::CellId;

impl Books {
    pub fn has_line(&self, to: CellId) -> bool {
        self.channel(to).is_some_and(|channel| channel.has_line)
    }

    /// Whether that cell's next letter, if it is a loan, only confirms an advance.
    pub fn confirms_next(&self, from: CellId) -> Option<&Key> {
        self.channel(from).and_then(|channel| channel.ahead.get(&channel.taken.next()))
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
