//! Advances: a loan that is sent before its entry commits, and what a new leader must do about its predecessors'.
//!
//! `journal/101-advances.md` has the design.
//!
//! A *line* says that x may be advanced to one cell. A real line covers many objects, but no rule here depends on
//! which others, so to open or close one also stands for a change in what it covers.

use std::fmt;

use super::books::{Books, Borrowed, Letter, Loan, Memory, Term, Version};
use super::properties::Fact;
use super::{Objects, backups, expect, give_back, homes, lend};
use crate::cells::{CellId, Envelope, Logged, MAX_CELLS, Turn, View};
use crate::rules::{Rule, Rules};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Advances {
    /// How many cells begin with a line to every other.
    pub lenders: u8,
    /// How many new leaders may fence. Any number may be elected, and do all that needs no answer.
    pub elections: u8,
    /// How often a line may be opened or closed.
    pub line_changes: u8,
    /// Whether a backup is taken.
    pub backup: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Takes the place of a plain loan whenever it may, since to send no advance is the same as to lose it.
    Advance(CellId),
    Fence(Term),
    /// A handover fails. The leader had waited for all its entries to commit, and has dropped its memory.
    StartAgain,
    Open(CellId),
    Close(CellId),
    Cut,
}

impl Advances {
    pub(super) fn first_lines(self, me: CellId, cells: u8) -> [bool; MAX_CELLS] {
        std::array::from_fn(|to| me.0 < self.lenders && to != me.index() && to < cells.into())
    }

    /// The first leaders have no predecessors to ask about.
    pub(super) fn first_memory(self, me: CellId) -> Memory {
        let is_lender = me.0 < self.lenders;
        Memory { term: is_lender.then_some(0), answered: [is_lender; MAX_CELLS], ..Memory::default() }
    }

    pub(super) fn steps(self, view: &View<'_, Objects>) -> Vec<Step> {
        let (books, memory) = (&view.leader.logged.books, &view.leader.memory);
        let mut steps = vec![];
        let (last_term, has_lines) = (view.world.witness.last_term, books.lines.contains(&true));
        let may_change = view.total(|books| books.line_changes) < self.line_changes;
        if memory.term.is_none() && last_term < self.elections && (has_lines || may_change) && !books.is_gone
        {
            steps.push(Step::Fence(last_term + 1));
        }
        let has_committed_all = view.leader.logged == view.world.cell(view.me).committed;
        let may_start_again = !view.rules.has(Rule::NewTerms) && !books.has_started_again;
        if may_start_again && has_committed_all && memory.term.is_some() {
            steps.push(Step::StartAgain);
        }
        for to in homes::addressees(view).filter(|_| may_change) {
            let has_answered = memory.answered[to.index()];
            if !books.lines[to.index()] {
                steps.extend(has_answered.then_some(Step::Open(to)));
            } else if has_answered || !view.rules.has(Rule::CloseAfterAnswer) {
                steps.push(Step::Close(to));
            }
        }
        steps.extend((self.backup && books.cut.is_none()).then_some(Step::Cut));
        steps
    }
}

/// Whether an object that may be lent may be advanced.
pub(super) fn may_advance(view: &View<'_, Objects>, to: CellId) -> bool {
    let (books, memory) = (&view.leader.logged.books, &view.leader.memory);
    let has_line = books.lines[to.index()] || !view.rules.has(Rule::AdvanceOnLine);
    let exists = books.stored > 0 || !view.rules.has(Rule::AdvanceWhatExists);
    // The borrower cannot tell from its term whether this leader's Fence is still to come.
    let is_fenced = !memory.is_second || memory.answered[to.index()];
    has_line && exists && is_fenced && memory.term.is_some() && memory.settles_in == 0
}

/// Whether a loan to this cell would come before the leader's Fence.
pub(super) fn owes_fence(view: &View<'_, Objects>, to: CellId) -> bool {
    view.leader.logged.books.lines[to.index()]
        && view.leader.memory.term.is_none()
        && view.rules.has(Rule::FenceFirst)
}

