//! The object's slot changes hands, and its first home closes.
//!
//! A leader's layout may be of any age, so no step here depends on a cell's stage, but for the one rule that
//! the planner keeps: it orders no slots to a cell that is closing.

use std::fmt;

use super::books::{Books, FIRST_HOME, Grant, Home, Letter, Stamp, Title};
use super::{Objects, expect};
use crate::cells::{CellId, Turn, View};
use crate::rules::{Rule, Rules};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    HandOver {
        to: CellId,
        with_title: bool,
    },
    /// Takes in from a layout what the holder has committed.
    Learn(Home),
    Farewell,
    Go,
}

/// The cells that this one may grant something.
pub fn addressees<'a>(view: &'a View<'_, Objects>) -> impl Iterator<Item = CellId> + 'a {
    view.others().filter(|&cell| may_address(&view.leader.logged.books, view.rules, cell))
}

fn may_address(books: &Books, rules: Rules, cell: CellId) -> bool {
    cell != FIRST_HOME || !books.said_farewell || !rules.has(Rule::FarewellIsFinal)
}

pub fn steps(size: &Objects, view: &View<'_, Objects>) -> Vec<Step> {
    let (books, mail, rules) = (&view.leader.logged.books, &view.leader.logged.mail, view.rules);
    let is_home = books.home.cell == view.me;
    let has_claim =
        books.lent.is_some() || books.borrowed.is_some() || books.has_copies_out() || books.unsettled > 0;
    let mut steps = vec![];
    if is_home && books.home.version < size.moves {
        // An object that does not exist needs no title, but gets one if it happens to be cached.
        let needs_none =
            !has_claim && books.away.is_none() && (books.stored == 0 || !rules.has(Rule::TitlesGoWithSlot));
        let is_shunned = |to| to == FIRST_HOME && size.closes && rules.has(Rule::OldMovesLapse);
        for to in addressees(view).filter(|&to| !is_shunned(to)) {
            steps.push(Step::HandOver { to, with_title: true });
            steps.extend(needs_none.then_some(Step::HandOver { to, with_title: false }));
        }
    }
    let claims = view.others().map(|cell| (cell, view.world.committed(cell).home));
    let news = claims.filter(|&(cell, home)| home.cell == cell && home.version > books.home.version);
    steps.extend(news.filter(|_| !is_home).map(|(_, home)| Step::Learn(home)));

    if size.closes && view.me == FIRST_HOME {
        let is_empty = !is_home && !books.guest && !has_claim && mail.outbox.is_empty();
        let has_all = usize::from(books.farewells) == view.others().count();
        steps.extend((is_empty && (has_all || !rules.has(Rule::AwaitFarewells))).then_some(Step::Go));
    } else if size.closes
        && !books.said_farewell
        && !books.copies[FIRST_HOME.index()].is_some_and(Grant::stands)
        && (books.home.cell != FIRST_HOME || !rules.has(Rule::LearnBeforeFarewell))
    {
        steps.push(Step::Farewell);
    }
    steps
}

pub fn run(turn: &mut Turn<'_, Objects>, step: Step) {
    match step {
        Step::HandOver { to, with_title } => {
            let books = &mut *turn.books;
            // Other objects' keeps may have moved the clock on since the loan.
            let lag = u8::from(turn.rules.has(Rule::TitleBeforeLoan));
            books.owes_news = books.lent.is_some() && turn.rules.has(Rule::LenderTellsNextHome);
            let ours =
                Title { owner: turn.me, stamp: books.lent.map_or(books.clock, |(_, stamp)| stamp - lag) };
            books.guest = with_title && books.away.is_none();
            let title = books.away.take().or(with_title.then_some(ours));
            books.home = Home { cell: to, version: books.home.version + 1 };
            let letter = Letter::Slot { version: books.home.version, clock: books.clock, title };
            turn.post(to, letter);
        }
        Step::Learn(home) => turn.books.home = home,
        Step::Farewell => {
            turn.books.said_farewell = true;
            turn.post(FIRST_HOME, Letter::Farewell);
        }
        Step::Go => turn.books.is_gone = true,
    }
}

pub fn take_over(turn: &mut Turn<'_, Objects>, version: u8, clock: Stamp, title: Option<Title>) {
    expect(turn, turn.books.home.cell != turn.me && turn.books.home.version < version);
    turn.books.home = Home { cell: turn.me, version };
    if turn.rules.has(Rule::ClockGoesWithSlot) {
        turn.books.clock = turn.books.clock.max(clock);
    }
    // If we own it, we know better than the old home.
    turn.books.away = title.filter(|_| !turn.books.guest);
    turn.books.guest = false;
}

/// Sends news of a keep towards the home.
pub fn tell(turn: &mut Turn<'_, Objects>, news: Title) {
    let home = turn.books.home.cell;
    expect(turn, home != FIRST_HOME || !turn.books.said_farewell);
    turn.post(home, Letter::Moved(news));
}

pub fn hear(turn: &mut Turn<'_, Objects>, news: Title) {
    if turn.books.home.cell != turn.me {
        if turn.rules.has(Rule::ForwardNews) {
            tell(turn, news);
        }
    } else if turn.books.away.is_some_and(|known| known.stamp < news.stamp || !turn.rules.has(Rule::Stamps)) {
        turn.books.away = Some(news);
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Step::HandOver { to, with_title: true } => write!(f, "hands the slot to {to}"),
            Step::HandOver { to, with_title: false } => write!(f, "hands the slot to {to}, with no title"),
            Step::Learn(Home { cell, .. }) => write!(f, "learns that {cell} has the slot"),
            Step::Farewell => write!(f, "says farewell to {FIRST_HOME}"),
            Step::Go => write!(f, "goes"),
        }
    }
}
