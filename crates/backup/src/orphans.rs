//! What a salvage does with the objects that its cells had borrowed from those that are left out.
//!
//! A borrower's log has only its changes. Where those are a whole value, that is kept. Either way the object is named.

use std::collections::BTreeMap;

use unzoned_api::Key;
use unzoned_cell::CellId;
use unzoned_cell::flatten::{Dealings, Unreturned};

use crate::frames::Objects;

/// With the borrower and the owner.
#[derive(Default)]
pub(crate) struct Orphans(BTreeMap<Key, (Unreturned, CellId, CellId)>);

impl Orphans {
    pub fn find(all: &[Dealings], without: &[CellId]) -> Orphans {
        let mut orphans = Orphans::default();
        for (dealings, &owner) in all.iter().flat_map(|it| without.iter().map(move |owner| (it, owner))) {
            for loan in dealings.unreturned_to(owner) {
                if !orphans.0.get(&loan.key).is_some_and(|(known, ..)| known.is_latest) {
                    orphans.0.insert(loan.key.clone(), (loan, dealings.cell, owner));
                }
            }
        }
        orphans
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.0.keys()
    }

    /// Returns the objects to keep, and the doubts. `holder` names the cell of the salvage that has an object, if any does.
    pub fn settle(self, mut holder: impl FnMut(&Key) -> Option<CellId>) -> (Objects, Vec<String>) {
        let (mut kept, mut doubts) = (Objects::new(), Vec::new());
        for (key, (Unreturned { changes, .. }, borrower, owner)) in self.0 {
            let value = if changes.needs_base() { None } else { changes.merge(None).ok() };
            let fate = match (holder(&key), value) {
                (Some(holder), _) => format!("has the value from cell {holder}, which may lack the changes"),
                (None, Some(Some(stored))) => {
                    kept.push((key.clone(), stored.bytes));
                    "has the value that it was given there".into()
                }
                (None, Some(None)) => "was deleted there".into(),
                (None, None) => format!("is lost: its changes there build on the value in cell {owner}"),
            };
            doubts.push(format!("{key} was on loan from cell {owner} to cell {borrower}, and {fate}"));
        }
        (kept, doubts)
    }
}
