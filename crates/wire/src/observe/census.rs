//! Where a cell's objects are, for operators and benchmarks. An object that no census lists rests at home.

use serde::{Deserialize, Serialize};
use unzoned_base::Key;

use crate::CellId;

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
