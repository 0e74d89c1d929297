//! Which leader has given each query its last reply. The reply depends on that one's build as much as on any object.
//!
//! News of an election does not reach every gateway. So a feed is kept to each of those cells, whose pushes have the term.

use std::collections::BTreeSet;

use unzoned_api::host::SaltedMap;
use unzoned_wire::CellId;

use super::runner::QueryId;
use crate::feeds::Feeds;

/// A cell, and a term of it.
type Leader = (CellId, u64);

#[derive(Default)]
pub(super) struct Leaders {
    of: SaltedMap<QueryId, Leader>,
    queries: BTreeSet<(Leader, QueryId)>,
}

impl Leaders {
    /// False once the leader has been [deposed](Self::depose).
    pub fn has(&self, query: QueryId) -> bool {
        self.of.contains_key(&query)
    }

    pub fn set(&mut self, query: QueryId, leader: Option<Leader>, feeds: &mut Feeds) {
        if self.of.get(&query) == leader.as_ref() {
            return;
        }
        if let Some(before @ (cell, _)) = self.of.remove(&query) {
            self.queries.remove(&(before, query));
            let is_needed = self.up_to(cell, u64::MAX).next().is_some();
            feeds.set_kept(cell, is_needed);
        }
        if let Some(leader @ (cell, _)) = leader {
            self.of.insert(query, leader);
            self.queries.insert((leader, query));
            feeds.set_kept(cell, true);
        }
    }

    /// Forgets the cell's leaders from before this term, and returns their queries.
    pub fn depose(&mut self, cell: CellId, term: u64, feeds: &mut Feeds) -> Vec<QueryId> {
        let queries = Vec::from_iter(self.up_to(cell, term));
        queries.iter().for_each(|&query| self.set(query, None, feeds));
        queries
    }

    fn up_to(&self, cell: CellId, term: u64) -> impl Iterator<Item = QueryId> {
        let start = |term| ((cell, term), QueryId::default());
        self.queries.range(start(0)..start(term)).map(|&(_, query)| query)
    }
}
