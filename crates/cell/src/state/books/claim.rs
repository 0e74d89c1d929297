//! What a cell has on record about one key: who owns it, which lasts, and a [`Claim`], which soon passes.
//! Most keys rest at home, and have neither record.
//!
//! ```text
//!                 Lend                     Take(Kept)
//!      Owned ───────────────> Lent ───────────────────> Elsewhere
//!       ^  ^                   │                          │   ^
//!       │  └── Take(Return) ───┘               Take(Loan) │   │ Return
//!       │                                                 v   │
//!       └───────────────────── Keep ───────────────────── Borrowed
//! ```

use serde::{Deserialize, Serialize};

use super::{LetterNo, LoanChanges, LoanId, Stamp};
use crate::CellId;

/// A cell's right to an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Tenure {
    /// May be read, and written too unless copies are out.
    Owned,
    Lent {
        to: CellId,
        loan: LoanId,
    },
    Borrowed {
        from: CellId,
        loan: LoanId,
        keepable: bool,
    },
    /// Only the home has the owner on record.
    Elsewhere {
        owner: Option<CellId>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claim {
    pub loan: Option<Loan>,
    pub holders: Vec<Holder>,
    /// We have kept it, and the lender has not acknowledged that. Until it has, the object may not move again:
    /// it could come round to a cell that still thinks that it has lent it.
    pub unsettled: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Loan {
    /// It `owes_news` if we have handed its slot on since. We may have had the keeper's news, and ignored it.
    Out {
        to: CellId,
        id: LoanId,
        stamp: Stamp,
        owes_news: bool,
    },
    In {
        from: CellId,
        id: LoanId,
        keepable: bool,
        stamp: Stamp,
        changes: LoanChanges,
    },
}

/// A cell that may have a read copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub cell: CellId,
    pub copy: CopyState,
}

/// The latest letter to a holder about its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CopyState {
    Granted(LetterNo),
    Revoked(LetterNo),
}

impl Claim {
    pub fn is_blank(&self) -> bool {
        self.loan.is_none() && self.holders.is_empty() && self.unsettled == 0
    }

    /// The tenure, if a loan decides it.
    pub fn tenure(&self) -> Option<Tenure> {
        self.loan.as_ref().map(|loan| match *loan {
            Loan::Out { to, id, .. } => Tenure::Lent { to, loan: id },
            Loan::In { from, id, keepable, .. } => Tenure::Borrowed { from, loan: id, keepable },
        })
    }

    pub fn set_holder(&mut self, cell: CellId, copy: CopyState) {
        self.holders.retain(|holder| holder.cell != cell);
        self.holders.push(Holder { cell, copy });
    }
}
