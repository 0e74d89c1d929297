//! What every other cell does when one is closing, and when it is gone.
//!
//! A letter to a cell that is gone would never be taken, and a loan to it would lose the object. So a cell goes
//! only when it has nothing, and has taken every other cell's farewell, after which that one's books refuse to
//! post anything new. No layout, however old, can undo that.

use super::Context;
use super::mailroom::Mailroom;
use crate::books::Op;
use crate::{CellId, Event, Stage};

/// Returns whether all is done that this layout asks for.
pub(super) fn attend(cx: &mut Context, mut mailroom: Mailroom<'_>) -> bool {
    let (layout, books) = (cx.layout.clone(), mailroom.desk.holdings.draft.books());
    let here = books.here();
    // It took all of our letters before it went, though its last receipt may have been lost.
    let gone =
        books.channels().filter(|(cell, it)| layout.is_gone(*cell) && it.acknowledged < it.last_posted());
    for (cell, last) in Vec::from_iter(gone.map(|(cell, channel)| (cell, channel.last_posted()))) {
        mailroom.acknowledged(cx.now.time, cell, last);
    }

    let (holdings, placement) = (&mut mailroom.desk.holdings, &mut mailroom.desk.placement);
    let is_owed = |&cell: &CellId| {
        cell != here
            && layout.stage(cell) == Some(Stage::Closing)
            && !holdings.draft.books().is_closed_to(cell)
    };
    let closing: Vec<_> = layout.cell_ids().filter(is_owed).collect();
    if closing.is_empty() || layout.stage(here).is_none_or(|stage| stage == Stage::Founding) {
        return true;
    }
    // The next leader's layout may be older than this one, and name those cells as homes.
    let books = holdings.draft.books();
    let news = layout.homes.runs().flat_map(|run| books.homes().news_in(run));
    for (run, _) in Vec::from_iter(news.filter(|(run, known)| run.holder != here && *known != here)) {
        holdings.draft.record(Op::Learn(run));
    }
    placement.forget_cells(|cell| closing.contains(&cell));
    let mut is_done = true;
    for cell in closing {
        if holdings.draft.books().homes().runs_of(cell).next().is_some() {
            is_done = false;
            continue;
        }
        for key in Vec::from_iter(holdings.draft.books().copied_to(cell).cloned()) {
            holdings.revoke(cx, &key, |holder| holder == cell);
        }
        cx.counters.count(Event::Farewells);
        holdings.draft.record(Op::Farewell(cell));
    }
    is_done
}
