//! Loans, keeps, copies and the home's pointer, for one object, x, whose first home is cell A.
//!
//! Want and Recall do not appear. They are hints, which only prompt a step that is allowed anyway, and
//! here every allowed step may happen at any time.

mod backups;
mod books;
mod homes;
pub mod properties;

use std::fmt;

use books::{Books, Borrowed, Grant, Letter, Loan, Memory, Stamp, Title, Version};
use properties::{Fact, Witness};
use stateright::Property;

use crate::cells::{CellId, Cells, Envelope, Protocol, Seq, Turn, View, Work};
use crate::rules::Rule;

/// How many of each an execution may commit. Reads are not limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Objects {
    pub loans: u8,
    pub copies: u8,
    pub writes: u8,
    /// Of the object's slot.
    pub moves: u8,
    /// Whether the first home may close.
    pub closes: bool,
    /// Whether each cell may cut its log for a backup.
    pub backup: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Read(Version),
    Write(Version),
    Lend(CellId),
    Return,
    Keep,
    Copy(CellId),
    Revoke(CellId),
    Homes(homes::Step),
    Cut,
}

impl Protocol for Objects {
    type Books = Books;
    type Memory = Memory;
    type Letter = Letter;
    type Step = Step;
    type Fact = Fact;
    type Witness = Witness;

    fn books(&self, _: CellId) -> Books {
        Books::default()
    }

    fn steps(&self, view: View<'_, Self>) -> Vec<Step> {
        let (books, memory) = (&view.leader.logged.books, &view.leader.memory);
        let holds = books.holds(view.me);
        let mut steps = vec![];
        if let Some(value) = books.readable(view.me, memory) {
            steps.push(Step::Read(value));
            let writable =
                books.writable(view.me, memory) || holds && !view.rules.has(Rule::RevokeBeforeWrite);
            if writable && value < self.writes {
                steps.push(Step::Write(value));
            }
        }
        if let Some(borrowed) = books.borrowed {
            steps.push(Step::Return);
            if borrowed.keepable && memory.borrowed.is_some() {
                steps.push(Step::Keep);
            }
        }
        let lendable = holds && !(books.has_copies_out() && view.rules.has(Rule::RevokeBeforeLend));
        if lendable && view.total(|books| books.loans_made) < self.loans {
            steps.extend(homes::addressees(&view).map(Step::Lend));
        }
        if holds && view.total(|books| books.copies_made) < self.copies {
            steps.extend(homes::addressees(&view).map(Step::Copy));
        }
        let holders = view.others().filter(|cell| books.copies[cell.index()].is_some_and(Grant::stands));
        steps.extend(holders.map(Step::Revoke));
        steps.extend(homes::steps(self, &view).into_iter().map(Step::Homes));
        steps.extend((self.backup && books.cut.is_none()).then_some(Step::Cut));
        steps
    }

    fn run(&self, turn: &mut Turn<'_, Self>, step: Step) {
        match step {
            Step::Read(value) if !turn.rules.has(Rule::ReadsAfterCommit) => turn.at_once(Fact::Read(value)),
            Step::Read(value) => turn.on_commit(Fact::Read(value)),
            Step::Write(value) => {
                turn.books.written |= u8::from(self.backup) << value;
                write(turn, value);
            }
            Step::Lend(to) => lend(turn, to),
            Step::Return => give_back(turn),
            Step::Keep => keep(turn),
            Step::Copy(to) => {
                turn.books.copies[to.index()] =
                    Some(Grant { granted: turn.mail.next_seq(to), revoked: None });
                turn.books.copies_made += 1;
                turn.post(to, Letter::Copy { value: Some(turn.books.stored) });
            }
            Step::Revoke(to) => {
                let grant = turn.books.copies[to.index()].as_mut().expect("it was granted");
                grant.revoked = Some(turn.mail.next_seq(to));
                turn.post(to, Letter::Revoke);
            }
            Step::Homes(step) => homes::run(turn, step),
            Step::Cut => backups::cut(turn),
        }
    }

    fn take(&self, turn: &mut Turn<'_, Self>, envelope: Envelope<Letter>) {
        take_letter(turn, envelope);
    }

    fn acknowledged(&self, turn: &mut Turn<'_, Self>, envelope: Envelope<Letter>) {
        take_receipt(turn, envelope);
    }

    fn allows(view: &View<'_, Self>, work: &Work<Self>) -> bool {
        !backups::must_cut_first(view, work) || !view.rules.has(Rule::MailCarriesCut)
    }

    /// The value is not logged with its letter, so a leader that resends it may not have the value to hand.
    fn variant(letter: Letter) -> Option<Letter> {
        match letter {
            Letter::Loan { keepable, stamp, .. } => Some(Letter::Loan { keepable, stamp, value: None }),
            Letter::Copy { .. } => Some(Letter::Copy { value: None }),
            _ => None,
        }
    }

    fn learn(witness: &mut Witness, fact: Fact) {
        witness.learn(fact);
    }

    fn properties(model: &Cells<Self>) -> Vec<Property<Cells<Self>>> {
        properties::of(model)
    }
}

