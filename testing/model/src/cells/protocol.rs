//! What a protocol must say for itself to run on [`Cells`].

use std::fmt::Display;

use stateright::Property;

use super::{CellId, Cells, Envelope, Leader, Logged, Mail, Work, World};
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

    fn books(&self, cell: CellId, cells: u8) -> Self::Books;

    /// That of the cell's first leader.
    fn first_memory(&self, _cell: CellId) -> Self::Memory {
        Self::Memory::default()
    }

    /// Every step that this leader is allowed to take. It need not take any.
    fn steps(&self, view: View<'_, Self>) -> Vec<Self::Step>;

    fn run(&self, turn: &mut Turn<'_, Self>, step: Self::Step);

    fn take(&self, _turn: &mut Turn<'_, Self>, _envelope: Envelope<Self::Letter>) {}

    /// One of this cell's letters has been acknowledged.
    fn acknowledged(&self, _turn: &mut Turn<'_, Self>, _envelope: Envelope<Self::Letter>) {}

    /// One more of this leader's entries has committed.
    fn committed(_memory: &mut Self::Memory) {}

    /// Whether the step calls [`Turn::send_early`].
    fn sends_early(_step: Self::Step) -> bool {
        false
    }

    /// Whether this leader may take in something that has reached it.
    fn allows(_view: &View<'_, Self>, _work: &Work<Self>) -> bool {
        true
    }

    /// Whether it is refused for good, by any leader whose log begins like this one.
    fn is_spent(_logged: &Logged<Self>, _rules: Rules, _envelope: &Envelope<Self::Letter>) -> bool {
        false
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
    /// How many entries must commit for this one to have.
    pub uncommitted: u8,
    pub(super) cells: u8,
    pub(super) early: Option<Envelope<P::Letter>>,
    pub(super) witness: &'a mut P::Witness,
    pub(super) fact: Option<P::Fact>,
}

impl<P: Protocol> Turn<'_, P> {
    pub fn post(&mut self, to: CellId, letter: P::Letter) {
        self.mail.post(self.me, to, letter);
    }

    /// Sends something at once, under the number of the next letter.
    pub fn send_early(&mut self, to: CellId, letter: P::Letter) {
        self.early = Some(Envelope { from: self.me, to, seq: self.mail.next_seq(to), letter });
    }

    pub fn others(&self) -> impl Iterator<Item = CellId> + use<P> {
        let me = self.me;
        (0..self.cells).map(CellId).filter(move |&cell| cell != me)
    }

    /// It is for judging, and never for deciding what the cell does.
    pub fn witness(&self) -> &P::Witness {
        self.witness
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
