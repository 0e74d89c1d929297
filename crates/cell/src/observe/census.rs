//! Where a cell's objects are, for operators and benchmarks. An object that no census lists rests at home.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use unzoned_api::Key;

use crate::CellId;
use crate::state::books::{Books, Tenure};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    pub cell: CellId,
    /// From the request, so that its sender can tell this census from an earlier one.
    pub number: u64,
    /// What the cell owns, or has lent, and is not the home of.
    pub guests: Vec<Key>,
    /// Its objects that other cells have copies of.
    pub copied: Vec<(Key, Vec<CellId>)>,
}

impl Census {
    pub(crate) fn take(books: &Books, number: u64) -> Census {
        let mut census = Census { cell: books.here(), number, guests: Vec::new(), copied: Vec::new() };
        for key in (0..).map_while(|position| books.key_on_record(position)).collect::<BTreeSet<_>>() {
            if matches!(books.tenure(key), Tenure::Owned | Tenure::Lent { .. }) && !books.is_home(key) {
                census.guests.push(key.clone());
            }
            if let holders @ [_, ..] = books.holders(key) {
                census.copied.push((key.clone(), holders.iter().map(|holder| holder.cell).collect()));
            }
        }
        census
    }
}
