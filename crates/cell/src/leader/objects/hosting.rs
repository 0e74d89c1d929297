//! The objects that a visitor has brought in one letter, while its task runs.
//!
//! They are borrowed, but not yet on the books. Those that go straight back never are: one op takes the letter and
//! returns them. **Nothing is logged in between but the visitor's own work,** so no seal, cut or loan can tell.

use smallvec::SmallVec;
use unzoned_api::Key;
use unzoned_api::host::Value;

use super::Objects;
use crate::CellId;
use crate::leader::commit::{Logged, Write};
use crate::planted::{self, Bug};
use crate::state::books::{Loans, Op, Returned, Tenure};
use crate::wire::mail::Cargo;

#[derive(Debug)]
pub(super) struct Hosting {
    from: CellId,
    loans: Loans,
    /// Those that have been written, as they came.
    written: SmallVec<[(Key, Option<Value>); 4]>,
}

impl Hosting {
    pub fn has(&self, key: &Key) -> bool {
        self.loans.keys.contains(key)
    }

    pub fn note_write(&mut self, key: Key, old: Option<Value>) {
        if self.written.iter().all(|(other, _)| *other != key) {
            self.written.push((key, old));
        }
    }
}

impl Objects {
    /// Begins to take the next letter from a cell. [`Objects::end_hosting`] must follow.
    pub fn begin_hosting(&mut self, from: CellId, loans: Loans, cargo: Vec<Cargo>) {
        loans.keys.iter().zip(cargo).for_each(|(key, cargo)| self.hold_loan(from, key, cargo));
        self.hosting = Some(Hosting { from, loans, written: SmallVec::new() });
    }

    /// What the visitor has brought. `None` if there is none.
    pub fn hosted(&self) -> Option<&[Key]> {
        self.hosting.as_ref().map(|hosting| &hosting.loans.keys[..])
    }

    #[inline]
    pub(super) fn tenure_as_host(&self, key: &Key) -> Option<Tenure> {
        let &Hosting { from, ref loans, .. } = self.hosting.as_ref().filter(|it| it.has(key))?;
        Some(Tenure::Borrowed {
            from,
            loan: self.draft.books().taken_from(from).next(),
            keepable: loans.keepable,
        })
    }

    /// Those that `stay` become ordinary loans, and must have their values. The others go back.
    pub fn end_hosting(&mut self, stay: &[Key]) {
        let Hosting { from, mut loans, written } = self.hosting.take().expect("it has begun");
        let (mut returned, mut scratch) = (Vec::with_capacity(loans.keys.len()), Vec::new());
        for key in loans.keys.extract_if(.., |key| !stay.contains(key)) {
            let (new, uses) = self.loans.swap_remove(&key).map_or((None, 0), |loan| (loan.value, loan.uses));
            let change = written.iter().find(|(other, _)| *other == key).and_then(|(_, old)| {
                let write = Write { key: &key, is_borrowed: true, old: old.as_ref(), new: new.as_ref() };
                write.change(&mut Logged::default(), &mut scratch).map(Into::into)
            });
            returned.push(Returned { key, change, uses });
        }
        self.draft.record(Op::Host { from, staying: loans, returned });
        for (key, old) in written.iter().filter(|_| !planted::is(Bug::ForgetVisitorsWrites)) {
            if let Some(loan) = self.loans.get_mut(key) {
                let write = Write { key, is_borrowed: true, old: old.as_ref(), new: loan.value.as_ref() };
                self.draft.write(write, &mut loan.logged);
            }
        }
    }
}