/// Only such an object is ever advanced, or frozen.
fn is_free(me: CellId, books: &Books) -> bool {
    books.has_alone(me) && books.stored > 0
}

/// Whether an earlier leader may have advanced x, for all that this one knows.
pub(super) fn is_frozen(me: CellId, books: &Books, memory: &Memory) -> bool {
    is_free(me, books) && !memory.has_arrived && awaits_answers(books, memory)
}

pub(super) fn awaits_answers(books: &Books, memory: &Memory) -> bool {
    books.lines.iter().zip(memory.answered).any(|(&is_open, has_answered)| is_open && !has_answered)
}

/// Makes an entry, and notes what it means for advances. If `rule` is out, nobody notices that it changes x's standing.
pub(super) fn watch(turn: &mut Turn<'_, Objects>, rule: Rule, entry: impl FnOnce(&mut Turn<'_, Objects>)) {
    let standing =
        |turn: &Turn<'_, Objects>| (is_free(turn.me, turn.books), turn.books.stored, turn.books.lines);
    let before @ (was_free, ..) = standing(turn);
    entry(turn);
    let is_free = is_free(turn.me, turn.books);
    // What can no longer matter is forgotten, so that states which differ only in it are one.
    if !is_free || turn.memory.term.is_none() {
        turn.memory.settles_in = 0;
    } else if standing(turn) != before && turn.rules.has(rule) {
        turn.memory.settles_in = turn.uncommitted;
    }
    turn.memory.has_arrived =
        is_free && (turn.memory.has_arrived || !was_free) && awaits_answers(turn.books, turn.memory);
}

pub(super) fn run(size: Advances, turn: &mut Turn<'_, Objects>, step: Step) {
    match step {
        Step::Advance(to) => {
            let term = turn.memory.term.expect("it has fenced");
            turn.send_early(
                to,
                Letter::Advance { term, value: turn.books.stored, cut: turn.books.cut.is_some() },
            );
            lend(turn, to);
        }
        Step::Fence(term) => {
            turn.memory.term = Some(term);
            turn.at_once(Fact::TermBegun(term));
            fence(size, turn);
        }
        Step::StartAgain => {
            *turn.memory = Memory { term: turn.memory.term, is_second: true, ..Memory::default() };
            turn.books.has_started_again = true;
            fence(size, turn);
        }
        Step::Open(to) | Step::Close(to) => {
            turn.books.lines[to.index()] = step == Step::Open(to);
            turn.books.line_changes += 1;
        }
        Step::Cut => backups::cut(turn),
    }
}

fn fence(size: Advances, turn: &mut Turn<'_, Objects>) {
    let letter = Letter::Fence(turn.memory.term.expect("it has just got one"), turn.memory.is_second);
    for to in turn.others() {
        let is_wanted = turn.books.lines[to.index()] || size.line_changes > 0;
        if is_wanted && homes::may_address(turn.books, turn.rules, to) {
            turn.post(to, letter);
        }
    }
}

/// Whether no entry that follows this log could take the advance.
pub(super) fn is_spent(logged: &Logged<Objects>, rules: Rules, advance: &Envelope<Letter>) -> bool {
    let is_fenced = term_of(advance) < logged.books.fences[advance.from.index()];
    is_fenced && rules.has(Rule::RefuseOldTerms)
        || logged.mail.has_taken(advance) && rules.has(Rule::RefuseAfterLetter)
}

pub(super) fn accepts(view: &View<'_, Objects>, advance: &Envelope<Letter>) -> bool {
    let (logged, rules) = (&*view.leader.logged, view.rules);
    let (books, loan) = (&logged.books, Loan { peer: advance.from, seq: advance.seq });
    let is_elsewhere = !books.owns(view.me) && books.borrowed.is_none();
    !is_spent(logged, rules, advance)
        && (term_of(advance) <= books.fences[advance.from.index()] || !rules.has(Rule::RefuseNewTerms))
        && (!books.is_unconfirmed(loan) || !rules.has(Rule::RefuseRepeats))
        && (is_elsewhere || books.lent.is_some() && !rules.has(Rule::RefuseUnlessElsewhere))
}

