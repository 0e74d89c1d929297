//! Numbered letters between cells, and the network that carries them.
//!
//! The network never forgets and never has to deliver. That one choice covers loss, delay, repeats,
//! reordering and resending.

use std::fmt;

use crate::rules::{Rule, Rules};

pub const MAX_CELLS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CellId(pub u8);

impl CellId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", char::from(b'A' + self.0))
    }
}

/// A letter's place among those from one cell to another, from 0.
pub type Seq = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Envelope<L> {
    pub from: CellId,
    pub to: CellId,
    pub seq: Seq,
    pub letter: L,
}

/// A set of letter numbers. With every rule in it is always a prefix, so the runtime has a counter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Seqs(u16);

impl Seqs {
    fn contains(self, seq: Seq) -> bool {
        self.0 & 1 << seq != 0
    }

    fn first_missing(self) -> Seq {
        self.0.trailing_ones() as Seq
    }
}

/// One cell's end of all its channels. It is logged state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Mail<L> {
    /// Letters that are not yet acknowledged, sorted.
    pub outbox: Vec<Envelope<L>>,
    sent: [Seq; MAX_CELLS],
    taken: [Seqs; MAX_CELLS],
}

impl<L: Copy + Ord> Mail<L> {
    pub(super) fn new() -> Self {
        Mail { outbox: vec![], sent: Default::default(), taken: Default::default() }
    }

    pub fn next_seq(&self, to: CellId) -> Seq {
        self.sent[to.index()]
    }

    pub(super) fn post(&mut self, from: CellId, to: CellId, letter: L) {
        self.outbox.push(Envelope { from, to, seq: self.next_seq(to), letter });
        self.outbox.sort();
        self.sent[to.index()] += 1;
    }

    pub(super) fn accepts(&self, envelope: &Envelope<L>, rules: Rules) -> bool {
        let taken = self.taken[envelope.from.index()];
        if taken.contains(envelope.seq) {
            !rules.has(Rule::DropRepeats)
        } else {
            envelope.seq == taken.first_missing() || !rules.has(Rule::LettersInOrder)
        }
    }

    pub(super) fn take(&mut self, envelope: &Envelope<L>) {
        self.taken[envelope.from.index()].0 |= 1 << envelope.seq;
    }

    pub fn has_taken(&self, envelope: &Envelope<L>) -> bool {
        self.taken[envelope.from.index()].contains(envelope.seq)
    }
}

/// Everything that has been sent and could still matter.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Network<L> {
    pub letters: Vec<Envelope<L>>,
    /// By receiver, then by sender.
    acks: [[Seqs; MAX_CELLS]; MAX_CELLS],
}

impl<L: Copy + Ord> Network<L> {
    pub fn new() -> Self {
        Network { letters: vec![], acks: Default::default() }
    }

    pub fn send_letters(&mut self, mail: &Mail<L>) {
        self.letters.extend(&mail.outbox);
        self.letters.sort();
        self.letters.dedup();
    }

    pub fn send_acks(&mut self, receiver: CellId, mail: &Mail<L>) {
        for (acked, taken) in self.acks[receiver.index()].iter_mut().zip(mail.taken) {
            acked.0 |= taken.0;
        }
    }

    /// The letters of this outbox whose acknowledgement could arrive next. One that covers several
    /// letters is the same as several in a row.
    pub fn acknowledged(&self, mail: &Mail<L>, rules: Rules) -> impl Iterator<Item = Envelope<L>> {
        mail.outbox.iter().copied().filter(move |envelope| {
            let oldest = !mail.outbox.iter().any(|other| other.to == envelope.to && other.seq < envelope.seq);
            self.acks[envelope.to.index()][envelope.from.index()].contains(envelope.seq)
                && (oldest || !rules.has(Rule::LettersInOrder))
        })
    }
}
