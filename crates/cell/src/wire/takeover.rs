//! Proof, without a clock, that a connection was made after a session was last taken over.
//!
//! A leader counts the resumes that it takes, and tells every node as they commit. A connection carries what its node had
//! heard before it answered the handshake. If that includes the session's last resume, then nothing was sent on the
//! connection before that one.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::CellId;

/// A resume's place among those that one cell has taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    pub cell: CellId,
    pub term: u64,
    pub count: u64,
}

impl Takeover {
    /// For a resume that was taken before the world was restored. Every connection is newer.
    pub(crate) const BEFORE_ALL: Takeover = Takeover { cell: CellId(0), term: 0, count: 0 };
}

/// The latest that a node has heard of, from each cell. It is cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Takeovers(Arc<BTreeMap<CellId, (u64, u64)>>);

impl Takeovers {
    pub fn note(&mut self, takeover: Takeover) {
        if !self.includes(takeover) {
            Arc::make_mut(&mut self.0).insert(takeover.cell, (takeover.term, takeover.count));
        }
    }

    /// Once a later term has begun, a leader can commit no resume that it has not yet taken.
    pub(crate) fn includes(&self, Takeover { cell, term, count }: Takeover) -> bool {
        self.0.get(&cell).copied().unwrap_or_default() >= (term, count)
    }

    pub fn iter(&self) -> impl Iterator<Item = Takeover> {
        self.0.iter().map(|(&cell, &(term, count))| Takeover { cell, term, count })
    }

    /// Roughly its size on the wire.
    pub(crate) fn size(&self) -> usize {
        16 * self.0.len()
    }
}