fn term_of(advance: &Envelope<Letter>) -> Term {
    let Letter::Advance { term, .. } = advance.letter else { panic!("only advances are sent early") };
    term
}

pub(super) fn take(turn: &mut Turn<'_, Objects>, loan: Loan, value: Version) {
    expect(turn, !turn.books.owns(turn.me) && turn.memory.copy.is_none() && !turn.books.is_gone);
    let keepable = !turn.rules.has(Rule::KeepOnceConfirmed);
    turn.books.unconfirmed[loan.peer.index()] |= 1 << loan.seq;
    turn.books.borrowed = Some(Borrowed { loan, keepable, stamp: 0, changes: 0 });
    turn.memory.borrowed = Some(value);
}

/// Takes a Loan letter, if its advance came first. The object may have gone back since.
pub(super) fn confirms(turn: &mut Turn<'_, Objects>, terms: Borrowed) -> bool {
    let was_advanced = turn.books.is_unconfirmed(terms.loan) && turn.rules.has(Rule::LetterOnlyConfirms);
    turn.books.unconfirmed[terms.loan.peer.index()] &= !(1 << terms.loan.seq);
    if let Some(borrowed) = turn.books.borrowed.as_mut().filter(|it| was_advanced && it.loan == terms.loan) {
        *borrowed = Borrowed { changes: borrowed.changes, ..terms };
    }
    was_advanced
}

/// Every loan that outlived the earlier leaders came before this letter. So what is still unconfirmed was lost with them.
pub(super) fn take_fence(turn: &mut Turn<'_, Objects>, from: CellId, term: Term, is_second: bool) {
    let is_lost = |it: Borrowed| it.loan.peer == from && turn.books.is_unconfirmed(it.loan);
    if turn.books.borrowed.is_some_and(is_lost) && turn.rules.has(Rule::ReturnBeforeAnswer) {
        give_back(turn);
    }
    if turn.rules.has(Rule::FenceForgets) {
        turn.books.unconfirmed[from.index()] = 0;
    }
    turn.books.fences[from.index()] = term;
    turn.post(from, Letter::Fenced(term, is_second));
}

pub(super) fn take_answer(turn: &mut Turn<'_, Objects>, from: CellId, term: Term, is_second: bool) {
    let is_ours = turn.memory.term == Some(term)
        && (turn.memory.is_second == is_second || !turn.rules.has(Rule::AnswerNamesFence));
    if is_ours || !turn.rules.has(Rule::AnswerNamesTerm) {
        turn.memory.answered[from.index()] = true;
    }
}

/// Takes a Return, if it is of an advance whose entry was lost.
pub(super) fn takes_orphan(turn: &mut Turn<'_, Objects>, from: CellId, changes: u8) -> bool {
    let is_awaited = turn.books.lines[from.index()] && !turn.memory.answered[from.index()];
    let is_orphan =
        is_awaited && is_frozen(turn.me, turn.books, turn.memory) && turn.rules.has(Rule::TakeOrphanReturns);
    if is_orphan {
        turn.books.stored += changes;
        // Whoever made that advance could make no other, and x has been frozen since.
        turn.memory.has_arrived = true;
        if turn.rules.has(Rule::OrphanSettled) {
            turn.memory.settles_in = turn.uncommitted;
        }
    }
    is_orphan
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::Advance(to) => write!(f, "advances x to {to}"),
            Step::Fence(term) => write!(f, "fences, in term {term}"),
            Step::StartAgain => write!(f, "fails to hand over, starts leading afresh, and fences again"),
            Step::Open(to) => write!(f, "opens its line to {to}"),
            Step::Close(to) => write!(f, "closes its line to {to}"),
            Step::Cut => write!(f, "cuts its log for a backup"),
        }
    }
}
