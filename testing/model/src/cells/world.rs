//! The state of a few cells: what each has committed, and what its leaders have run ahead.

use std::sync::Arc;

use super::mail::Network;
use super::{CellId, Mail, Protocol};

/// All that a log says, up to some entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Logged<P: Protocol> {
    pub books: P::Books,
    pub mail: Mail<P::Letter>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Entry<P: Protocol> {
    pub after: Arc<Logged<P>>,
    pub fact: Option<P::Fact>,
}

/// A replica that believes that it leads.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leader<P: Protocol> {
    /// Includes the tail.
    pub logged: Arc<Logged<P>>,
    pub memory: P::Memory,
    /// A successor has committed something, so nothing that this one does can ever commit.
    pub doomed: bool,
    /// The entries that may yet commit.
    pub(super) tail: Vec<Entry<P>>,
}

impl<P: Protocol> Leader<P> {
    pub(super) fn new(committed: &Arc<Logged<P>>) -> Self {
        Leader { logged: committed.clone(), memory: P::Memory::default(), doomed: false, tail: vec![] }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cell<P: Protocol> {
    pub committed: Arc<Logged<P>>,
    pub leader: Leader<P>,
    /// An earlier leader, which has not heard that it was replaced.
    pub deposed: Option<Leader<P>>,
}

impl<P: Protocol> Cell<P> {
    pub fn leaders(&self) -> impl Iterator<Item = &Leader<P>> {
        std::iter::once(&self.leader).chain(&self.deposed)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World<P: Protocol> {
    pub cells: Vec<Cell<P>>,
    pub witness: P::Witness,
    pub(super) network: Network<P::Letter>,
}

impl<P: Protocol> World<P> {
    pub(super) fn new(protocol: &P, cells: u8) -> Self {
        let cell = |id| {
            let committed = Arc::new(Logged { books: protocol.books(CellId(id)), mail: Mail::new() });
            Cell { leader: Leader::new(&committed), committed, deposed: None }
        };
        World { cells: (0..cells).map(cell).collect(), witness: Default::default(), network: Network::new() }
    }

    pub fn cell_ids(&self) -> impl Iterator<Item = CellId> + use<P> {
        (0..self.cells.len() as u8).map(CellId)
    }

    pub fn cell(&self, id: CellId) -> &Cell<P> {
        &self.cells[id.index()]
    }

    pub fn committed(&self, id: CellId) -> &P::Books {
        &self.cell(id).committed.books
    }

    pub fn leaders(&self) -> impl Iterator<Item = (CellId, &Leader<P>)> {
        self.cell_ids().flat_map(|id| self.cell(id).leaders().map(move |leader| (id, leader)))
    }

    /// Every committed letter has been acknowledged.
    pub fn is_quiet(&self) -> bool {
        self.cells.iter().all(|cell| cell.committed.mail.outbox.is_empty())
    }

    /// Drops the letters that every leader would drop, so that states which differ only in them are one.
    pub(super) fn forget_repeats(&mut self) {
        self.network.letters.retain(|envelope| {
            let cell = &self.cells[envelope.to.index()];
            !cell.committed.mail.has_taken(envelope)
                || cell.leaders().any(|leader| !leader.logged.mail.has_taken(envelope))
        });
    }
}