fn take_letter(turn: &mut Turn<'_, Objects>, Envelope { from, seq, letter, .. }: Envelope<Letter>) {
    let is_here = turn.books.owns(turn.me) || turn.books.borrowed.is_some();
    match letter {
        Letter::Loan { keepable, stamp, value } => {
            let terms = Borrowed { loan: Loan { peer: from, seq }, keepable, stamp, changes: 0 };
            expect(turn, !is_here && turn.memory.copy.is_none());
            turn.books.borrowed = Some(terms);
            turn.memory.borrowed = value;
        }
        Letter::Return { loan, changes } => {
            if end_loan(turn, from, loan).is_some() {
                turn.books.stored += changes;
                turn.books.owes_news = false;
            }
        }
        Letter::Kept { loan } => {
            if let Some(stamp) = end_loan(turn, from, loan) {
                turn.books.stored = 0;
                turn.books.guest = false;
                turn.books.away = (turn.me == turn.books.home.cell).then_some(Title { owner: from, stamp });
                if std::mem::take(&mut turn.books.owes_news) && turn.books.away.is_none() {
                    homes::tell(turn, Title { owner: from, stamp });
                }
            }
        }
        Letter::Moved(news) => homes::hear(turn, news),
        Letter::Slot { version, clock, title } => homes::take_over(turn, version, clock, title),
        Letter::Farewell => turn.books.farewells += 1,
        Letter::Copy { value } => {
            expect(turn, !is_here);
            turn.memory.copy = value;
        }
        Letter::Revoke => turn.memory.copy = None,
    }
}

fn take_receipt(turn: &mut Turn<'_, Objects>, Envelope { to, seq, letter, .. }: Envelope<Letter>) {
    match letter {
        Letter::Kept { .. } => turn.books.unsettled -= 1,
        Letter::Revoke => {
            let forget_all = !turn.rules.has(Rule::RememberRegrant);
            turn.books.copies[to.index()].take_if(|grant| grant.granted < seq || forget_all);
        }
        _ => {}
    }
}

fn write(turn: &mut Turn<'_, Objects>, value: Version) {
    match &mut turn.books.borrowed {
        Some(borrowed) => {
            borrowed.changes += 1;
            turn.memory.borrowed = Some(value + 1);
        }
        None => turn.books.stored = value + 1,
    }
    turn.on_commit(Fact::Wrote(value));
}

fn lend(turn: &mut Turn<'_, Objects>, to: CellId) {
    let keepable = turn.books.unsettled == 0 || !turn.rules.has(Rule::SettleBeforeKeep);
    let stamp = turn.books.clock + 1;
    turn.books.lent = Some((Loan { peer: to, seq: turn.mail.next_seq(to) }, stamp));
    turn.books.loans_made += 1;
    turn.post(to, Letter::Loan { keepable, stamp, value: Some(turn.books.stored) });
}

fn give_back(turn: &mut Turn<'_, Objects>) {
    let Borrowed { loan, changes, .. } = turn.books.borrowed.take().expect("it is borrowed");
    turn.memory.borrowed = None;
    turn.post(loan.peer, Letter::Return { loan: loan.seq, changes });
}

fn keep(turn: &mut Turn<'_, Objects>) {
    let Borrowed { loan, stamp, .. } = turn.books.borrowed.take().expect("it is borrowed");
    turn.books.stored = turn.memory.borrowed.take().expect("its value is here");
    turn.books.clock = turn.books.clock.max(stamp);
    turn.books.guest = turn.me != turn.books.home.cell;
    turn.books.away = None;
    turn.books.unsettled += 1;
    turn.post(loan.peer, Letter::Kept { loan: loan.seq });
    if turn.books.guest {
        homes::tell(turn, Title { owner: turn.me, stamp });
    }
}

/// The stamp of the loan that a Return or a Kept speaks of, if it is to be ended.
fn end_loan(turn: &mut Turn<'_, Objects>, borrower: CellId, seq: Seq) -> Option<Stamp> {
    let current = turn.books.lent.is_some_and(|(loan, _)| loan == Loan { peer: borrower, seq });
    expect(turn, current);
    let ends = current || !turn.rules.has(Rule::NameTheLoan);
    ends.then(|| turn.books.lent.take().map_or(0, |(_, stamp)| stamp))
}

/// Stands for an assertion in the runtime. The model carries on, to show what harm would follow.
fn expect(turn: &mut Turn<'_, Objects>, holds: bool) {
    if !holds {
        turn.memory.contradicted = true;
        turn.on_commit(Fact::Contradiction);
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::Read(value) => write!(f, "reads x = {value}"),
            Step::Write(value) => write!(f, "writes x = {}", value + 1),
            Step::Lend(to) => write!(f, "lends x to {to}"),
            Step::Return => write!(f, "returns x"),
            Step::Keep => write!(f, "keeps x"),
            Step::Copy(to) => write!(f, "copies x to {to}"),
            Step::Revoke(to) => write!(f, "revokes {to}'s copy"),
            Step::Homes(step) => write!(f, "{step}"),
            Step::Cut => write!(f, "cuts its log for a backup"),
        }
    }
}
