//! Where a folder's logs end, in a size that fits its note.

use serde::{Deserialize, Serialize};

use crate::{CellId, Position};

/// It keeps the first 32 cells that it is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(CellId, Position)>", into = "Vec<(CellId, Position)>")]
pub struct Ends([Option<(CellId, Position)>; 32]);

impl Ends {
    pub fn of(ends: &[(CellId, Position)]) -> Ends {
        Ends(std::array::from_fn(|at| ends.get(at).copied()))
    }

    pub fn iter(&self) -> impl Iterator<Item = (CellId, Position)> {
        self.0.iter().flatten().copied()
    }
}

impl From<Vec<(CellId, Position)>> for Ends {
    fn from(ends: Vec<(CellId, Position)>) -> Ends {
        Ends::of(&ends)
    }
}

impl From<Ends> for Vec<(CellId, Position)> {
    fn from(ends: Ends) -> Self {
        ends.iter().collect()
    }
}
