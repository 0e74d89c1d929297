//! The objects that visitors have brought, each in one letter, while their tasks run.
//!
//! They are borrowed, but not yet on the books. Those that go straight back never are: one op takes the letter and
//! returns them. **Nothing is logged in between but the visitors' own work,** so no seal, cut or loan can tell.

use unzoned_api::Key;
use unzoned_api::host::Value;

use super::Objects;
use crate::CellId;
use crate::leader::commit::{Logged, Write};
use crate::planted::{self, Bug};
use crate::state::books::{LetterNo, Loans, Op, Returned, Tenure};
use crate::wire::mail::Cargo;

/// What the books will say of such a loan.
#[derive(Debug)]
pub(super) struct Hosted {
    pub tenure: Tenure,
    /// The value as it came, once it has been written.
    pub overwritten: Option<Option<Value>>,
}

impl Objects {
    /// The number of the letter to take next from a cell. All that are being hosted must be from that one.
    pub fn next_letter(&self, from: CellId) -> LetterNo {
        LetterNo(self.draft.books().taken_from(from).next().0 + self.hosting.len() as u64)
    }

    /// Begins to take the next letter from a cell. [`Objects::end_hosting`] must follow.
    pub fn begin_hosting(&mut self, from: CellId, loans: Loans, cargo: Vec<Cargo>) {
        let tenure = Tenure::Borrowed { from, loan: self.next_letter(from), keepable: loans.keepable };
        for (key, cargo) in loans.keys.iter().zip(cargo) {
            self.hold_loan(from, key, cargo, Some(Hosted { tenure, overwritten: None }));
        }
        self.hosting.push_back((from, loans));
    }

    /// What the first visitor has brought. `None` if there is none.
    pub fn hosted(&self) -> Option<&[Key]> {
        self.hosting.front().map(|(_, loans)| &loans.keys[..])
    }

    /// Enters the first visitor's letter in the books. Those of its objects that `stay` become ordinary loans, and must have
    /// their values. The others go back.
    pub fn end_hosting(&mut self, stay: &[Key]) {
        let (from, mut loans) = self.hosting.pop_front().expect("it has begun");
        let mut returned = Vec::with_capacity(loans.keys.len());
        for key in loans.keys.extract_if(.., |key| !stay.contains(key)) {
            let loan = self.loans.swap_remove(&key);
            let change = loan.as_ref().and_then(|loan| {
                let old = loan.hosted.as_ref()?.overwritten.as_ref()?.as_ref();
                let write = Write { key: &key, is_borrowed: true, old, new: loan.value.as_ref() };
                write.change(&mut Logged::default(), &mut self.scratch).map(Into::into)
            });
            returned.push(Returned { key, change, uses: loan.map_or(0, |loan| loan.uses) });
        }
        self.draft.record(Op::Host { from, staying: loans, returned });
        for key in stay {
            let loan = self.loans.get_mut(key).expect("it has its value");
            let overwritten = loan.hosted.take().and_then(|it| it.overwritten);
            if let Some(old) = overwritten.filter(|_| !planted::is(Bug::ForgetVisitorsWrites)) {
                let write = Write { key, is_borrowed: true, old: old.as_ref(), new: loan.value.as_ref() };
                self.draft.write(write, &mut loan.logged);
            }
        }
    }
}
