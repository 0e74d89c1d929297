//! What a protocol must say for itself to run on [`Cells`].

use std::fmt::Display;

use stateright::Property;

use super::{CellId, Cells, Envelope, Leader, Mail, Work, World};
use crate::explore::Value;
use crate::rules::Rules;

pub trait Protocol: Value {
    /// A cell's logged state.
    type Books: Value;
    /// What only the leader knows, and the next leader does not.
    type Memory: Value + Default;
    type Letter: Value + Copy + Ord + Display;
    /// Something that a leader does of its own accord.
    type Step: Value + Copy + Display;
    /// Something that the outside world learns.
    type Fact: Value + Copy;
    /// What the outside world has learned so far. Properties judge it.
    type Witness: Value + Default;

    fn books(&self, cell: CellId) -> Self::Books;

    /// Every step that this leader is allowed to take. It need not take any.
    fn steps(&self, view: View<'_, Self>) -> Vec<Self::Step>;

    fn run(&self, turn: &mut Turn<'_, Self>, step: Self::Step);

    fn take(&self, _turn: &mut Turn<'_, Self>, _envelope: Envelope<Self::Letter>) {}

    /// One of this cell's letters has been acknowledged.
    fn acknowledged(&self, _turn: &mut Turn<'_, Self>, _envelope: Envelope<Self::Letter>) {}

    /// Whether this leader may take in something that has reached it.
    fn allows(_view: &View<'_, Self>, _work: &Work<Self>) -> bool {
        true
    }

    /// Another form in which the same letter may arrive.
    fn variant(_letter: Self::Letter) -> Option<Self::Letter> {
        None
    }

    fn learn(witness: &mut Self::Witness, fact: Self::Fact);

    fn properties(model: &Cells<Self>) -> Vec<Property<Cells<Self>>>;
}

/// A leader that is choosing its next step. It looks at the world only to stay within the model's size,
/// or to see what clients have sent.
pub struct View<'a, P: Protocol> {
    pub me: CellId,
    pub leader: &'a Leader<P>,
    pub world: &'a World<P>,
    pub rules: Rules,
}

impl<P: Protocol> View<'_, P> {
    pub fn others(&self) -> impl Iterator<Item = CellId> {
        self.world.cell_ids().filter(|&cell| cell != self.me)
    }

    /// Adds up a counter over this leader and the other cells' leaders.
    pub fn total(&self, counter: impl Fn(&P::Books) -> u8) -> u8 {
        let others = self.others().map(|cell| counter(&self.world.cell(cell).leader.logged.books));
        counter(&self.leader.logged.books) + others.sum::<u8>()
    }
}

/// A leader that is making one entry.
pub struct Turn<'a, P: Protocol> {
    pub me: CellId,
    pub rules: Rules,
    pub books: &'a mut P::Books,
    pub memory: &'a mut P::Memory,
    pub mail: &'a mut Mail<P::Letter>,
    pub(super) witness: &'a mut P::Witness,
    pub(super) fact: Option<P::Fact>,
}

impl<P: Protocol> Turn<'_, P> {
    pub fn post(&mut self, to: CellId, letter: P::Letter) {
        self.mail.post(self.me, to, letter);
    }

    /// The outside world learns this if the entry commits, and when it does.
    pub fn on_commit(&mut self, fact: P::Fact) {
        self.fact = Some(fact);
    }

    /// The outside world learns this now, whether or not the entry commits.
    pub fn at_once(&mut self, fact: P::Fact) {
        P::learn(self.witness, fact);
    }
}
